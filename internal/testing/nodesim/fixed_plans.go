package nodesim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simdisk"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/scenario"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A fixed plan keeps its meaning at every commit, which a seed does not. The seed draws only when, within fixedStartSpread, its faults start.
const (
	fixedPeriod   = 500 * time.Millisecond
	fixedLoadLead = 3 * time.Second
	// fixedStartSpread covers the spacing of the pings on a connection in use.
	fixedStartSpread   = 2 * time.Second
	fixedFaultDuration = 8 * time.Second
	fixedLoadDuration  = 16 * time.Second
)

// Only in lateBidsPlan do the clients send bids until the cutoff, and is the period shorter than a round trip.
const lateBidsPlan = "late-bids-over-long-links"

// Only lostDecisionPlan leads to a recovery.
const lostDecisionPlan = "restore-before-a-decision"

// fixedPlans holds the conditions of the deadlines at their bounds, and the faults of seeds that have failed.
var fixedPlans = map[string]func(*simulation, *step){
	"dropped-client-connections": func(s *simulation, current *step) {
		s.dropShareOfConnections(current, 1, s.cluster.clientHost)
	},
	"dropped-gateway-connections": func(s *simulation, current *step) {
		s.dropShareOfConnections(current, 1, s.cluster.markets[0].listMembers().listHosts()...)
	},
	"dropped-keyper-connections": func(s *simulation, current *step) {
		s.dropShareOfConnections(current, 1, s.cluster.keypers.listMembers().listHosts()...)
	},
	"dropped-registry-connections": func(s *simulation, current *step) {
		s.dropShareOfConnections(current, 1, s.cluster.registry.listMembers().listHosts()...)
	},
	"dropped-connections-of-one-clock": func(s *simulation, current *step) {
		s.dropShareOfConnections(current, 1, drawElement(current.random, s.cluster.registry.listMembers()...).host)
	},
	"dropped-raft-lanes": (*simulation).dropRaftLanes,
	lostDecisionPlan:     (*simulation).restoreBeforeDecision,
	"slowest-timely-disks": func(s *simulation, current *step) {
		s.delaySyncs(current, s.cluster.machines, maxTimelySyncDelay-s.plan.syncDelay)
	},
	"stalled-keyper-disks": func(s *simulation, current *step) {
		s.delaySyncs(current, s.cluster.keypers.listMembers(), 5*time.Second)
	},
	"stalled-registry-disks": func(s *simulation, current *step) {
		s.delaySyncs(current, s.cluster.registry.listMembers(), 5*time.Second)
	},
	"highest-latency": (*simulation).setHighestLatency,
	lateBidsPlan:      (*simulation).setHighestLatency,
	"highest-loss": func(s *simulation, current *step) {
		s.changeAllLinks(current, func(link *simnet.Link) { link.LossRate = maxConnectedLossRate })
	},
	"gateways-without-keypers": (*simulation).partitionGatewaysFromKeypers,
	"damaged-new-manifests":    (*simulation).damageNewManifests,
}

// dropRaftLanes drops the connections between the gateways, except the first that each has dialled to each other, which is the live lane.
func (s *simulation) dropRaftLanes(*step) {
	gateways := s.cluster.markets[0].listMembers()
	for _, gateway := range gateways {
		dialedCounts := map[*simnet.Host]int{}
		gateway.host.DropConnections(func(peer *simnet.Host, isDialed bool) bool {
			if !isDialed || !gateways.containsHost(peer) {
				return false
			}
			dialedCounts[peer]++
			return dialedCounts[peer] > 1
		})
	}
}

// restoreBeforeDecision restores both groups to an instant between the close of a round and its denial. The pause makes the close's offer late.
func (s *simulation) restoreBeforeDecision(current *step) {
	genesis, registry := s.cluster.genesis, s.cluster.registry.listMembers()
	triggerTime := genesis.GetTriggerTime(genesis.GetDueRound(time.Now()) + 2)
	time.Sleep(time.Until(triggerTime) - fixedPeriod/2)
	go s.pauseProcesses(&step{targets: registry, duration: 4 * fixedPeriod})
	// A recovery marks the survivor's last closed rounds, so further closes must follow.
	time.Sleep(time.Until(triggerTime) + 3*fixedPeriod)
	targets, snapshots := slices.Concat(registry, s.cluster.markets[0].listMembers()), map[*machine]*simdisk.Disk{}
	for _, member := range targets {
		snapshots[member] = member.disk.Clone()
	}
	time.Sleep(3 * fixedPeriod)
	current.duration = minReplacementDuration
	s.replaceDisks(current, targets, func(member *machine) string {
		member.disk = snapshots[member]
		return "restored"
	})
}

// damageNewManifests cuts the gateways' power just after a start, and flips a bit in each manifest. Seed 1918 did so at commit 45df69ae.
func (s *simulation) damageNewManifests(current *step) {
	gateways := s.cluster.markets[0].listMembers()
	gateways.powerOff(current.random)
	gateways.start()
	time.Sleep(100 * time.Millisecond)
	current.duration = minReplacementDuration
	s.replaceDisks(current, gateways, func(member *machine) string {
		paths := member.disk.DamageFiles(simdisk.FlippedBit, func(path string, _, _ int64) bool {
			return strings.Contains(path, "/MANIFEST-") && !strings.HasSuffix(path, parity.Suffix)
		})
		return fmt.Sprintf("with a flipped bit in %d manifests", len(paths))
	})
}

func (s *simulation) setHighestLatency(current *step) {
	s.changeAllLinks(current, func(link *simnet.Link) { link.Latency = maxConnectedLatency })
}

// changeAllLinks requires that change keeps the links within their bounds.
func (s *simulation) changeAllLinks(current *step, change func(*simnet.Link)) {
	defer s.cluster.network.AddRule(func(_, _ *simnet.Host, link *simnet.Link) { change(link) })()
	s.holdFault(current, "change of all links", nil)
}

// ListFixedPlans returns the values of Options.Plan that are no failover.
func ListFixedPlans() []string { return slices.Sorted(maps.Keys(fixedPlans)) }

func newFixedPlan(name string, seed uint64) *plan {
	period, leadTime, bidsPerSecond := fixedPeriod, 2*time.Second, 5.0
	if name == lateBidsPlan {
		period, leadTime, bidsPerSecond = fixedPeriod/2, 0, 30
	}
	load := scenario.Interval{To: node.Duration{Duration: fixedLoadDuration}}
	return &plan{
		steps:   []*step{{action: &action{name: name, mayRecover: name == lostDecisionPlan}}},
		latency: 5 * time.Millisecond, syncDelay: time.Millisecond,
		scenario: scenario.Scenario{
			Duration: load.To, Seed: seed,
			Network: scenario.Network{
				Keypers: 4, Registries: 3, Gateways: 3, CutoffMargin: &node.Duration{Duration: network.DefaultCutoffMargin},
				Period: node.Duration{Duration: period}, EpochDuration: node.Duration{Duration: 10 * time.Minute},
			},
			Clients: scenario.Clients{Traders: 4, ReuseEncapsulation: true, LeadTime: node.Duration{Duration: leadTime}},
			Loads: []scenario.Load{{
				Market: network.DefaultMarketName, BidsPerSecond: bidsPerSecond, Interval: load, Payloads: []scenario.Payload{{MaxSize: 64, Weight: 1}},
			}},
		},
	}
}

func (s *simulation) runFixedPlan(start checker.Instant, _ func(string)) {
	go s.monitorNodes()
	go s.watchDelayedRoutes()
	random := rand.New(rand.NewPCG(s.Seed, 0))
	s.healsAt = time.Now().Add(start.Sub(checker.Now()) + fixedLoadDuration)
	time.Sleep(start.Sub(checker.Now()) + fixedLoadLead + time.Duration(random.Int64N(int64(fixedStartSpread))))
	s.printEvent("%s", s.Plan)
	fixedPlans[s.Plan](s, &step{action: &action{name: s.Plan}, duration: fixedFaultDuration, random: random})
}

package nodesim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/scenario"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A failover run injects one fault at ten rounds a second. Computation takes no virtual time, so its delays are those of timeouts.
const (
	failoverPeriod = 100 * time.Millisecond
	// The fault starts within two periods after failoverLoadLead of load, at a time that the seed draws.
	failoverLoadLead, failoverDuration = time.Second, time.Second
	// settlingDuration lets the timeout of a silent leader fall to its minimum.
	settlingDuration = 20 * time.Second
)

// failover is one fault, and the most that it may cost.
type failover struct {
	name   string
	inject func(*simulation, *step)
	// selectTargets returns the machines that fail together. The elements fail one after another.
	selectTargets func(*cluster) []machines
	// idleDuration precedes the load.
	idleDuration, loadDuration time.Duration
	limits                     failoverCost
}

type failoverCost struct {
	// plaintextMs counts from a trigger time, and answerMs from the send time of a bid. Both are maxima.
	plaintextMs, answerMs         scenario.Figure
	unanchoredCount, lostBidCount int
}

func selectLeader(selected *group) machines {
	return selected.listMembers().filter((*machine).isLeader)
}

func selectFollowers(selected *group) machines {
	return selected.listMembers().filter(func(member *machine) bool { return !member.isLeader() })
}

func selectGatewayFollowers(c *cluster) []machines {
	return []machines{selectFollowers(c.markets[0])[:2]}
}

func selectRegistryMinority(c *cluster) []machines {
	return []machines{append(selectLeader(c.registry), selectFollowers(c.registry)[0])}
}

// selectAllRoles returns both leaders, and as many keypers as may fail.
func selectAllRoles(c *cluster) []machines {
	return []machines{slices.Concat(selectLeader(c.markets[0]), selectLeader(c.registry), c.keypers.listMembers()[:c.keypers.countTolerated()])}
}

// selectInTurn returns the leader and then a follower of each group, and a keyper.
func selectInTurn(c *cluster) []machines {
	return []machines{selectLeader(c.registry), selectFollowers(c.registry)[:1], selectLeader(c.markets[0]), selectFollowers(c.markets[0])[:1], c.keypers.listMembers()[:1]}
}

// No round gets an anchor while two registry nodes are down, or one of them abstains after its start.
var failovers = []failover{
	{"rolling-restart", (*simulation).restartProcesses, selectInTurn, 0, 12 * time.Second, failoverCost{30, 100, 0, 0}},
	{"kill-all-roles", (*simulation).killProcesses, selectAllRoles, 0, 4 * time.Second, failoverCost{30, 100, 0, 0}},
	{"pause-all-roles", (*simulation).pauseProcesses, selectAllRoles, settlingDuration, 4 * time.Second, failoverCost{60, 150, 1, 0}},
	{"pause-gateway-followers", (*simulation).pauseProcesses, selectGatewayFollowers, 0, 4 * time.Second, failoverCost{60, 175, 0, 0}},
	{"kill-registry-minority", (*simulation).killProcesses, selectRegistryMinority, 0, 4 * time.Second, failoverCost{30, 100, 25, 0}},
	{"pause-registry-minority", (*simulation).pauseProcesses, selectRegistryMinority, 0, 4 * time.Second, failoverCost{80, 100, 12, 0}},
}

// ListFailovers returns the values of Options.Plan that are failovers.
func ListFailovers() (names []string) {
	for _, known := range failovers {
		names = append(names, known.name)
	}
	return names
}

func newFailoverPlan(name string, seed uint64) (*plan, error) {
	index := slices.Index(ListFailovers(), name)
	if index < 0 {
		return nil, fmt.Errorf("plan %q is not one of %q", name, append(ListFailovers(), ListFixedPlans()...))
	}
	selected := &failovers[index]
	load := scenario.Interval{From: node.Duration{Duration: selected.idleDuration}, To: node.Duration{Duration: selected.idleDuration + selected.loadDuration}}
	return &plan{
		failover: selected, latency: 500 * time.Microsecond, syncDelay: time.Millisecond,
		scenario: scenario.Scenario{
			Duration: load.To, Seed: seed,
			Network: scenario.Network{
				Keypers: 7, Registries: 5, Gateways: 5, CutoffMargin: &node.Duration{Duration: failoverPeriod / 2},
				Period: node.Duration{Duration: failoverPeriod}, EpochDuration: node.Duration{Duration: 10 * time.Minute},
			},
			Clients: scenario.Clients{Traders: 4, ReuseEncapsulation: true, LeadTime: node.Duration{Duration: failoverPeriod}},
			Loads: []scenario.Load{{
				Market: network.DefaultMarketName, BidsPerSecond: 100, Interval: load, Payloads: []scenario.Payload{{MaxSize: 64, Weight: 1}},
			}},
		},
	}, nil
}

// runFailover goes on to the next targets as soon as the previous ones report that they have caught up.
func (s *simulation) runFailover(start checker.Instant, _ func(string)) {
	go s.monitorNodes()
	random := rand.New(rand.NewPCG(s.Seed, 0))
	time.Sleep(start.Sub(checker.Now()) + s.plan.failover.idleDuration + failoverLoadLead)
	for _, targets := range s.plan.failover.selectTargets(s.cluster) {
		time.Sleep(time.Duration(random.Int64N(int64(2 * failoverPeriod))))
		s.plan.failover.inject(s, &step{action: &action{name: s.plan.failover.name}, duration: failoverDuration, targets: targets, random: random})
		for len(targets.filter((*machine).isCaughtUp)) < len(targets) {
			time.Sleep(pollInterval)
		}
	}
}

func (s *simulation) checkFailoverCost(report *scenario.Report) {
	cost, limits := failoverCost{
		report.PlaintextMs.Max, report.AckMs.Max, report.AuctionCount - report.AnchoredCount, report.TooLateCount + report.RefusedCount + report.UnknownCount,
	}, s.plan.failover.limits
	fmt.Fprintf(s.Output, "cost of %s: plaintext %.0f ms, answer %.0f ms, %d unanchored, %d bids without a receipt; %.0f and %.0f elections\n",
		s.plan.failover.name, cost.plaintextMs, cost.answerMs, cost.unanchoredCount, cost.lostBidCount, report.ElectionCount, report.RegistryElectionCount)
	if cost.plaintextMs > limits.plaintextMs || cost.answerMs > limits.answerMs || cost.unanchoredCount > limits.unanchoredCount || cost.lostBidCount > limits.lostBidCount {
		s.reportViolation("slow_failover", "the cost is %+v, limits %+v", cost, limits)
	}
}

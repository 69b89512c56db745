// Package simulation runs a whole network in virtual time from one seed: registry
// nodes, keypers and gateways, under faults and with liars. It then heals only a
// threshold of honest keypers and a registry majority, and demands progress.
//
// Every protocol decision is made by the production packages trigger, dkg,
// schedule, epochkeys, release and rangesync. This package replaces their I/O:
// the mesh, the disks, registrysync and Raft. The seed selects the committee size, and whether the DKG
// and the threshold signatures are real or modelled.
//
// Each run draws a subset of these faults. Up to n - t keypers lie.
//   - Network: loss of up to 40%, duplication, reordering by up to 1.5 s, one-way and two-way partitions, noticed
//     or silent.
//   - Node, any role: power loss that keeps a random part of the unsynced releases, wipe, stale restore, pause, 700
//     ms per fsync.
//   - Clock: a registry minority is up to an hour fast or slow, and steps. No other role's protocol code reads a
//     wall clock.
//   - Lying keyper: bad shares, keys and releases; false ranges; silent, short or corrupt range responses; floods
//     of future shares and requests; forged ticks; early erasure votes.
//   - Lying dealer: bad shares for present, slow or only absent keypers; false coverage proofs; false complaints
//     with valid proofs; withheld repairs.
//   - Operator: replacing 1 to all keypers, replacing a registry node, requesting a DKG, upgrading node by node,
//     creating a market.
//
// Invariant: a run is a function of its Plan. It uses one goroutine, reads no
// clock and iterates over no map. Production code must not import this package.
package simulation

import (
	"encoding/binary"
	"hash"
	"hash/fnv"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Result describes a run that violated nothing.
type Result struct {
	// TraceHash covers the time and content of every output of a node.
	TraceHash uint64
	// Counts holds how often each fault and each notable protocol event occurred.
	Counts map[string]int
	// RecoveryTime is the time from the healing until every healed node served
	// the round that was due then. LiveLatency is the longest such time from the
	// trigger time of a round that fell due releaseDeadline or more after the
	// healing. Both have the resolution pollInterval.
	RecoveryTime, LiveLatency time.Duration
}

type simulation struct {
	t       testing.TB
	plan    Plan
	fixture *networktest.Network
	genesis *network.Genesis
	// cluster supplies the event queue and drives the release machines.
	cluster *releasetest.Cluster
	random  *rand.Rand

	// nodes holds keypers, gateways and registries, in that order. The first two
	// have the same index in cluster.Nodes.
	nodes, keypers, gateways, registries []*node
	nodesByIdentity                      map[network.Identity]*node

	links    links
	log      *registryLog
	dealings dealingCache
	checker  *checker
	// faults holds the kinds that the run injects.
	faults       []fault
	meanFaultGap time.Duration
	// healedAt is zero during the fault phase.
	healedAt time.Time

	trace  hash.Hash64
	result Result
}

// Run executes plan and fails t at the first violation.
func Run(t testing.TB, plan Plan) Result {
	s := &simulation{t: t, plan: plan, trace: fnv.New64a(), result: Result{Counts: map[string]int{}}, dealings: newDealingCache()}
	options := networktest.Options{
		Keypers: plan.KeyperCount, Threshold: plan.Threshold, Registries: plan.RegistryCount, Gateways: gatewayCount,
		Period: plan.Period, EpochRounds: uint64(plan.EpochRounds), Seed: plan.Seed,
	}
	s.fixture = networktest.New(t, options)
	if plan.HasMarket && !plan.createsMarket() {
		options.EditGenesis = func(genesis *network.Genesis) { addMarket(s.fixture, &genesis.Roster) }
		s.fixture = networktest.New(t, options)
	}
	s.genesis, s.checker = s.fixture.Genesis, newChecker(s)
	s.createNodes()
	s.log = newRegistryLog(s)
	s.selectFaultyNodes()
	for _, n := range s.nodes {
		if !n.isSpare && !n.staysDown {
			n.start()
		}
	}
	s.updateConnections(true)
	s.log.runElections()
	s.scheduleFault()
	if plan.createsMarket() {
		s.scheduleMarketCreation()
	}
	s.cluster.Run(plan.FaultDuration)
	s.heal()
	s.requireProgress()
	s.result.TraceHash = s.trace.Sum64()
	return s.result
}

// createNodes also creates the spare nodes, which a roster change brings in.
func (s *simulation) createNodes() {
	s.nodesByIdentity = map[network.Identity]*node{}
	create := func(role network.Role, count, spareCount int) (nodes []*node) {
		for index := range count + spareCount {
			n := &node{simulation: s, Node: s.fixture.NewNode(role, index), role: role, index: len(s.nodes), isSpare: index >= count, fsyncDelay: normalFsyncDelay}
			nodes, s.nodes, s.nodesByIdentity[n.Member.Identity] = append(nodes, n), append(s.nodes, n), n
		}
		return nodes
	}
	s.keypers = create(network.RoleKeyper, s.plan.KeyperCount, s.plan.ReplacedCount)
	s.gateways = create(network.RoleGateway, gatewayCount, s.plan.getMarketGatewayCount())
	for _, n := range s.gateways[gatewayCount:] {
		n.market, n.isSpare = marketName, s.plan.createsMarket()
	}
	external := &releasetest.External{Genesis: s.genesis, GetRelease: s.checker.getRelease}
	for _, n := range s.nodes {
		external.Identities = append(external.Identities, n.Member.Identity)
	}
	s.registries = create(network.RoleRegistry, s.plan.RegistryCount, 1)
	s.cluster = releasetest.NewCluster(s.t, releasetest.Options{
		NodeCount: len(external.Identities), Period: s.plan.Period, EpochRounds: s.plan.EpochRounds, Seed: s.plan.Seed,
		External: external, GatewayCount: gatewayCount, GetCommittee: s.plan.getModelCommittee,
		MarketGatewayCount: s.plan.getMarketGatewayCount(),
	})
	s.random = s.cluster.Random
	for index, releaser := range s.cluster.Nodes {
		s.nodes[index].attachReleaser(releaser)
	}
	s.connectLinks()
	for _, n := range s.nodes {
		n.restoreDisk(disk{})
	}
}

func (s *simulation) getNow() time.Time { return s.cluster.GetNow() }

func (s *simulation) countEvent(name string) { s.result.Counts[name]++ }

// recordTrace adds an event of n to the trace hash.
func (s *simulation) recordTrace(n *node, value uint64, data []byte) {
	var fields [24]byte
	binary.BigEndian.PutUint64(fields[:], uint64(s.getNow().UnixNano()))
	binary.BigEndian.PutUint64(fields[8:], uint64(n.index))
	binary.BigEndian.PutUint64(fields[16:], value)
	s.trace.Write(fields[:])
	s.trace.Write(data)
}

func (s *simulation) sampleBernoulli(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func (s *simulation) sampleDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)+1))
}

// shuffleNodes returns nodes in a random order.
func (s *simulation) shuffleNodes(nodes []*node) (shuffled []*node) {
	for _, index := range s.random.Perm(len(nodes)) {
		shuffled = append(shuffled, nodes[index])
	}
	return shuffled
}

func (s *simulation) getNodes(members []network.Member) (nodes []*node) {
	for _, member := range members {
		nodes = append(nodes, s.nodesByIdentity[member.Identity])
	}
	return nodes
}

func filterNodes(nodes []*node, keep func(*node) bool) (kept []*node) {
	for _, n := range nodes {
		if keep(n) {
			kept = append(kept, n)
		}
	}
	return kept
}

func sampleElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

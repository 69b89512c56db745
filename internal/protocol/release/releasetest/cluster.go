package releasetest

import (
	"container/heap"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Options describes a Cluster.
type Options struct {
	// NodeCount counts keypers and observers.
	NodeCount int
	// The last GatewayCount nodes are gateways.
	GatewayCount int
	// MarketGatewayCount nodes follow those, as the gateways of a named market.
	MarketGatewayCount int
	// GetCommittee returns the roster version of an epoch and the range of node indexes that it lists.
	GetCommittee func(epoch network.Epoch) (version uint64, firstNode, size, threshold int)
	EpochRounds  network.Round
	Period       time.Duration
	Seed         uint64
	// WorkerCount is that of each machine; 0 means two.
	WorkerCount int
	// IsLocks is that of each machine. Nothing is then scheduled or triggered before AddLocks and TriggerLocks.
	IsLocks bool
	// External is nil unless the caller supplies the rest of the network.
	External *External
}

// External makes the caller start the nodes with Node.StartMachine, connect them,
// and give them their triggers and schedule. Package simulation does that.
type External struct {
	Genesis *network.Genesis
	// Identities has one element for each node.
	Identities []network.Identity
	// GetRelease returns the one right release of a scheduled round.
	GetRelease func(network.Round) network.Release
}

// Cluster is a set of machines on a simulated network. It fails the test when a
// node breaks an invariant of package release.
type Cluster struct {
	Nodes  []*Node
	Random *rand.Rand
	// Trigger is the round that the registry has reached. Stalled stops it.
	Trigger network.Round
	Stalled bool
	// GetDelay returns the one-way delay of a message or, with from nil, of a trigger.
	GetDelay func(from, to *Node) time.Duration
	// IsLost, if set, drops messages and range requests.
	IsLost func(from, to *Node) bool
	// IsDuplicated, if set, delivers a message twice.
	IsDuplicated func(from, to *Node) bool

	t             testing.TB
	options       Options
	genesis       *network.Genesis
	now           time.Time
	events        eventQueue
	entries       map[network.Epoch]*network.ScheduleEntry
	lastScheduled network.Round
	// nodesByIdentity holds each of Nodes.
	nodesByIdentity map[network.Identity]*Node
}

// lastScheduledRound is the end of a Cluster's schedule of rounds.
const lastScheduledRound = 1 << 30

// NewCluster starts all nodes, unless options.External is set. Round 1 falls due one period later.
func NewCluster(t testing.TB, options Options) *Cluster {
	start := time.Unix(1_800_000_000, 0)
	c := &Cluster{
		Random: rand.New(rand.NewPCG(options.Seed, 1)), t: t, options: options, now: start, entries: map[network.Epoch]*network.ScheduleEntry{},
		genesis: &network.Genesis{Time: start.Add(options.Period), PeriodMillis: uint64(options.Period.Milliseconds())},
	}
	c.GetDelay = func(_, _ *Node) time.Duration {
		return 100*time.Microsecond + time.Duration(c.Random.Int64N(int64(time.Millisecond)))
	}
	c.nodesByIdentity = map[network.Identity]*Node{}
	for index := range options.NodeCount {
		node := &Node{Index: index, cluster: c, ReleasedAt: map[network.Round]time.Time{}}
		binary.BigEndian.PutUint32(node.Identity[:], uint32(index))
		if options.External != nil {
			node.Identity = options.External.Identities[index]
		}
		node.Model = Model{Self: node.Identity, SavedKeyShares: map[network.Round]bool{}}
		c.Nodes, c.nodesByIdentity[node.Identity] = append(c.Nodes, node), node
	}
	if options.External != nil {
		c.genesis, c.now = options.External.Genesis, options.External.Genesis.Time.Add(-options.Period)
		return c
	}
	if c.Stalled = options.IsLocks; !options.IsLocks {
		c.lastScheduled = lastScheduledRound
	}
	for _, node := range c.Nodes {
		node.Start()
	}
	c.Schedule(options.Period, c.tick)
	return c
}

func (c *Cluster) tick() {
	c.Schedule(c.options.Period, c.tick)
	if c.Stalled {
		return
	}
	c.Trigger = c.genesis.GetDueRound(c.now)
	for _, node := range c.Nodes {
		node.sendTrigger()
	}
}

// AddLocks makes count more locks final. Each node saves its key shares of them.
func (c *Cluster) AddLocks(count network.Round) {
	first, last := c.lastScheduled+1, c.lastScheduled+count
	c.lastScheduled = last
	for _, node := range c.Nodes {
		node.After(c.GetDelay(nil, node), func() {
			node.SetSchedule(1, last)
			for number := first; number <= last; number++ {
				node.Model.SavedKeyShares[number] = true
			}
		})
	}
}

// TriggerLocks makes every lock due.
func (c *Cluster) TriggerLocks() {
	c.Trigger = c.lastScheduled
	for _, node := range c.Nodes {
		node.sendTrigger()
	}
}

// SkipRounds advances the time by count periods in which nothing happens.
func (c *Cluster) SkipRounds(count int) {
	skipped := time.Duration(count) * c.options.Period
	c.now, c.Trigger = c.now.Add(skipped), c.Trigger+network.Round(count)
	for index := range c.events.items {
		c.events.items[index].at = c.events.items[index].at.Add(skipped)
	}
}

// GetEntry returns the schedule entry of round.
func (c *Cluster) GetEntry(round network.Round) *network.ScheduleEntry {
	epoch := network.Epoch((round-1)/c.options.EpochRounds + 1)
	if c.entries[epoch] == nil {
		version, firstNode, size, threshold := c.options.GetCommittee(epoch)
		verified := &network.VerifiedEpoch{Roster: &network.Roster{Version: version, Threshold: threshold}}
		verified.Record.Epoch = epoch
		binary.BigEndian.PutUint64(verified.Hash[:], uint64(epoch))
		for _, node := range c.Nodes[firstNode : firstNode+size] {
			verified.Roster.Keypers = append(verified.Roster.Keypers, network.Member{Identity: node.Identity})
		}
		last := network.Round(epoch) * c.options.EpochRounds
		assignment := network.Assignment{FirstRound: last - c.options.EpochRounds + 1, LastRound: last, Epoch: epoch}
		c.entries[epoch] = &network.ScheduleEntry{Assignment: network.SignedAssignment{Assignment: assignment}, Epoch: verified}
	}
	return c.entries[epoch]
}

// GetRelease returns the one right release of round.
func (c *Cluster) GetRelease(round network.Round) network.Release {
	if c.options.External != nil {
		return c.options.External.GetRelease(round)
	}
	return ComputeRelease(c.GetEntry(round).Assignment.Epoch, round)
}

// GetNow returns the virtual time.
func (c *Cluster) GetNow() time.Time { return c.now }

// GetLatency returns the time from the trigger time of round to its release at node.
func (c *Cluster) GetLatency(node *Node, round network.Round) time.Duration {
	c.t.Helper()
	releasedAt, found := node.ReleasedAt[round]
	if !found {
		c.t.Fatalf("node %d has not released round %d", node.Index, round)
	}
	return releasedAt.Sub(c.genesis.GetTriggerTime(round))
}

// Run advances the virtual time by duration.
func (c *Cluster) Run(duration time.Duration) {
	end := c.now.Add(duration)
	for !c.events.items[0].at.After(end) {
		next := heap.Pop(&c.events).(event)
		c.now = next.at
		next.run()
	}
	c.now = end
}

// RequireReleased fails the test unless each of nodes holds the rounds 1 to last and serves them.
func (c *Cluster) RequireReleased(nodes []*Node, last network.Round) {
	c.t.Helper()
	for _, node := range nodes {
		if missing := roundset.New(1, last).Subtract(node.Disk); len(missing) > 0 || node.Machine.GetReleasedThrough() < last {
			c.t.Fatalf("seed %d: node %d lacks rounds %v and has released through %d, expected %d", c.options.Seed, node.Index, missing, node.Machine.GetReleasedThrough(), last)
		}
	}
}

// Schedule calls run after delay. Events of one instant run in the order of their calls.
func (c *Cluster) Schedule(delay time.Duration, run func()) {
	c.events.sequence++
	heap.Push(&c.events, event{c.now.Add(delay), c.events.sequence, run})
}

type event struct {
	at       time.Time
	sequence uint64
	run      func()
}

// eventQueue implements heap.Interface.
type eventQueue struct {
	items    []event
	sequence uint64
}

func (q *eventQueue) Len() int      { return len(q.items) }
func (q *eventQueue) Swap(a, b int) { q.items[a], q.items[b] = q.items[b], q.items[a] }
func (q *eventQueue) Push(item any) { q.items = append(q.items, item.(event)) }
func (q *eventQueue) Less(a, b int) bool {
	order := q.items[a].at.Compare(q.items[b].at)
	return order < 0 || (order == 0 && q.items[a].sequence < q.items[b].sequence)
}
func (q *eventQueue) Pop() any {
	last := q.items[len(q.items)-1]
	q.items = q.items[:len(q.items)-1]
	return last
}

// Lie corrupts every share and combined value of message. It is a Node.EditMessage.
func Lie(message *release.Message) *release.Message {
	for index := range message.Shares {
		message.Shares[index].Share = &release.Share{1}
	}
	for index := range message.Values {
		message.Values[index].Key[20]++
	}
	return message
}

package registry_test

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/keyper/epochkeys"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/founding"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/registry"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultnode"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	testPeriod  = 50 * time.Millisecond
	waitTimeout = time.Minute
)

// fixture is an in-process cluster on in-memory disks, whose keypers have no releaser and whose gateway has no bid log.
type fixture struct {
	*devnettest.InProcessCluster
	wait.Waiter
	t                             *testing.T
	registries, keypers, gateways []*testNode
	lockReleases                  lockReleases
	// nodes also holds the nodes that addNodes has returned.
	nodes []*testNode
}

type testNode struct {
	keypers   *quorum.Client
	registers *quorum.Store
	*devnettest.InProcessNode
	fixture *fixture
	keys    *keystore.Keys
	// isPassive makes a keyper run no manager.
	isPassive bool
	// isBadDealer makes a keyper cheat those that are away.
	isBadDealer bool
	// clockOffset is added to the wall clock, and durableLimit bounds the rounds that a keyper reports as durable.
	clockOffset  atomic.Int64
	durableLimit atomic.Uint64
	// durableOverride, unless 0, is reported as durable whatever the trigger and durableLimit are.
	durableOverride atomic.Uint64
	// CheckArchived fails for unarchivedRound, and refusedCheckCount counts those calls.
	unarchivedRound, refusedCheckCount atomic.Uint64

	// setupCount rises after each setup, which replaces the following fields.
	setupCount atomic.Int64
	runtime    *node.Runtime
	// follower is nil in a registry node, and manager in all but keypers.
	follower *registrysync.Follower
	manager  *epochkeys.Manager
	auctions *auctionlog.Log
}

// newFixture returns a cluster whose nodes are stopped.
func newFixture(t *testing.T, registryCount, keyperCount int, epochRounds uint64) *fixture {
	c := &fixture{t: t, InProcessCluster: devnettest.OpenInProcess(t.Context(), t, devnet.Options{
		RegistryCount: registryCount, KeyperCount: keyperCount, GatewayCount: 1,
		Age: time.Hour, Period: testPeriod, EpochDuration: time.Duration(epochRounds) * testPeriod,
	})}
	c.Waiter = wait.Waiter{Test: t, Timeout: waitTimeout, DescribeState: c.describeNodes}
	c.registries = convert.Map(c.GetNodes(network.RoleRegistry), c.wrapNode)
	c.keypers = convert.Map(c.GetNodes(network.RoleKeyper), c.wrapNode)
	c.gateways = convert.Map(c.GetNodes(network.RoleGateway), c.wrapNode)
	return c
}

func (c *fixture) wrapNode(member *devnettest.InProcessNode) *testNode {
	keys, err := keystore.Load(member.Config.KeyDirectory)
	require.NoError(c.t, err)
	n := &testNode{InProcessNode: member, fixture: c, keys: keys}
	n.Setup, n.Environment.FS, n.Config.DataDirectory = n.setUp, vfs.NewMem(), "/data"
	n.Environment.Now = func() time.Time { return time.Now().Add(time.Duration(n.clockOffset.Load())) }
	n.durableLimit.Store(math.MaxUint64)
	c.nodes = append(c.nodes, n)
	return n
}

func (c *fixture) addNodes(role network.Role, count int) (added []*testNode) {
	for range count {
		added = append(added, c.wrapNode(c.AddNode(role)))
	}
	return added
}

func listMembers(nodes []*testNode) []network.Member {
	return convert.Map(nodes, func(n *testNode) network.Member { return n.Member })
}

func (c *fixture) startAll() { startNodes(slices.Concat(c.registries, c.keypers, c.gateways)...) }

// blockLinks cuts the links between n and each of peers, and restores all other links.
func (c *fixture) blockLinks(n *testNode, peers ...*testNode) {
	addresses := convert.Map(peers, func(peer *testNode) string { return peer.PeerAddress })
	c.Links.Block(func(from, to string) bool { return from == n.PeerAddress && slices.Contains(addresses, to) })
}

func (c *fixture) restoreLinks() { c.Links.Block(func(_, _ string) bool { return false }) }

func (n *testNode) setUp(runtime *node.Runtime) (err error) {
	defer n.setupCount.Add(1)
	n.runtime = runtime
	if n.Role == network.RoleRegistry {
		return registry.Setup(runtime)
	}
	if n.follower, err = registrysync.New(registrysync.NewConfig(runtime)); err != nil {
		return err
	}
	if n.auctions, err = auctionlog.New(runtime.GetHost(), runtime.Data, n.follower); err != nil {
		return err
	} else if n.Role == network.RoleGateway {
		n.keypers = quorum.NewClient(runtime, n.follower)
		return nil
	}
	if n.registers, err = quorum.OpenStore(runtime, n.follower); err != nil {
		return err
	}
	auctionlog.ServeVotes(n.auctions, runtime.Keys.Identity)
	n.auctions.KeepCommittees(func() auction.LockNumber { return auction.LockNumber(n.fixture.lockReleases.GetDurableThrough()) }, func([]*network.Roster) {})
	auctionlog.ServeApprovals(n.auctions, runtime.Keys.Identity, 0)
	witness.ServeUnsignedCopies(runtime, n.follower, n.registers)
	if err := founding.ServeRecords(runtime.Data, runtime.Mesh, n.follower.GetEntryCount() > 0); err != nil || n.isPassive {
		return err
	}
	n.manager, err = epochkeys.New(epochkeys.Config{
		Host: runtime.GetHost(), Data: runtime.Data, Keys: runtime.Keys, Schedule: n.follower, Releases: n, Auctions: n.auctions, LockReleases: &n.fixture.lockReleases,
	})
	if err == nil && n.isBadDealer {
		faultnode.AddBadDealer(runtime, func() bool { return true })
	}
	return err
}

func startNodes(nodes ...*testNode) {
	for _, n := range nodes {
		// The founder keeps the flag after a wipe, and must not found a second group with it.
		n.Config.Bootstrap = n == n.fixture.registries[0]
		n.Start()
	}
}

func stopNodes(nodes ...*testNode) {
	devnettest.StopNodes(convert.Map(nodes, func(n *testNode) *devnettest.InProcessNode { return n.InProcessNode })...)
}

func wipeNodes(nodes ...*testNode) {
	stopNodes(nodes...)
	for _, n := range nodes {
		n.Environment.FS = vfs.NewMem()
	}
}

func (n *testNode) getTriggeredRound() network.Round {
	latest, _ := n.follower.GetTrigger()
	return latest.GetRound()
}

func (n *testNode) getLastEntry() *network.ScheduleEntry {
	_, last := n.follower.GetScheduledRange()
	entry, _ := n.follower.GetEntry(last)
	return entry
}

// hasShare reports whether the keyper holds the share that the entry's record lists for it.
func (n *testNode) hasShare(entry *network.ScheduleEntry) bool {
	share, found := n.manager.GetSecretShare(entry.Assignment.Epoch)
	index, isMember := entry.Epoch.Roster.FindMember(network.RoleKeyper, n.Identity)
	if found && (!isMember || share.ComputeVerificationKey() != entry.Epoch.Record.VerificationKeys[index]) {
		n.fixture.t.Fatalf("%s has a wrong secret share for epoch %d", n.Name, entry.Assignment.Epoch)
	}
	return found
}

func (n *testNode) readMetric(name string) float64 {
	return devnettest.RequireRuntimeMetric(n.fixture.t, n.runtime, name)
}

func (n *testNode) newRosterClient() tuvalov1connect.RosterServiceClient {
	server := httptest.NewServer(n.runtime.Public)
	n.fixture.t.Cleanup(server.Close)
	return tuvalov1connect.NewRosterServiceClient(server.Client(), server.URL)
}

func (c *fixture) describeNodes() (description string) {
	for _, n := range c.nodes {
		if n.Server != nil {
			description += fmt.Sprintln(n.runtime.GetStatus())
		}
	}
	return description
}

// waitForEpochAfter returns the gateway's last entry once its epoch is above epoch.
func (c *fixture) waitForEpochAfter(epoch network.Epoch) (entry *network.ScheduleEntry) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("an epoch after %d is scheduled", epoch), func() bool {
		entry = c.gateways[0].getLastEntry()
		return entry != nil && entry.Assignment.Epoch > epoch
	})
	return entry
}

// waitForSecondEpoch returns the gateway's last entry once both DKGs of a new network have succeeded.
// An aborted DKG consumes an epoch number, so epoch 2 can be the first.
func (c *fixture) waitForSecondEpoch() *network.ScheduleEntry {
	c.t.Helper()
	c.waitForEpochAfter(0)
	firstRound, _ := c.gateways[0].follower.GetScheduledRange()
	first, err := c.gateways[0].follower.FetchEntry(c.t.Context(), firstRound)
	require.NoError(c.t, err)
	return c.waitForEpochAfter(first.Assignment.Epoch)
}

func (c *fixture) waitForShares(entry *network.ScheduleEntry, keypers ...*testNode) {
	c.t.Helper()
	for _, n := range keypers {
		c.WaitUntil(fmt.Sprintf("%s has its share of epoch %d", n.Name, entry.Assignment.Epoch), func() bool { return n.hasShare(entry) })
	}
}

// holdErasure keeps every keyper from reporting further rounds as durable.
func (c *fixture) holdErasure() { c.setDurableLimit(0) }

func (c *fixture) setDurableLimit(limit uint64) {
	for _, n := range c.nodes {
		n.durableLimit.Store(limit)
	}
}

// waitForTriggers waits until n has a trigger for a round that is not due yet.
func (c *fixture) waitForTriggers(n *testNode) {
	c.t.Helper()
	round := c.Genesis.GetDueRound(time.Now()) + 2
	c.WaitUntil(fmt.Sprintf("%s has a trigger for round %d", n.Name, round), func() bool { return n.getTriggeredRound() >= round })
}

// These methods implement epochkeys.Releases for a node that releases each round at its trigger.

func (n *testNode) GetDurableThrough() network.Round {
	return cmp.Or(network.Round(n.durableOverride.Load()), min(n.getTriggeredRound(), network.Round(n.durableLimit.Load())))
}

func (n *testNode) GetReleasedThrough() network.Round { return n.getTriggeredRound() }

func (n *testNode) WaitRelease(_ context.Context, round network.Round) (network.Release, error) {
	return network.Release{Round: round}, nil
}

func (n *testNode) YieldToBacklog(context.Context) {}

func (n *testNode) CheckArchived(_ context.Context, round network.Round) error {
	if uint64(round) != n.unarchivedRound.Load() {
		return nil
	}
	n.refusedCheckCount.Add(1)
	return fmt.Errorf("round %d is not archived", round)
}

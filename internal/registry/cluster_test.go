package registry_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/keyper/epochkeys"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/founding"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/registry"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultnode"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	testPeriod  = 50 * time.Millisecond
	waitTimeout = time.Minute
)

// cluster runs registry nodes, keypers without a releaser and a gateway without
// a bid log in one process, over real TLS connections and in-memory disks.
type cluster struct {
	wait.Waiter
	t                             *testing.T
	directory                     string
	genesis                       *network.Genesis
	exchange                      *keystore.Keys
	registries, keypers, gateways []*testNode

	mutex sync.Mutex
	// listeners maps a roster's peer address to the current loopback address.
	listeners map[string]string
	isBlocked func(from, to *testNode) bool
	nodes     []*testNode
	sockets   []socket
}

type socket struct {
	net.Conn
	from, to *testNode
}

type testNode struct {
	cluster *cluster
	role    network.Role
	member  network.Member
	keys    *keystore.Keys
	fs      vfs.FS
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

	runtime *node.Runtime
	// follower is nil in a registry node, and manager in all but keypers.
	follower *registrysync.Follower
	manager  *epochkeys.Manager
	// server is nil before start and after stopNodes.
	server *devnettest.Server
}

func newCluster(t *testing.T, registryCount, keyperCount int, epochRounds uint64) *cluster {
	c := &cluster{t: t, directory: t.TempDir(), listeners: map[string]string{}}
	c.Waiter = wait.Waiter{Test: t, Timeout: waitTimeout, DescribeState: c.describeNodes}
	c.registries, c.keypers, c.gateways = c.addNodes(network.RoleRegistry, registryCount), c.addNodes(network.RoleKeyper, keyperCount), c.addNodes(network.RoleGateway, 1)
	c.exchange = c.addNodes(network.RoleGateway, 1)[0].keys
	c.genesis = &network.Genesis{
		FormatVersion: network.GenesisFormatVersion, Time: time.Now().Add(-time.Hour).Truncate(time.Millisecond), PeriodMillis: uint64(testPeriod.Milliseconds()),
		EpochRounds: epochRounds, Exchange: network.GetIdentity(c.exchange.Identity),
		Roster: network.Roster{Threshold: keyperCount*2/3 + 1, Keypers: listMembers(c.keypers), Registries: listMembers(c.registries), Gateways: listMembers(c.gateways)},
	}
	encoded, err := json.Marshal(c.genesis)
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(c.directory, "network.json"), encoded, 0o600)))
	t.Cleanup(func() { stopNodes(c.nodes...) })
	return c
}

func listMembers(nodes []*testNode) (members []network.Member) {
	for _, n := range nodes {
		members = append(members, n.member)
	}
	return members
}

func (c *cluster) addNodes(role network.Role, count int) (added []*testNode) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for range count {
		name := fmt.Sprintf("%s-%d", role, len(c.nodes))
		keys, err := keystore.Generate(filepath.Join(c.directory, name))
		require.NoError(c.t, err)
		n := &testNode{cluster: c, role: role, keys: keys, fs: vfs.NewMem(), member: network.Member{
			Name: name, Identity: network.GetIdentity(keys.Identity), PeerAddress: name + ":1", URL: "http://127.0.0.1:1",
		}}
		if role == network.RoleKeyper {
			n.member.EncryptionKey = dkg.DeriveEncryptionKey(keys.DecryptionSeed)
		}
		n.durableLimit.Store(math.MaxUint64)
		c.nodes, added = append(c.nodes, n), append(added, n)
	}
	return added
}

func (c *cluster) startAll() { startNodes(slices.Concat(c.registries, c.keypers, c.gateways)...) }

// block closes and refuses the connections for which isBlocked is true in either direction.
func (c *cluster) block(isBlocked func(from, to *testNode) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isBlocked = func(from, to *testNode) bool { return isBlocked(from, to) || isBlocked(to, from) }
	for _, open := range c.sockets {
		if c.isBlocked(open.from, open.to) {
			open.Close()
		}
	}
}

func (n *testNode) dial(ctx context.Context, address string) (net.Conn, error) {
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.listeners[address] == "" {
		return nil, errors.New("no listener")
	}
	to := c.nodes[slices.IndexFunc(c.nodes, func(other *testNode) bool { return other.member.PeerAddress == address })]
	if c.isBlocked != nil && c.isBlocked(n, to) {
		return nil, errors.New("unreachable")
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", c.listeners[address])
	if err == nil {
		c.sockets = append(c.sockets, socket{conn, n, to})
	}
	return conn, err
}

func (n *testNode) setListener(address string) {
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	n.cluster.listeners[n.member.PeerAddress] = address
}

func (n *testNode) listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err == nil {
		n.setListener(listener.Addr().String())
	}
	return listener, err
}

func (n *testNode) setUp(runtime *node.Runtime) (err error) {
	n.runtime = runtime
	runtime.OnClose(func() error { n.setListener(""); return nil })
	if n.role == network.RoleRegistry {
		return registry.Setup(runtime)
	}
	if n.follower, err = registrysync.New(registrysync.NewConfig(runtime)); err != nil || n.role == network.RoleGateway {
		return err
	}
	if err := founding.ServeRecords(runtime.Data, runtime.Mesh, n.follower.GetEntryCount() > 0); err != nil || n.isPassive {
		return err
	}
	n.manager, err = epochkeys.New(epochkeys.Config{Host: runtime.GetHost(), Data: runtime.Data, Keys: runtime.Keys, Schedule: n.follower, Releases: n})
	if err == nil && n.isBadDealer {
		faultnode.AddBadDealer(runtime, func() bool { return true })
	}
	return err
}

// start returns once the node is set up, or has failed.
func (n *testNode) start() {
	const loopback = "127.0.0.1:0"
	directory := n.cluster.directory
	config := node.Config{
		NetworkFile: filepath.Join(directory, "network.json"), KeyDirectory: filepath.Join(directory, n.member.Name), DataDirectory: "/data",
		PeerListen: loopback, PublicListen: loopback, AdminListen: loopback, LogLevel: slog.LevelError, Bootstrap: n == n.cluster.registries[0],
	}
	environment := node.Environment{FS: n.fs, Dial: n.dial, Listen: n.listen, Now: func() time.Time { return time.Now().Add(time.Duration(n.clockOffset.Load())) }}
	n.server = devnettest.StartServer(context.Background(), n.role, config, environment, n.setUp)
	if n.server.Runtime == nil {
		n.setListener("")
	}
}

func startNodes(nodes ...*testNode) {
	for _, n := range nodes {
		if n.start(); n.server.HasExited() {
			n.cluster.t.Fatalf("start %s: %v", n.member.Name, n.server.Wait())
		}
	}
}

func stopNodes(nodes ...*testNode) {
	for _, n := range nodes {
		if n.server != nil {
			n.server.Cancel()
		}
	}
	for _, n := range nodes {
		if n.server != nil {
			if err := n.server.Wait(); err != nil {
				n.cluster.t.Errorf("%s: %v", n.member.Name, err)
			}
			n.server = nil
		}
	}
}

func wipeNodes(nodes ...*testNode) {
	stopNodes(nodes...)
	for _, n := range nodes {
		n.fs = vfs.NewMem()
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
	index, isMember := entry.Epoch.Roster.FindMember(network.RoleKeyper, n.member.Identity)
	if found && (!isMember || share.ComputeVerificationKey() != entry.Epoch.Record.VerificationKeys[index]) {
		n.cluster.t.Fatalf("%s has a wrong secret share for epoch %d", n.member.Name, entry.Assignment.Epoch)
	}
	return found
}

func (n *testNode) readMetric(name string) float64 {
	return devnettest.RequireRuntimeMetric(n.cluster.t, n.runtime, name)
}

func (n *testNode) newRosterClient() tuvalov1connect.RosterServiceClient {
	server := httptest.NewServer(n.runtime.Public)
	n.cluster.t.Cleanup(server.Close)
	return tuvalov1connect.NewRosterServiceClient(server.Client(), server.URL)
}

func (c *cluster) describeNodes() (description string) {
	for _, n := range c.nodes {
		if n.server != nil {
			description += fmt.Sprintln(n.runtime.GetStatus())
		}
	}
	return description
}

// waitForEpochAfter returns the gateway's last entry once its epoch is above epoch.
func (c *cluster) waitForEpochAfter(epoch network.Epoch) (entry *network.ScheduleEntry) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("an epoch after %d is scheduled", epoch), func() bool {
		entry = c.gateways[0].getLastEntry()
		return entry != nil && entry.Assignment.Epoch > epoch
	})
	return entry
}

// waitForSecondEpoch returns the gateway's last entry once both DKGs of a new network have succeeded.
// An aborted DKG consumes an epoch number, so epoch 2 can be the first.
func (c *cluster) waitForSecondEpoch() *network.ScheduleEntry {
	c.t.Helper()
	c.waitForEpochAfter(0)
	firstRound, _ := c.gateways[0].follower.GetScheduledRange()
	first, err := c.gateways[0].follower.FetchEntry(c.t.Context(), firstRound)
	require.NoError(c.t, err)
	return c.waitForEpochAfter(first.Assignment.Epoch)
}

func (c *cluster) waitForShares(entry *network.ScheduleEntry, keypers ...*testNode) {
	c.t.Helper()
	for _, n := range keypers {
		c.WaitUntil(fmt.Sprintf("%s has its share of epoch %d", n.member.Name, entry.Assignment.Epoch), func() bool { return n.hasShare(entry) })
	}
}

// holdErasure keeps every keyper from reporting further rounds as durable.
func (c *cluster) holdErasure() { c.setDurableLimit(0) }

func (c *cluster) setDurableLimit(limit uint64) {
	for _, n := range c.nodes {
		n.durableLimit.Store(limit)
	}
}

// waitForTriggers waits until n has a trigger for a round that is not due yet.
func (c *cluster) waitForTriggers(n *testNode) {
	c.t.Helper()
	round := c.genesis.GetDueRound(time.Now()) + 2
	c.WaitUntil(fmt.Sprintf("%s has a trigger for round %d", n.member.Name, round), func() bool { return n.getTriggeredRound() >= round })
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

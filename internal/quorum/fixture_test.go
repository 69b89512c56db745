package quorum

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// bitSet is a value whose merger shows which writes it includes.
type bitSet = wrapperspb.UInt64Value

var testGroup = Group{1}

type handler = func(ctx context.Context, caller network.Identity, request []byte) ([]byte, error)

type testKeyper struct {
	key       ed25519.PrivateKey
	disk      *faultfs.CrashFS
	directory *datadir.Directory
	store     *Store
	stop      func()
}

// testNetwork connects real stores without sockets, and is their topology.
type testNetwork struct {
	t       *testing.T
	keypers []*testKeyper
	// handlers has no entry for a keyper that is down.
	handlers, members sync.Map
	// wireLevels has the level of each keyper that is below transport.WireLevel.
	wireLevels sync.Map

	mutex sync.Mutex
	// committees ends with the serving one.
	committees []*network.Roster
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // The default source does not fail.
	return key
}

// runNetwork runs test once a committee of keyperCount has finished its first refill.
func runNetwork(t *testing.T, keyperCount, threshold int, test func(*testNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		n := &testNetwork{t: t}
		n.addCommittee(keyperCount, threshold)
		n.waitForRefills()
		test(n)
	})
}

// addCommittee makes new keypers the serving committee.
func (n *testNetwork) addCommittee(keyperCount, threshold int) []*testKeyper {
	n.mutex.Lock()
	committee, firstIndex := &network.Roster{Version: uint64(len(n.committees)), Threshold: threshold}, len(n.keypers)
	for range keyperCount {
		keyper := &testKeyper{key: newKey(), disk: faultfs.NewCrashFS(1), stop: func() {}}
		n.keypers, committee.Keypers = append(n.keypers, keyper), append(committee.Keypers, network.Member{Identity: network.GetIdentity(keyper.key)})
	}
	n.committees = append(n.committees, committee)
	n.mutex.Unlock()
	n.restartKeypers(n.keypers[firstIndex:], wipeDisk)
	return n.keypers[firstIndex:]
}

func wipeDisk(*faultfs.CrashFS) *faultfs.CrashFS         { return faultfs.NewCrashFS(1) }
func losePower(disk *faultfs.CrashFS) *faultfs.CrashFS   { return disk.LosePowerKeeping(0) }
func killProcess(disk *faultfs.CrashFS) *faultfs.CrashFS { return disk.LosePowerKeeping(100) }

func (n *testNetwork) restartKeypers(keypers []*testKeyper, changeDisk func(*faultfs.CrashFS) *faultfs.CrashFS) {
	for _, keyper := range keypers {
		keyper.disk = changeDisk(keyper.disk)
		keyper.stop()
		keyper.directory = datadirtest.Open(n.t, keyper.disk)
		opened, damage, err := openStorage(keyper.directory)
		require.NoError(n.t, err)
		require.Empty(n.t, damage)
		store := newStore(n.newClient(keyper.key), opened, slog.New(slog.DiscardHandler))
		keyper.store, keyper.stop = store, n.startTasks(opened.run, func(ctx context.Context) error { return store.runRefills(ctx, nil) })
	}
	n.connectKeypers(keypers)
}

func (n *testNetwork) startTasks(tasks ...func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() { assert.NoError(n.t, task(ctx)) })
	}
	n.t.Cleanup(running.Wait)
	return func() {
		cancel()
		running.Wait()
	}
}

func (n *testNetwork) connectKeypers(keypers []*testKeyper) {
	for index, keyper := range keypers {
		n.setHandler(keypers[index:index+1], keyper.store.serveCall)
	}
}

func (n *testNetwork) setHandler(keypers []*testKeyper, serve handler) {
	for _, keyper := range keypers {
		n.handlers.Store(network.GetIdentity(keyper.key), serve)
	}
}

func (n *testNetwork) disconnectKeypers(keypers []*testKeyper) {
	for _, keyper := range keypers {
		n.handlers.Delete(network.GetIdentity(keyper.key))
	}
}

func (n *testNetwork) pauseKeypers(keypers []*testKeyper) {
	n.setHandler(keypers, func(ctx context.Context, _ network.Identity, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
}

func (n *testNetwork) waitForRefills() { advanceTime(2 * CallTimeout) }

func (n *testNetwork) newClient(key ed25519.PrivateKey) *Client {
	return &Client{key: key, mesh: testMesh{n, network.GetIdentity(key)}, topology: n}
}

// newMember returns the register of a new member of testGroup.
func (n *testNetwork) newMember() *Register[*bitSet] {
	client := n.newClient(newKey())
	n.members.Store(network.GetIdentity(client.key), true)
	return NewRegister(client, Config[*bitSet]{Group: testGroup, Name: "bits", Merge: func(a, b *bitSet) *bitSet {
		return &bitSet{Value: a.GetValue() | b.GetValue()}
	}})
}

func (n *testNetwork) writeBits(writer *Register[*bitSet], bits uint64, durability Durability) {
	require.NoError(n.t, writer.WriteBlind(n.t.Context(), &bitSet{Value: bits}, durability))
}

func (n *testNetwork) requireBits(expected uint64) {
	n.t.Helper()
	actual, err := n.newMember().Fetch(n.t.Context())
	require.NoError(n.t, err)
	require.Equal(n.t, expected, actual.GetValue())
}

func (n *testNetwork) GetServingCommittee() (*network.Roster, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.committees[len(n.committees)-1], nil
}

func (n *testNetwork) ListPredecessors(serving *network.Roster) ([]*network.Roster, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.committees[:slices.Index(n.committees, serving)]), nil
}

func (n *testNetwork) GetRosterVersion() uint64             { return 0 }
func (n *testNetwork) ListGroups() []Group                  { return []Group{testGroup} }
func (n *testNetwork) MayRead(Group, network.Identity) bool { return true }

func (n *testNetwork) IsMember(group Group, identity network.Identity) bool {
	_, isMember := n.members.Load(identity)
	return isMember && group == testGroup
}

type testMesh struct {
	network *testNetwork
	self    network.Identity
}

func (m testMesh) GetWireLevel(peer network.Identity) int {
	if _, found := m.network.handlers.Load(peer); !found {
		return 0
	} else if level, isOlder := m.network.wireLevels.Load(peer); isOlder {
		return level.(int)
	}
	return transport.WireLevel
}

func (m testMesh) Call(ctx context.Context, peer network.Identity, _ transport.Kind, request []byte) ([]byte, error) {
	serve, found := m.network.handlers.Load(peer)
	if !found {
		return nil, transport.ErrNotConnected
	}
	// As on the real mesh, a caller does not wait for a handler that is in an fsync when ctx ends.
	var response []byte
	failure := make(chan error, 1)
	go func() {
		var err error
		response, err = serve.(handler)(ctx, m.self, request)
		failure <- err
	}()
	select {
	case err := <-failure:
		return response, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// advanceTime moves the bubble's clock.
func advanceTime(duration time.Duration) {
	<-time.After(duration)
	synctest.Wait()
}

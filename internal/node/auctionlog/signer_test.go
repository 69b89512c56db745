package auctionlog

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// leaderIndex follows the four keypers in a testNetwork.
const leaderIndex = 4

// testNetwork has four keypers and three registry nodes, of which the first holds the source's records.
type testNetwork struct {
	t       *testing.T
	source  *auctiontest.Log
	trigger trigger.Trigger
	nodes   []*testNode
}

// testNode is the Follower and the Services of one node.
type testNode struct {
	node.Services
	*testNetwork
	networktest.Node
	role  network.Role
	mesh  *transport.Mesh
	disk  *faultfs.CrashFS
	log   *Log
	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup
}

func startNetwork(t *testing.T) *testNetwork {
	n := &testNetwork{t: t, source: newSource(t)}
	tracker := trigger.NewTracker(n.source.Chain)
	for _, registry := range n.source.Registries {
		_, err := tracker.Add(trigger.SignTick(registry.Key, n.source.Chain.ID, 100))
		require.NoError(t, err)
	}
	n.trigger = tracker.GetTrigger()
	var members []transporttest.Node
	for index, member := range slices.Concat(n.source.Keypers, n.source.Registries) {
		role := network.RoleKeyper
		if index >= leaderIndex {
			role = network.RoleRegistry
		}
		n.nodes, members = append(n.nodes, &testNode{testNetwork: n, Node: member, role: role}), append(members, transporttest.Node{Key: member.Key, Role: role})
	}
	for index, mesh := range transporttest.NewCluster(t, members...).Meshes {
		n.nodes[index].mesh = mesh
		n.nodes[index].restart(faultfs.NewCrashFS(1))
	}
	require.NoError(t, n.nodes[leaderIndex].log.Append(t.Context(), n.source.Records...))
	return n
}

// restart replaces the node's Log and its handlers.
func (n *testNode) restart(disk *faultfs.CrashFS) {
	if n.stop != nil {
		n.stop()
		n.tasks.Wait()
	}
	n.disk = disk
	n.ctx, n.stop = context.WithCancel(n.t.Context())
	n.t.Cleanup(n.tasks.Wait)
	host := node.Host{Services: n, Role: n.role, Self: n.Member.Identity, Mesh: n.mesh, Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}
	var err error
	n.log, err = New(host, datadirtest.Open(n.t, disk), n)
	require.NoError(n.t, err)
	if n.role == network.RoleKeyper {
		ServeVotes(n.log, n.Key)
	} else {
		ServeDecisions(n.log, n.Key, func(network.Identity, uint64) error { return nil })
	}
}

func (n *testNode) Go(_ string, run func(context.Context) error) {
	n.tasks.Go(func() { assert.NoError(n.t, run(n.ctx)) })
}

func (n *testNode) Broadcast(peers []network.Identity, kind transport.Kind, message proto.Message) {
	payload, err := proto.Marshal(message)
	assert.NoError(n.t, err)
	for _, peer := range peers {
		n.mesh.Send(peer, kind, payload)
	}
}

func (n *testNode) LogDamage(_ string, findings ...datadir.Damage) { assert.Empty(n.t, findings) }
func (n *testNode) GetChain() *network.Chain                       { return n.source.Chain }
func (n *testNode) GetNewestCommittee() *network.Roster            { return n.source.Chain.GetLatestRoster() }
func (n *testNode) GetOldestRosterVersion() uint64                 { return 0 }
func (n *testNode) GetTrigger() (trigger.Trigger, time.Time)       { return n.trigger, time.Time{} }
func (n *testNode) IsAuthoritative() bool                          { return true }
func (n *testNode) IsMinimumLifted() bool                          { return false }
func (n *testNode) OnStatus(func(*tuvalov1.NodeStatus))            {}
func (n *testNode) Subscribe() <-chan struct{}                     { return nil }

func (n *testNode) ListPeers(roles ...network.Role) (peers []network.Identity) {
	for _, peer := range n.nodes {
		if peer != n && slices.Contains(roles, peer.role) {
			peers = append(peers, peer.Member.Identity)
		}
	}
	return peers
}

// newConflictingRecords returns two records for the next index, each with the registry's signatures.
func (n *testNetwork) newConflictingRecords() (records [2]*auction.Certificate) {
	for index, action := range []auction.Action{auction.ActionHalt, auction.ActionCancel} {
		command := n.source.SignCommand(n.source.NewChange("other", action, 0, 0))
		records[index] = n.source.Finalize(n.source.BuildRecord(41, func(draft *auction.Draft) error { return draft.AddCommand(command) }))
	}
	return records
}

// requestSignature repeats the request until the node signs it or refuses it as a second record. A survey can time out on a busy machine.
func (n *testNode) requestSignature(record *auction.Certificate) (isSigned bool) {
	wait.Until(n.t, func() error {
		_, err := n.nodes[leaderIndex].mesh.Call(n.t.Context(), n.Member.Identity, transport.KindAuctionSign, record.Encode())
		if isSigned = err == nil; isSigned || strings.Contains(err.Error(), auction.ErrAlreadyVoted.Error()) {
			return nil
		}
		return err
	})
	return isSigned
}

func TestNodeSignsOneRecordPerIndexAcrossAPowerLoss(t *testing.T) {
	for _, index := range []int{0, leaderIndex + 1} {
		n := startNetwork(t)
		signer, records := n.nodes[index], n.newConflictingRecords()
		require.True(t, signer.requestSignature(records[0]))
		require.False(t, signer.requestSignature(records[1]))
		signer.restart(signer.disk.LosePowerKeeping(0))
		require.False(t, signer.requestSignature(records[1]))
		require.True(t, signer.requestSignature(records[0]))

		// A final record replaces the signed one.
		n.source.CommitCommands(41, n.source.NewChange("other", auction.ActionCancel, 0, 0))
		next := n.source.CommitCommands(42, n.source.NewCreate("next", 200, 300))
		require.NoError(t, n.nodes[leaderIndex].log.Append(t.Context(), records[1]))
		require.True(t, signer.requestSignature(next))
	}
}

func TestWipedKeyperAdoptsTheVoteThatItMayHaveLost(t *testing.T) {
	n := startNetwork(t)
	records := n.newConflictingRecords()
	for _, keyper := range n.nodes[:3] {
		require.True(t, keyper.requestSignature(records[0]))
	}
	n.nodes[0].restart(faultfs.NewCrashFS(2))
	require.False(t, n.nodes[0].requestSignature(records[1]))
	require.True(t, n.nodes[0].requestSignature(records[0]))
}

func TestFalseHeadsStopNeitherVotesNorReads(t *testing.T) {
	n := startNetwork(t)
	answerWith := func(liar *testNode, kind transport.Kind, answer proto.Message) {
		liar.mesh.HandleCall(kind, func(context.Context, network.Identity, []byte) ([]byte, error) { return proto.Marshal(answer) })
		liar.Broadcast(liar.ListPeers(network.Roles...), transport.KindAuctionHead, &peerpb.AuctionHead{Index: math.MaxUint64})
	}
	answerWith(n.nodes[3], transport.KindAuctionSignerStatus, &peerpb.AuctionSignerStatus{HeadIndex: math.MaxUint64})
	answerWith(n.nodes[3], transport.KindAuctionFetch, &peerpb.AuctionRecords{Records: [][]byte{[]byte("not a record")}})
	answerWith(n.nodes[leaderIndex+2], transport.KindAuctionReadIndex, &peerpb.AuctionReadIndex{Index: math.MaxUint64})
	require.True(t, n.nodes[0].requestSignature(n.newConflictingRecords()[0]))
	require.NoError(t, n.nodes[leaderIndex].log.Append(t.Context(), n.newConflictingRecords()[0]))

	reader := n.nodes[leaderIndex+1].log
	ctx, cancel := context.WithTimeout(t.Context(), wait.Timeout)
	defer cancel()
	require.NoError(t, reader.WaitCurrent(ctx))
	require.EqualValues(t, 5, reader.GetIndex())
}

func TestSilentSourceDelaysNoRecord(t *testing.T) {
	for name, sourceIndex := range map[string]int{"from a registry node": leaderIndex, "from a keyper": 1} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t)
			reader, liar, source := n.nodes[0], n.nodes[3], n.nodes[sourceIndex]
			for _, member := range []*testNode{reader, source} {
				wait.Until(t, wait.NewCheck("the records are fetched", func() bool { return member.log.GetIndex() == uint64(len(n.source.Records)) }))
			}
			isCalled, hasEnded := make(chan struct{}), atomic.Bool{}
			signalCall := sync.OnceFunc(func() { close(isCalled) })
			for _, member := range n.nodes {
				member.mesh.HandleCall(transport.KindAuctionFetch, func(ctx context.Context, caller network.Identity, request []byte) ([]byte, error) {
					switch {
					case member == liar:
						signalCall()
						<-ctx.Done()
						return nil, ctx.Err()
					case caller != reader.Member.Identity:
						return nil, transport.ErrNotConnected
					}
					return member.log.fetcher.serveFetch(ctx, caller, request)
				})
			}
			// The attempt that calls the liar cannot end before this timer, unless another source answers it.
			defer time.AfterFunc(fetchTimeout, func() { hasEnded.Store(true) }).Stop()
			liar.Broadcast([]network.Identity{reader.Member.Identity}, transport.KindAuctionHead, &peerpb.AuctionHead{Index: math.MaxUint64})
			<-isCalled
			require.NoError(t, source.log.Append(t.Context(), n.newConflictingRecords()[0]))
			wait.Until(t, wait.NewCheck("the records are fetched", func() bool { return reader.log.GetIndex() == source.log.GetIndex() }))
			require.False(t, hasEnded.Load(), "the record waited for the timeout of the silent source")
		})
	}
}

func TestReadSharesNoQueryThatStartedBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batcher readIndexBatcher
		var queryCount uint64
		runQuery := func(context.Context) (uint64, error) {
			queryCount++
			time.Sleep(time.Second)
			return queryCount, nil
		}
		var reads sync.WaitGroup
		for _, expected := range []uint64{1, 2, 2, 2, 3} {
			reads.Go(func() {
				index, err := batcher.fetch(t.Context(), runQuery)
				assert.NoError(t, err)
				assert.Equal(t, expected, index)
			})
			time.Sleep(300 * time.Millisecond)
		}
		reads.Wait()
	})
}

func TestRecordIsHeldOnlyOnceARegistryMajorityHasIt(t *testing.T) {
	n := startNetwork(t)
	reader := n.nodes[leaderIndex].log
	setIndex := func(registry *testNode, index uint64) {
		registry.mesh.HandleCall(transport.KindAuctionReadIndex, func(context.Context, network.Identity, []byte) ([]byte, error) {
			return proto.Marshal(&peerpb.AuctionReadIndex{Index: index})
		})
	}
	head := reader.GetIndex()
	for offset, index := range []uint64{head, head - 1, head - 1} {
		setIndex(n.nodes[leaderIndex+offset], index)
	}
	require.NoError(t, reader.WaitHeld(t.Context(), head-1))
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, reader.WaitHeld(ctx, head), context.DeadlineExceeded)
	setIndex(n.nodes[leaderIndex+2], head)
	require.NoError(t, reader.WaitHeld(t.Context(), head))
}

func TestOnlyACurrentLeaderOrAMajorityWithoutAProbeRulesOutARecord(t *testing.T) {
	type answers = []*peerpb.AuctionUnfinished
	leader, unprobed := &peerpb.AuctionUnfinished{IsLeader: true, Term: 2, HeadIndex: 7}, &peerpb.AuctionUnfinished{HasNoProbe: true, Term: 3, HeadIndex: 8}
	require.Nil(t, combineUnfinished(answers{leader}, 2))
	require.Nil(t, combineUnfinished(answers{leader, unprobed, {Term: 3}}, 2), "the leader is deposed")
	require.Same(t, leader, combineUnfinished(answers{{Term: 2}, leader}, 2))
	require.EqualValues(t, 8, combineUnfinished(answers{unprobed, {Term: 3}, {HasNoProbe: true, HeadIndex: 6}}, 2).GetHeadIndex())
}

func TestKeyperEnforcesResumptionsOnceEveryRegistryNodeIsUpgraded(t *testing.T) {
	n := startNetwork(t)
	watcher, genesis := newUpgradeWatcher(n.nodes[0].log), n.source.Chain.Genesis
	wait.Until(t, wait.NewCheck("the connections", func() bool { return watcher.getLastLenientRound() < math.MaxUint64 }))
	require.LessOrEqual(t, watcher.getLastLenientRound(), genesis.GetDueRound(time.Now().Add(upgradeSlack)))

	// The wire level of a registry node without a connection is unknown.
	other := &testNode{testNetwork: &testNetwork{source: newSource(t)}}
	other.source.ChangeRoster(3, other.source.Keypers, append(other.source.Registries, other.source.NewNode(network.RoleRegistry, 9)), other.source.Gateways)
	unsure := newUpgradeWatcher(&Log{host: n.nodes[0].log.host, follower: other})
	require.EqualValues(t, uint64(math.MaxUint64), unsure.getLastLenientRound())
}

func TestReadOutlastsTheCallerThatStartedItsQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batcher readIndexBatcher
		runQuery := func(ctx context.Context) (uint64, error) {
			wakeup.Sleep(ctx, time.Second)
			return 1, ctx.Err()
		}
		// All later callers share the second query, and any of them may start it.
		var reads sync.WaitGroup
		for _, timeout := range []time.Duration{time.Minute, 1500 * time.Millisecond, time.Minute, 1500 * time.Millisecond} {
			reads.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := batcher.fetch(ctx, runQuery)
				assert.Equal(t, timeout == time.Minute, err == nil, "the read with timeout %s returned %v", timeout, err)
			})
			synctest.Wait()
		}
		reads.Wait()
	})
}

func TestStalledDiskDelaysNoFetchedRecord(t *testing.T) {
	n := startNetwork(t)
	stalled, source := n.nodes[leaderIndex+1], n.nodes[leaderIndex]
	hasAllRecords := wait.NewCheck("the records are fetched", func() bool { return stalled.log.GetIndex() == source.log.GetIndex() })
	wait.Until(t, hasAllRecords)
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	stalled.disk.SetHook(func(errorfs.Op) error { <-resumed; return nil })
	for index := range 3 {
		n.source.CommitCommands(50, n.source.NewCreate(fmt.Sprint("stalled-", index), 200, 200))
		require.NoError(t, source.log.Append(t.Context(), n.source.Records...))
		wait.Until(t, hasAllRecords)
	}
	resume()
	wait.Until(t, wait.NewCheck("the records are synced", func() (isSynced bool) {
		stalled.log.View(func(*auction.State) { isSynced = stalled.log.syncedIndex == source.log.GetIndex() })
		return isSynced
	}))
}

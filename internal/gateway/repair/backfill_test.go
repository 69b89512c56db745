package repair

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The invariants are tested together with Raft, in replication.TestHistoryUnderRandomFaults.

func TestBackfillPausesAroundEachTrigger(t *testing.T) {
	genesis := networktest.New(t, networktest.Options{}).Chain.Genesis
	percent := genesis.GetPeriod() / 100
	for offset, expected := range map[time.Duration]time.Duration{-5: 0, -4: 12, 0: 8, 7: 1, 8: 0, 50: 0} {
		require.Equal(t, expected*percent, computePause(genesis, genesis.GetTriggerTime(9).Add(offset*percent)),
			"offset %d%%", offset)
	}
	require.Zero(t, computePause(genesis, genesis.GetTriggerTime(1).Add(-time.Hour)))
}

func TestNewestSpansComeFirst(t *testing.T) {
	missing := segment.Rounds{Bids: roundset.New(1024, 1026), Archive: roundset.New(3073, 4096)}
	require.Equal(t, []segment.ID{segment.GetArchiveID(3073), segment.GetArchiveID(1025), segment.GetArchiveID(1)}, slices.Collect(iterateSpans(missing)))
}

func TestNewestRoundsComeFirst(t *testing.T) {
	// Rounds 1 to 6 and 8 are small enough for a batch, whose call names round 1. Round 1025 starts the second span.
	g := newTestGroup(t, 10)
	g.settleRound(7, unbatchedBidCount)
	g.settleRound(8, 1)
	for _, round := range []network.Round{9, 1025, 1026, 1027} {
		g.settleRound(round, unbatchedBidCount)
	}
	g.addMembers(1)
	wiped, mesh := g.addWipedMember()
	pass := &backfillPass{repairer: wiped.service, failed: &failureSet{}, deadline: time.Now().Add(time.Hour)}
	pass.workers.SetLimit(1) // The calls then have the order in which their tasks start.
	pass.repairSpans(t.Context(), wiped.History.GetMissing())
	require.True(t, wiped.History.GetMissing().IsEmpty())
	var actual []network.Round
	for index, id := range mesh.requestedIDs {
		if id.Kind == segment.KindBids {
			require.Contains(t, mesh.requestedIDs[:index], segment.GetArchiveID(id.Round))
			actual = append(actual, id.Round)
		}
	}
	require.Equal(t, []network.Round{1027, 1026, 1025, 9, 1, 7}, slices.Compact(actual))
}

func TestNewestBatchComesFirst(t *testing.T) {
	g := newTestGroup(t, 10)
	g.addMembers(1)
	wiped, _ := g.addWipedMember()
	require.NoError(t, wiped.repairArchive())
	records, err := g.Leader.History.ReadChunk(segment.GetBidsID(1), 0, minChunkSize)
	require.NoError(t, err)
	batches, err := wiped.History.PlanRepairBatches(archiveID, wiped.History.GetMissing().Bids, 2*uint64(len(records)))
	require.NoError(t, err)
	var rounds []network.Round
	for _, batch := range batches {
		for _, pending := range batch.ListPending() {
			rounds = append(rounds, pending.Round)
		}
	}
	require.Equal(t, []network.Round{5, 6, 3, 4, 1, 2}, rounds)
}

func TestCallsGoToTheLeastBusySourceThatWorks(t *testing.T) {
	var table sourceTable
	near, far := network.Identity{1}, network.Identity{2}
	requireChoice := func(expected network.Identity, expectedSize uint32) {
		chosen, size := table.acquire([]network.Identity{near, far})
		require.Equal(t, expected, chosen)
		require.Equal(t, expectedSize, size)
	}
	requireChoice(near, minChunkSize)
	requireChoice(far, minChunkSize)
	table.release(far, true, time.Second/16)
	requireChoice(far, minChunkSize+1<<20)
	table.release(near, false, 0)
	requireChoice(far, minChunkSize+1<<20)
}

// unreachablePeer is the group and the mesh of a gateway whose only peer does not answer.
type unreachablePeer struct {
	replication.Mesh
	*bidlogtest.Replica
}

func (unreachablePeer) ListReplicas() []network.Identity            { return []network.Identity{{}, {1}} }
func (unreachablePeer) CheckMember(network.Identity) error          { return nil }
func (unreachablePeer) GetWireLevel(network.Identity) int           { return transport.WireLevel }
func (unreachablePeer) HasUnappliedEntries() bool                   { return false }
func (unreachablePeer) ApplyCommittedAtPeers(context.Context) error { return nil }

func (unreachablePeer) FetchUnappliedCommands(context.Context) ([][]byte, error) { return nil, nil }
func (unreachablePeer) Call(context.Context, network.Identity, transport.Kind, []byte) ([]byte, error) {
	return nil, transport.ErrConnectionLost
}

func TestFailedCallDoesNotShowThatARoundIsLost(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	cluster.Submit(cluster.SealMany(cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0)), 1)...)
	peer := unreachablePeer{Replica: cluster.AddReplica()}
	peer.InstallSnapshot(cluster.Leader)
	service := New(Config{Store: peer.History, Mesh: peer})
	service.group = peer

	_, err := service.FindLost(t.Context(), false)
	require.ErrorContains(t, err, "may have an intact copy")
	lost, err := service.FindLost(t.Context(), true)
	require.NoError(t, err)
	require.Equal(t, roundset.New(5, 5), lost.Bids)
}

func FuzzServeChunk(f *testing.F) {
	cluster := bidlogtest.NewCluster(f)
	cluster.Submit(cluster.SealMany(cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0)), 3)...)
	service, _ := newConnectedService(cluster.Leader, nil)
	request, err := binary.Append(nil, binary.BigEndian, chunkRequest{segment.GetBidsID(5), 0, 1 << 20})
	require.NoError(f, err)
	wholeRound, err := service.serveChunk(request)
	require.NoError(f, err)
	require.NotEmpty(f, wholeRound)
	f.Add(request)
	f.Add(request[1:])
	f.Add(append(slices.Clone(request), rawMarker))
	f.Add(append(request, batchMarker, 0, 0, 0, 0, 0, 0, 0, 5, 0, 0, 1, 0))
	f.Fuzz(func(t *testing.T, request []byte) {
		chunk, _ := service.serveChunk(request) // Most requests are invalid.
		if size := binary.Size(chunkRequest{}); len(request) > size && request[size] == batchMarker {
			require.LessOrEqual(t, len(chunk), segment.MaxChunkSize)
		} else {
			require.Contains(t, string(wholeRound), string(chunk))
		}
	})
}

// connectedPeer is the group and the mesh of a gateway whose only peer is other.
type connectedPeer struct {
	unreachablePeer
	other               *Repairer
	hasUnappliedEntries bool
}

func (p *connectedPeer) HasUnappliedEntries() bool { return p.hasUnappliedEntries }

func (p *connectedPeer) Call(_ context.Context, _ network.Identity, kind transport.Kind, request []byte) ([]byte, error) {
	return map[transport.Kind]func([]byte) ([]byte, error){
		transport.KindFetchInventory: p.other.serveInventory,
		transport.KindFetchHistory:   p.other.serveChunk,
		transport.KindFetchExpiry:    p.other.serveExpiry,
	}[kind](request)
}

func newConnectedService(replica *bidlogtest.Replica, other *Repairer) (*Repairer, *connectedPeer) {
	peer := &connectedPeer{unreachablePeer: unreachablePeer{Replica: replica}, other: other}
	service := New(Config{Store: replica.History, Mesh: peer, Log: slog.New(slog.DiscardHandler)})
	service.group = peer
	return service, peer
}

func TestCopyInTheLogOfAPeerIsNotLost(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	cluster.Submit(cluster.SealMany(cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0)), 1)...)
	replaying, replayingGroup := newConnectedService(cluster.AddReplica(), nil)
	replayingGroup.hasUnappliedEntries = true
	service, group := newConnectedService(cluster.AddReplica(), replaying)
	prepareSnapshot := func() error {
		return cluster.Leader.View(func(state pebble.Reader) error {
			return service.PrepareSnapshot(t.Context(), state, group.ListReplicas(), false)
		})
	}

	require.ErrorContains(t, prepareSnapshot(), "may have an intact copy")
	group.InstallSnapshot(cluster.Leader)
	_, err := service.FindLost(t.Context(), false)
	require.ErrorContains(t, err, "may have an intact copy")

	replayingGroup.hasUnappliedEntries = false
	require.NoError(t, prepareSnapshot())
	lost, err := service.FindLost(t.Context(), false)
	require.NoError(t, err)
	require.Equal(t, roundset.New(5, 5), lost.Bids)
}

func openReplica(t *testing.T, directory *datadir.Directory) *bidlogtest.Replica {
	store, err := segment.Open(segment.Config{Directory: directory, Log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return &bidlogtest.Replica{History: store}
}

func TestGatewayWithAFullDiskLearnsTheExpiryFromItsPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.NewQuotaFS(vfs.NewMem())
		directory := datadirtest.Open(t, disk)
		current, _ := newConnectedService(openReplica(t, datadirtest.Open(t, vfs.NewMem())), nil)
		full, _ := newConnectedService(openReplica(t, directory), current)
		require.NoError(t, directory.WriteFile(segment.GetBidsID(5).String(), make([]byte, 100)))
		current.store.Expire(5)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var tasks errgroup.Group
		tasks.Go(func() error { return full.store.Run(ctx) })
		tasks.Go(func() error { return full.Run(ctx) })
		directory.RetryWhileFull(ctx)
		disk.SetFree(0, 0)
		err := directory.WriteFile("log", nil)
		cancel()
		require.NoError(t, errors.Join(err, tasks.Wait()))
	})
}

func TestGatewayWithAFullDiskIgnoresTheExpiryOfAnEarlierGeneration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.NewQuotaFS(vfs.NewMem())
		directory := datadirtest.Open(t, disk)
		obsolete, _ := newConnectedService(openReplica(t, datadirtest.Open(t, vfs.NewMem())), nil)
		full, _ := newConnectedService(openReplica(t, directory), obsolete)
		full.store.LearnExpiry(0, 3)
		full.store.StartFork(2, 0)
		require.NoError(t, directory.WriteFile(segment.GetBidsID(5).String(), make([]byte, 100)))
		obsolete.store.Expire(5)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var tasks errgroup.Group
		tasks.Go(func() error { return full.runExpiryPolls(ctx) })
		directory.RetryWhileFull(ctx)
		disk.SetFree(0, 0)
		require.Error(t, directory.WriteFile("log", nil))
		require.NoError(t, tasks.Wait())
		require.Zero(t, full.store.GetExpiredThrough())
	})
}

func TestSetsOfAuctionsAreFetchedLikeRounds(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	var keys []network.Round
	for number, closingRound := range map[auction.Number]network.Round{1: 5, 2: 5, 3: 70_000_000} {
		cluster.Submit(cluster.SealMany(cluster.NewAuctionSealer(number, closingRound).Encapsulate(trader), 3)...)
		keys = append(keys, setkey.Make(number, closingRound))
	}
	cluster.CloseRounds(9, 9)
	source, _ := newConnectedService(cluster.Leader, nil)
	for _, isPrepared := range []bool{true, false} {
		service, group := newConnectedService(cluster.AddReplica(), source)
		service.config.Genesis = cluster.Chain.Genesis
		if isPrepared {
			require.NoError(t, cluster.Leader.View(func(state pebble.Reader) error {
				return service.PrepareSnapshot(t.Context(), state, group.ListReplicas(), false)
			}))
			group.other = nil // A voter must hold them before the snapshot counts.
		}
		group.InstallSnapshot(cluster.Leader)
		require.Equal(t, roundset.CollectRounds(keys), group.History.GetMissing().Bids)
		require.Empty(t, group.History.GetIndex().GetUnindexedRounds(), "the bids of rounds must not wait for those of auctions")

		var failed failureSet
		service.runPass(t.Context(), group.History.GetMissing(), &failed)
		require.NoError(t, failed.lastError)
		require.True(t, group.History.IsComplete())
		for _, key := range keys {
			hashes, err := group.ReadBidHashes(key, 0)
			require.NoError(t, err)
			require.Len(t, hashes, 3)
		}
	}
}

package repair

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// addWipedMember adds a member without history, whose calls for history the mesh records.
func (g *testGroup) addWipedMember() (*testMember, *recordingMesh) {
	replica := g.AddReplica()
	require.NoError(g.t, replica.Directory.RequireFormat(segment.PackFormat))
	replica.InstallSnapshot(g.Leader)
	g.connectMember(replica)
	wiped := g.members[len(g.members)-1]
	mesh := &recordingMesh{Mesh: wiped}
	wiped.service.config.Genesis, wiped.service.config.Mesh = g.Chain.Genesis, mesh
	return wiped, mesh
}

// backfillWipedMember adds a member without history, and returns it after one pass with the number of its calls for history.
func (g *testGroup) backfillWipedMember() (wiped *testMember, callCount int) {
	wiped, mesh := g.addWipedMember()
	var failed failureSet
	for !wiped.service.runPass(g.t.Context(), wiped.History.GetMissing(), &failed) {
	}
	require.NoError(g.t, failed.lastError)
	require.True(g.t, wiped.History.GetMissing().IsEmpty())
	wiped.History.SetFetcher(nil)
	return wiped, len(mesh.requestedIDs)
}

type recordingMesh struct {
	replication.Mesh
	mutex sync.Mutex
	// requestedIDs has the segment of each call for history. That of a batch is its oldest round.
	requestedIDs []segment.ID
}

func (m *recordingMesh) Call(ctx context.Context, to network.Identity, kind transport.Kind, request []byte) ([]byte, error) {
	if kind == transport.KindFetchHistory {
		var header chunkRequest
		if _, err := binary.Decode(request, binary.BigEndian, &header); err != nil {
			return nil, err
		}
		m.mutex.Lock()
		m.requestedIDs = append(m.requestedIDs, header.ID)
		m.mutex.Unlock()
	}
	return m.Mesh.Call(ctx, to, kind, request)
}

// unbatchedBidCount bids of bid.MaxPayloadSize make a round too large for a batch.
const unbatchedBidCount = minChunkSize / bid.MaxPayloadSize * 3 / 2

// settleRound adds a settled round whose bids have distinct receipt times.
func (g *testGroup) settleRound(round network.Round, bidCount int) (submissions []*bidlog.Submission) {
	var hashes []network.Hash
	encapsulation := g.NewSealer(round).Encapsulate(g.DeriveKey("trader"))
	for index := range bidCount {
		submission := g.Seal(encapsulation, bid.NewID(), make([]byte, bid.MaxPayloadSize))
		submission.ArrivedAt = proof.ReceiptTime(1000*int(round) + index)
		submissions, hashes = append(submissions, submission), append(hashes, submission.Hash)
		g.Submit(submission)
	}
	g.CloseRounds(round, round)
	g.sets[round] = proof.ComputeBidSet(round, hashes)
	require.NoError(g.t, g.Leader.SettleRounds(g.t.Context(), []proof.BidSet{g.sets[round]}))
	return submissions
}

func TestBackfillKeepsReceiptTimes(t *testing.T) {
	g := newTestGroup(t, 10)
	batched, unbatched := g.settleRound(settledRoundCount+1, 2), g.settleRound(settledRoundCount+2, unbatchedBidCount)
	g.addMembers(1)
	wiped, _ := g.backfillWipedMember()
	g.members[0].isDown = true
	require.NoError(t, wiped.History.GetIndex().IndexRounds(t.Context()))
	for _, submissions := range [][]*bidlog.Submission{batched, unbatched} {
		for index, submission := range submissions {
			bodies, err := wiped.ReadBodies(submission.Sealed.Round, []uint64{uint64(index)})
			require.NoError(t, err)
			require.Equal(t, submission.ArrivedAt, bodies[0].ReceivedAt)
			lookup, err := wiped.LookupBid(t.Context(), submission.Sealed.Trader, submission.Sealed.ID)
			require.NoError(t, err)
			require.Equal(t, submission.ArrivedAt, lookup.Record.ReceivedAt)
		}
	}
}

func TestSmallRoundsTakeOneCall(t *testing.T) {
	g := newTestGroup(t, 10)
	g.addMembers(1)
	wiped, callCount := g.backfillWipedMember()
	require.Equal(t, 1+1, callCount)
	wiped.requireBidSets()
}

func TestBatchTakesEachRoundFromAPeerThatHasItWhole(t *testing.T) {
	g := newTestGroup(t, 10)
	g.addMembers(2)
	for index, member := range g.members {
		member.cutLastBid(network.Round(2 + index))
		member.eraseRange(segment.GetBidsID(5), 100+index*1000, 100) // Only a repair of this round alone can combine its copies.
	}
	wiped, _ := g.backfillWipedMember()
	wiped.requireBidSets()
}

func TestBatchOfAnotherHistoryIsNotWritten(t *testing.T) {
	g, other := newTestGroup(t, 10), newTestGroup(t, 10)
	store := g.AddReplica()
	store.InstallSnapshot(g.Leader)
	require.NoError(t, store.History.Repair(t.Context(), archiveID, func(_ context.Context, offset uint64, maxBytes int) ([]byte, error) {
		return g.Leader.History.ReadChunk(archiveID, offset, maxBytes)
	}))
	batches, err := store.History.PlanRepairBatches(archiveID, store.History.GetMissing().Bids, minChunkSize)
	require.NoError(t, err)
	data, err := other.Leader.History.ReadRounds(batches[0].ListPending())
	require.NoError(t, errors.Join(err, batches[0].WriteVerified(data)))
	require.NotEmpty(t, data)
	batches[0].MarkRepaired()
	require.EqualValues(t, settledRoundCount, store.History.GetMissing().Bids.Count())
	names, err := store.Directory.ListFiles("history/bids")
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestSnapshotPrefetchesSmallRoundsInOneCall(t *testing.T) {
	g := newTestGroup(t, 10)
	g.addMembers(1)
	g.connectMember(g.AddReplica())
	joining := g.members[1]
	mesh := &recordingMesh{Mesh: joining}
	joining.service.config.Mesh = mesh
	require.NoError(t, g.Leader.View(func(state pebble.Reader) error {
		return joining.service.PrepareSnapshot(t.Context(), state, joining.ListReplicas(), false)
	}))
	require.Len(t, mesh.requestedIDs, 2)
	g.members[0].isDown = true
	joining.InstallSnapshot(g.Leader)
	joining.requireBidSets()
}

// addOpenRounds submits one bid to each of count rounds.
func (g *testGroup) addOpenRounds(count network.Round) {
	var submissions []*bidlog.Submission
	for offset := range count {
		submissions = append(submissions, g.SealMany(g.NewSealer(100+offset).Encapsulate(g.DeriveKey("trader")), 1)...)
	}
	g.Submit(submissions...)
}

// A joining gateway has no vote until PrepareSnapshot returns.
func TestSnapshotPrefetchesSmallOpenRoundsInBatches(t *testing.T) {
	const openRoundCount = 40
	g := newTestGroup(t, 10)
	g.addOpenRounds(openRoundCount)
	g.addMembers(1)
	g.connectMember(g.AddReplica())
	joining := g.members[1]
	mesh := &recordingMesh{Mesh: joining}
	joining.service.config.Mesh = mesh
	require.NoError(t, g.Leader.View(func(state pebble.Reader) error {
		return joining.service.PrepareSnapshot(t.Context(), state, joining.ListReplicas(), false)
	}))
	require.Less(t, len(mesh.requestedIDs), openRoundCount/2)
	g.members[0].isDown = true
	joining.InstallSnapshot(g.Leader)
	for offset := range network.Round(openRoundCount) {
		hashes, err := joining.ReadBidHashes(100+offset, 0)
		require.NoError(t, err)
		require.Len(t, hashes, 1)
	}
}

func TestBackfillFetchesSmallOpenRoundsInTheBatchOfTheSettledOnes(t *testing.T) {
	g := newTestGroup(t, 10)
	g.addOpenRounds(40)
	g.addMembers(1)
	wiped, callCount := g.backfillWipedMember()
	require.Equal(t, 1+1, callCount)
	hashes, err := wiped.ReadBidHashes(139, 0)
	require.NoError(t, err)
	require.Len(t, hashes, 1)
}

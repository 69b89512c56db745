package repair

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// backfillWipedMember adds a member without history, and returns it after one pass with the number of its calls for history.
func (g *testGroup) backfillWipedMember() (wiped *testMember, callCount int) {
	replica := g.AddReplica()
	require.NoError(g.t, replica.Directory.RequireFormat(segment.PackFormat))
	replica.InstallSnapshot(g.Leader)
	g.connectMember(replica)
	wiped = g.members[len(g.members)-1]
	mesh := &countingMesh{Mesh: wiped}
	wiped.service.config.Genesis, wiped.service.config.Mesh = g.Chain.Genesis, mesh
	var failed failureSet
	for !wiped.service.runPass(g.t.Context(), replica.History.GetMissing(), &failed) {
	}
	require.NoError(g.t, failed.lastError)
	require.True(g.t, replica.History.GetMissing().IsEmpty())
	replica.History.SetFetcher(nil)
	return wiped, int(mesh.callCount.Load())
}

type countingMesh struct {
	replication.Mesh
	callCount atomic.Int64
}

func (m *countingMesh) Call(ctx context.Context, to network.Identity, kind transport.Kind, request []byte) ([]byte, error) {
	if kind == transport.KindFetchHistory {
		m.callCount.Add(1)
	}
	return m.Mesh.Call(ctx, to, kind, request)
}

func TestSmallRoundsTakeOneCallUnlessThePeerIsOutdated(t *testing.T) {
	for isOutdated, expectedCount := range map[bool]int{false: 1 + 1, true: 1 + settledRoundCount} {
		g := newTestGroup(t, 10)
		g.addMembers(1)
		g.members[0].isOutdated = isOutdated
		wiped, callCount := g.backfillWipedMember()
		require.Equal(t, expectedCount, callCount)
		wiped.requireBidSets()
	}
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
	mesh := &countingMesh{Mesh: joining}
	joining.service.config.Mesh = mesh
	require.NoError(t, g.Leader.View(func(state pebble.Reader) error {
		return joining.service.PrepareSnapshot(t.Context(), state, joining.ListReplicas())
	}))
	require.EqualValues(t, 2, mesh.callCount.Load())
	g.members[0].isDown = true
	joining.InstallSnapshot(g.Leader)
	joining.requireBidSets()
}

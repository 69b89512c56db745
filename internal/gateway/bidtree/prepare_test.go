package bidtree

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestPreparedRootCoversLaterBids(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	cache := NewCache(cluster.Leader.Log)
	bids := cluster.SealMany(cluster.NewSealer(2).Encapsulate(cluster.EnrollTrader("trader", 0)), 30)
	if cache.findPreparation(1) == nil || cache.findPreparation(preparedRoundCount+1) != nil {
		t.Fatalf("expected preparations for the first %d open rounds only", preparedRoundCount)
	}
	var hashes []network.Hash
	for index, submission := range bids {
		cluster.Submit(submission)
		if hashes = append(hashes, submission.Hash); index == 9 || index == 19 {
			require.NoError(t, cache.addNewLeaves(cache.findPreparation(2), 2))
		}
	}
	cluster.CloseRounds(2, 2)
	if root, err := cache.WaitRoot(t.Context(), 2); err != nil || root != proof.NewBidTree(hashes).ComputeRoot(2) {
		t.Fatalf("got the root %+v, %v, expected that of all %d bids", root, err, len(hashes))
	}
	if cache.findPreparation(2); len(cache.preparations) != 0 {
		t.Fatalf("%d preparations outlast their rounds", len(cache.preparations))
	}
}

func TestShortPeriodPreparesTwoSecondsAhead(t *testing.T) {
	cache := NewCache(bidlogtest.NewCluster(t).Leader.Log)
	cache.PrepareAhead(100 * time.Millisecond)
	require.NotNil(t, cache.findPreparation(20))
	require.Nil(t, cache.findPreparation(21))
}

// A gateway that was cut off during a rebuild of the group rejoins without a restart.
func TestCacheDropsTheBidsOfAReplacedHistory(t *testing.T) {
	superseded, rebuilt := bidlogtest.NewCluster(t), bidlogtest.NewCluster(t)
	for _, cluster := range []*bidlogtest.Cluster{superseded, rebuilt} {
		for _, round := range []network.Round{1, 2} {
			cluster.Submit(cluster.SealMany(cluster.NewSealer(round).Encapsulate(cluster.EnrollTrader("trader", 0)), 3)...)
		}
		cluster.CloseRounds(1, 1)
	}
	cache := NewCache(superseded.Leader.Log)
	_, err := cache.WaitRoot(t.Context(), 1)
	require.NoError(t, err)
	require.NoError(t, cache.addNewLeaves(cache.findPreparation(2), 2))

	rebuilt.CloseRounds(2, 2)
	store := superseded.Leader.History
	store.SetFetcher(func(ctx context.Context, id segment.ID) error {
		return store.Repair(ctx, id, func(_ context.Context, offset uint64, maxBytes int) ([]byte, error) {
			return rebuilt.Leader.History.ReadChunk(id, offset, maxBytes)
		})
	})
	superseded.Leader.InstallSnapshot(rebuilt.Leader)
	for _, round := range []network.Round{2, 1} {
		expected, err := NewCache(rebuilt.Leader.Log).WaitBidSet(t.Context(), round)
		require.NoError(t, err)
		actual, err := cache.WaitBidSet(t.Context(), round)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestCacheDropsTheBidsOfADiscardedSet(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	cache, trader := NewCache(cluster.Leader.Log), cluster.EnrollTrader("trader", 0)
	for _, round := range []network.Round{1, 2} {
		cluster.Submit(cluster.SealMany(cluster.NewSealer(round).Encapsulate(trader), 3)...)
	}
	cluster.CloseRounds(1, 1)
	_, err := cache.WaitRoot(t.Context(), 1)
	require.NoError(t, err)
	require.NoError(t, cache.addNewLeaves(cache.findPreparation(2), 2))

	require.NoError(t, cluster.Leader.DiscardRounds(t.Context(), segment.Rounds{Bids: roundset.New(1, 2)}))
	var hashes []network.Hash
	for _, submission := range cluster.SealMany(cluster.NewSealer(2).Encapsulate(trader), 4) {
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictStored}, cluster.Submit(submission))
		hashes = append(hashes, submission.Hash)
	}
	cluster.CloseRounds(2, 2)
	for _, expected := range []proof.BidSet{proof.ComputeBidSet(2, hashes), proof.ComputeBidSet(1, nil)} {
		actual, err := cache.WaitBidSet(t.Context(), expected.Round)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
}

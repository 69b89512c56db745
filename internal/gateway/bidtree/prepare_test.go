package bidtree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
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

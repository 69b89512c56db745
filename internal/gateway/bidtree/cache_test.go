package bidtree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestLookupsInOtherRoundsKeepTheTreeOfALargerRound(t *testing.T) {
	const lastRound = 2 * maxCachedTrees
	cluster := bidlogtest.NewCluster(t)
	cluster.Submit(cluster.SealMany(cluster.NewSealer(lastRound).Encapsulate(cluster.EnrollTrader("trader", 0)), 500)...)
	cluster.CloseRounds(lastRound, lastRound)
	cache := NewCache(cluster.Leader.Log)
	built, err := cache.waitTree(t.Context(), lastRound, false)
	require.NoError(t, err)
	for round := network.Round(1); round < lastRound; round++ {
		_, err := cache.WaitInclusion(t.Context(), round, network.Hash{})
		require.NoError(t, err)
	}
	cached, err := cache.waitTree(t.Context(), lastRound, false)
	require.NoError(t, err)
	require.True(t, built == cached, "the tree was built again")
}

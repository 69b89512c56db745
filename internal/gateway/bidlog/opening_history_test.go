package bidlog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestFirstUnopenedRoundFollowsTheCloses(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	closeOnTime := func(first, last network.Round) {
		for round := first; round <= last; round++ {
			cluster.CloseRounds(round, round-1)
		}
	}
	requireFirst := func(cutoffRound, expected network.Round) {
		t.Helper()
		first, err := cluster.Leader.FindFirstUnopenedRound(t.Context(), cutoffRound)
		require.NoError(t, err)
		require.Equal(t, expected, first)
	}
	closeOnTime(1, 10)
	requireFirst(8, 8)
	requireFirst(20, 10) // The outage goes on.
	require.NoError(t, cluster.Leader.CloseLateRounds(t.Context(), 30, 30, 10))
	closeOnTime(31, 40)
	requireFirst(30, 10)
	requireFirst(38, 38)

	// An outage of three rounds leaves no key.
	require.NoError(t, cluster.Leader.CloseLateRounds(t.Context(), 43, 43, 40))
	closeOnTime(44, 50)
	requireFirst(43, 39)
	cluster.Leader.Restart()
	requireFirst(43, 39)
	requireFirst(20, 10)
}

package bidlog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRoundThatALostLogHadFilledRefusesNewBids(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	bids, later := cluster.SealMany(cluster.NewSealer(5).Encapsulate(trader), 2), cluster.SealMany(cluster.NewSealer(6).Encapsulate(trader), 1)
	requireVerdicts(t, cluster.Submit(bids[0]), bidlog.VerdictStored)
	_, err := cluster.Leader.Propose(t.Context(), bidlog.EncodeFullRounds([]network.Round{5}))
	require.NoError(t, err)
	requireVerdicts(t, cluster.Submit(bids[0], bids[1], later[0]), bidlog.VerdictDuplicate, bidlog.VerdictRoundFull, bidlog.VerdictStored)
	cluster.Leader.Restart()
	requireVerdicts(t, cluster.Submit(bids[1]), bidlog.VerdictRoundFull)
	cluster.CloseRounds(5, 5)
	for key := range dumpState(t, cluster.Leader) {
		require.NotEqualValues(t, 'q', key[0], "key %x outlasts its round", key)
	}
}

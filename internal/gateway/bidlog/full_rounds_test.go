package bidlog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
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

func TestDiscardKeepsAFullSetFull(t *testing.T) {
	const unlimited, stored, full = 1 << 40, bidlog.VerdictStored, bidlog.VerdictRoundFull
	for _, format := range []uint32{bidlog.DiscardCountFormat - 1, bidlog.DiscardCountFormat} {
		for _, number := range []auction.Number{0, 1} {
			t.Run(fmt.Sprintf("format %d auction %d", format, number), func(t *testing.T) {
				bidlog.SetRoundQuota(t, 2, 3, unlimited, unlimited)
				c := newAuctionCluster(t)
				c.ActiveFormat = format
				refused, lostWithRoom := c.sealBid(number, 9, 4), c.sealBid(number, 10, 5)
				requireVerdicts(t, c.Submit(c.sealBid(number, 9, 1), c.sealBid(number, 9, 2), c.sealBid(number, 9, 3), refused), stored, stored, stored, full)
				requireVerdicts(t, c.Submit(lostWithRoom, c.sealBid(number, 11, 6), c.sealBid(number, 11, 7)), stored, stored, stored)

				lost := roundset.CollectRounds([]network.Round{refused.GetSetKey(), lostWithRoom.GetSetKey()})
				require.NoError(t, c.Leader.DiscardRounds(t.Context(), segment.Rounds{Bids: lost}))
				// The set of round 11 is not lost, so it keeps its reserve.
				requireVerdicts(t, c.Submit(refused, lostWithRoom, c.sealBid(number, 11, 8)), full, stored, stored)
				c.Leader.Restart()
				requireVerdicts(t, c.Submit(refused), full)
			})
		}
	}
}

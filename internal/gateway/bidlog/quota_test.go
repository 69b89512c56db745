package bidlog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestTheEndOfARoundIsSharedBetweenTraders(t *testing.T) {
	const size, unlimited = uint64(bid.MaxSealedSize), 1 << 40
	for name, limits := range map[string][4]uint64{"bids": {5, 15, unlimited, unlimited}, "bytes": {unlimited, unlimited, 5 * size, 16 * size}} {
		t.Run(name, func(t *testing.T) {
			bidlog.SetRoundQuota(t, limits[0], limits[1], limits[2], limits[3])
			cluster := bidlogtest.NewCluster(t)
			storedCounts := make([]int, 4)
			for trader := range storedCounts {
				encapsulation := cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader(fmt.Sprint(trader), 0))
				for id := range byte(20) {
					if cluster.Submit(cluster.Seal(encapsulation, bid.ID{id}, make([]byte, bid.MaxPayloadSize)))[0] == bidlog.VerdictStored {
						storedCounts[trader]++
					}
				}
				cluster.Leader.Restart()
			}
			require.Equal(t, []int{9, 4, 2, 0}, storedCounts)
			cluster.CloseRounds(5, 5)
			for key := range dumpState(t, cluster.Leader) {
				require.NotEqualValues(t, 'q', key[0], "key %x outlasts its round", key)
			}
		})
	}
}

func TestTraderChangeReportsTheStateBeforeIt(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	traders := []bidlog.Trader{{Identity: network.GetIdentity(cluster.EnrollTrader("trader", 0))}, {Identity: network.Identity{9}}}
	result, err := cluster.AddReplica().ChangeTraders(t.Context(), bidlog.TraderChange{KnownRevision: 1, IsRevocation: true, Traders: traders})
	require.NoError(t, err)
	require.Equal(t, []bool{true, false}, result.WasEnrolled)
	require.False(t, cluster.Leader.IsEnrolled(traders[0].Identity))
}

func TestRepeatedTraderChangeIsNeverAppliedAgain(t *testing.T) {
	log, traders := bidlogtest.NewCluster(t).Leader, []bidlog.Trader{{Identity: network.Identity{9}}}
	apply := func(change bidlog.TraderChange) bidlog.ChangeResult {
		result, err := log.ChangeTraders(t.Context(), change)
		require.NoError(t, err)
		return result
	}
	enrolment := bidlog.TraderChange{ID: bid.NewID(), Traders: traders}
	first := apply(enrolment)
	apply(bidlog.TraderChange{ID: bid.NewID(), KnownRevision: first.Revision, IsRevocation: true, Traders: traders})
	require.Equal(t, first, apply(enrolment))
	for range 1024 {
		apply(bidlog.TraderChange{ID: bid.NewID()})
	}
	require.True(t, apply(enrolment).IsConflict, "the result is forgotten, but the revocation is not")
	require.False(t, log.IsEnrolled(traders[0].Identity))
}

package bidlog_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Each close stands for one period of service, and the rounds between two closes for an outage.
func TestRoundsExpireAfterTheirRetentionInServiceUnderRandomOutages(t *testing.T) {
	const retentionRounds, maxDelayRounds = 20, 8
	for seed := range uint64(8) {
		forEachFormat(t, func(t *testing.T, cluster *bidlogtest.Cluster) {
			log, random := cluster.Leader.Log, rand.New(rand.NewPCG(seed, 0))
			clock, trees := bidlog.NewRetentionClock(log, time.Second), bidtree.NewCache(log)
			marginRounds := network.Round(seed % 2 * 10)
			var triggered network.Round
			var openedThrough []network.Round
			for closeIndex := range 150 {
				if triggered++; random.IntN(15) == 0 {
					triggered += 5 + network.Round(random.IntN(5*retentionRounds))
				}
				if random.IntN(30) == 0 {
					clock = bidlog.NewRetentionClock(log, time.Second) // Another gateway leads.
				}
				cluster.CloseRounds(triggered+marginRounds, triggered-1)
				openedThrough = append(openedThrough, triggered-1)
				last, err := clock.FindLastDueRound(retentionRounds)
				require.NoError(t, err)
				for more := true; more; {
					more, err = trees.ExpireNext(t.Context(), retentionRounds, last)
					require.NoError(t, err)
				}
				expired := log.GetProgress().ExpiredThrough
				require.LessOrEqual(t, expired, openedThrough[max(closeIndex-retentionRounds, 0)], "seed %d", seed)
				if dueIndex := closeIndex - retentionRounds - maxDelayRounds; dueIndex >= 0 {
					require.GreaterOrEqual(t, expired, openedThrough[dueIndex], "seed %d", seed)
				}
			}
		})
	}
}

func TestSlowClosesOfShortRoundsCountTowardTheRetention(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	for round := network.Round(30); round <= 300; round += 30 {
		cluster.CloseRounds(round, round)
	}
	last, err := bidlog.NewRetentionClock(cluster.Leader.Log, 10*time.Millisecond).FindLastDueRound(100)
	require.NoError(t, err)
	require.InDelta(t, 200, uint64(last), 5)
}

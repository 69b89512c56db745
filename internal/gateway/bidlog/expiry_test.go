package bidlog_test

import (
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func requireNoBids(t *testing.T, cluster *bidlogtest.Cluster) {
	t.Helper()
	for key := range dumpState(t, cluster.Leader) {
		if strings.Contains("ihb", key[:1]) {
			t.Fatalf("key %x remains at progress %+v", key, cluster.Leader.GetProgress())
		}
	}
}

// Each case is one second of load. If its deletion took longer, the disk would fill.
func TestExpiryKeepsUpAcrossSlowCommits(t *testing.T) {
	for name, load := range map[string]struct{ roundCount, roundBidCount int }{"one large round": {1, 5120}, "short rounds": {10, 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := bidlogtest.NewLegacyCluster(t)
				trader := cluster.EnrollTrader("trader", 0)
				for round := network.Round(1); round <= network.Round(load.roundCount); round++ {
					cluster.Submit(cluster.SealMany(cluster.NewSealer(round).Encapsulate(trader), load.roundBidCount)...)
					cluster.CloseRounds(round, round)
				}
				cluster.CloseRounds(50, 0)
				cluster.CommitLatency = 200 * time.Millisecond
				start := time.Now()
				expireAll(t, cluster, 10)
				requireNoBids(t, cluster)
				if elapsed := time.Since(start); elapsed > time.Second/2 {
					t.Fatalf("deleting one second's bids took %v of virtual time, expected at most half a second", elapsed)
				}
			})
		})
	}
}

// A leader that stops with commands in flight leaves several expired rounds with bids.
func TestExpiryResumesInOnePass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := bidlogtest.NewLegacyCluster(t)
		log, trader := cluster.Leader.Log, cluster.EnrollTrader("trader", 0)
		trees := bidtree.NewCache(log)
		for round := network.Round(1); round <= 2; round++ {
			cluster.Submit(cluster.SealMany(cluster.NewSealer(round).Encapsulate(trader), 768)...)
			cluster.CloseRounds(round, round)
			root, err := trees.WaitRoot(t.Context(), round)
			require.NoError(t, err)
			require.NoError(t, log.ExpireRounds(t.Context(), round, root.Root))
		}
		for _, expected := range []bool{true, false} {
			if more, err := trees.ExpireNext(t.Context(), 10, math.MaxUint64); err != nil || more != expected {
				t.Fatalf("ExpireNext returned %t, %v, expected %t", more, err, expected)
			}
			requireNoBids(t, cluster)
		}
	})
}

package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The period equals throttleInterval, and every tick falls between a round's key and its delivery.
func TestLiveStreamFillsItsWindowAlthoughEachTickFindsTheOldestKeySet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		genesis := networktest.New(t, networktest.Options{Period: throttleInterval, GenesisTime: time.Now()}).Genesis
		time.Sleep(throttleInterval / 2)
		var startedCount atomic.Int64
		openPendingRound := func(ctx context.Context, round network.Round, pending *pendingRound) {
			startedCount.Add(1)
			pending.isLive.Store(true)
			wakeup.Sleep(ctx, time.Until(genesis.GetTriggerTime(round)))
			pending.isKeySet.Store(true)
			wakeup.Sleep(ctx, throttleInterval*3/4)
			close(pending.done)
		}
		yieldedCount := 0
		for _, err := range streamRounds(t.Context(), genesis, 2, openPendingRound) {
			require.NoError(t, err)
			if yieldedCount++; yieldedCount == 5 {
				synctest.Wait()
				// The window has just lost the yielded round.
				require.EqualValues(t, maxWatchedRoundCount-1, int(startedCount.Load())-yieldedCount)
				break
			}
		}
	})
}

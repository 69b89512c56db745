package client

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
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
				require.EqualValues(t, workingRoundCount+farRoundsPerGateway*len(genesis.Roster.Gateways)-1, int(startedCount.Load())-yieldedCount)
				break
			}
		}
	})
}

// The rounds are large enough to exceed both budgets within the outage.
func TestALongOutageHasBoundedMemoryAndRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bidCount, byteCount = 10_000, 5 << 20
		genesis := networktest.New(t, networktest.Options{Period: throttleInterval, GenesisTime: time.Now()}).Genesis
		keypersReturnAt := time.Now().Add(10 * time.Minute)
		var runningCount, suspendedCount atomic.Int64
		var keptCounts [7]atomic.Int64
		openPendingRound := func(ctx context.Context, round network.Round, pending *pendingRound) {
			assert.LessOrEqual(t, runningCount.Add(1), int64(2*backlogRoundCount))
			defer runningCount.Add(-1)
			if pending.prepared != nil && pending.prepared.bids != nil {
				keptCounts[round/1000].Add(1)
			}
			pending.prepared = nil
			wakeup.Sleep(ctx, time.Until(genesis.GetTriggerTime(round)))
			pending.byteCount.Store(byteCount)
			for time.Now().Before(keypersReturnAt) && ctx.Err() == nil {
				if allowed := pending.allowance.Load(); allowed.maySuspend && allowed.byteCount >= byteCount && !pending.isTurnNear() {
					pending.prepared = &preparedRound{set: proof.BidSet{Round: round, BidCount: bidCount}, bids: &keptBids{byteCount: byteCount}}
					suspendedCount.Add(1)
					return
				}
				wakeup.Wait(ctx, pending.changed, time.Until(keypersReturnAt))
			}
			pending.opened = &EarlyRound{OpenedRound: OpenedRound{Release: network.Release{Round: round}}}
			close(pending.done)
		}
		expected := network.Round(2)
		for opened, err := range streamRounds(t.Context(), genesis, expected, openPendingRound) {
			require.NoError(t, err)
			require.Equal(t, expected, opened.Release.Round)
			if expected++; expected > 6000 {
				break
			}
		}
		require.LessOrEqual(t, (keptCounts[0].Load()+keptCounts[1].Load()+keptCounts[2].Load())*byteCount, int64(maxKeptBytes))
		require.Greater(t, keptCounts[1].Load()*byteCount, int64(maxKeptBytes/5))
		require.InEpsilon(t, keptCounts[0].Load(), keptCounts[1].Load(), 0.05, "the kept rounds are spread evenly")
		require.InDelta(t, maxPreparedBytes/(preparedBytesPerRound+bidCount*preparedBytesPerBid), suspendedCount.Load(), backlogRoundCount)
	})
}

func TestFinishedRoundsBehindASlowOneMakeRoomUpToALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowRound = 2 * backlogRoundCount
		genesis := networktest.New(t, networktest.Options{Period: throttleInterval, GenesisTime: time.Now().Add(-time.Hour)}).Genesis
		var startedCount, startedCountAtEnd atomic.Int64
		openPendingRound := func(ctx context.Context, round network.Round, pending *pendingRound) {
			startedCount.Add(1)
			if pending.isKeySet.Store(true); round == slowRound {
				wakeup.Sleep(ctx, time.Minute)
				startedCountAtEnd.Store(startedCount.Load())
			}
			close(pending.done)
		}
		for _, err := range streamRounds(t.Context(), genesis, 1, openPendingRound) {
			require.NoError(t, err)
			if startedCountAtEnd.Load() > 0 {
				break
			}
		}
		require.EqualValues(t, slowRound-1+backlogRoundCount+maxFinishedRoundCount, startedCountAtEnd.Load())
	})
}

// An opening that saw the allowance first could check its bids and then suspend itself.
func TestTheTurnIsNearBeforeARoundMayDeriveKeys(t *testing.T) {
	throttle := newThrottle(allowance{})
	var storing sync.WaitGroup
	defer storing.Wait()
	throttle.closing.Do(func() {
		storing.Go(func() { throttle.storeAllowance(unlimited) })
		for range 10_000 {
			runtime.Gosched()
		}
		assert.False(t, throttle.allowance.Load().mayDeriveKeys)
	})
}

func TestAnOutageInTheMiddleOfABacklogIsPrepared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const firstWithheldRound, lastRound = 2 * backlogRoundCount, 5 * backlogRoundCount
		genesis := networktest.New(t, networktest.Options{Period: throttleInterval, GenesisTime: time.Now().Add(-time.Hour)}).Genesis
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		openPendingRound := func(ctx context.Context, round network.Round, pending *pendingRound) {
			for round >= firstWithheldRound && ctx.Err() == nil {
				if pending.allowance.Load().maySuspend && !pending.isTurnNear() && round < lastRound {
					pending.prepared = &preparedRound{set: proof.BidSet{Round: round}, bids: &keptBids{}}
					return
				} else if round == lastRound {
					cancel()
				}
				wakeup.Wait(ctx, pending.changed, time.Minute)
			}
			pending.err = ctx.Err()
			close(pending.done)
		}
		for _, err := range streamRounds(ctx, genesis, 1, openPendingRound) {
			require.NotErrorIs(t, err, context.DeadlineExceeded)
		}
	})
}

package releasedriver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestOnlyTheKeysOfABacklogYieldToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		releaser, start := &Releaser{}, time.Now()
		for _, round := range []network.Round{9, 10} {
			releaser.earlyKeys.Store(round, network.G2{})
		}
		for _, releasedThrough := range []network.Round{9, 500} {
			releaser.view.Store(&view{releasedThrough: releasedThrough})
			releaser.recordBacklogProgress(start, releasedThrough)
		}
		for index, expected := range []time.Duration{0, backlogYieldTime} {
			_, err := releaser.WaitKey(t.Context(), network.Round(9+index))
			require.NoError(t, err)
			require.Equal(t, expected, time.Since(start))
		}
	})
}

func TestKeysOfALongBacklogStopYieldingWithinTheOpeningDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		releaser, start := &Releaser{}, time.Now()
		releaser.earlyKeys.Store(network.Round(1), network.G2{})
		releaser.view.Store(&view{})
		releaser.recordBacklogProgress(start, 0)
		go func() {
			for time.Since(start) < time.Minute && wakeup.Sleep(t.Context(), backlogYieldTime/2) {
				releaser.recordBacklogProgress(time.Now(), 1)
			}
		}()
		for range 2 {
			_, err := releaser.WaitKey(t.Context(), 1)
			require.NoError(t, err)
			require.Equal(t, 2*time.Second, time.Since(start))
		}
	})
}

func TestAttestationsArePushedOldestFirstWithoutDelayingTheLiveRound(t *testing.T) {
	require.Equal(t, []roundset.Range{{First: 7, Last: 262}, {First: 606, Last: 606}}, planPushes(roundset.New(7, 606)))
	require.Equal(t, []roundset.Range{{First: 7, Last: 9}}, planPushes(roundset.New(7, 9)))
}

func TestKeysOfALongBacklogDoNotYield(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate backlogGate
		start := time.Now()
		gate.dueRound.Store(10 + maxShortBacklog)
		gate.recordBacklogProgress(start, 9)
		gate.yieldKeyToBacklog(t.Context(), 10)
		require.Zero(t, time.Since(start))
	})
}

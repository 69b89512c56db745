package witness

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	pacingDuration  = 10 * time.Second
	keyperRoundTrip = 20 * time.Millisecond
)

// pacingLoad has the numbers of gateways that request a copy every 10 ms, request one every second, and call without a pacer.
type pacingLoad struct{ busyCount, quietCount, floodingCount int }

// simulatePacing returns the paced calls per second at one keyper, and the longest wait for a copy at a busy and a quiet gateway.
func simulatePacing(t *testing.T, load pacingLoad) (callsPerSecond int, busyWait, quietWait time.Duration) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), pacingDuration)
		defer cancel()
		budget := quorum.NewWriteBudget()
		var tasks sync.WaitGroup
		var callCount atomic.Int64
		var mutex sync.Mutex
		for index := range load.busyCount + load.quietCount {
			pacer, interval, longestWait := newKeyperPacer(func() bool { return false }), reportSpacing, &busyWait
			if index >= load.busyCount {
				interval, longestWait = time.Second, &quietWait
			}
			tasks.Go(func() {
				_ = pacer.run(ctx, func() (time.Duration, error) {
					callCount.Add(1)
					defer wakeup.Sleep(ctx, keyperRoundTrip)
					return budget.ChargeCall(network.Identity{byte(index), byte(index >> 8)}), nil
				})
			})
			tasks.Go(func() {
				for previous := (<-chan struct{})(nil); wakeup.Sleep(ctx, interval); {
					if requestedAt, done := time.Now(), pacer.requestCall().done; done != previous {
						previous = done
						tasks.Go(func() {
							wakeup.Wait(ctx, done, time.Hour)
							mutex.Lock()
							defer mutex.Unlock()
							*longestWait = max(*longestWait, time.Since(requestedAt)-keyperRoundTrip)
						})
					}
				}
			})
		}
		for index := range load.floodingCount {
			tasks.Go(func() {
				for wakeup.Sleep(ctx, time.Millisecond) {
					budget.ChargeCall(network.Identity{2: byte(index + 1)})
				}
			})
		}
		tasks.Wait()
		callsPerSecond = int(callCount.Load()) / int(pacingDuration.Seconds())
	})
	t.Logf("%+v: %d calls/s, longest waits %v (busy) and %v (quiet)", load, callsPerSecond, busyWait, quietWait)
	return callsPerSecond, busyWait, quietWait
}

func TestOneBusyMarketSendsFewCopiesAndIsNotSlowedByOthers(t *testing.T) {
	t.Parallel()
	for _, load := range []pacingLoad{{busyCount: 5}, {busyCount: 5, quietCount: 500}, {busyCount: 5, floodingCount: 5}} {
		callsPerSecond, busyWait, quietWait := simulatePacing(t, load)
		require.LessOrEqual(t, callsPerSecond, 130+load.quietCount)
		require.LessOrEqual(t, busyWait, minKeyperSpacing)
		require.Zero(t, quietWait)
	}
}

func TestKeypersCopiesAreBoundedForAnyNumberOfBusyMarkets(t *testing.T) {
	t.Parallel()
	for _, gatewayCount := range []int{50, 200, 500} {
		callsPerSecond, busyWait, quietWait := simulatePacing(t, pacingLoad{busyCount: gatewayCount, quietCount: 5})
		// The bursts at the start add to the mean.
		require.LessOrEqual(t, callsPerSecond, quorum.MaxWritesPerSecond*13/10)
		require.LessOrEqual(t, busyWait, time.Duration(2*gatewayCount)*time.Second/quorum.MaxWritesPerSecond)
		require.Zero(t, quietWait)
	}
}

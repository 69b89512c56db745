package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallersShareOneRetryRateUntilASuccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var backoff sharedBackoff
		var retryCount atomic.Int64
		for range 100 {
			go func() {
				backoff.waitForTurn(t.Context(), time.Now())
				retryCount.Add(1)
			}()
		}
		time.Sleep(4*retryPolicy.Max + time.Millisecond)
		require.EqualValues(t, 5, retryCount.Load())
		backoff.recordSuccess()
		synctest.Wait()
		require.EqualValues(t, 100, retryCount.Load())
	})
}

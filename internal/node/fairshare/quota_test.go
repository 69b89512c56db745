package fairshare

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestEachOwnerGetsHalfOfWhatTheOthersLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quota := NewQuota(64)
		for owner, expectedCount := range []int{32, 16, 8} {
			count := 0
			for quota.TryAcquire(owner, 1) {
				count++
			}
			require.Equal(t, expectedCount, count)
		}
		result := make(chan error, 1)
		go func() { result <- quota.Acquire(t.Context(), 1, 1) }()
		synctest.Wait()
		require.Empty(t, result)
		quota.Release(0, 32)
		require.NoError(t, <-result)
		require.Len(t, quota.held, 2)
	})
}

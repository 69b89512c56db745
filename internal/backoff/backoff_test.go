package backoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayDoublesUpToTheMaximum(t *testing.T) {
	policy := Policy{Min: 10, Max: 250}
	for failureCount, expected := range map[int]time.Duration{0: 10, 1: 20, 4: 160, 5: 250, 63: 250, 1000: 250} {
		require.Equal(t, expected, policy.GetDelay(failureCount))
		require.Equal(t, expected/2, policy.DrawDelay(failureCount, func(int64) int64 { return 0 }))
		require.Equal(t, expected-1, policy.DrawDelay(failureCount, func(limit int64) int64 { return limit - 1 }))
	}
}

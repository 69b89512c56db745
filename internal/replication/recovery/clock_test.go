package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLaterFenceExceedsTheTermsOfAForgottenHistory(t *testing.T) {
	now, forgottenTerm := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), uint64(groupTerm)
	for range 100 {
		forgottenTerm += countSkippedTerms(forgottenTerm, now) + 3
		now = now.Add(time.Second)
	}
	require.Greater(t, groupTerm+countSkippedTerms(groupTerm, now), forgottenTerm)
	require.EqualValues(t, 300, CountUsedClockTerms(groupTerm, forgottenTerm))
}

func TestWrongClockNeitherExhaustsNorRepeatsTheTerms(t *testing.T) {
	for _, year := range []int{1, 1969, 1970, 2027, 2262, 200_000} {
		now := time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)
		require.LessOrEqual(t, countSkippedTerms(groupTerm, now), uint64(1<<62), year)
		skippedCount := countSkippedTerms(1<<62, now)
		require.LessOrEqual(t, skippedCount, uint64(1<<26), year)
		require.NotEqual(t, skippedCount, countSkippedTerms(1<<62, now.Add(time.Second)), year)
	}
}

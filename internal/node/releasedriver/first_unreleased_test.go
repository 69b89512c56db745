package releasedriver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestSearchFindsTheLastMatchingRoundWithFewReads(t *testing.T) {
	const highest = 1000
	for last := range network.Round(highest + 1) {
		var readCount int
		require.Equal(t, last, findLastMatchingRound(highest, func(round network.Round) bool {
			readCount++
			return round <= last
		}))
		require.LessOrEqual(t, readCount, 20)
	}
	require.EqualValues(t, 990, findLastMatchingRound(highest, func(round network.Round) bool { return round > 900 && round <= 990 }))
}

package datadir

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFreeFilesFollowWhateverRunsOutFirst(t *testing.T) {
	const totalBytes = 1000 * BlockSize
	for usage, expected := range map[Usage]uint64{
		{}:                                      math.MaxUint64,
		{totalBytes, totalBytes, 0, 0}:          900,
		{totalBytes, totalBytes, 700, 800}:      620,
		{150 * BlockSize, totalBytes, 700, 800}: 50,
		{totalBytes, totalBytes, 79, 800}:       0,
		{99 * BlockSize, totalBytes, 700, 800}:  0,
	} {
		require.Equal(t, expected, usage.CountFreeFiles(), usage)
		require.Equal(t, expected == 0, usage.IsNearlyFull(), usage)
	}
}

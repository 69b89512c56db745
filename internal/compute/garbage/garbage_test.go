package garbage

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnImminentAndShortCollectionIsBroughtForward(t *testing.T) {
	heap := heapSizes{live: 100 << 20, used: 160 << 20, goal: 200 << 20, scanned: 1 << 20}
	require.True(t, heap.needsEarlyCollection(14_000, time.Second))
	require.False(t, heap.needsEarlyCollection(4000, time.Second))
	require.False(t, heap.needsEarlyCollection(14_000, time.Millisecond))
	manyPointers, collectorOff := heap, heap
	manyPointers.scanned, collectorOff.goal = 1<<40, math.MaxUint64
	require.False(t, manyPointers.needsEarlyCollection(14_000, time.Second))
	require.False(t, collectorOff.needsEarlyCollection(14_000, time.Second))
	require.Positive(t, readHeapSizes().goal) // It panics if the runtime lacks one of the metrics.
}

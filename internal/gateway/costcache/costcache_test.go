package costcache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var testLimits = Limits{Count: 16, IdleSize: 100, Size: 1000}

func addEntry(cache *Cache[int, bool], key int, size uint64) {
	cache.Use(key, size, size, testLimits, func(*bool) {})
}

func TestCostlyEntryGivesWayOnlyAfterLoadsOfItsOwnCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 500
		var cache Cache[int, bool]
		addEntry(&cache, 0, cost)
		loadCount := 0
		for ; cache.Contains(0); loadCount++ {
			addEntry(&cache, 1+loadCount, 1)
			require.LessOrEqual(t, len(cache.entries), testLimits.Count)
		}
		require.GreaterOrEqual(t, loadCount, cost)
	})
}

func TestOnlyBusyEntriesExceedTheIdleSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache Cache[int, bool]
		for key := range 12 {
			addEntry(&cache, key, 100)
		}
		require.Len(t, cache.entries, 10)
		cache.Use(11, 100, 100, testLimits, func(*bool) {
			time.Sleep(2 * idleTimeout)
			addEntry(&cache, 12, 1)
		})
		require.Len(t, cache.entries, 2)
		require.True(t, cache.Contains(11))
	})
}

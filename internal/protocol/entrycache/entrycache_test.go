package entrycache

import (
	"math/rand/v2"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// addEntries adds the entry of rounds 10i+1 to 10i+10 twice for each index i.
func addEntries(cache *Cache, indexes []int) (entries []*network.ScheduleEntry) {
	for _, index := range indexes {
		entry := new(network.ScheduleEntry)
		entry.Assignment.FirstRound, entry.Assignment.LastRound = network.Round(10*index+1), network.Round(10*index+10)
		cache.AddEntry(entry)
		cache.AddEntry(new(*entry))
		entries = append(entries, entry)
	}
	return entries
}

func TestCacheHoldsExactlyTheNewestEntries(t *testing.T) {
	var cache Cache
	entries := addEntries(&cache, rand.New(rand.NewPCG(1, 1)).Perm(3*capacity))
	for position, entry := range entries {
		expected := entry
		if position < len(entries)-capacity {
			expected = nil
		}
		for round := entry.Assignment.FirstRound; round <= entry.Assignment.LastRound; round++ {
			if actual := cache.FindEntry(round); actual != expected {
				t.Fatalf("round %d has entry %v, expected %v", round, actual, expected)
			}
		}
	}
}

func BenchmarkFindEntry(b *testing.B) {
	var cache Cache
	addEntries(&cache, rand.Perm(capacity))
	for b.Loop() {
		cache.FindEntry(1 + rand.N[network.Round](10*capacity))
	}
}

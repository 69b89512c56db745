package idindex

import (
	"context"
	"hash/maphash"
	"math/bits"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const (
	// Two bytes a key, with six bits set, let about one in 250 absent keys pass.
	filterKeysPerWord = 4
	filterProbeCount  = 6
	// Higher tiers get no filter. Merges keep the others below 80 million entries, and so their filters below 160 MB.
	filteredTierCount = 3
	// A run gets a filter once it has cost one search for this many entries. Time-ordered IDs cost far fewer.
	entriesPerSearch = 1024
	probeBatchSize   = 1024
)

// filterSeed is secret, so that no trader can choose IDs that pass every filter.
var filterSeed = maphash.MakeSeed()

// filter is a Bloom filter that keeps all bits of a key in one word, so that a test costs one cache miss.
// It exists only in memory.
type filter []uint64

// probe is the position of a key in any filter.
type probe struct{ hash, mask uint64 }

func newProbe(key Key) probe {
	p := probe{hash: maphash.Comparable(filterSeed, key)}
	for index := range filterProbeCount {
		p.mask |= 1 << (p.hash >> (6 * index) % 64)
	}
	return p
}

// getWord uses the hash's high bits, which the mask does not.
func (f filter) getWord(p probe) *uint64 {
	index, _ := bits.Mul64(p.hash, uint64(len(f)))
	return &f[index]
}

// isFilteredOut reports whether the run has a filter that rules the key out.
func (r *run) isFilteredOut(p probe) bool {
	built := r.filter.Load()
	return built != nil && *built.getWord(p)&p.mask != p.mask
}

// buildFilters reads the runs that lookups search often. It skips a damaged run; see HasDamage.
func (x *Index) buildFilters(ctx context.Context) error {
	for _, r := range x.listRuns() {
		if r.filter.Load() != nil || r.getTier() >= filteredTierCount || r.searchCount.Load() <= r.EntryCount/entriesPerSearch {
			continue
		}
		// Flush may have closed a run that a lookup found damaged.
		if err := r.buildFilter(ctx); err != nil && !datadir.IsLost(err) && !r.isDamaged.Load() {
			return err
		}
	}
	return nil
}

func (r *run) buildFilter(ctx context.Context) error {
	if r.isDamaged.Load() {
		return nil
	}
	built, reader := make(filter, r.EntryCount/filterKeysPerWord+1), newRunReader(r)
	probes := make([]probe, 0, probeBatchSize)
	for ctx.Err() == nil {
		for probes = probes[:0]; len(probes) < probeBatchSize; {
			if hasMore, err := reader.advance(); err != nil {
				return err
			} else if !hasMore {
				break
			}
			probes = append(probes, newProbe(reader.current.getKey()))
		}
		// In a loop of their own, the cache misses overlap.
		for _, p := range probes {
			*built.getWord(p) |= p.mask
		}
		if len(probes) < probeBatchSize {
			r.filter.Store(&built)
			return nil
		}
	}
	return ctx.Err()
}

package segment

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/costcache"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// The cache keeps about 20 MB of tables that nobody reads, and up to 200 MB while many large rounds are being read.
	maxCachedTables  = 128
	maxCachedRecords = 500_000
	maxBusyRecords   = 10 * maxCachedRecords

	// fetchTimeout bounds a read's wait for a repair. What was fetched stays, so the caller's retry continues from there.
	fetchTimeout = 10 * time.Second
)

// table locates the records of a segment. It exists only in memory, as the result of verifying the segment.
// Its slices are only appended to, so a copy of the struct is an immutable snapshot.
type table struct {
	extent Extent
	// ends holds the offset after each record.
	ends []uint64
	// hashes holds the bid hashes of a round, and labels the labels of an archive segment.
	hashes []network.Hash
	labels []Label
	// substituted holds the extents of the rounds whose settlement may be lost. It is replaced, never modified.
	substituted map[ID]Extent
	// emptyRounds holds the rounds that have an anchor without bids.
	emptyRounds []network.Round
}

func (t *table) getOffset(index uint64) uint64 {
	if index == 0 {
		return 0
	}
	return t.ends[index-1]
}

type cachedTable struct {
	mutex sync.Mutex
	table table
}

type tableCache struct {
	entries costcache.Cache[ID, cachedTable]
}

func (c *tableCache) clear() { c.entries.Clear() }

func (c *tableCache) remove(id ID) { c.entries.Remove(id) }

// loadTable returns a table that covers at least extent. It verifies only the records that the cached one lacks.
func (c *tableCache) loadTable(r *segmentReader, extent Extent) (loaded table, err error) {
	if extent.Count == 0 {
		return table{}, nil
	}
	limits := costcache.Limits{Count: maxCachedTables, IdleSize: maxCachedRecords, Size: maxBusyRecords}
	// A load hashes the whole segment, and reads at least a block.
	c.entries.Use(r.id, extent.Count, extent.Size+datadir.BlockSize, limits, func(cached *cachedTable) {
		loaded, err = r.extendTable(cached, extent)
	})
	return loaded, err
}

func (r *segmentReader) extendTable(cached *cachedTable, extent Extent) (table, error) {
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	loaded := cached.table
	if loaded.extent.Count >= extent.Count {
		return loaded, nil
	}
	addedCount := int(extent.Count - loaded.extent.Count)
	if loaded.ends = slices.Grow(loaded.ends, addedCount); r.id.Kind == KindBids {
		loaded.hashes = slices.Grow(loaded.hashes, addedCount)
	}
	substituted := map[ID]Extent{}
	maps.Copy(substituted, loaded.substituted)
	loaded.substituted = substituted
	err := r.verify(&loaded.extent, extent, func(payload []byte, hash network.Hash) {
		if loaded.ends = append(loaded.ends, loaded.extent.Size); r.id.Kind == KindBids {
			loaded.hashes = append(loaded.hashes, hash)
		} else {
			loaded.labels = append(loaded.labels, ParseLabel(payload))
			loaded.emptyRounds = appendEmptyRound(loaded.emptyRounds, payload)
			AddSubstitutedExtents(substituted, payload)
		}
	})
	if err != nil {
		return table{}, err
	}
	removeUnknownExtents(substituted, loaded.emptyRounds)
	cached.table = loaded
	return loaded, nil
}

// readSegment passes read a verified segment. If that or read meets a hole or
// damage, it has the segment repaired and calls read once more.
func (s *Store) readSegment(ctx context.Context, id ID, read func(*segmentReader, *table) error) error {
	extent, err := s.findExtent(ctx, id)
	if err != nil {
		return err
	}
	return s.retryAfterRepair(ctx, id, func() error {
		reader := s.newReader(id)
		defer reader.close()
		loaded, err := s.tables.loadTable(reader, extent)
		if err != nil {
			return err
		}
		return read(reader, &loaded)
	})
}

func (s *Store) retryAfterRepair(ctx context.Context, id ID, read func() error) error {
	// The backfill may complete the segment during the read, whose failure would then pass for damage.
	wasMissing := s.GetMissing().Contains(id)
	err := read()
	if !datadir.IsLost(err) {
		return err
	}
	if !wasMissing {
		_ = s.markDamaged(id, err) // Expiry is checked below.
	}
	s.mutex.Lock()
	fetcher, expiryErr := s.fetcher, s.view.checkRetained(id)
	s.mutex.Unlock()
	if expiryErr != nil {
		return expiryErr
	}
	if fetcher != nil {
		ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		if err = fetcher(ctx, id); err == nil {
			err = read()
		}
	}
	if err != nil {
		// The cause is not wrapped: a caller would take datadir.ErrCorrupt for damage to the replicated state.
		return fmt.Errorf("%w: %s", ErrIncomplete, err.Error())
	}
	return nil
}

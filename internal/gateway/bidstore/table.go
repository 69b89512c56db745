package bidstore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// The cache keeps the minCachedTables latest tables, and more while they take less than about 20 MB.
	minCachedTables  = 6
	maxCachedTables  = 128
	maxCachedRecords = 500_000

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
	labels []label
	// substituted holds the extents of the rounds whose settlement may be lost. It is replaced, never modified.
	substituted map[SegmentID]Extent
}

func (t *table) getOffset(index uint64) uint64 {
	if index == 0 {
		return 0
	}
	return t.ends[index-1]
}

type cachedTable struct {
	id SegmentID
	// recordCount is guarded by the cache's mutex.
	recordCount uint64
	mutex       sync.Mutex
	table       table
}

type tableCache struct {
	mutex   sync.Mutex
	entries []*cachedTable // The most recently used is last.
}

func (c *tableCache) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = nil
}

func (c *tableCache) remove(id SegmentID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = slices.DeleteFunc(c.entries, func(cached *cachedTable) bool { return cached.id == id })
}

// getEntry returns the entry of a segment that has recordCount records, and evicts others to make room for it.
func (c *tableCache) getEntry(id SegmentID, recordCount uint64) *cachedTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var found *cachedTable
	if index := slices.IndexFunc(c.entries, func(cached *cachedTable) bool { return cached.id == id }); index >= 0 {
		found = c.entries[index]
		c.entries = slices.Delete(c.entries, index, index+1)
	} else {
		found = &cachedTable{id: id}
	}
	found.recordCount, c.entries = recordCount, append(c.entries, found)
	var totalCount uint64
	for index, cached := range slices.Backward(c.entries) {
		totalCount += cached.recordCount
		if count := len(c.entries) - index; count > maxCachedTables || count > minCachedTables && totalCount > maxCachedRecords {
			c.entries = slices.Delete(c.entries, 0, index+1)
			break
		}
	}
	return found
}

// loadTable returns a table that covers at least extent. It verifies only the records that the cached one lacks.
func (r *segmentReader) loadTable(extent Extent) (table, error) {
	if extent.Count == 0 {
		return table{}, nil
	}
	cached := r.store.tables.getEntry(r.id, extent.Count)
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
	substituted := map[SegmentID]Extent{}
	maps.Copy(substituted, loaded.substituted)
	loaded.substituted = substituted
	err := r.verify(&loaded.extent, extent, func(payload []byte, hash network.Hash) {
		if loaded.ends = append(loaded.ends, loaded.extent.Size); r.id.Kind == KindBids {
			loaded.hashes = append(loaded.hashes, hash)
		} else {
			loaded.labels = append(loaded.labels, parseLabel(payload))
			addSubstitutedExtents(substituted, payload)
		}
	})
	if err != nil {
		return table{}, err
	}
	cached.table = loaded
	return loaded, nil
}

// readSegment passes read a verified segment. If that or read meets a hole or
// damage, it has the segment repaired and calls read once more.
func (s *Store) readSegment(ctx context.Context, id SegmentID, read func(*segmentReader, *table) error) error {
	extent, err := s.findExtent(ctx, id)
	if err != nil {
		return err
	}
	return s.retryAfterRepair(ctx, id, func() error {
		reader := s.newReader(id)
		defer reader.close()
		loaded, err := reader.loadTable(extent)
		if err != nil {
			return err
		}
		return read(reader, &loaded)
	})
}

func (s *Store) retryAfterRepair(ctx context.Context, id SegmentID, read func() error) error {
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

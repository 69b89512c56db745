package idindex

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	pageSize       = 4096
	pageHeaderSize = 16
	pageCapacity   = (pageSize - pageHeaderSize) / entrySize
	runSuffix      = ".run"

	streamBufferSize = 256 << 10
	// A run is written back in steps of this size, so that its fsync does not delay the Raft log's.
	writebackSize = 1 << 20
	// The cache takes 4 MiB. It needs to hold only one path from the root of each run.
	cacheSlotCount = 1024
)

type page [pageSize]byte

func (p *page) getCount() int         { return int(p[4]) }
func (p *page) isLeaf() bool          { return p[5] == 0 }
func (p *page) getEntry(i int) []byte { return p[pageHeaderSize+i*entrySize:] }

// runSummary is what the manifest stores about a run.
type runSummary struct {
	// ID is random, so that no file of an earlier manifest can be mistaken for this run.
	ID, PageCount, EntryCount uint64
	FirstRound, LastRound     network.Round
}

func (s *runSummary) getName(directory Directory) string {
	return fmt.Sprintf("%s/%016x%s", directory.Subdirectory, s.ID, runSuffix)
}

// getPageID returns the value that a page's header must hold, which exposes a misplaced page.
func (s *runSummary) getPageID(pageIndex uint64) uint64 { return s.ID + pageIndex }

type run struct {
	runSummary
	directory Directory
	// file is nil if the file is absent.
	file      vfs.File
	isDamaged atomic.Bool
	// isDropped is set once Freeze has reported the damage.
	isDropped atomic.Bool
	// gap is where lookups have lately found nothing. New time-ordered IDs fall into the same one for minutes.
	gap atomic.Pointer[keyGap]
	// lastPageIndex is the page at which the latest search ended.
	lastPageIndex atomic.Uint64
	searchCount   atomic.Uint64
	// filter is nil until lookups need one.
	filter atomic.Pointer[filter]
}

// keyGap is an open interval in which a run has no key.
type keyGap struct{ below, above Key }

func (r *run) isInGap(key Key) bool {
	gap := r.gap.Load()
	return gap != nil && gap.below.isBelow(key) && key.isBelow(gap.above)
}

// rememberGap records the interval before the entry at index, unless a child of p may have keys in it.
func (r *run) rememberGap(p *page, pageIndex uint64, index int) {
	above := Key{math.MaxUint64, math.MaxUint32}
	switch {
	case index == p.getCount(): // A search passes the end of no page but the root.
	case index > 0 && p.isLeaf():
		above = decodeKey(p.getEntry(index))
	default:
		return
	}
	// Two random IDs rarely end at the same page, so they leave the gap of the time-ordered ones alone.
	if r.lastPageIndex.Swap(pageIndex) == pageIndex {
		r.gap.Store(&keyGap{decodeKey(p.getEntry(index - 1)), above})
	}
}

func openRun(directory Directory, summary runSummary) (*run, error) {
	r := &run{runSummary: summary, directory: directory}
	file, err := directory.FS.Open(directory.Join(summary.getName(directory)))
	switch {
	case err == nil:
		r.file = file
	case datadir.IsLost(datadir.ClassifyReadError(err)):
		r.isDamaged.Store(true)
	default:
		return nil, err
	}
	return r, nil
}

func (r *run) close() error {
	if r.file == nil {
		return nil
	}
	return r.file.Close()
}

// checkPage classifies the outcome of reading the page at pageIndex, and records damage.
func (r *run) checkPage(p *page, pageIndex uint64, err error) error {
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		err = fmt.Errorf("%w: the file is truncated", datadir.ErrCorrupt)
	case err != nil:
		err = datadir.ClassifyReadError(err)
	case binary.BigEndian.Uint32(p[:]) != r.directory.ComputeChecksum(p[4:]),
		binary.BigEndian.Uint64(p[8:]) != r.getPageID(pageIndex):
		err = fmt.Errorf("%w: checksum mismatch", datadir.ErrCorrupt)
	default:
		return nil
	}
	if datadir.IsLost(err) {
		r.isDamaged.Store(true)
	}
	return fmt.Errorf("read %s: page %d: %w", r.getName(r.directory), pageIndex, err)
}

// pageCache maps each page to one slot, so a lookup allocates nothing and a miss blocks only that slot.
type pageCache [cacheSlotCount]struct {
	mutex  sync.Mutex
	pageID uint64
	page   page
}

// searchPage returns the locations of key in a leaf, or the children of an inner page that can hold key.
func (r *run) searchPage(cache *pageCache, pageIndex uint64, key Key, matches []Location) ([]Location, bool, error) {
	pageID := r.getPageID(pageIndex)
	slot := &cache[pageID%cacheSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	p := &slot.page
	if slot.pageID != pageID {
		slot.pageID = 0
		_, err := r.file.ReadAt(p[:], int64(pageIndex)*pageSize)
		if err := r.checkPage(p, pageIndex, err); err != nil {
			return nil, false, err
		}
		slot.pageID = pageID
	}
	first := sort.Search(p.getCount(), func(i int) bool { return !decodeKey(p.getEntry(i)).isBelow(key) })
	r.rememberGap(p, pageIndex, first)
	for i := first; i < p.getCount(); i++ {
		found := decodeEntry(p.getEntry(i))
		if !p.isLeaf() || found.getKey() == key {
			matches = append(matches, found.getLocation())
		}
		if found.getKey() != key {
			break
		}
	}
	return matches, p.isLeaf(), nil
}

// find appends the locations of key in the subtree at pageIndex to locations.
func (r *run) find(cache *pageCache, pageIndex uint64, key Key, locations []Location) ([]Location, error) {
	var buffer [2]Location
	matches, isLeaf, err := r.searchPage(cache, pageIndex, key, buffer[:0])
	if isLeaf {
		return append(locations, matches...), nil
	}
	for i := 0; i < len(matches) && err == nil; i++ {
		locations, err = r.find(cache, matches[i].Offset, key, locations)
	}
	return locations, err
}

// runReader reads a run's entries in order, and checks every page on the way.
type runReader struct {
	run        *run
	input      *bufio.Reader
	page       page
	pageIndex  uint64
	entryIndex int
	current    entry
}

func newRunReader(r *run) *runReader {
	return &runReader{run: r, input: bufio.NewReaderSize(io.NewSectionReader(r.file, 0, math.MaxInt64), streamBufferSize)}
}

// advance sets current to the next entry, if there is one.
func (r *runReader) advance() (bool, error) {
	for r.entryIndex == r.page.getCount() || !r.page.isLeaf() {
		if r.pageIndex == r.run.PageCount {
			return false, nil
		}
		_, err := io.ReadFull(r.input, r.page[:])
		if err := r.run.checkPage(&r.page, r.pageIndex, err); err != nil {
			return false, err
		}
		r.pageIndex, r.entryIndex = r.pageIndex+1, 0
	}
	r.current = decodeEntry(r.page.getEntry(r.entryIndex))
	r.entryIndex++
	return true, nil
}

// runWriter writes ascending entries as a run, with one page of memory for each level of the tree.
type runWriter struct {
	directory Directory
	summary   runSummary
	file      vfs.File
	output    *bufio.Writer
	levels    []*page
	last      entry
}

func createRun(directory Directory) (*runWriter, error) {
	// The ID's range keeps every page ID from being 0, which marks an empty cache slot.
	w := &runWriter{directory: directory, summary: runSummary{ID: rand.Uint64()>>1 + 1, FirstRound: math.MaxUint64}}
	file, err := directory.FS.Create(directory.Join(w.summary.getName(directory)), datadir.CategoryBulk)
	if err != nil {
		return nil, err
	}
	w.file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackSize})
	w.output = bufio.NewWriterSize(w.file, streamBufferSize)
	return w, nil
}

// add drops a repeated entry, which results from indexing a round twice.
func (w *runWriter) add(added entry) {
	if added == w.last {
		return
	}
	summary, round := &w.summary, added.getLocation().Round
	summary.FirstRound, summary.LastRound = min(summary.FirstRound, round), max(summary.LastRound, round)
	summary.EntryCount++
	w.last = added
	w.addAtLevel(0, added)
}

func (w *runWriter) addAtLevel(level int, added entry) {
	if level == len(w.levels) {
		w.levels = append(w.levels, &page{5: byte(level)})
	}
	p := w.levels[level]
	if p.getCount() == pageCapacity {
		w.addAtLevel(level+1, w.writePage(p))
	}
	added.encode(p.getEntry(p.getCount()))
	p[4]++
}

// writePage writes and empties p, and returns the entry for its parent.
func (w *runWriter) writePage(p *page) entry {
	reference := makeEntry(decodeKey(p.getEntry(p.getCount()-1)), Location{Offset: w.summary.PageCount})
	binary.BigEndian.PutUint64(p[8:], w.summary.getPageID(w.summary.PageCount))
	binary.BigEndian.PutUint32(p[:], w.directory.ComputeChecksum(p[4:]))
	// The error is sticky, and finish returns it.
	_, _ = w.output.Write(p[:])
	w.summary.PageCount++
	p[4] = 0
	return reference
}

// finish syncs and opens the run. It returns no run if there are no entries.
func (w *runWriter) finish() ([]*run, error) {
	if w.summary.EntryCount == 0 {
		return nil, w.discard()
	}
	for level := 0; level < len(w.levels); level++ {
		if reference := w.writePage(w.levels[level]); level+1 < len(w.levels) {
			w.addAtLevel(level+1, reference)
		}
	}
	err := errors.Join(w.output.Flush(), w.file.Sync(), w.file.Close(), w.directory.SyncDirectory(w.directory.Subdirectory))
	if err != nil {
		return nil, fmt.Errorf("write %s: %w", w.summary.getName(w.directory), err)
	}
	written, err := openRun(w.directory, w.summary)
	return []*run{written}, err
}

func (w *runWriter) discard() error {
	return errors.Join(w.file.Close(), w.directory.RemoveFile(w.summary.getName(w.directory)))
}

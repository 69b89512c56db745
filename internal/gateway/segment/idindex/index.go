// Package idindex finds retained bids by (trader, bid ID). It is local to one gateway, and
// everything in it can be derived from the segments again.
//
// New entries collect in memory and are then written as a sorted, immutable run. Runs of like size
// are merged, and a run is deleted when its last round expires. A run is a B-tree whose root is its last page:
//
//	page:  CRC-32C (4) | entry count (1) | level (1) | zero (2) | run ID + page index (8) | entry...
//	entry: key (12) | round (7) | offset (5)
//
// An entry of an inner page holds the last key of a child and, as the offset, the child's index.
//
// Keys sort by the start of the bid ID. All new time-ordered IDs therefore fall into one remembered gap
// of each run, and their lookups read nothing. Any other ID costs about one read for each run,
// so a run that is read often gets a filter. Memory is bounded, and Open reads no run.
package idindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// Directory is the subdirectory of a data directory that holds the runs and the manifest.
type Directory struct {
	*datadir.Directory
	Subdirectory string
}

// FlushCount is the number of entries in memory at which the owner should call Freeze and Flush.
const FlushCount = 1 << 17

// The manifest is: run count (4) | runSummary... | the owner's checkpoint.
func (d Directory) getManifestName() string { return d.Subdirectory + "/manifest" }

// Index is safe for concurrent use, except that one goroutine at a time calls Freeze and then Flush, and one Compact.
type Index struct {
	directory Directory
	cache     *pageCache

	memoryMutex    sync.RWMutex
	active, frozen memtable

	// runsMutex is held for reading while a run's file is read.
	runsMutex sync.RWMutex
	runs      []*run

	// manifestMutex serialises the changes of runs and checkpoint.
	manifestMutex sync.Mutex
	checkpoint    []byte
}

// Open returns the index with the checkpoint of its last Flush. If the manifest
// is absent or damaged, the index is empty and the checkpoint is nil.
func Open(directory Directory) (index *Index, checkpoint []byte, err error) {
	if err := directory.MakeDirectory(directory.Subdirectory); err != nil {
		return nil, nil, err
	}
	summaries, checkpoint, err := readManifest(directory)
	if err != nil && !datadir.IsLost(err) {
		return nil, nil, err
	}
	index = &Index{directory: directory, cache: &pageCache{}, checkpoint: checkpoint}
	for _, summary := range summaries {
		opened, err := openRun(directory, summary)
		if err != nil {
			return nil, nil, errors.Join(err, index.Close())
		}
		index.runs = append(index.runs, opened)
	}
	if err := index.removeUnlistedRuns(); err != nil {
		return nil, nil, errors.Join(err, index.Close())
	}
	return index, checkpoint, nil
}

func readManifest(directory Directory) (summaries []runSummary, checkpoint []byte, err error) {
	data, err := directory.ReadFile(directory.getManifestName())
	if err != nil {
		return nil, nil, err
	}
	if len(data) < 4 || int(binary.BigEndian.Uint32(data)) > (len(data)-4)/binary.Size(runSummary{}) {
		return nil, nil, fmt.Errorf("read %s: %w: the list of runs is truncated", directory.getManifestName(), datadir.ErrCorrupt)
	}
	summaries = make([]runSummary, binary.BigEndian.Uint32(data))
	size, err := binary.Decode(data[4:], binary.BigEndian, summaries)
	return summaries, data[4+size:], err
}

func (x *Index) removeUnlistedRuns() error {
	names, err := x.directory.ListFiles(x.directory.Subdirectory)
	for _, name := range names {
		name = x.directory.Subdirectory + "/" + name
		isListed := slices.ContainsFunc(x.runs, func(r *run) bool { return r.getName(x.directory) == name })
		if strings.HasSuffix(name, runSuffix) && !isListed {
			err = errors.Join(err, x.directory.RemoveFile(name))
		}
	}
	return err
}

// Close closes the files. It does not flush.
func (x *Index) Close() (err error) {
	x.runsMutex.Lock()
	defer x.runsMutex.Unlock()
	for _, r := range x.runs {
		err = errors.Join(err, r.close())
	}
	return err
}

// Add records a bid in memory, and returns the number of entries since the last Freeze.
func (x *Index) Add(key Key, location Location) (pendingCount int) {
	x.memoryMutex.Lock()
	defer x.memoryMutex.Unlock()
	x.active.add(key, location)
	return len(x.active.entries)
}

// GetPendingCount returns the number of entries since the last Freeze.
func (x *Index) GetPendingCount() int {
	x.memoryMutex.RLock()
	defer x.memoryMutex.RUnlock()
	return len(x.active.entries)
}

// Find returns every location that was added under key, possibly repeated and possibly expired.
// From the discovery of a damaged run until the next Freeze, it fails with datadir.ErrCorrupt.
func (x *Index) Find(key Key) (locations []Location, err error) {
	// Memory is read first, because Flush adds the run before it empties the frozen memtable.
	x.memoryMutex.RLock()
	locations = x.frozen.find(key, x.active.find(key, nil))
	x.memoryMutex.RUnlock()

	probe := newProbe(key)
	x.runsMutex.RLock()
	defer x.runsMutex.RUnlock()
	for _, r := range x.runs {
		switch {
		case r.isDropped.Load():
		case r.isDamaged.Load():
			return nil, fmt.Errorf("read %s: %w", r.getName(x.directory), datadir.ErrCorrupt)
		case !r.isInGap(key) && !r.isFilteredOut(probe):
			r.searchCount.Add(1)
			if locations, err = r.find(x.cache, r.PageCount-1, key, locations); err != nil {
				return nil, err
			}
		}
	}
	return locations, nil
}

// HasDamage reports whether the next Freeze will return lost rounds.
func (x *Index) HasDamage() bool {
	return slices.ContainsFunc(x.listRuns(), func(r *run) bool { return r.isDamaged.Load() && !r.isDropped.Load() })
}

// Freeze selects the entries that the next Flush writes. It also drops the damaged runs and
// returns their rounds, which the owner must add again and omit from its checkpoint.
func (x *Index) Freeze() (lost roundset.Set) {
	for _, r := range x.listRuns() {
		if r.isDamaged.Load() && !r.isDropped.Swap(true) {
			lost = lost.Union(roundset.New(r.FirstRound, r.LastRound))
		}
	}
	x.memoryMutex.Lock()
	defer x.memoryMutex.Unlock()
	x.frozen, x.active = x.active, memtable{}
	return lost
}

// Flush atomically stores the frozen entries and checkpoint, in which the owner says what they cover.
func (x *Index) Flush(checkpoint []byte) error {
	if len(x.frozen.entries) > 0 && len(x.listRuns()) == 0 {
		// A manifest precedes the first run, so that Verify can tell its deletion from a crash.
		if err := x.replaceRuns(nil, func(*run) bool { return false }, nil); err != nil {
			return err
		}
	}
	entries := slices.Clone(x.frozen.entries)
	slices.SortFunc(entries, compareEntries)
	writer, err := createRun(x.directory)
	if err != nil {
		return err
	}
	for _, sorted := range entries {
		writer.add(sorted)
	}
	added, err := writer.finish()
	if err != nil {
		return err
	}
	if err := x.replaceRuns(added, func(r *run) bool { return r.isDropped.Load() }, checkpoint); err != nil {
		return err
	}
	x.memoryMutex.Lock()
	defer x.memoryMutex.Unlock()
	x.frozen = memtable{}
	return nil
}

// listRuns returns a slice that is never modified.
func (x *Index) listRuns() []*run {
	x.runsMutex.RLock()
	defer x.runsMutex.RUnlock()
	return x.runs
}

// replaceRuns commits a new manifest and then deletes the obsolete runs. A nil checkpoint keeps the stored one.
func (x *Index) replaceRuns(added []*run, isObsolete func(*run) bool, checkpoint []byte) (err error) {
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	if checkpoint != nil {
		x.checkpoint = checkpoint
	}
	var kept, obsolete []*run
	var summaries []runSummary
	for _, r := range slices.Concat(x.runs, added) {
		if isObsolete(r) {
			obsolete = append(obsolete, r)
		} else {
			kept, summaries = append(kept, r), append(summaries, r.runSummary)
		}
	}
	manifest, err := binary.Append(binary.BigEndian.AppendUint32(nil, uint32(len(kept))), binary.BigEndian, summaries)
	if err != nil {
		return err
	}
	if err := x.directory.WriteFile(x.directory.getManifestName(), append(manifest, x.checkpoint...)); err != nil {
		return err
	}
	x.runsMutex.Lock()
	x.runs = kept
	x.runsMutex.Unlock()
	for _, r := range obsolete {
		err = errors.Join(err, r.close(), x.directory.RemoveFile(r.getName(x.directory)))
	}
	return err
}

// Verify reads every page of a stopped gateway's index.
func Verify(directory Directory) (findings []datadir.Damage, err error) {
	summaries, _, err := readManifest(directory)
	if errors.Is(err, datadir.ErrCorrupt) {
		return []datadir.Damage{datadir.NewDamage(directory.getManifestName(), err)}, nil
	}
	if errors.Is(err, datadir.ErrNotFound) {
		var names []string
		if names, err = directory.ListFiles(directory.Subdirectory); slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, runSuffix) }) {
			findings = append(findings, datadir.NewDamage(directory.getManifestName(), datadir.ErrNotFound))
		}
	}
	if err != nil {
		return nil, err
	}
	for _, summary := range summaries {
		if err := verifyRun(directory, summary); datadir.IsLost(err) {
			findings = append(findings, datadir.NewDamage(summary.getName(directory), err))
		} else if err != nil {
			return nil, err
		}
	}
	return findings, nil
}

func verifyRun(directory Directory, summary runSummary) error {
	r, err := openRun(directory, summary)
	if err != nil {
		return err
	}
	if r.file == nil {
		return datadir.ErrNotFound
	}
	for reader, hasMore := newRunReader(r), true; hasMore; {
		hasMore, err = reader.advance()
	}
	return errors.Join(err, r.close())
}

package segment

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	bidsDirectory    = "bids"
	archiveDirectory = "archive"
)

func (k Kind) getSubdirectory() string {
	if k == KindArchive {
		return archiveDirectory
	}
	return bidsDirectory
}

func formatRound(round network.Round) string { return fmt.Sprintf("%012d", round) }

func getFileName(root string, id ID) string {
	return root + "/" + id.Kind.getSubdirectory() + "/" + formatRound(id.Round)
}

// fileSet stores each segment as a sparse sequence of bytes. It interprets no record and knows no replicated state.
// It is safe for concurrent use.
type fileSet struct {
	directory *datadir.Directory
	root      string
	// reportReplaced is called when keepOriginal has given a segment holes.
	reportReplaced func(ID)

	unsynced  unsyncedFiles
	originals originalFiles
	// hasNewWrites is true if a file may have been created since the directories were synced.
	hasNewWrites atomic.Bool
	// replacementMutex keeps writes out while keepOriginal replaces a file.
	replacementMutex sync.RWMutex
	writebackDue     chan struct{}

	// The files of the rounds up to removedThrough are gone.
	removalMutex   sync.Mutex
	removedThrough network.Round
}

func newFileSet(config Config) *fileSet {
	return &fileSet{
		directory: config.Directory, root: cmp.Or(config.Root, DefaultRoot),
		unsynced: unsyncedFiles{files: map[ID]*unsyncedFile{}}, writebackDue: make(chan struct{}, 1),
	}
}

// getName returns the name in the data directory of a file or subdirectory of the store.
func (f *fileSet) getName(name string) string { return f.root + "/" + name }

func (f *fileSet) getFileName(id ID) string { return getFileName(f.root, id) }

func (f *fileSet) createDirectories() error {
	directory := f.directory
	// MakeDirectory would list the segments, which takes longer the more there are.
	return errors.Join(directory.MakeDirectory(f.root), directory.FS.MkdirAll(directory.Join(f.getName(bidsDirectory)), 0o700),
		directory.FS.MkdirAll(directory.Join(f.getName(archiveDirectory)), 0o700), directory.SyncDirectory(f.root))
}

// sync makes all earlier writes durable. Neither it nor syncFiles may be called concurrently.
func (f *fileSet) sync() error {
	hasNewWrites := f.hasNewWrites.Swap(false)
	if err := f.syncFiles(0); err != nil || !hasNewWrites {
		return err
	}
	return errors.Join(f.directory.SyncDirectory(f.getName(bidsDirectory)), f.directory.SyncDirectory(f.getName(archiveDirectory)))
}

// syncFiles syncs the contents of the files with at least minByteCount unsynced bytes.
func (f *fileSet) syncFiles(minByteCount int) error {
	return runConcurrently(f.unsynced.listSegments(minByteCount), func(id ID) error {
		return f.recordFailure(id, f.unsynced.syncFile(id))
	})
}

// segmentFile reads the stored bytes of one segment.
type segmentFile interface {
	io.ReaderAt
	io.Closer
}

// openFile fails with datadir.ErrNotFound if no byte of the segment is stored, as does measureSize.
func (f *fileSet) openFile(id ID) (segmentFile, error) {
	return f.directory.FS.Open(f.directory.Join(f.getFileName(id)))
}

func (f *fileSet) measureSize(id ID) (uint64, error) {
	info, err := f.directory.FS.Stat(f.directory.Join(f.getFileName(id)))
	if err != nil {
		return 0, err
	}
	return uint64(info.Size()), nil
}

// writeRange writes data to a segment, for the next sync to make durable.
func (f *fileSet) writeRange(id ID, offset uint64, data []byte) error {
	isWritebackDue, err := f.writeFile(id, offset, data, true)
	if errors.Is(err, ErrUnreadable) {
		if err = f.keepOriginal(id); err == nil {
			isWritebackDue, err = f.writeFile(id, offset, data, false)
		}
	}
	if f.hasNewWrites.Store(true); isWritebackDue {
		wakeup.Signal(f.writebackDue)
	}
	if id.Kind == KindBids {
		// If the round has expired meanwhile, its file has to be removed again.
		f.lowerRemovedThrough(id.Round - 1)
	}
	return f.recordFailure(id, err)
}

func (f *fileSet) recordFailure(id ID, err error) error {
	if err != nil {
		return f.directory.RecordFailure(fmt.Errorf("write %s: %w", id, err))
	}
	return nil
}

// writeFile writes data to the file of id, which stays open until the next Sync.
// With isStrict it fails with ErrUnreadable if the kernel cannot read a block that data covers only partly.
func (f *fileSet) writeFile(id ID, offset uint64, data []byte, isStrict bool) (isWritebackDue bool, err error) {
	f.replacementMutex.RLock()
	defer f.replacementMutex.RUnlock()
	file, err := f.directory.FS.OpenReadWrite(f.directory.Join(f.getFileName(id)), datadir.CategoryBulk)
	if err != nil {
		return false, err
	}
	if !isStrict {
		_, err = datadir.WriteOverDamage(file, data, int64(offset))
	} else if _, err = file.WriteAt(data, int64(offset)); errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	if err != nil {
		return false, errors.Join(err, file.Close())
	}
	return f.unsynced.addFile(id, file, len(data))
}

// listRounds returns the rounds that have a file in subdirectory.
func (f *fileSet) listRounds(subdirectory string) (rounds []network.Round, err error) {
	names, err := f.directory.ListFiles(subdirectory)
	for _, name := range names {
		if round, err := strconv.ParseUint(name, 10, 64); err == nil {
			rounds = append(rounds, network.Round(round))
		}
	}
	return rounds, err
}

// listSegments returns the selected ones among the segments that have a file.
func (f *fileSet) listSegments(isSelected func(ID) bool) (Rounds, error) {
	var segments Rounds
	for _, kind := range []Kind{KindBids, KindArchive} {
		rounds, err := f.listRounds(f.getName(kind.getSubdirectory()))
		if err != nil {
			return Rounds{}, err
		}
		var selected []roundset.Set
		for _, round := range rounds {
			if id := (ID{kind, round}); round > 0 && isSelected(id) {
				selected = append(selected, roundset.Set{id.GetRounds()})
			}
		}
		*segments.getSet(kind) = roundset.FindCovered(selected, 1)
	}
	return segments, nil
}

func (f *fileSet) lowerRemovedThrough(round network.Round) {
	f.removalMutex.Lock()
	defer f.removalMutex.Unlock()
	f.removedThrough = min(f.removedThrough, round)
}

// raiseRemovedThrough returns the value before.
func (f *fileSet) raiseRemovedThrough(round network.Round) (previous network.Round) {
	f.removalMutex.Lock()
	defer f.removalMutex.Unlock()
	previous, f.removedThrough = f.removedThrough, max(f.removedThrough, round)
	return previous
}

func (f *fileSet) getRemovedThrough() network.Round { return f.raiseRemovedThrough(0) }

package segment

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/pack"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	bidsDirectory      = "bids"
	archiveDirectory   = "archive"
	packIndexDirectory = "pack-indexes"

	// PackFormat is the first format of a data directory in which rounds share files. No earlier version starts on such a directory.
	PackFormat = 5
)

func (k Kind) getSubdirectory() string {
	if k == KindArchive {
		return archiveDirectory
	}
	return bidsDirectory
}

const auctionInfix = "-auction-"

func formatRound(round network.Round) string {
	if setkey.IsAuction(round) {
		return fmt.Sprintf("%012d%s%d", setkey.GetRound(round), auctionInfix, setkey.GetNumber(round))
	}
	return fmt.Sprintf("%012d", round)
}

// parseRound reverses formatRound.
func parseRound(name string) (network.Round, error) {
	roundText, numberText, isAuction := strings.Cut(name, auctionInfix)
	round, err := strconv.ParseUint(roundText, 10, 64)
	if err != nil || !isAuction {
		return network.Round(round), err
	}
	number, err := strconv.ParseUint(numberText, 10, 64)
	return setkey.Make(auction.Number(number), network.Round(round)), err
}

func getFileName(root string, id ID) string {
	return root + "/" + id.Kind.getSubdirectory() + "/" + formatRound(id.Round)
}

// fileSet stores each segment as a sparse sequence of bytes. It interprets no record and knows no replicated state.
// It is safe for concurrent use.
//
// A round is in a pack unless it has a file of its own. Rounds get their own files until the directory has PackFormat,
// because the gateway can be downgraded until then. Those files are never converted: they are used until they expire.
type fileSet struct {
	directory *datadir.Directory
	root      string
	// reportReplaced is called when keepOriginal has given a segment holes.
	reportReplaced func(ID)

	packs *pack.Set
	// usesPacks changes only while no write is choosing a file.
	usesPacks atomic.Bool
	unsynced  unsyncedFiles
	originals originalFiles
	// hasNewWrites is true if a file may have been created since the directories were synced.
	hasNewWrites atomic.Bool
	// replacementMutex keeps writes out while keepOriginal replaces a file, or usesPacks changes.
	replacementMutex sync.RWMutex
	writebackDue     chan struct{}

	// The files of the rounds up to removedThrough are gone.
	removalMutex   sync.Mutex
	removedThrough network.Round
}

func newFileSet(config Config) *fileSet {
	f := &fileSet{
		directory: config.Directory, root: cmp.Or(config.Root, DefaultRoot),
		unsynced: unsyncedFiles{files: map[ID]*unsyncedFile{}}, writebackDue: make(chan struct{}, 1),
	}
	f.setPackRoundCount(pack.ComputeRoundCount(config.Period))
	return f
}

func (f *fileSet) setPackRoundCount(roundCount uint64) {
	f.packs = pack.NewSet(pack.Config{
		Directory: f.directory, PackDirectory: f.getName(bidsDirectory), IndexDirectory: f.getName(packIndexDirectory), RoundCount: roundCount,
	})
}

// close leaves any writes unsynced.
func (f *fileSet) close() {
	for _, id := range f.unsynced.listSegments(0) {
		f.unsynced.abandonFile(id)
	}
	f.packs.Close()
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
	if err := errors.Join(f.syncFiles(0), f.packs.Sync()); err != nil || !hasNewWrites {
		return err
	}
	return errors.Join(f.directory.SyncDirectory(f.getName(bidsDirectory)), f.directory.SyncDirectory(f.getName(archiveDirectory)))
}

// syncFiles syncs the contents of the segments' own files with at least minByteCount unsynced bytes.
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
	file, err := f.directory.FS.Open(f.directory.Join(f.getFileName(id)))
	if id.holdsRound() && errors.Is(err, datadir.ErrNotFound) {
		return f.packs.OpenRound(id.Round)
	}
	return file, err
}

func (f *fileSet) statOwnFile(id ID) (vfs.FileInfo, error) {
	return f.directory.FS.Stat(f.directory.Join(f.getFileName(id)))
}

func (f *fileSet) measureSize(id ID) (uint64, error) {
	info, err := f.statOwnFile(id)
	if err == nil {
		return uint64(info.Size()), nil
	}
	if id.holdsRound() && errors.Is(err, datadir.ErrNotFound) {
		if packed, err := f.packs.StatRound(id.Round); err != nil || packed.Size > 0 {
			return packed.Size, err
		}
	}
	return 0, err
}

// findFileName returns the name of the file that holds the segment, or that would.
func (f *fileSet) findFileName(id ID) string {
	if _, err := f.statOwnFile(id); id.holdsRound() && errors.Is(err, datadir.ErrNotFound) && f.directory.GetFormat() >= PackFormat {
		return f.packs.GetPackName(id.Round)
	}
	return f.getFileName(id)
}

// mayHaveHiddenBytes reports whether a read error may hide bytes of the segment that read as holes or as its end.
func (f *fileSet) mayHaveHiddenBytes(id ID) bool {
	if !id.holdsRound() {
		return false
	}
	packed, err := f.packs.StatRound(id.Round)
	return err != nil || packed.MayHaveMore
}

// isPacked reports whether the next write to the segment goes to a pack. It requires replacementMutex.
func (f *fileSet) isPacked(id ID) (bool, error) {
	if !id.holdsRound() {
		return false, nil
	}
	if _, err := f.statOwnFile(id); !errors.Is(err, datadir.ErrNotFound) {
		return false, err
	}
	if f.usesPacks.Load() {
		return true, nil
	}
	// A directory that has lost its binding has lost its format too, for a moment. A new file would hide the packed bytes.
	packed, err := f.packs.StatRound(id.Round)
	return packed != pack.RoundInfo{}, err
}

// writeRange writes data to a segment, for the next sync to make durable.
func (f *fileSet) writeRange(id ID, offset uint64, data []byte) error {
	if !f.usesPacks.Load() && f.directory.GetFormat() >= PackFormat {
		f.replacementMutex.Lock()
		f.usesPacks.Store(true)
		f.replacementMutex.Unlock()
	}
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
	if isPacked, err := f.isPacked(id); err != nil {
		return false, err
	} else if isPacked {
		unsyncedByteCount, err := f.packs.WriteRange(id.Round, offset, data)
		return unsyncedByteCount >= writebackSize || f.packs.HasManyUnsyncedPacks(), err
	}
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
		if round, err := parseRound(name); err == nil {
			rounds = append(rounds, round)
		}
	}
	return rounds, err
}

// listSegments returns the selected ones among the segments of which any byte may be stored.
func (f *fileSet) listSegments(isSelected func(ID) bool) (Rounds, error) {
	packed, err := f.packs.ListRounds(func(round network.Round) bool { return isSelected(GetBidsID(round)) })
	if err != nil {
		return Rounds{}, err
	}
	segments := Rounds{Bids: roundset.CollectRounds(packed)}
	for _, kind := range []Kind{KindBids, KindArchive} {
		rounds, err := f.listRounds(f.getName(kind.getSubdirectory()))
		if err != nil {
			return Rounds{}, err
		}
		selected := []roundset.Set{*segments.getSet(kind)}
		for _, round := range rounds {
			if id := (ID{kind, round}); round > 0 && isSelected(id) {
				selected = append(selected, roundset.Set{id.GetRounds()})
			}
		}
		*segments.getSet(kind) = roundset.FindCovered(selected, 1)
	}
	return segments, nil
}

// copyRound writes a round to a durable file in subdirectory, with zeros for what it cannot read. readErr is the cause of those.
func (f *fileSet) copyRound(id ID, subdirectory string) (readErr, writeErr error) {
	size, readErr := f.measureSize(id)
	if readErr != nil {
		return readErr, nil
	}
	source, readErr := f.openFile(id)
	if readErr != nil {
		return readErr, nil
	}
	defer source.Close()
	return f.copyFile(source, size, path.Join(subdirectory, formatRound(id.Round)))
}

// copyFile writes size bytes of source to the durable file name, with zeros for what it cannot read. readErr is the cause of those.
func (f *fileSet) copyFile(source io.ReaderAt, size uint64, name string) (readErr, writeErr error) {
	writeErr = f.directory.ModifyFile(name, func(target vfs.File) error {
		output, buffer := bufio.NewWriterSize(target, readSize), make([]byte, datadir.BlockSize)
		for offset := uint64(0); offset < size; offset += datadir.BlockSize {
			block := buffer[:min(datadir.BlockSize, size-offset)]
			if count, err := source.ReadAt(block, int64(offset)); count < len(block) {
				readErr = err
				clear(block[count:])
			}
			_, _ = output.Write(block) // Flush returns the error.
		}
		return errors.Join(output.Flush(), target.Sync())
	})
	return readErr, cmp.Or(writeErr, f.directory.SyncDirectory(path.Dir(name)))
}

// moveRound makes a round the file name, which is in subdirectory unless renameOwnFile chooses otherwise, and leaves it without bytes here.
// The caller syncs both directories. readErr is that of copyRound. The blocks that it is about stay in their pack until that expires.
func (f *fileSet) moveRound(id ID, subdirectory string) (name string, readErr, writeErr error) {
	name = path.Join(subdirectory, formatRound(id.Round))
	if renamed, err := f.renameOwnFile(id, name); errors.Is(err, datadir.ErrNotFound) {
		readErr, writeErr = f.copyRound(id, subdirectory)
	} else {
		name, writeErr = renamed, err
	}
	if writeErr == nil && id.holdsRound() {
		writeErr = f.packs.DeleteRound(id.Round)
	}
	return name, readErr, f.recordFailure(id, writeErr)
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

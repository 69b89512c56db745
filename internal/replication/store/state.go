package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
)

const (
	memTableSize     = 16 << 20
	maxMemTableBytes = 5 * memTableSize
	// Pebble charges its memtables to the block cache.
	blockCacheSize = maxMemTableBytes + 16<<20
	// maxScanBytes bounds the entries that a scan of the log holds in memory.
	maxScanBytes = 4 << 20
	// A larger state, which only format 1 has, gets no parity: that would take a sixth more disk space.
	maxProtectedBytes = 4 << 30
	// A read that began before a repair may report the same damage this much later.
	staleReportWindow = time.Second
	// pebbleRetryDelay slows the background work that Pebble repeats at once after an error.
	pebbleRetryDelay = 20 * time.Millisecond
	// pinPollInterval is short beside PinTimeout.
	pinPollInterval = 20 * time.Millisecond
)

const (
	// ReservedPrefix starts the keys that are not the state machine's.
	ReservedPrefix = "\xff\xff"
	// AppliedStateKey is written in the same batch as the commands that it covers.
	AppliedStateKey = ReservedPrefix + "replication/v1/applied"
	// Data of format 1 has a record of each entry's changes between these keys.
	changeLogStart, changeLogEnd = ReservedPrefix + "c1", ReservedPrefix + "c2"
)

// State is a Pebble database without a write-ahead log: after a crash it
// is at its last flush, and the Raft log replays the rest.
type State struct {
	db          *pebble.DB
	number      uint64
	readers     sync.WaitGroup
	compactions *compactionScheduler
	parity      *parity.Directory
	// fileNames has the files that Pebble has opened and not removed. Other entries of the directory get no parity.
	fileNames sync.Map
	pins      pinTable
	isOpen    atomic.Bool
	// hasParity is true while new files get parity, and hasNewFiles if an open one, such as the manifest, may lack it.
	hasParity, hasNewFiles atomic.Bool
	// damage is what a read has found. The database stays in use until it is repaired.
	damage atomic.Pointer[error]
	// failedRepairCount counts the repairer's attempts since damage was last cleared.
	failedRepairCount int
	// failure ends with the first failed write as its cause.
	failure context.Context
	fail    context.CancelCauseFunc
	// uncheckedBytes counts writes since the last backpressure check.
	uncheckedBytes int
}

// IsDamage reports whether err means that stored data is missing or corrupt.
func IsDamage(err error) bool {
	return errors.Is(err, datadir.ErrCorrupt) || pebble.IsCorruptionError(err)
}

// markDamage classifies the failure to read existing files: anything but an
// error of the operating system, a missing file aside, is damage.
func markDamage(err error) error {
	var errno syscall.Errno
	if err == nil || IsDamage(err) || errors.Is(err, datadir.ErrNewerFormat) || errors.As(err, &errno) &&
		errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", datadir.ErrCorrupt, err)
}

// openState completes options, which name the file system and the mode.
func openState(
	path string, number uint64, options *pebble.Options, history History, log *slog.Logger,
) (*State, error) {
	s := &State{number: number, compactions: &compactionScheduler{},
		parity: parity.NewDirectory(options.FS, path)}
	s.failure, s.fail = context.WithCancelCause(context.Background())
	options.FS, options.Logger = pebbleFS{options.FS, s, history.Sync}, pebbleLogger{log, s}
	options.DisableWAL = true
	options.MaxManifestFileSize = maxCheckedFileSize / 2
	// Each start writes a new manifest, and a replay needs the one from before the damaged table.
	options.NumPrevManifest = 8
	options.FormatMajorVersion = pebble.FormatTableFormatV6
	options.MemTableSize = memTableSize
	// Pebble's own write stall never ends on a full disk, and Close then
	// deadlocks. commitBatch applies backpressure instead.
	options.MemTableStopWritesThreshold = 1 << 20
	options.L0StopWritesThreshold = 1 << 20
	options.L0CompactionThreshold = 4
	options.LBaseMaxBytes = 256 << 20
	options.TargetFileSizes[0] = 8 << 20
	options.CompactionConcurrencyRange = func() (int, int) { return 1, 3 }
	options.Experimental.CompactionScheduler = s.compactions
	options.Levels[0].BlockSize = 16 << 10
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Ciphertexts and curve points do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Value separation stays off. It saves 5% to 25% of the writes, but Pebble 2.1.7
	// panics on a damaged, missing or unsyncable blob file. Reconsider it once that
	// is fixed; see journal/replication-storage.md.
	options.EventListener = &pebble.EventListener{
		BackgroundError: s.handleBackgroundError,
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			s.recordDamage(fmt.Errorf("%s: %w: %w", info.Path, datadir.ErrCorrupt, info.Details))
		},
		FlushEnd:      func(pebble.FlushInfo) { s.hasNewFiles.Store(true) },
		CompactionEnd: func(pebble.CompactionInfo) { s.hasNewFiles.Store(true) },
	}
	db, err := pebble.Open(path, options)
	s.isOpen.Store(true)
	if failure := s.GetFailure(); failure != nil {
		if err == nil {
			_ = db.Close() // It repeats the failure.
		}
		return nil, fmt.Errorf("open %w", failure)
	}
	if err != nil {
		return nil, fmt.Errorf("open state database: %w", err)
	}
	s.db = db
	s.decideOnParity()
	s.hasNewFiles.Store(true)
	s.compactions.resume()
	return s, nil
}

func (s *State) handleBackgroundError(err error) {
	if !IsDamage(err) {
		s.recordFailure(err)
		// Until the database is closed, Pebble repeats an empty flush at once, without a call of pebbleFS. It holds its lock, which forbids a sleep.
		runtime.Gosched()
		return
	}
	s.recordDamage(err)
	if s.compactions.runningCount.Load() == 0 && s.failure.Err() == nil {
		// This is Pebble's collection of table statistics, which retries without a delay and holds no lock.
		time.Sleep(pebbleRetryDelay)
	}
}

func (s *State) recordFailure(err error) {
	if !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, pebble.ErrClosed) {
		s.fail(fmt.Errorf("state database: %w", err))
	}
}

func (s *State) recordDamage(err error) {
	s.PauseCompactions()
	s.damage.CompareAndSwap(nil, &err)
}

// GetDamage returns the first damage that a read has found, or nil.
func (s *State) GetDamage() error {
	if damage := s.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

func (s *State) clearDamage() {
	s.damage.Store(nil)
	s.failedRepairCount = 0
	s.compactions.resume()
}

// CheckRead returns err, and records it if it is damage to this database.
func (s *State) CheckRead(err error) error {
	if pebble.IsCorruptionError(err) {
		s.recordDamage(err)
	}
	return err
}

// View calls read with a snapshot, and records the damage that it finds.
func (s *State) View(read func(state pebble.Reader) error) error {
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	return s.CheckRead(read(snapshot))
}

// deleteChangeLog frees the space of a change log, which this version neither reads nor extends.
func (s *State) deleteChangeLog() error {
	isPresent := false
	err := ScanRange(s.db, []byte(changeLogStart), []byte(changeLogEnd), func(_, _ []byte) (bool, error) {
		isPresent = true
		return false, nil
	})
	if !isPresent && !IsDamage(err) {
		return err
	}
	return s.db.DeleteRange([]byte(changeLogStart), []byte(changeLogEnd), pebble.NoSync)
}

// commitBatch commits batch in memory, then waits while flushes or compactions
// are too far behind. One goroutine calls it.
func (s *State) commitBatch(ctx context.Context, batch *pebble.Batch) error {
	if err := s.GetFailure(); err != nil {
		return err
	}
	s.uncheckedBytes += batch.Len()
	if err := batch.Commit(pebble.NoSync); err != nil {
		return fmt.Errorf("write state database: %w", err)
	}
	const checkIntervalBytes, maxSublevels = 2 << 20, 40
	for s.uncheckedBytes >= checkIntervalBytes {
		s.compactions.grantWaiting()
		metrics := s.db.Metrics()
		// Damage pauses compactions, so waiting for them would stop the replica.
		if metrics.MemTable.Size < maxMemTableBytes && (metrics.Levels[0].Sublevels < maxSublevels || s.GetDamage() != nil) {
			s.uncheckedBytes = 0
			break
		}
		select {
		case <-time.After(time.Millisecond):
		case <-s.failure.Done():
			return s.GetFailure()
		case <-ctx.Done():
			// The batch is committed, so the caller must not see an error.
			return nil
		}
	}
	return nil
}

// Flush makes all committed batches durable.
func (s *State) Flush() error {
	if err := s.GetFailure(); err != nil {
		return err
	}
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return fmt.Errorf("flush state database: %w", err)
	}
	select {
	case <-flushed:
	case <-s.failure.Done():
	}
	return s.GetFailure()
}

// Close waits for the readers. No new reader may start.
func (s *State) Close() error {
	s.readers.Wait()
	s.pins.releaseAll()
	return s.db.Close()
}

func (s *State) decideOnParity() bool {
	s.hasParity.Store(s.db.Metrics().Total().TablesSize <= maxProtectedBytes)
	return s.hasParity.Load()
}

// ProtectFiles writes the parity of the files that Pebble keeps open, or that an earlier version wrote.
func (s *State) ProtectFiles() (err error) {
	if !s.hasNewFiles.Swap(false) || !s.decideOnParity() {
		return nil
	}
	s.fileNames.Range(func(name, _ any) bool {
		if err = s.parity.ProtectFile(name.(string)); err != nil {
			err = fmt.Errorf("write parity of %s: %w", name, err)
		}
		return err == nil
	})
	return err
}

func (s *State) trackFile(name string) {
	if _, wasKnown := s.fileNames.LoadOrStore(name, true); !wasKnown {
		s.hasNewFiles.Store(true)
	}
}

// GetNumber returns the number by which the Raft log names the database.
func (s *State) GetNumber() uint64 { return s.number }

// GetFailure returns the first failed write, ErrReplaced, or nil.
func (s *State) GetFailure() error { return context.Cause(s.failure) }

// WatchFailure returns a context that ends with the result of GetFailure as its cause.
func (s *State) WatchFailure() context.Context { return s.failure }

// NewIter iterates over the batches that are committed so far.
func (s *State) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	return s.db.NewIter(options)
}

// GetMetrics returns Pebble's metrics.
func (s *State) GetMetrics() *pebble.Metrics { return s.db.Metrics() }

// RecordFailedRepair returns the number of repairs that have failed since the damage was last cleared.
func (s *State) RecordFailedRepair() (failedRepairCount int) {
	s.failedRepairCount++
	return s.failedRepairCount
}

// WriteBatch commits what fill writes, as commitBatch does.
func (s *State) WriteBatch(ctx context.Context, fill func(*pebble.Batch) error) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	if err := fill(batch); err != nil {
		return err
	}
	return s.commitBatch(ctx, batch)
}

// PauseCompactions keeps the tables as they are until a repair has cleared the damage.
func (s *State) PauseCompactions() { s.compactions.pause() }

// CompactTables moves every key to the lowest level. Tests use it to place damage under newer tables.
func (s *State) CompactTables(ctx context.Context) error {
	return s.db.Compact(ctx, nil, []byte(ReservedPrefix+"\xff"), false)
}

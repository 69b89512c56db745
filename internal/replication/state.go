package replication

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// reservedPrefix starts the keys that are not the state machine's.
	reservedPrefix = "\xff\xff"
	// appliedStateKey is written in the same batch as the commands that it covers.
	appliedStateKey = reservedPrefix + "replication/v1/applied"
	// Data of format 1 has a record of each entry's changes between these keys.
	changeLogStart, changeLogEnd = reservedPrefix + "c1", reservedPrefix + "c2"
)

// stateDatabase is a Pebble database without a write-ahead log: after a crash it
// is at its last flush, and the Raft log replays the rest.
type stateDatabase struct {
	db          *pebble.DB
	generation  uint64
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

// isDamage reports whether err means that stored data is missing or corrupt.
func isDamage(err error) bool {
	return errors.Is(err, datadir.ErrCorrupt) || pebble.IsCorruptionError(err)
}

// markDamage classifies the failure to read existing files: anything but an
// error of the operating system, a missing file aside, is damage.
func markDamage(err error) error {
	var errno syscall.Errno
	if err == nil || isDamage(err) || errors.Is(err, datadir.ErrNewerFormat) || errors.As(err, &errno) &&
		errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", datadir.ErrCorrupt, err)
}

// openState completes options, which name the file system and the mode.
func openState(
	path string, generation uint64, options *pebble.Options, history History, log *slog.Logger,
) (*stateDatabase, error) {
	s := &stateDatabase{generation: generation, compactions: &compactionScheduler{},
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
	if failure := context.Cause(s.failure); failure != nil {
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

func (s *stateDatabase) handleBackgroundError(err error) {
	if !isDamage(err) {
		s.recordFailure(err)
		return
	}
	s.recordDamage(err)
	if s.compactions.runningCount.Load() == 0 && s.failure.Err() == nil {
		// This is Pebble's collection of table statistics, which retries without a delay and holds no lock.
		time.Sleep(retryInterval)
	}
}

func (s *stateDatabase) recordFailure(err error) {
	if !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, pebble.ErrClosed) {
		s.fail(fmt.Errorf("state database: %w", err))
	}
}

func (s *stateDatabase) recordDamage(err error) {
	s.compactions.pause()
	s.damage.CompareAndSwap(nil, &err)
}

func (s *stateDatabase) getDamage() error {
	if damage := s.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

func (s *stateDatabase) clearDamage() {
	s.damage.Store(nil)
	s.failedRepairCount = 0
	s.compactions.resume()
}

// checkRead returns err, and records it if it is damage to this database.
func (s *stateDatabase) checkRead(err error) error {
	if pebble.IsCorruptionError(err) {
		s.recordDamage(err)
	}
	return err
}

func (s *stateDatabase) view(read func(state pebble.Reader) error) error {
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	return s.checkRead(read(snapshot))
}

// deleteChangeLog frees the space of a change log, which this version neither reads nor extends.
func (s *stateDatabase) deleteChangeLog() error {
	isPresent := false
	err := scanRange(s.db, []byte(changeLogStart), []byte(changeLogEnd), func(_, _ []byte) (bool, error) {
		isPresent = true
		return false, nil
	})
	if !isPresent && !isDamage(err) {
		return err
	}
	return s.db.DeleteRange([]byte(changeLogStart), []byte(changeLogEnd), pebble.NoSync)
}

// commitBatch commits batch in memory, then waits while flushes or compactions
// are too far behind. One goroutine calls it.
func (s *stateDatabase) commitBatch(ctx context.Context, batch *pebble.Batch) error {
	if err := context.Cause(s.failure); err != nil {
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
		if metrics.MemTable.Size < maxMemTableBytes && (metrics.Levels[0].Sublevels < maxSublevels || s.getDamage() != nil) {
			s.uncheckedBytes = 0
			break
		}
		select {
		case <-time.After(time.Millisecond):
		case <-s.failure.Done():
			return context.Cause(s.failure)
		case <-ctx.Done():
			// The batch is committed, so the caller must not see an error.
			return nil
		}
	}
	return nil
}

func writeAppliedState(batch *pebble.Batch, applied *peerpb.ReplicationAppliedState) error {
	return batch.Set([]byte(appliedStateKey), marshalMessage(applied), nil)
}

// flush makes all committed batches durable.
func (s *stateDatabase) flush() error {
	if err := context.Cause(s.failure); err != nil {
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
	return context.Cause(s.failure)
}

// close waits for the readers. No new reader may start.
func (s *stateDatabase) close() error {
	s.readers.Wait()
	s.pins.releaseAll()
	return s.db.Close()
}

// readAppliedState returns the zero state if nothing has been applied.
func readAppliedState(state pebble.Reader) (*peerpb.ReplicationAppliedState, error) {
	applied := &peerpb.ReplicationAppliedState{}
	value, closer, err := state.Get([]byte(appliedStateKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return applied, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read applied index: %w", err)
	}
	defer closer.Close()
	if err := proto.Unmarshal(value, applied); err != nil {
		return nil, fmt.Errorf("read applied index: %w: %w", datadir.ErrCorrupt, err)
	}
	return applied, nil
}

type iterable interface {
	NewIter(*pebble.IterOptions) (*pebble.Iterator, error)
}

// scanRange visits the keys from lower to upper, exclusive, until visit returns
// false. A nil bound is no bound.
func scanRange(state iterable, lower, upper []byte, visit func(key, value []byte) (bool, error)) (err error) {
	iterator, err := state.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for more := iterator.First(); more; more = more && iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err == nil {
			more, err = visit(iterator.Key(), value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// scanState visits the state machine's keys in order. It reads the reserved keys
// too, so that it finds damage in any block.
func scanState(state pebble.Reader, visit func(key, value []byte) error) error {
	return scanRange(state, nil, nil, func(key, value []byte) (bool, error) {
		if bytes.HasPrefix(key, []byte(reservedPrefix)) {
			return true, nil
		}
		return true, visit(key, value)
	})
}

func computeStateHash(state pebble.Reader) (index uint64, hash network.Hash, err error) {
	applied, err := readAppliedState(state)
	if err != nil {
		return 0, hash, err
	}
	hasher := sha256.New()
	err = scanState(state, func(key, value []byte) error {
		hasher.Write(binary.BigEndian.AppendUint64(nil, uint64(len(key))<<32|uint64(len(value))))
		hasher.Write(key)
		hasher.Write(value)
		return nil
	})
	return applied.GetIndex(), network.Hash(hasher.Sum(nil)), err
}

// marshalMessage encodes a message that has no strings and no required fields,
// which cannot fail.
func marshalMessage(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}

func (s *stateDatabase) decideOnParity() bool {
	s.hasParity.Store(s.db.Metrics().Total().TablesSize <= maxProtectedBytes)
	return s.hasParity.Load()
}

// protectFiles writes the parity of the files that Pebble keeps open, or that an earlier version wrote.
func (s *stateDatabase) protectFiles() (err error) {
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

func (s *stateDatabase) trackFile(name string) {
	if _, wasKnown := s.fileNames.LoadOrStore(name, true); !wasKnown {
		s.hasNewFiles.Store(true)
	}
}

package quorum

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/appendlog"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/roundlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
)

// Subdirectory holds a keyper's registers.
const Subdirectory = "registers"

// storage keeps a table on a keyper's disk. It is safe for concurrent use.
type storage struct {
	log               *appendlog.Log
	writeDue, syncDue chan struct{}
	progressed        wakeup.Broadcast
	// logSyncCount counts the fsyncs of log, apart from those of its directory.
	logSyncCount atomic.Uint64

	// writeSemaphore is full during a write, and guards writeError, which ends all further writes.
	writeSemaphore chan struct{}
	writeError     error
	// syncSemaphore is full during an fsync of log.
	syncSemaphore chan struct{}

	// mutex is never held during I/O.
	mutex sync.Mutex
	table table
	// These count changes of table: those that the log has, those that it has synced, those that
	// it or an attachment of the round log has synced, and those for which a caller waits with durability Synced.
	writtenCount, logSyncedCount, syncedCount, requestedCount uint64
	policy                                                    syncPolicy
	// syncStartedAt is the start of the log's running fsync, or zero.
	syncStartedAt    time.Time
	lastSyncDuration time.Duration
}

func parseEntry(payload []byte) (*entry, error) {
	parsed := &entry{}
	err := protolimit.Unmarshal(payload, parsed)
	return parsed, cmp.Or(err, checkEntry(parsed))
}

func encodeEntries(entries []*entry) [][]byte {
	return convert.Map(entries, func(e *entry) []byte {
		encoded, _ := proto.Marshal(e) // It was decoded, so its name is valid UTF-8.
		return encoded
	})
}

// Verify returns the damage in a stopped keyper's registers.
func Verify(directory *datadir.Directory) ([]datadir.Damage, error) {
	return appendlog.Verify(directory, Subdirectory, func(payload []byte) error {
		_, err := parseEntry(payload)
		return err
	})
}

func openStorage(directory *datadir.Directory) (s *storage, damage []datadir.Damage, err error) {
	s = &storage{
		writeDue: make(chan struct{}, 1), syncDue: make(chan struct{}, 1),
		writeSemaphore: make(chan struct{}, 1), syncSemaphore: make(chan struct{}, 1),
		table: table{registers: map[Group]map[string][]heldEntry{}},
	}
	if s.log, damage, err = appendlog.Open(directory, Subdirectory, s.loadEntry); err != nil {
		return nil, nil, err
	}
	attachments, err := roundlog.ReadAttachments(directory)
	for _, data := range attachments {
		var attached peerpb.QuorumEntries
		err = errors.Join(err, proto.Unmarshal(data, &attached))
		for _, payload := range attached.GetEntries() {
			err = errors.Join(err, s.loadEntry(payload))
		}
	}
	return s, damage, err
}

// loadEntry counts the entry as unwritten, because a killed process may have left it only in the page cache.
func (s *storage) loadEntry(payload []byte) error {
	parsed, err := parseEntry(payload)
	if err == nil {
		s.addEntry(parsed)
	}
	return err
}

// addEntry is table.addEntry without bounds, and leaves the write to run.
func (s *storage) addEntry(added *entry) {
	defer wakeup.Signal(s.writeDue)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table.addEntry(added, false)
}

// writeEntry is table.addEntry with bounds. It saves two goroutine switches by writing the entry itself, unless another
// write is in progress, so a stalled disk blocks only one caller. Only waitDurable shows that the write has succeeded.
func (s *storage) writeEntry(added *entry) (changeNumber uint64) {
	s.mutex.Lock()
	changeNumber = s.table.addEntry(added, true)
	s.mutex.Unlock()
	select {
	case s.writeSemaphore <- struct{}{}:
		err := s.writeChanges()
		if <-s.writeSemaphore; err == nil {
			return changeNumber
		}
	default:
	}
	wakeup.Signal(s.writeDue)
	return changeNumber
}

func (s *storage) findEntries(query *peerpb.QuorumQuery) []*entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.table.findEntries(query)
}

// findVersion is table.findVersion.
func (s *storage) findVersion(group Group, required *version) (changeNumber uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.table.findVersion(group, required)
}

func (s *storage) getChangeCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.table.changeCount
}

// waitDurable returns once all changes through changeNumber are synced. It ignores ctx during its own fsync.
func (s *storage) waitDurable(ctx context.Context, changeNumber uint64, durability Durability) error {
	for hasStartedSync := false; ; hasStartedSync = true {
		s.mutex.Lock()
		count, progressed := s.syncedCount, s.progressed.GetChannel()
		if durability == Synced {
			s.requestedCount = max(s.requestedCount, changeNumber)
		}
		s.mutex.Unlock()
		if count >= changeNumber {
			return nil
		} else if !hasStartedSync {
			s.startSync()
			continue
		}
		select {
		case <-progressed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// startSync saves a thread's wake-up by syncing itself, like writeEntry. It leaves a delay and a failure to runSyncs.
func (s *storage) startSync() {
	select {
	case s.syncSemaphore <- struct{}{}:
		delay, err := s.syncChanges()
		if <-s.syncSemaphore; delay == 0 && err == nil {
			return
		}
	default:
	}
	wakeup.Signal(s.syncDue)
}

// getAttachment is a roundlog.AttachmentSource. It returns every entry that the log has not synced.
func (s *storage) getAttachment() (data []byte, markSynced func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Until the log's first sync, the previous process's attachment may be the only durable copy of an entry.
	if s.logSyncedCount == 0 {
		return nil, nil
	}
	changeCount := s.table.changeCount
	data, _ = proto.Marshal(&peerpb.QuorumEntries{Entries: encodeEntries(s.table.listChanges(s.logSyncedCount))}) // It has only bytes.
	if len(data) > roundlog.MaxAttachmentSize {
		return nil, nil
	}
	startedAt := time.Now()
	s.policy.releaseSyncedAt = startedAt
	return data, func() {
		s.recordSyncDuration(startedAt)
		s.raiseCounts(changeCount, &s.syncedCount)
		wakeup.Signal(s.syncDue)
	}
}

// getMinSpacing returns the least time that a writer should leave between two writes.
func (s *storage) getMinSpacing() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.policy.getMinSpacing()
}

func (s *storage) recordSyncDuration(startedAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastSyncDuration = time.Since(startedAt)
	s.policy.recordDuration(s.lastSyncDuration)
}

func (s *storage) setSyncStart(startedAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.syncStartedAt = startedAt
}

func (s *storage) syncLog() error {
	// The previous fsync may have covered a write that was not counted yet. Its absence says nothing about the disk.
	if !s.log.HasUnsyncedRecords() {
		return nil
	}
	s.setSyncStart(time.Now())
	defer s.setSyncStart(time.Time{})
	defer s.recordSyncDuration(time.Now())
	defer s.logSyncCount.Add(1)
	return s.log.Sync()
}

func (s *storage) raiseCounts(changeCount uint64, counts ...*uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, count := range counts {
		*count = max(*count, changeCount)
	}
	s.progressed.Notify()
}

// run writes and syncs in two goroutines, so that a slow fsync delays no write. It syncs once more after ctx has ended.
func (s *storage) run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.runSyncs(ctx) })
	tasks.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			select {
			case <-s.writeDue:
			case <-ctx.Done():
			}
			s.writeSemaphore <- struct{}{}
			err = s.writeChanges()
			<-s.writeSemaphore
			wakeup.Signal(s.syncDue)
		}
		return err
	})
	err := tasks.Wait()
	// They stay full, so that no later call opens the file again.
	s.writeSemaphore <- struct{}{}
	s.syncSemaphore <- struct{}{}
	if err = cmp.Or(err, s.writeError); err == nil {
		err = s.log.Sync()
	}
	return errors.Join(err, s.log.Close())
}

// writeChanges requires writeSemaphore.
func (s *storage) writeChanges() error {
	s.mutex.Lock()
	changes, changeCount := s.table.listChanges(s.writtenCount), s.table.changeCount
	s.mutex.Unlock()
	if len(changes) == 0 || s.writeError != nil {
		return s.writeError
	}
	s.writeError = s.log.Append(encodeEntries(changes), func() [][]byte {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return encodeEntries(s.table.listChanges(0))
	})
	if s.writeError == nil {
		s.raiseCounts(changeCount, &s.writtenCount)
	}
	return s.writeError
}

// syncChanges requires syncSemaphore. It returns a delay if the changes are to wait for the fsync of a release.
func (s *storage) syncChanges() (delay time.Duration, _ error) {
	hasReplacedFiles := s.log.HasReplacedFiles()
	s.mutex.Lock()
	writtenCount, isPending := s.writtenCount, s.writtenCount > s.syncedCount
	if isPending && s.requestedCount <= s.syncedCount {
		delay = s.policy.getSyncDelay()
	}
	s.mutex.Unlock()
	if (!isPending || delay > 0) && !hasReplacedFiles {
		return delay, nil
	}
	if err := s.syncLog(); err != nil {
		return 0, err
	}
	s.raiseCounts(writtenCount, &s.logSyncedCount, &s.syncedCount)
	return 0, nil
}

// runSyncs is a group commit: one fsync covers all that was written during the previous one.
func (s *storage) runSyncs(ctx context.Context) error {
	for {
		s.syncSemaphore <- struct{}{}
		delay, err := s.syncChanges()
		if <-s.syncSemaphore; err != nil {
			return err
		}
		var overdue <-chan time.Time
		if delay > 0 {
			overdue = time.After(delay)
		}
		select {
		case <-s.syncDue:
		case <-overdue:
		case <-ctx.Done():
			return nil
		}
	}
}

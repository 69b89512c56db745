package session

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/framelog"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A journal has three frame logs, whose commits are encrypted:
//
//	recent/    records, with the sealed bids. Its files are removed by round, after a compaction.
//	retained/  the count (8) of all summaries so far; summaries, which are records without the sealed bids.
//	           That count stands in for the frame's round, so the oldest files are removed by count.
//	used/      the keyPrefix of every summary. Its files are never removed.

const (
	// compactionSize is the size of recent/ from which the bids of past rounds are summarized.
	compactionSize = 32 << 20
	// minCompactionGrowth keeps each compaction large, because every commit is padded to a page.
	minCompactionGrowth = 4 << 20
	// maxRecentSize bounds recent/, and with it the memory, while its rounds are open.
	maxRecentSize = 1 << 30
	// maxCommitSize ends a group, so that the first bids of a burst do not wait for the sync of all.
	maxCommitSize = 1 << 20
	// compactionDelay follows a trigger time by the local clock. If that is faster, a replay can only look the bid up.
	compactionDelay    = 5 * time.Second
	compactionInterval = time.Second
	// Bids that are due after distantDelay have files of their own, so that they keep no other bid on the disk.
	distantDelay = time.Minute
)

// The streams of recent/, in the order of their commits. A round only ever moves to the later one, so its bids stay in order.
const (
	distantStream framelog.Stream = iota
	nearStream
	streamCount
)

// journal makes records durable, with one fsync for all that arrive during the previous one. It is safe for concurrent use.
type journal struct {
	sessionID              uint64
	genesis                *network.Genesis
	trader                 ed25519.PrivateKey
	index                  *index
	directory              *datadir.Directory
	recent, retained, used *framelog.Log
	// These belong to the compactions. compactedSize is that of recent/ after the last one.
	summaryCount  uint64
	compactedSize int

	mutex sync.Mutex
	// groups await their commits, oldest first.
	groups   []*commitGroup
	appended chan struct{}
}

type commitGroup struct {
	streams [streamCount]struct {
		records     []byte
		keptThrough network.Round
	}
	size int
	// committed is closed after err is set.
	committed chan struct{}
	err       error
}

// startJournal locks and opens the journal at path, and runs it until the call of closeJournal, which may be repeated.
func startJournal(path string, chain *network.Chain, trader ed25519.PrivateKey, index *index) (_ *journal, closeJournal func() error, _ error) {
	lock, err := lockDirectory(path)
	if err != nil {
		return nil, nil, err
	}
	j, err := openJournal(vfs.Default, path, chain, trader, index)
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for wakeup.Wait(ctx, j.appended, time.Hour) {
			j.commitGroups()
		}
	})
	tasks.Go(func() {
		for wakeup.Sleep(ctx, compactionInterval) {
			_ = j.compactIfLarge() // The directory keeps the failure for the next commit.
		}
	})
	return j, sync.OnceValue(func() error {
		cancel()
		tasks.Wait()
		return errors.Join(j.directory.Close(), lock.Close())
	}), nil
}

// openJournal adds the journal's records to index.
func openJournal(fileSystem vfs.FS, path string, chain *network.Chain, trader ed25519.PrivateKey, index *index) (*journal, error) {
	directory, err := openDirectory(fileSystem, path, chain, network.GetIdentity(trader))
	if err != nil {
		return nil, err
	}
	j := &journal{genesis: chain.Genesis, trader: trader, index: index, directory: directory, appended: make(chan struct{}, 1)}
	if err := j.load(); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return j, nil
}

func (j *journal) load() (err error) {
	if j.used, err = j.openLog("used", j.index.addUsedKeys); err != nil {
		return err
	}
	j.retained, err = j.openLog("retained", func(data []byte) error {
		if len(data) < 8 {
			return fmt.Errorf("commit has %d bytes, expected at least 8", len(data))
		}
		j.summaryCount = max(j.summaryCount, binary.BigEndian.Uint64(data))
		return parseRecords(data[8:], j.index.addRetained)
	})
	if err != nil {
		return err
	}
	j.recent, err = j.openLog("recent", func(data []byte) error {
		return parseRecords(data, func(loaded record) { j.index.addRecent(loaded) })
	})
	if err != nil {
		return err
	}
	if j.sessionID, err = loadSessionID(j.directory, j.recent.GetSize()+j.retained.GetSize() == 0); err != nil {
		return err
	}
	return j.compactIfLarge()
}

func (j *journal) openLog(subdirectory string, visit func(plaintext []byte) error) (*framelog.Log, error) {
	// framelog.Open overwrites damage, so a second attempt would not find it.
	damage, err := framelog.Verify(j.directory, subdirectory, func(_ framelog.Stream, commit []byte) error {
		plaintext, err := decryptCommit(j.trader, commit)
		if err != nil {
			return err
		}
		return visit(plaintext)
	})
	if err != nil {
		return nil, err
	} else if len(damage) > 0 {
		return nil, fmt.Errorf("read %s: %s: %w", damage[0].File, damage[0].Detail, errDamaged)
	}
	return framelog.Open(j.directory, subdirectory, func(framelog.Stream, []byte) error { return nil })
}

// getFailure returns ErrJournalFailed after a failed write. j may be nil.
func (j *journal) getFailure() error {
	if j == nil || j.directory.GetFailure() == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrJournalFailed, j.directory.GetFailure())
}

// appendRecord adds saved to the next commit. If that is durable, so are all earlier records of its round.
func (j *journal) appendRecord(saved record, keptThrough network.Round) (waitForSync func() error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if len(j.groups) == 0 || j.groups[len(j.groups)-1].size >= maxCommitSize {
		j.groups = append(j.groups, &commitGroup{committed: make(chan struct{})})
		wakeup.Signal(j.appended)
	}
	group := j.groups[len(j.groups)-1]
	stream := &group.streams[nearStream]
	if keptThrough > j.genesis.GetDueRound(time.Now().Add(distantDelay)) {
		stream = &group.streams[distantStream]
	}
	group.size -= len(stream.records)
	stream.records, stream.keptThrough = saved.appendTo(stream.records), max(stream.keptThrough, keptThrough)
	group.size += len(stream.records)
	return func() error {
		<-group.committed
		return group.err
	}
}

func (j *journal) commitGroups() {
	j.mutex.Lock()
	groups := j.groups
	j.groups = nil
	j.mutex.Unlock()
	for _, group := range groups {
		if j.recent.GetSize() > maxRecentSize {
			_ = j.directory.RecordFailure(fmt.Errorf("the bids of open rounds exceed %d MiB", maxRecentSize>>20)) // Commit returns it.
		}
		for index, stream := range group.streams {
			if len(stream.records) > 0 && j.directory.RecordFailure(j.recent.Commit(framelog.Stream(index), stream.keptThrough, encryptCommit(j.trader, stream.records))) != nil {
				group.err = j.getFailure()
			}
		}
		close(group.committed)
	}
}

func (j *journal) compactIfLarge() error {
	if j.recent.GetSize() < max(compactionSize, j.compactedSize+minCompactionGrowth) {
		return nil
	}
	defer func() { j.compactedSize = j.recent.GetSize() }()
	return j.compact(j.genesis.GetDueRound(time.Now().Add(-compactionDelay)))
}

// compact replaces the records that are kept through at most through with their summaries.
func (j *journal) compact(through network.Round) error {
	for summaries := range slices.Chunk(j.index.summarizeRecords(through), maxCommitSize/recordHeaderSize) {
		j.summaryCount += uint64(len(summaries))
		data := binary.BigEndian.AppendUint64(nil, j.summaryCount)
		var prefixes []byte
		for _, summary := range summaries {
			data, prefixes = summary.appendTo(data), append(prefixes, summary.key[:keyPrefixSize]...)
		}
		// used/ is first, because a restart does not summarize a record again that retained/ has. The failures are read below.
		_ = j.directory.RecordFailure(j.used.Commit(0, 0, encryptCommit(j.trader, prefixes)))
		_ = j.directory.RecordFailure(j.retained.Commit(0, network.Round(j.summaryCount), encryptCommit(j.trader, data)))
	}
	// After a failure, also that of an earlier compaction, recent/ may have the only copy of a record.
	if err := j.getFailure(); err != nil {
		return err
	}
	forgottenCount := j.summaryCount - min(j.summaryCount, uint64(j.index.retainedCount))
	return errors.Join(j.recent.Prune(through), j.retained.Prune(network.Round(forgottenCount)))
}

package session

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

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
//
// manifest.go describes the files that show a loss in these logs, and journal_check.go how the gateways show one of all files.

const (
	// compactionSize is the size of recent/ from which the bids of past rounds are summarized.
	compactionSize = 32 << 20
	// minCompactionGrowth keeps each compaction large, because every commit is padded to a page.
	minCompactionGrowth = 4 << 20
	// maxRecentSize bounds the records of open rounds, and with them the memory.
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
	// copyStream has the open records of files that mostly held past ones or padding.
	copyStream = streamCount
)

// journal makes records durable, with one fsync for all that arrive during the previous one. It is safe for concurrent use.
type journal struct {
	*manifest
	check                  journalCheck
	genesis                *network.Genesis
	trader                 ed25519.PrivateKey
	index                  *index
	recent, retained, used *framelog.Log
	// These belong to the compactions. compactedSize is that of recent/ after the last one.
	summaryCount  uint64
	compactedSize int
	// commitMutex makes a commit to recent/ and its entry in the manifest one step.
	commitMutex sync.Mutex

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
		return errors.Join(j.saveChangedSizes(), j.directory.Close(), lock.Close())
	}), nil
}

// openJournal adds the journal's records to index.
func openJournal(fileSystem vfs.FS, path string, chain *network.Chain, trader ed25519.PrivateKey, index *index) (*journal, error) {
	directory, err := openDirectory(fileSystem, path, chain, network.GetIdentity(trader))
	if err != nil {
		return nil, err
	}
	j := &journal{genesis: chain.Genesis, trader: trader, index: index, appended: make(chan struct{}, 1)}
	if err := j.load(directory, path, chain); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return j, nil
}

func (j *journal) load(directory *datadir.Directory, path string, chain *network.Chain) (err error) {
	j.manifest, err = readManifest(directory)
	isManifestLost := datadir.IsLost(err)
	if err != nil && !isManifestLost {
		return err
	}
	if err := convertDamage(framelog.VerifySizes(directory, j.state.Sizes)); err != nil {
		return err
	}
	if err := j.loadLogs(); err != nil {
		return err
	}
	sizes := j.recent.GetSizes()
	maps.Copy(sizes, j.retained.GetSizes())
	maps.Copy(sizes, j.used.GetSizes())
	switch {
	case isManifestLost && len(sizes) > 0:
		return fmt.Errorf("read file %s: %w", manifestName, errDamaged)
	case isManifestLost:
		j.sessionID, err = newJournalID(path, chain, j.trader)
	case j.state.Version == 0:
		// An earlier release kept no number of a compacted bid without a client ID. No number is ahead of the index's.
		j.state.LastNumber = j.index.lastNumber
	}
	if err == nil && (j.state.Version == 0 || !maps.Equal(sizes, j.state.Sizes)) {
		err = j.saveChange(func(state *manifestState) { state.Sizes = sizes })
	}
	if err != nil {
		return err
	}
	j.index.addRetained(record{number: j.state.LastNumber})
	j.check.lastNumber, j.check.querying = j.index.getLastSavedNumber(), semaphore.NewWeighted(1)
	if j.check.isUnchecked = j.state.UncheckedNumber != nil; j.check.isUnchecked {
		j.check.lastNumber = *j.state.UncheckedNumber
	}
	return j.compactIfLarge()
}

func (j *journal) loadLogs() (err error) {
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
	return err
}

func convertDamage(damage []datadir.Damage, err error) error {
	if err == nil && len(damage) > 0 {
		return fmt.Errorf("read %s: %s: %w", damage[0].File, damage[0].Detail, errDamaged)
	}
	return err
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
	if err := convertDamage(damage, err); err != nil {
		return nil, err
	}
	return framelog.Open(j.directory, subdirectory, func(framelog.Stream, []byte) error { return nil })
}

// commitFrame commits plaintext, and records it in the manifest. The directory keeps any failure.
func (j *journal) commitFrame(log *framelog.Log, stream framelog.Stream, lastRound network.Round, plaintext []byte) error {
	commit := encryptCommit(j.trader, plaintext)
	if log == j.recent {
		// Only the compaction commits to the others, and it must not delay a bid.
		j.commitMutex.Lock()
		defer j.commitMutex.Unlock()
	}
	if err := j.directory.RecordFailure(log.Commit(stream, lastRound, commit)); err != nil {
		return err
	}
	return j.recordCommit(log.GetLatestSize())
}

// forgetFiles precedes the removal of the files with names.
func (j *journal) forgetFiles(names []string) error {
	if len(names) == 0 {
		return nil
	}
	return j.saveChange(func(state *manifestState) {
		state.LastNumber = j.index.getLastSavedNumber()
		for _, name := range names {
			delete(state.Sizes, name)
		}
	})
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
		for index, stream := range group.streams {
			if len(stream.records) > 0 && j.commitFrame(j.recent, framelog.Stream(index), stream.keptThrough, stream.records) != nil {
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
		_ = j.commitFrame(j.used, 0, 0, prefixes)
		_ = j.commitFrame(j.retained, 0, network.Round(j.summaryCount), data)
	}
	// After a failure, also that of an earlier compaction, recent/ may have the only copy of a record.
	if err := j.getFailure(); err != nil {
		return err
	}
	forgottenCount := j.summaryCount - min(j.summaryCount, uint64(j.index.retainedCount))
	if err := errors.Join(j.recent.PruneAfter(through, j.forgetFiles), j.retained.PruneAfter(network.Round(forgottenCount), j.forgetFiles)); err != nil {
		return err
	}
	switch openSize := j.index.getRecentSize(); {
	case openSize > maxRecentSize:
		_ = j.directory.RecordFailure(fmt.Errorf("the bids of open rounds exceed %d MiB", maxRecentSize>>20)) // The next commit returns it.
	case j.recent.GetSize() > 2*openSize+compactionSize:
		return j.copyOpenRecords(through)
	}
	return nil
}

// copyOpenRecords replaces the files of recent/ by dense ones, because one distant bid keeps its whole file. It follows a compaction up to through.
func (j *journal) copyOpenRecords(through network.Round) error {
	j.commitMutex.Lock()
	markObsolete := j.recent.RetireFiles()
	j.commitMutex.Unlock()
	// A record is in the index before it is in a file, so the copies include all that the retired files have to keep.
	copies := j.index.copyRecentEntries()
	var data []byte
	var keptThrough network.Round
	for index, copied := range copies {
		if data, keptThrough = copied.appendTo(data), max(keptThrough, copied.keptThrough); len(data) >= maxCommitSize || index == len(copies)-1 {
			if j.commitFrame(j.recent, copyStream, keptThrough, data) != nil {
				return j.getFailure()
			}
			data, keptThrough = data[:0], 0
		}
	}
	markObsolete()
	return j.recent.PruneAfter(through, j.forgetFiles)
}

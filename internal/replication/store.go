package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// The files in a data directory:
//
//	replication/current/log/      the Raft log
//	replication/current/state-N/  the state database that the log names
//	replication/current/state-M/  with M = N+1, a snapshot that is being received
//	replication/current/state-fetched/  the replacement of a damaged state database
//	replication/damaged-N/        a former current/ or log/
//	replication/superseded-N/     the current/ of an older generation; see superseded.go
//
// current/ appears by a rename, complete, so anything missing in it is damage.
const (
	rootName         = "replication"
	currentName      = "current"
	temporaryName    = "next"
	logName          = "log"
	statePrefix      = "state-"
	damagedPrefix    = "damaged-"
	fetchedStateName = statePrefix + "fetched"
)

// Files up to this size are checked against their parity before every start. That covers
// Pebble's manifest, in which damage can pass for a torn tail and make it delete tables.
const maxCheckedFileSize = 1 << 20

// store owns the files of a Group. Apart from the methods in sharedfiles.go and the repairs of
// single files, only the goroutine of Run and the workers of its replica use it.
type store struct {
	directory   *datadir.Directory
	machine     StateMachine
	history     History
	cache       *pebble.Cache
	segmentSize int64
	logger      *slog.Logger
	metrics     *metrics

	storeFiles
	shared sharedFiles
	// isOpen is true after an attempt to open the files, even if damage has left none open.
	isOpen bool
	// hasQuarantine is true while damaged files are kept.
	hasQuarantine bool
	// hasPendingSuperseded is true while pendingSupersededName exists. supersededBy is nil unless this process has created it.
	hasPendingSuperseded bool
	supersededBy         *supersedingLeader
	// hasReadError is true if the disk failed a read in the last attempt to open the files. The error may be transient.
	hasReadError bool
	// isTrusted tells the next replica that its Raft ID has forgotten nothing.
	isTrusted bool
	// markedFormat is the format that the data directory is known to require.
	markedFormat    uint32
	filesRepairedAt atomic.Pointer[time.Time]
	// replayedIndexes is where replays have started. One that has met damage would only stop the replica again.
	replayedIndexes []uint64
}

// storeFiles is an open log and state.
type storeFiles struct {
	// log is nil if it is damaged. logRuns then holds what is left of it.
	log     *raftlog.Log
	logRuns []*raftlog.Log
	// state is replaced by the apply worker. Others call useState.
	state *stateDatabase
}

func newStore(config *Config, segmentSize int64, logger *slog.Logger, metrics *metrics) *store {
	return &store{
		directory: config.Directory, machine: config.Machine, history: cmp.Or[History](config.History, noHistory{}),
		cache: pebble.NewCache(blockCacheSize), segmentSize: segmentSize, logger: logger, metrics: metrics,
	}
}

func getStateName(generation uint64) string { return fmt.Sprintf("%s%d", statePrefix, generation) }

// newRandomID returns a value that is neither raft.None nor a local Raft target.
func newRandomID() uint64 { return rand.Uint64()>>1 | 1 }

// groupTagMask selects the bits that the result of newRejoinID shares with a group ID. The lowest is 1 in every ID.
const groupTagMask = 1<<24 - 1

// newRejoinID returns the new Raft ID of a replica that keeps its log. No state lists that ID until a leader
// adds it, so its low bits show a repair that the log is of the generation of membership, which may be nil.
func newRejoinID(membership *peerpb.ReplicationMembership) uint64 {
	if membership == nil {
		return newRandomID()
	}
	return newRandomID()&^groupTagMask | membership.GetGroupId()&groupTagMask | 1
}

// isRejoinID reports whether raftID can be a result of newRejoinID for the generation of membership.
func isRejoinID(raftID uint64, membership *peerpb.ReplicationMembership) bool {
	return membership != nil && (raftID^membership.GetGroupId())&groupTagMask == 0
}

func (s *store) getPath(names ...string) string {
	return s.directory.Join(append([]string{rootName}, names...)...)
}

// createState replaces whatever is at path with an empty database.
func (s *store) createState(path string, generation uint64) (*stateDatabase, error) {
	if err := s.directory.FS.RemoveAll(path); err != nil {
		return nil, err
	}
	return openState(path, generation, &pebble.Options{FS: s.directory.FS, Cache: s.cache}, s.history, s.logger)
}

func (s *store) createEmptyState(path string) error {
	state, err := s.createState(path, 0)
	if err != nil {
		return err
	}
	return errors.Join(state.close(), context.Cause(state.failure))
}

// reopenFiles closes the store, if it is open, and opens it again.
func (s *store) reopenFiles(maxRepairedFileSize int64) error {
	wasOpen, before := s.isOpen, s.summarizeLog()
	if err := s.closeFiles(); err != nil && !isDamage(err) {
		return err
	}
	err := s.openAndLoad(maxRepairedFileSize)
	// Damage to the last record looks like a torn tail, so the log may have lost it.
	if wasOpen && s.summarizeLog() != before {
		s.isTrusted = false
	}
	return err
}

type logSummary struct {
	metadata raftlog.Metadata
	last     raftlog.Position
}

func (s *storeFiles) summarizeLog() (summary logSummary) {
	if s != nil && s.log != nil {
		summary.metadata = s.log.GetMetadata()
		_, summary.last = s.log.GetBounds()
	}
	return summary
}

// openFiles opens the log and the state even if the other is damaged, because a repair here or at a peer may need either.
func (s *store) openFiles(maxRepairedFileSize int64) (*peerpb.ReplicationAppliedState, error) {
	fileSystem, logPath := s.directory.FS, s.getPath(currentName, logName)
	var logDamage, err error
	s.log, logDamage = raftlog.Open(fileSystem, logPath, s.segmentSize)
	runs := []*raftlog.Log{s.log}
	if logDamage = markDamage(logDamage); isDamage(logDamage) {
		if s.logRuns, err = raftlog.Salvage(fileSystem, logPath); err != nil {
			return nil, err
		}
		runs = s.logRuns
	} else if logDamage != nil {
		return nil, logDamage
	}
	s.setLogRuns(runs...)

	generation, err := s.findStateGeneration(runs)
	if err != nil {
		return nil, err
	}
	path := s.getPath(currentName, getStateName(generation))
	// Damage that remains may be in an obsolete file. If it is not, a read finds it.
	if err := s.repairFiles(parity.NewDirectory(fileSystem, path), maxRepairedFileSize); err != nil && !isDamage(err) {
		return nil, err
	}
	s.state, err = openState(path, generation, &pebble.Options{FS: fileSystem, Cache: s.cache, ErrorIfNotExists: true},
		s.history, s.logger)
	if err != nil {
		if err = markDamage(err); isDamage(err) {
			err = errors.Join(err, logDamage)
		}
		return nil, err
	}
	if s.setState(s.state); logDamage != nil {
		return nil, logDamage
	}
	return s.checkState()
}

// findStateGeneration returns the generation that the log names. Without a log it
// returns the lowest on disk, because a higher one may be a partly received snapshot.
func (s *store) findStateGeneration(logRuns []*raftlog.Log) (lowest uint64, err error) {
	if len(logRuns) > 0 {
		return logRuns[len(logRuns)-1].GetMetadata().StateGeneration, nil
	}
	names, err := s.directory.FS.List(s.getPath(currentName))
	for _, name := range names {
		if generation, err := strconv.ParseUint(strings.TrimPrefix(name, statePrefix), 10, 64); err == nil &&
			(lowest == 0 || generation < lowest) {
			lowest = generation
		}
	}
	return lowest, err
}

func (s *storeFiles) isLogEndUnreadable() bool {
	return len(s.logRuns) > 0 && s.logRuns[len(s.logRuns)-1].IsEndUnreadable()
}

// openAndLoad opens the files and loads the state machine. After damage, it leaves open what it can.
func (s *store) openAndLoad(maxRepairedFileSize int64) (err error) {
	defer func() { s.hasReadError = errors.Is(err, syscall.EIO) || s.isLogEndUnreadable() }()
	directory := s.directory
	if err := directory.MakeDirectory(rootName); err != nil {
		return err
	}
	names, err := directory.FS.List(s.getPath())
	if err != nil {
		return err
	}
	if !slices.Contains(names, currentName) {
		if err := s.createFiles(); err != nil {
			return fmt.Errorf("create replica: %w", err)
		}
		s.isTrusted = true
	}
	s.isOpen = true
	s.hasQuarantine = slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, damagedPrefix) })
	s.hasPendingSuperseded = slices.Contains(names, pendingSupersededName)
	applied, err := s.openFiles(maxRepairedFileSize)
	if err != nil {
		return err
	}
	if _, last := s.log.GetBounds(); s.hasPendingSuperseded && s.supersededBy == nil && max(last.Index, applied.GetIndex()) == 0 {
		if err := s.restoreSupersededFiles(); err != nil {
			return err
		}
		return s.openAndLoad(maxRepairedFileSize)
	}
	if err := s.log.SyncRecovered(); err != nil {
		return err
	}
	if err := s.alignLog(applied); err != nil {
		return err
	}
	keptNames := []string{getStateName(s.state.generation), getStateName(s.state.generation + 1)}
	if err := s.removeDirectories(s.getPath(currentName), statePrefix, keptNames...); err != nil {
		return err
	}
	if err := s.state.deleteChangeLog(); err != nil {
		return err
	}
	if err := s.loadMachine(s.state); err != nil {
		return err
	}
	return nil
}

func (s *store) loadMachine(state *stateDatabase) error {
	err := state.view(s.machine.Load)
	if failure := context.Cause(state.failure); failure != nil {
		return failure
	}
	if err != nil {
		return fmt.Errorf("load state machine: %w", err)
	}
	return nil
}

func (s *store) createFiles() error {
	directory := s.directory
	if err := directory.FS.RemoveAll(s.getPath(temporaryName)); err != nil {
		return err
	}
	if err := s.createEmptyState(s.getPath(temporaryName, getStateName(1))); err != nil {
		return err
	}
	if err := raftlog.Create(directory.FS, s.getPath(temporaryName, logName),
		raftlog.Metadata{RaftID: newRandomID(), StateGeneration: 1}); err != nil {
		return err
	}
	if err := directory.SyncDirectory(rootName + "/" + temporaryName); err != nil {
		return err
	}
	if err := directory.FS.Rename(s.getPath(temporaryName), s.getPath(currentName)); err != nil {
		return err
	}
	return directory.SyncDirectory(rootName)
}

// checkState returns the applied state if the log continues it.
func (s *storeFiles) checkState() (*peerpb.ReplicationAppliedState, error) {
	applied, err := readAppliedState(s.state.db)
	if err != nil {
		return nil, markDamage(err)
	}
	if base, _ := s.log.GetBounds(); applied.GetIndex() < base.Index {
		return nil, fmt.Errorf("state database ends at index %d, but the Raft log starts after %d: %w",
			applied.GetIndex(), base.Index, datadir.ErrCorrupt)
	}
	return applied, nil
}

// alignLog restarts the log at applied if the log lacks that entry: after a
// bootstrap, or when the log's tail is lost.
func (s *storeFiles) alignLog(applied *peerpb.ReplicationAppliedState) error {
	if term, err := s.log.Term(applied.GetIndex()); err == nil && term == applied.GetTerm() {
		return nil
	}
	metadata := s.log.GetMetadata()
	metadata.Commit = applied.GetIndex()
	if metadata.Term < applied.GetTerm() {
		metadata.Term, metadata.Vote = applied.GetTerm(), 0
	}
	return s.log.Reset(metadata, raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()})
}

func (s *storeFiles) close() (err error) {
	if s.log != nil {
		err = s.log.Close()
	}
	for _, run := range s.logRuns {
		err = errors.Join(err, run.Close())
	}
	if s.state != nil {
		err = errors.Join(err, s.state.close())
	}
	return err
}

func (s *store) closeFiles() error {
	s.setState(nil)
	s.setLogRuns()
	files := s.storeFiles
	s.storeFiles, s.isOpen = storeFiles{}, false
	return files.close()
}

// removeDirectories removes the entries of parentPath that start with prefix,
// except keptNames.
func (s *store) removeDirectories(parentPath, prefix string, keptNames ...string) error {
	fileSystem := s.directory.FS
	names, err := fileSystem.List(parentPath)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) && !slices.Contains(keptNames, name) {
			err = errors.Join(err, fileSystem.RemoveAll(fileSystem.PathJoin(parentPath, name)))
		}
	}
	return err
}

// restartError ends a replica so that its files can change before the next starts.
type restartError struct {
	// change modifies the files. If it is nil, the Raft ID is replaced.
	change func() error
}

func (*restartError) Error() string { return "replica restarts" }

func (s *store) prepareRestart(restart *restartError) error {
	if s.log.GetMetadata().StateGeneration != s.state.generation {
		// The replica stopped between storing a snapshot and installing it.
		if err := s.reopenFiles(maxCheckedFileSize); err != nil {
			return err
		}
	}
	if restart.change == nil {
		// The log and the state are valid, only old, so the learner keeps them.
		metadata := s.log.GetMetadata()
		metadata.RaftID, s.isTrusted = newRejoinID(s.readApplied().GetMembership()), true
		return s.log.Append(metadata, nil)
	}
	return restart.change()
}

// markDirectory makes earlier versions refuse the data directory. Only one goroutine calls it at a time.
func (s *store) markDirectory(format uint32) error {
	if format <= max(firstFormat, s.markedFormat) {
		return nil
	}
	s.markedFormat = format
	return s.directory.RequireFormat(format)
}

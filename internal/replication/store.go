package replication

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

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

// store is the open log and state of a replica.
type store struct {
	// log is nil if it is damaged. logRuns then holds what is left of it.
	log     *raftlog.Log
	logRuns []*raftlog.Log
	// state is replaced by the apply worker. Others use Group.View.
	state *stateDatabase
	// hasDamaged is true while files are set aside.
	hasDamaged bool
}

func getStateName(generation uint64) string { return fmt.Sprintf("%s%d", statePrefix, generation) }

// newRandomID returns a value that is neither raft.None nor a local Raft target.
func newRandomID() uint64 { return rand.Uint64()>>1 | 1 }

func (g *Group) getPath(names ...string) string {
	return g.config.Directory.Join(append([]string{rootName}, names...)...)
}

// createState replaces whatever is at path with an empty database.
func (g *Group) createState(path string, generation uint64) (*stateDatabase, error) {
	if err := g.config.Directory.FS.RemoveAll(path); err != nil {
		return nil, err
	}
	return openState(path, generation, &pebble.Options{FS: g.config.Directory.FS, Cache: g.cache}, g.getHistory(), g.log)
}

func (g *Group) createEmptyState(path string) error {
	state, err := g.createState(path, 0)
	if err != nil {
		return err
	}
	return errors.Join(state.close(), context.Cause(state.failure))
}

// reopenStore closes the store, if it is open, and opens it again.
func (g *Group) reopenStore(maxRepairedFileSize int64) error {
	wasOpen, before := g.store != nil, g.store.summarizeLog()
	if err := g.closeStore(); err != nil && !isDamage(err) {
		return err
	}
	err := g.openStore(maxRepairedFileSize)
	// Damage to the last record looks like a torn tail, so the log may have lost it.
	if wasOpen && g.store.summarizeLog() != before {
		g.isTrusted = false
	}
	return err
}

type logSummary struct {
	metadata raftlog.Metadata
	last     raftlog.Position
}

func (s *store) summarizeLog() (summary logSummary) {
	if s != nil && s.log != nil {
		summary.metadata = s.log.GetMetadata()
		_, summary.last = s.log.GetBounds()
	}
	return summary
}

// openFiles opens the log and the state even if the other is damaged, because a repair here or at a peer may need either.
func (g *Group) openFiles(s *store, maxRepairedFileSize int64) (*peerpb.ReplicationAppliedState, error) {
	fileSystem, logPath := g.config.Directory.FS, g.getPath(currentName, logName)
	var logDamage, err error
	s.log, logDamage = raftlog.Open(fileSystem, logPath, g.limits.segmentSize)
	runs := []*raftlog.Log{s.log}
	if logDamage = markDamage(logDamage); isDamage(logDamage) {
		if s.logRuns, err = raftlog.Salvage(fileSystem, logPath); err != nil {
			return nil, err
		}
		runs = s.logRuns
	} else if logDamage != nil {
		return nil, logDamage
	}
	g.setLogRuns(runs...)

	generation, err := g.findStateGeneration(runs)
	if err != nil {
		return nil, err
	}
	path := g.getPath(currentName, getStateName(generation))
	// Damage that remains may be in an obsolete file. If it is not, a read finds it.
	if err := g.repairFiles(parity.NewDirectory(fileSystem, path), maxRepairedFileSize); err != nil && !isDamage(err) {
		return nil, err
	}
	s.state, err = openState(path, generation, &pebble.Options{FS: fileSystem, Cache: g.cache, ErrorIfNotExists: true},
		g.getHistory(), g.log)
	if err != nil {
		return nil, markDamage(err)
	}
	if g.setState(s.state); logDamage != nil {
		return nil, logDamage
	}
	return s.checkState()
}

// findStateGeneration returns the generation that the log names. Without a log it
// returns the lowest on disk, because a higher one may be a partly received snapshot.
func (g *Group) findStateGeneration(logRuns []*raftlog.Log) (lowest uint64, err error) {
	if len(logRuns) > 0 {
		return logRuns[len(logRuns)-1].GetMetadata().StateGeneration, nil
	}
	names, err := g.config.Directory.FS.List(g.getPath(currentName))
	for _, name := range names {
		if generation, err := strconv.ParseUint(strings.TrimPrefix(name, statePrefix), 10, 64); err == nil &&
			(lowest == 0 || generation < lowest) {
			lowest = generation
		}
	}
	return lowest, err
}

// openStore opens the files and loads the state machine. After damage, it leaves open what it can.
func (g *Group) openStore(maxRepairedFileSize int64) error {
	directory := g.config.Directory
	if err := directory.MakeDirectory(rootName); err != nil {
		return err
	}
	names, err := directory.FS.List(g.getPath())
	if err != nil {
		return err
	}
	if !slices.Contains(names, currentName) {
		if err := g.createStore(); err != nil {
			return fmt.Errorf("create replica: %w", err)
		}
		g.isTrusted = true
	}
	s := &store{hasDamaged: slices.ContainsFunc(names,
		func(name string) bool { return strings.HasPrefix(name, damagedPrefix) })}
	g.store = s
	applied, err := g.openFiles(s, maxRepairedFileSize)
	if err != nil {
		return err
	}
	if err := s.log.SyncRecovered(); err != nil {
		return err
	}
	if err := s.alignLog(applied); err != nil {
		return err
	}
	keptNames := []string{getStateName(s.state.generation), getStateName(s.state.generation + 1)}
	if err := g.removeDirectories(g.getPath(currentName), statePrefix, keptNames...); err != nil {
		return err
	}
	if err := s.state.deleteChangeLog(); err != nil {
		return err
	}
	if err := g.loadMachine(s.state); err != nil {
		return err
	}
	g.publishStatus(Status{AppliedIndex: applied.GetIndex(), Waiting: "starting"}, route{})
	return nil
}

func (g *Group) loadMachine(state *stateDatabase) error {
	err := state.view(g.config.Machine.Load)
	if failure := context.Cause(state.failure); failure != nil {
		return failure
	}
	if err != nil {
		return fmt.Errorf("load state machine: %w", err)
	}
	return nil
}

func (g *Group) createStore() error {
	directory := g.config.Directory
	if err := directory.FS.RemoveAll(g.getPath(temporaryName)); err != nil {
		return err
	}
	if err := g.createEmptyState(g.getPath(temporaryName, getStateName(1))); err != nil {
		return err
	}
	if err := raftlog.Create(directory.FS, g.getPath(temporaryName, logName),
		raftlog.Metadata{RaftID: newRandomID(), StateGeneration: 1}); err != nil {
		return err
	}
	if err := directory.SyncDirectory(rootName + "/" + temporaryName); err != nil {
		return err
	}
	if err := directory.FS.Rename(g.getPath(temporaryName), g.getPath(currentName)); err != nil {
		return err
	}
	return directory.SyncDirectory(rootName)
}

// open opens the log and the state of a stopped node, repairs nothing, and checks that they
// fit together. The caller closes s, also after an error.
func (s *store) open(
	directory *datadir.Directory, segmentSize int64, options *pebble.Options, log *slog.Logger,
) (*peerpb.ReplicationAppliedState, error) {
	var err error
	if s.log, err = raftlog.Open(directory.FS, directory.Join(rootName, currentName, logName), segmentSize); err != nil {
		return nil, markDamage(err)
	}
	generation := s.log.GetMetadata().StateGeneration
	options.FS, options.ErrorIfNotExists = directory.FS, true
	if s.state, err = openState(directory.Join(rootName, currentName, getStateName(generation)), generation, options,
		noHistory{}, log); err != nil {
		return nil, markDamage(err)
	}
	return s.checkState()
}

// checkState returns the applied state if the log continues it.
func (s *store) checkState() (*peerpb.ReplicationAppliedState, error) {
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
func (s *store) alignLog(applied *peerpb.ReplicationAppliedState) error {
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

func (s *store) close() (err error) {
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

func (g *Group) closeStore() error {
	s := g.store
	if s == nil {
		return nil
	}
	g.store = nil
	g.setState(nil)
	g.setLogRuns()
	return s.close()
}

// removeDirectories removes the entries of parentPath that start with prefix,
// except keptNames.
func (g *Group) removeDirectories(parentPath, prefix string, keptNames ...string) error {
	fileSystem := g.config.Directory.FS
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

func (g *Group) prepareRestart(restart *restartError) error {
	if g.store.log.GetMetadata().StateGeneration != g.store.state.generation {
		// The replica stopped between storing a snapshot and installing it.
		if err := g.reopenStore(maxCheckedFileSize); err != nil {
			return err
		}
	}
	s := g.store
	if restart.change == nil {
		// The log and the state are valid, only old, so the learner keeps them.
		metadata := s.log.GetMetadata()
		metadata.RaftID, g.isTrusted = newRandomID(), true
		return s.log.Append(metadata, nil)
	}
	return restart.change()
}

// Verify reads every byte of a stopped node's replica and reports what is
// damaged, including files that an earlier run has set aside.
func Verify(directory *datadir.Directory) ([]datadir.Damage, error) {
	names, err := directory.FS.List(directory.Join(rootName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var findings []datadir.Damage
	for _, name := range names {
		if strings.HasPrefix(name, damagedPrefix) {
			findings = append(findings, datadir.Damage{File: rootName + "/" + name,
				Detail: "set aside as damaged; deleted once the replica has caught up"})
		}
	}
	if !slices.Contains(names, currentName) {
		return findings, nil
	}
	var s store
	defer s.close()
	if _, err = s.open(directory, 0, &pebble.Options{ReadOnly: true}, slog.New(slog.DiscardHandler)); err == nil {
		_, _, err = computeStateHash(s.state.db)
	}
	if err = markDamage(err); !isDamage(err) {
		return findings, err
	}
	name := logName
	if s.log != nil {
		name = getStateName(s.log.GetMetadata().StateGeneration)
	}
	return append(findings, datadir.NewDamage(rootName+"/"+currentName+"/"+name, err)), nil
}

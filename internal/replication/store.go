package replication

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// The files in a data directory:
//
//	replication/current/log/      the Raft log
//	replication/current/state-N/  the state database that the log names
//	replication/current/state-M/  with M = N+1, a snapshot that is being received
//	replication/damaged-N/        a former current/
//
// current/ appears by a rename, complete, so anything missing in it is damage.
const (
	rootName      = "replication"
	currentName   = "current"
	temporaryName = "next"
	logName       = "log"
	statePrefix   = "state-"
	damagedPrefix = "damaged-"
	// A received snapshot has this name while it is being created or deleted.
	temporaryStateName = statePrefix + "temporary"
)

// store is the open log and state of a replica.
type store struct {
	log *raftlog.Log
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

// createEmptyState creates a closed database at path, which must not exist.
func (g *Group) createEmptyState(path string) error {
	state, err := openState(path, 0, &pebble.Options{FS: g.config.Directory.FS, Cache: g.cache}, g.log)
	if err != nil {
		return err
	}
	return errors.Join(state.close(), context.Cause(state.failure))
}

// loadStore opens the files and loads the state machine. If damage is not nil,
// or the files are damaged, it sets them aside and starts empty.
func (g *Group) loadStore(damage error) error {
	if damage == nil {
		if damage = g.openStore(); !isDamage(damage) {
			return damage
		}
	}
	g.log.Error("replica is damaged; setting its files aside and rejoining as a learner", "error", damage)
	g.metrics.rejoins.WithLabelValues("damaged").Inc()
	g.publishStatus(Status{Waiting: "replacing damaged files"}, route{})
	if err := g.closeStore(); err != nil {
		g.log.Warn("close damaged replica", "error", err)
	}
	directory := g.config.Directory
	if err := directory.FS.Rename(g.getPath(currentName), g.getPath(fmt.Sprintf("%s%016x", damagedPrefix, newRandomID()))); err != nil {
		return fmt.Errorf("set damaged files aside: %w", err)
	}
	if err := directory.SyncDirectory(rootName); err != nil {
		return err
	}
	return g.openStore()
}

func (g *Group) openStore() error {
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
	s := &store{hasDamaged: slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, damagedPrefix) })}
	g.store = s
	applied, err := s.open(directory, g.limits.segmentSize, &pebble.Options{Cache: g.cache}, g.log)
	if err != nil {
		return err
	}
	if err := s.log.SyncRecovered(); err != nil {
		return err
	}
	if err := s.alignLog(applied); err != nil {
		return err
	}
	if err := g.removeDirectories(g.getPath(currentName), statePrefix, getStateName(s.state.generation), getStateName(s.state.generation+1)); err != nil {
		return err
	}
	g.setState(s.state)
	g.publishStatus(Status{AppliedIndex: applied.GetIndex(), Waiting: "starting"}, route{})
	return g.loadMachine(s.state)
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
	if err := raftlog.Create(directory.FS, g.getPath(temporaryName, logName), raftlog.Metadata{RaftID: newRandomID(), StateGeneration: 1}); err != nil {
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

// open opens the log and the state in current/ and checks that they fit
// together. The caller closes s, also after an error.
func (s *store) open(directory *datadir.Directory, segmentSize int64, options *pebble.Options, log *slog.Logger) (*peerpb.ReplicationAppliedState, error) {
	var err error
	if s.log, err = raftlog.Open(directory.FS, directory.Join(rootName, currentName, logName), segmentSize); err != nil {
		return nil, markDamage(err)
	}
	generation := s.log.GetMetadata().StateGeneration
	options.FS, options.ErrorIfNotExists = directory.FS, true
	if s.state, err = openState(directory.Join(rootName, currentName, getStateName(generation)), generation, options, log); err != nil {
		return nil, markDamage(err)
	}
	applied, err := readAppliedState(s.state.db)
	if err != nil {
		return nil, markDamage(err)
	}
	if base, _ := s.log.GetBounds(); applied.GetIndex() < base.Index {
		return nil, fmt.Errorf("state database ends at index %d, but the Raft log starts after %d: %w", applied.GetIndex(), base.Index, datadir.ErrCorrupt)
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
		if err := errors.Join(g.closeStore(), g.loadStore(nil)); err != nil {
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
			findings = append(findings, datadir.Damage{File: rootName + "/" + name, Detail: "set aside as damaged; deleted once the replica has caught up"})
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

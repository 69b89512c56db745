package replication

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"go.etcd.io/raft/v3/raftpb"
)

// These are the changes that a repairer makes to the files of a store.

// repairFiles repairs the files of up to maxFileSize bytes from their parity. It returns damage that remains.
func (s *store) repairFiles(directory *parity.Directory, maxFileSize int64) (damage error) {
	sizes, err := directory.ListProtected()
	if err != nil {
		return err
	}
	for name, size := range sizes {
		if size > maxFileSize {
			continue
		}
		if err := s.repairFile(directory, name); isDamage(err) {
			damage = err
		} else if err != nil {
			return err
		}
	}
	return damage
}

func (s *store) repairFile(directory *parity.Directory, name string) error {
	pageCount, err := directory.RepairFile(name)
	if pageCount > 0 {
		s.logger.Warn("repaired a file of the state database from its parity", "name", name, "page_count", pageCount)
		s.metrics.repairs.WithLabelValues(repairFromParity).Inc()
		s.filesRepairedAt.Store(new(time.Now()))
	}
	return err
}

func (s *store) hasJustRepairedFiles() bool {
	repairedAt := s.filesRepairedAt.Load()
	return repairedAt != nil && time.Since(*repairedAt) < staleReportWindow
}

// renameFetchedState gives the fetched state the name that generation has. The log does not name it yet.
func (s *store) renameFetchedState(applied *peerpb.ReplicationAppliedState, generation uint64, repairKind string) error {
	if err := s.markDirectory(getFormat(applied.GetMembership())); err != nil {
		return err
	}
	directory, path := s.directory, s.getPath(currentName, getStateName(generation))
	if err := directory.FS.RemoveAll(path); err != nil {
		return err
	}
	if err := directory.FS.Rename(s.getPath(currentName, fetchedStateName), path); err != nil {
		return err
	}
	s.metrics.repairs.WithLabelValues(repairKind).Inc()
	s.logger.Warn("replacing the damaged state database", "repair_kind", repairKind)
	return directory.SyncDirectory(rootName + "/" + currentName)
}

// switchToFetchedState makes the log name the fetched state. The caller then opens the store again.
func (s *store) switchToFetchedState(applied *peerpb.ReplicationAppliedState, repairKind string) error {
	log := s.log
	if base, _ := log.GetBounds(); applied.GetIndex() < base.Index {
		return nil // A snapshot or a compaction has overtaken it.
	}
	metadata := log.GetMetadata()
	metadata.StateGeneration++
	if err := s.renameFetchedState(applied, metadata.StateGeneration, repairKind); err != nil {
		return err
	}
	return log.Append(metadata, nil)
}

// replaceRaftID keeps a readable state and the intact entries that follow it, which are valid but old.
func (s *store) replaceRaftID() error { return s.replaceLog(s.quarantineFiles) }

// replaceOnlyLog is replaceRaftID for files that may be the only copy of some entries, and are therefore never deleted.
func (s *store) replaceOnlyLog() error {
	return s.replaceLog(func(names ...string) error {
		// The empty directory keeps the replica from counting as empty.
		if err := s.directory.FS.MkdirAll(s.getPath(fmt.Sprintf("%s%016x", damagedPrefix, newRandomID())), 0o700); err != nil {
			return err
		}
		return s.moveFiles(supersededPrefix, names...)
	})
}

func (s *store) replaceLog(moveFiles func(names ...string) error) (err error) {
	applied := s.readApplied()
	if applied == nil {
		return moveFiles(currentName)
	}
	base := raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()}
	metadata := raftlog.Metadata{Term: base.Term}
	var entries []*raftpb.Entry
	for _, run := range s.logRuns {
		if _, last := run.GetBounds(); hasEntry(run, base.Index, base.Term) {
			if entries, err = run.Entries(base.Index+1, last.Index+1, math.MaxUint64); err != nil {
				return err
			}
			metadata = run.GetMetadata()
		}
	}
	metadata.RaftID, metadata.StateGeneration = newRejoinID(applied.GetMembership()), s.state.generation
	if err := moveFiles(currentName, logName); err != nil {
		return err
	}
	if err := raftlog.Replace(s.directory.FS, s.getPath(currentName, logName), metadata, base, entries); err != nil {
		return err
	}
	s.isTrusted = true
	return s.directory.SyncDirectory(rootName + "/" + currentName)
}

// quarantineFiles closes the store and renames a directory of it. The maintenance worker deletes that later.
func (s *store) quarantineFiles(names ...string) error { return s.moveFiles(damagedPrefix, names...) }

func (s *store) moveFiles(prefix string, names ...string) error {
	s.logger.Error("setting damaged files aside and rejoining as a learner", "path", s.getPath(names...))
	s.metrics.rejoins.WithLabelValues("damaged").Inc()
	if err := s.closeFiles(); err != nil {
		s.logger.Warn("close damaged replica", "error", err)
	}
	directory, path := s.directory, s.getPath(fmt.Sprintf("%s%016x", prefix, newRandomID()))
	err := directory.FS.Rename(s.getPath(names...), path)
	if errors.Is(err, fs.ErrNotExist) {
		err = directory.FS.MkdirAll(path, 0o700) // It keeps the replica from counting as empty.
	}
	if err != nil {
		return fmt.Errorf("set damaged files aside: %w", err)
	}
	return directory.SyncDirectory(rootName)
}

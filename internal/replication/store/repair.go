package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// The values of the label of the metric of repairs.
const (
	RepairFromParity     = "parity"
	RepairStateFromLog   = "replay"
	RepairStateFromPeers = "state"
	RepairLogFromPeers   = "log"
	RepairStateBySalvage = "salvage"
)

// These are the changes that a repairer makes to the files of a store.

// repairFiles repairs the files of up to maxFileSize bytes from their parity. It returns damage that remains.
func (s *Store) repairFiles(directory *parity.Directory, maxFileSize int64) (damage error) {
	sizes, err := directory.ListProtected()
	if err != nil {
		return err
	}
	for name, size := range sizes {
		if size > maxFileSize {
			continue
		}
		if err := s.repairFile(directory, name); IsDamage(err) {
			damage = err
		} else if err != nil {
			return err
		}
	}
	return damage
}

func (s *Store) repairFile(directory *parity.Directory, name string) error {
	pageCount, err := directory.RepairFile(name)
	if pageCount > 0 {
		s.logger.Warn("repaired a file of the state database from its parity", "name", name, "page_count", pageCount)
		s.repairs.WithLabelValues(RepairFromParity).Inc()
		s.filesRepairedAt.Store(new(time.Now()))
	}
	return err
}

// HasJustRepairedFiles reports whether a repair from parity may explain damage that is reported now.
func (s *Store) HasJustRepairedFiles() bool {
	repairedAt := s.filesRepairedAt.Load()
	return repairedAt != nil && time.Since(*repairedAt) < staleReportWindow
}

// RenameFetchedState gives the fetched state its number. The log does not name it yet.
func (s *Store) RenameFetchedState(applied *peerpb.ReplicationAppliedState, number uint64, repairKind string) error {
	if err := s.MarkDirectory(membership.GetFormat(applied.GetMembership())); err != nil {
		return err
	}
	directory, path := s.directory, s.getStatePath(number)
	if err := directory.FS.RemoveAll(path); err != nil {
		return err
	}
	if err := directory.FS.Rename(s.getPath(currentName, fetchedStateName), path); err != nil {
		return err
	}
	s.repairs.WithLabelValues(repairKind).Inc()
	s.logger.Warn("replacing the damaged state database", "repair_kind", repairKind)
	return directory.SyncDirectory(RootName + "/" + currentName)
}

// SwitchToFetchedState makes the log name the fetched state. The caller then opens the store again.
func (s *Store) SwitchToFetchedState(applied *peerpb.ReplicationAppliedState, repairKind string) error {
	log := s.log
	if base, _ := log.GetBounds(); applied.GetIndex() < base.Index {
		return nil // A snapshot or a compaction has overtaken it.
	}
	metadata := log.GetMetadata()
	metadata.StateNumber++
	if err := s.RenameFetchedState(applied, metadata.StateNumber, repairKind); err != nil {
		return err
	}
	return log.Append(metadata, nil)
}

// ReplaceRaftID keeps a readable state and the intact entries that follow it, which are valid but old.
func (s *Store) ReplaceRaftID() error { return s.replaceLog(s.quarantineFiles) }

// ReplaceOnlyLog is ReplaceRaftID for files that may be the only copy of some entries, and are therefore never deleted.
func (s *Store) ReplaceOnlyLog() error {
	return s.replaceLog(func(names ...string) error {
		// The empty directory keeps the replica from counting as empty.
		if err := s.directory.FS.MkdirAll(s.getPath(fmt.Sprintf("%s%016x", DamagedPrefix, membership.NewRandomID())), 0o700); err != nil {
			return err
		}
		return s.moveFiles(SupersededPrefix, names...)
	})
}

func (s *Store) replaceLog(moveFiles func(names ...string) error) (err error) {
	applied := s.ReadApplied()
	if applied == nil {
		return moveFiles(currentName)
	}
	base := raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()}
	metadata := raftlog.Metadata{Term: base.Term}
	var entries []*raftpb.Entry
	for _, run := range s.logRuns {
		if _, last := run.GetBounds(); run.HasEntry(base.Index, base.Term) {
			if entries, err = run.Entries(base.Index+1, last.Index+1, math.MaxUint64); err != nil {
				return err
			}
			metadata = run.GetMetadata()
		}
	}
	metadata.RaftID, metadata.StateNumber = membership.NewRejoinID(applied.GetMembership()), s.state.number
	if err := moveFiles(currentName, logName); err != nil {
		return err
	}
	if err := raftlog.Replace(s.directory.FS, s.getPath(currentName, logName), metadata, base, entries); err != nil {
		return err
	}
	s.isTrusted = true
	return s.directory.SyncDirectory(RootName + "/" + currentName)
}

// quarantineFiles closes the store and renames a directory of it. The maintenance worker deletes that later.
func (s *Store) quarantineFiles(names ...string) error { return s.moveFiles(DamagedPrefix, names...) }

func (s *Store) moveFiles(prefix string, names ...string) error {
	s.logger.Error("setting damaged files aside and rejoining as a learner", "path", s.getPath(names...))
	s.rejoins.WithLabelValues("damaged").Inc()
	if err := s.CloseFiles(); err != nil {
		s.logger.Warn("close damaged replica", "error", err)
	}
	directory, path := s.directory, s.getPath(fmt.Sprintf("%s%016x", prefix, membership.NewRandomID()))
	err := directory.FS.Rename(s.getPath(names...), path)
	if errors.Is(err, fs.ErrNotExist) {
		err = directory.FS.MkdirAll(path, 0o700) // It keeps the replica from counting as empty.
	}
	if err != nil {
		return fmt.Errorf("set damaged files aside: %w", err)
	}
	return directory.SyncDirectory(RootName)
}

// QuarantineReplica closes the store and sets all of its files aside. It is empty when it opens again.
func (s *Store) QuarantineReplica() error { return s.quarantineFiles(currentName) }

// HasQuarantine reports whether files are set aside as damaged.
func (s *Store) HasQuarantine() bool { return s.hasQuarantine }

// RemoveQuarantine deletes those files.
func (s *Store) RemoveQuarantine() error {
	err := s.removeDirectories(s.getPath(), DamagedPrefix)
	s.hasQuarantine = err != nil
	return err
}

// HasReadError reports whether the disk failed a read in the last attempt to open the files. The error may be transient.
func (s *Store) HasReadError() bool { return s.hasReadError }

// GetLogTail returns the last intact run of a damaged log, or nil.
func (s *Store) GetLogTail() *raftlog.Log {
	if len(s.logRuns) == 0 {
		return nil
	}
	return s.logRuns[len(s.logRuns)-1]
}

// RewriteLog closes the store and replaces its damaged log with entries, which follow base.
func (s *Store) RewriteLog(metadata raftlog.Metadata, base raftlog.Position, entries []*raftpb.Entry) error {
	s.repairs.WithLabelValues(RepairLogFromPeers).Inc()
	s.logger.Warn("rewriting the damaged Raft log", "base_index", base.Index, "entry_count", len(entries))
	return errors.Join(s.CloseFiles(), raftlog.Replace(s.directory.FS, s.getPath(currentName, logName), metadata, base, entries))
}

// CreateFetchedState returns the empty database in which a repair builds the replacement of the state.
func (s *Store) CreateFetchedState() (*State, error) {
	return s.createState(s.getPath(currentName, fetchedStateName), 0)
}

// RepairFromParity repairs the files of the open state. If no damage remains, it resumes the compactions.
func (s *Store) RepairFromParity(state *State) (isRepaired bool, err error) {
	err = s.repairFiles(state.parity, math.MaxInt64)
	if isRepaired = err == nil && s.HasJustRepairedFiles(); isRepaired {
		state.clearDamage()
	}
	return isRepaired, err
}

// ScrubFiles compares the files of state with their parity, which bypasses Pebble's block cache.
// It calls pace before each file, and ends if that returns false.
func (s *Store) ScrubFiles(state *State, pace func(byteCount int64) bool) error {
	sizes, err := state.parity.ListProtected()
	for name, size := range sizes {
		if !pace(size) || state.GetFailure() != nil {
			break
		}
		if err := s.repairFile(state.parity, name); IsDamage(err) {
			state.recordDamage(err)
		} else if err != nil {
			return err
		}
	}
	return err
}

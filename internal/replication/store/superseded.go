package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
)

// A replica of an older generation moves its files to pendingSupersededName, and starts empty. Until it has received
// data, those files may be the newest that exist, and a recovery must see them. So they become current again if no running
// peer has a newer generation, and at every start of the process. Afterwards they get a name that is never read.

const (
	SupersededPrefix      = "superseded-"
	pendingSupersededName = SupersededPrefix + "pending"
)

// ReplaceSupersededFiles sets the files aside for the generation of leader, and opens empty ones.
func (s *Store) ReplaceSupersededFiles(leader *recovery.SupersedingLeader) error {
	_, last := s.log.GetBounds()
	s.logger.Warn("the group was rebuilt from another replica; setting this one's files aside and rejoining as a learner",
		"directory", s.getPath(pendingSupersededName), "group_id", leader.ReplacedGeneration.GroupID, "last_index", last.Index)
	s.rejoins.WithLabelValues("superseded").Inc()
	// If the files return, their state tells the history which of its segments belong to them.
	if err := s.state.Flush(); err != nil && !IsDamage(err) {
		return err
	}
	if err := errors.Join(s.CloseFiles(), s.ReleaseSupersededFiles()); err != nil {
		return err
	}
	if err := s.renameDirectory(currentName, pendingSupersededName); err != nil {
		return err
	}
	s.supersededBy = leader
	return s.Open()
}

func (s *Store) renameDirectory(oldName, newName string) error {
	if err := s.directory.FS.Rename(s.getPath(oldName), s.getPath(newName)); err != nil {
		return fmt.Errorf("rename the replica's files: %w", err)
	}
	return s.directory.SyncDirectory(RootName)
}

// ReleaseSupersededFiles ends the pending state of files that the current ones have replaced.
func (s *Store) ReleaseSupersededFiles() error {
	if !s.hasPendingSuperseded {
		return nil
	}
	s.hasPendingSuperseded = false
	if _, err := s.directory.FS.Stat(s.getPath(pendingSupersededName)); errors.Is(err, fs.ErrNotExist) {
		return nil // An operator has deleted them.
	}
	return s.renameDirectory(pendingSupersededName, fmt.Sprintf("%s%016x", SupersededPrefix, membership.NewRandomID()))
}

// restoreSupersededFiles replaces an open, empty replica with the pending files, and leaves the store closed.
func (s *Store) restoreSupersededFiles() error {
	s.logger.Warn("no newer generation has replaced the files that were set aside; using them again")
	if err := errors.Join(s.CloseFiles(), s.directory.FS.RemoveAll(s.getPath(temporaryName))); err != nil {
		return err
	}
	s.isTrusted = false
	if err := s.renameDirectory(currentName, temporaryName); err != nil {
		return err
	}
	if err := s.renameDirectory(pendingSupersededName, currentName); err != nil {
		return err
	}
	return s.directory.FS.RemoveAll(s.getPath(temporaryName))
}

// GetSupersedingLeader returns nil unless this process has called ReplaceSupersededFiles.
func (s *Store) GetSupersedingLeader() *recovery.SupersedingLeader { return s.supersededBy }

// ReopenSupersededFiles undoes ReplaceSupersededFiles, if the replica is still empty.
func (s *Store) ReopenSupersededFiles() error {
	s.supersededBy = nil
	return s.Reopen()
}

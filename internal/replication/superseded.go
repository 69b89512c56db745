package replication

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A replica of an older generation moves its files to pendingSupersededName, and starts empty. Until it has received
// data, those files may be the newest that exist, and a survey must see them. So they become current again if no running
// peer has a newer generation, and at every start of the process. Afterwards they get a name that is never read.

const (
	supersededPrefix      = "superseded-"
	pendingSupersededName = supersededPrefix + "pending"
)

// supersedingLeader is the leader for which this process has set the files of replacedGeneration aside.
type supersedingLeader struct {
	identity                       network.Identity
	generation, replacedGeneration Generation
}

func (s *store) replaceSupersededFiles(leader *supersedingLeader) error {
	_, last := s.log.GetBounds()
	s.logger.Warn("the group was rebuilt from another replica; setting this one's files aside and rejoining as a learner",
		"directory", s.getPath(pendingSupersededName), "group_id", leader.replacedGeneration.GroupID, "last_index", last.Index)
	s.metrics.rejoins.WithLabelValues("superseded").Inc()
	// If the files return, their state tells the history which of its segments belong to them.
	if err := s.state.flush(); err != nil && !isDamage(err) {
		return err
	}
	if err := errors.Join(s.closeFiles(), s.releaseSupersededFiles()); err != nil {
		return err
	}
	if err := s.renameDirectory(currentName, pendingSupersededName); err != nil {
		return err
	}
	s.supersededBy = leader
	return s.openAndLoad(maxCheckedFileSize)
}

func (s *store) renameDirectory(oldName, newName string) error {
	if err := s.directory.FS.Rename(s.getPath(oldName), s.getPath(newName)); err != nil {
		return fmt.Errorf("rename the replica's files: %w", err)
	}
	return s.directory.SyncDirectory(rootName)
}

// releaseSupersededFiles ends the pending state of files that the current ones have replaced.
func (s *store) releaseSupersededFiles() error {
	if !s.hasPendingSuperseded {
		return nil
	}
	s.hasPendingSuperseded = false
	if _, err := s.directory.FS.Stat(s.getPath(pendingSupersededName)); errors.Is(err, fs.ErrNotExist) {
		return nil // An operator has deleted them.
	}
	return s.renameDirectory(pendingSupersededName, fmt.Sprintf("%s%016x", supersededPrefix, newRandomID()))
}

// restoreSupersededFiles replaces an open, empty replica with the pending files, and leaves the store closed.
func (s *store) restoreSupersededFiles() error {
	s.logger.Warn("no newer generation has replaced the files that were set aside; using them again")
	if err := errors.Join(s.closeFiles(), s.directory.FS.RemoveAll(s.getPath(temporaryName))); err != nil {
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

// returnToSupersededFiles reports whether it has stopped an empty replica whose peers have lost the newer generation.
func (r *replica) returnToSupersededFiles() bool {
	s := r.group.store
	leader := s.supersededBy
	if leader == nil || r.last.Index > 0 {
		return false
	}
	isStatusDue := time.Since(r.startedAt) < peerTimeout && !r.peers.IsRunning(leader.identity) &&
		r.group.config.Mesh.IsConnected(leader.identity)
	isSuperseding := func(p *peertable.Peer) bool {
		return getPeerGeneration(p) == leader.generation || getPeerGeneration(p).Compare(leader.replacedGeneration) > 0
	}
	if isStatusDue || slices.ContainsFunc(r.peers.ListRunning(), isSuperseding) {
		return false
	}
	r.stop(&restartError{change: func() error {
		s.supersededBy = nil
		return s.reopenFiles(maxCheckedFileSize)
	}})
	return true
}

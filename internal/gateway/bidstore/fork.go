package bidstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Fork is the point at which the group was last rebuilt from one surviving replica. A replica that was
// ahead of the survivor holds other records under the later sequences than the rebuilt group does.
type Fork struct {
	// ID is 0 if the group was never rebuilt. It exceeds PreviousID, which is that of the fork before.
	ID, PreviousID uint64
	Sequence       uint64
	SettledThrough network.Round
}

// StartFork records that the group is rebuilt from the applied state, and returns the fork for the replicated state.
// lastRound is the last scheduled round, which orders this rebuild after any that the state does not know.
func (s *Store) StartFork(lastRound network.Round) Fork {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view := &s.view
	// The sequence tells two rebuilds from different survivors apart, if the schedule has not grown between them.
	id := max(view.Fork.ID+1, uint64(lastRound)<<16|uint64(uint16(view.Sequence)))
	view.Fork = Fork{id, view.Fork.ID, view.Sequence, view.SettledThrough}
	s.held.followFork(view.Fork)
	s.indexed.followFork(view.Fork)
	return view.Fork
}

// followFork limits the inventory to the records that it has in common with the history of fork.
func (n *Inventory) followFork(fork Fork) {
	switch {
	case fork.ID == 0 || fork.ID == n.ForkID:
	case fork.PreviousID == n.ForkID:
		n.ForkID, n.Sequence, n.SettledThrough = fork.ID, min(n.Sequence, fork.Sequence), min(n.SettledThrough, fork.SettledThrough)
	default:
		*n = Inventory{ForkID: fork.ID}
	}
}

// SetAsideDivergedRounds runs before the first write for the view of a rebuilt group. It moves away the rounds
// that were open at the fork, because this disk may have the only copy of some of their bids.
func (s *Store) SetAsideDivergedRounds(view View) error {
	fork := view.Fork
	if fork.ID == 0 {
		return nil
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	hasDiverged := s.held.ForkID < fork.ID && s.held.Sequence > fork.Sequence
	if hasDiverged {
		// This includes the rounds that neither history has changed since the fork, which the sequence would claim.
		moved := Inventory{}.FindMissing(view).Bids.Subtract(roundset.New(1, fork.SettledThrough))
		for _, inventory := range []*Inventory{&s.held, &s.synced} {
			inventory.followFork(fork)
			inventory.Missing.Bids = inventory.Missing.Bids.Union(moved)
		}
	}
	s.mutex.Unlock()
	if !hasDiverged {
		return nil
	}
	directory, name := s.directory, fmt.Sprintf("%s/superseded-%016x", rootName, rand.Uint64())
	s.log.Warn("this gateway has bids that the rebuilt group lacks; setting their rounds aside", "directory", directory.Join(name))
	rounds, err := s.listRounds()
	if err := errors.Join(err, directory.MakeDirectory(name), s.syncSegments(s.unsynced.listSegments(0), nil)); err != nil {
		return err
	}
	for _, round := range rounds {
		if source := GetBidsID(round).String(); round > fork.SettledThrough {
			err = errors.Join(err, directory.FS.Rename(directory.Join(source), directory.Join(name, path.Base(source))))
		}
	}
	return directory.RecordFailure(errors.Join(err, directory.SyncDirectory(name), directory.SyncDirectory(bidsDirectory)))
}

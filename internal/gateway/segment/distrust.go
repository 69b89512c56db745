package segment

import "errors"

// InvalidateUnfinalizedSegments makes the next Load take the archive and the unsettled rounds for missing, so that they are verified
// and indexed again. A settled round was due, and another history of this generation has at most a prefix of its bids.
func (s *Store) InvalidateUnfinalizedSegments() error {
	if err := s.invalidateInventories(); err != nil {
		return err
	}
	return errors.Join(s.Sync(), s.flushIDs())
}

func (s *Store) invalidateInventories() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	for _, inventory := range []*Inventory{&s.held, &s.indexed} {
		// Sequence 0 would make QuarantineDivergedRounds take the inventory for a lost one.
		inventory.Sequence = min(inventory.Sequence, 1)
	}
	forkID := s.held.ForkID
	s.mutex.Unlock()
	// The point at which the histories part is unknown.
	return s.recordDivergence(forkID, 0, func(ID) bool { return true })
}

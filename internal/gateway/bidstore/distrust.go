package bidstore

import "errors"

// DistrustRecentRecords makes the next Load take the archive and the unsettled rounds for missing, so that they are verified
// and indexed again. A settled round was due, and another history of this generation has at most a prefix of its bids.
func (s *Store) DistrustRecentRecords() error {
	s.mutex.Lock()
	for _, inventory := range []*Inventory{&s.held, &s.indexed} {
		// Sequence 0 would make QuarantineDivergedRounds take the inventory for a lost one.
		inventory.Sequence = min(inventory.Sequence, 1)
	}
	s.mutex.Unlock()
	return errors.Join(s.Sync(), s.flushIDs())
}

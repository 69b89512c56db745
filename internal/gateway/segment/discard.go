package segment

import (
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
)

// Discard makes segments that no gateway holds read as empty. Without that, the ID index would stay
// incomplete and no bid could be admitted. It returns the segments whose extents have left the view,
// and the settled rounds that it has added to View.Discarded.
func (s *Store) Discard(lost Rounds) (dropped []ID, settled roundset.Set, err error) {
	// The next append to a dropped segment is at offset 0, which a buffer with data cannot continue.
	if err := s.buffers.writeTails(0); err != nil {
		return nil, nil, err
	}
	if err := s.supersedeUnsettledRounds(lost.Bids); err != nil {
		return nil, nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range s.view.Extents {
		if lost.Contains(id) {
			dropped = append(dropped, id)
			delete(s.view.Extents, id)
		}
	}
	// A lost archive segment takes the extents of its settled rounds with it.
	settled = lost.Bids.Union(lost.Archive).Intersect(roundset.New(1, s.view.SettledThrough))
	s.view.Discarded, s.view.Incomplete = s.view.Discarded.Union(settled), s.view.Incomplete.Union(lost.Bids)
	s.version++
	s.index.invalidateLookups()
	s.tables.clear()
	s.missingChanged.Notify()
	return dropped, settled, nil
}

// supersedeUnsettledRounds keeps a salvage from taking the bytes and ID index entries that a discarded round leaves for its bids.
func (s *Store) supersedeUnsettledRounds(discarded roundset.Set) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	unsettled := setkey.SelectRounds(discarded).Subtract(roundset.New(1, s.getSegmentView(ID{}).SettledThrough))
	if len(unsettled) == 0 {
		return nil
	}
	next := s.divergence.get()
	next.segments.Bids = next.segments.Bids.Union(unsettled)
	return s.divergence.save(next)
}

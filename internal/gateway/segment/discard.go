package segment

import "github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"

// Discard makes segments that no gateway holds read as empty. Without that, the ID index would stay
// incomplete and no bid could be admitted. It returns the segments whose extents have left the view,
// and the settled rounds that it has added to View.Discarded.
func (s *Store) Discard(lost Rounds) (dropped []ID, settled roundset.Set, err error) {
	// The next append to a dropped segment is at offset 0, which a buffer with data cannot continue.
	if err := s.buffers.writeTails(0); err != nil {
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
	s.view.Discarded = s.view.Discarded.Union(settled)
	s.version++
	s.index.invalidateLookups()
	s.tables.clear()
	s.missingChanged.Notify()
	return dropped, settled, nil
}

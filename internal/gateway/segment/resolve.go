package segment

// ResolveArchive returns a view that names the extents of the rounds that are settled in an archive
// segment of view. Prefetch of those rounds then does not read that segment once for each.
func (s *Store) ResolveArchive(view View, id ID) (View, error) {
	extents, err := s.readSettledExtents(id, view.Extents[id])
	return View{ExpiredThrough: view.ExpiredThrough, Extents: extents}, err
}

package bidstore

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// FindSubstitutedAnchors returns the rounds whose anchor a substitute in a segment of GetSalvagedRounds may have replaced.
func (s *Store) FindSubstitutedAnchors(ctx context.Context) (rounds roundset.Set, err error) {
	for id := range (Rounds{Archive: s.GetSalvagedRounds()}).All() {
		err := s.readSegment(ctx, id, func(_ *segmentReader, loaded *table) error {
			rounds = rounds.Union(loaded.findSubstitutedAnchors().IntersectRange(id.GetRounds()))
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return rounds, nil
}

// findSubstitutedAnchors relies on anchors being stored in the order of their rounds. The lost ones then
// adjoin the intact anchors around a run of substitutes, whose size limits their number.
func (t *table) findSubstitutedAnchors() (rounds roundset.Set) {
	var previous network.Round
	var anchorSize, substitutedSize uint64
	for index, found := range t.labels {
		size := t.ends[index] - t.getOffset(uint64(index))
		switch found.recordType {
		case recordSubstitute:
			substitutedSize += size
		case RecordAnchor:
			if count := network.Round(substitutedSize / size); count > 0 {
				adjoining := roundset.New(found.round-min(count, found.round), found.round)
				if previous > 0 {
					adjoining = adjoining.Union(roundset.New(previous, previous+count))
				}
				rounds = rounds.Union(adjoining.Intersect(roundset.New(previous+1, found.round-1)))
			}
			previous, anchorSize, substitutedSize = max(previous, found.round), size, 0
		}
	}
	if previous > 0 {
		rounds = rounds.Union(roundset.New(previous+1, previous+network.Round(substitutedSize/anchorSize)))
	}
	return rounds
}

package bidstore

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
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

// substitutedRun describes the substitutes between two intact anchors.
type substitutedRun struct {
	size uint64
	// highestRound is the highest round of any record up to the first intact one behind the substitutes.
	highestRound network.Round
}

// findSubstitutedAnchors may also return rounds whose anchor is intact.
func (t *table) findSubstitutedAnchors() (rounds roundset.Set) {
	var previous, highest network.Round
	var anchorSize uint64
	var run substitutedRun
	for index, found := range t.labels {
		size, isSubstitute := t.ends[index]-t.getOffset(uint64(index)), found.recordType == recordSubstitute
		if highest = max(highest, found.round); isSubstitute || index > 0 && t.labels[index-1].recordType == recordSubstitute {
			run.highestRound = highest
		}
		switch {
		case isSubstitute && (found.round == 0 || size != settlementRecordSize):
			run.size += size
		case found.recordType == RecordAnchor:
			anchorSize = size
			rounds = rounds.Union(run.findLostAnchors(previous, found.round, anchorSize))
			previous, run = max(previous, found.round), substitutedRun{}
		}
	}
	if previous == 0 && run.size >= computeAnchorSize(1) {
		// The run may also have held every record of later rounds. No anchor is smaller than a settlement.
		return roundset.New(1, run.highestRound+network.Round(run.size/settlementRecordSize))
	} else if previous > 0 {
		rounds = rounds.Union(run.findLostAnchors(previous, roundset.MaxRound, anchorSize))
	}
	return rounds
}

// findLostAnchors takes the rounds of the intact anchors around the run. Anchors are usually stored in order, so the lost
// ones adjoin those. Unless that explains the run's size exactly, it may also have held a late anchor of any earlier round.
func (r substitutedRun) findLostAnchors(previous, next network.Round, anchorSize uint64) roundset.Set {
	if r.size < computeAnchorSize(1) {
		return nil
	}
	count := network.Round(max(1, r.size/anchorSize))
	adjoining := roundset.New(next-min(count, next), next)
	if next == roundset.MaxRound {
		adjoining = nil
	}
	if previous > 0 {
		adjoining = adjoining.Union(roundset.New(previous, previous+count))
	}
	adjoining = adjoining.Intersect(roundset.New(previous+1, next-1))
	if previous > 0 && adjoining.Count() >= uint64(count) && r.size == uint64(count)*anchorSize {
		return adjoining
	}
	return adjoining.Union(roundset.New(1, r.highestRound))
}

func computeAnchorSize(signatureCount int) uint64 {
	return uint64(recordHeaderSize + labelSize + len(proof.EncodeAnchor(&proof.Anchor{Signatures: make([]network.Vote, signatureCount)})))
}

package salvage

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// A round's file does not show where the round ends. It may have been cut between two records, or continue with the bids of a
// superseded history. So a salvage accepts the bids that it finds, or their absence, only with evidence from outside the file.

// roundEvidence is what can verify the rounds whose settlements may have been in the gaps of one archive segment.
type roundEvidence struct {
	anchoredSets map[network.Round]proof.BidSet
	// gapContents holds the distinct bytes that the copies have in the gaps. A damaged settlement may still have one of its hashes.
	gapContents [][]byte
	// earlierEmpty holds the rounds that another salvage has verified as empty.
	earlierEmpty roundset.Set
	index        segment.IndexEvidence
}

// measurement describes the bids that were found for a round.
type measurement struct {
	extent  segment.Extent
	hashes  []network.Hash
	keys    []idindex.Key
	offsets []uint64
	// isEnd is true if no copy has a byte beyond extent.
	isEnd bool
}

// collectEvidence takes the merged segment archive, and the rounds of its gaps.
func collectEvidence(
	ctx context.Context, store *segment.Store, id segment.ID, archive []byte, gaps []gap, copies []segment.Copy, rounds roundset.Set,
) (_ *roundEvidence, err error) {
	e := &roundEvidence{anchoredSets: listAnchoredSets(archive, id)}
	unanchored := rounds.Subtract(roundset.CollectRounds(slices.Collect(maps.Keys(e.anchoredSets))))
	if e.index, err = store.CollectIndexEvidence(ctx, unanchored); err != nil {
		return nil, err
	}
	for _, source := range copies {
		contents := make([][]byte, len(gaps))
		for i, lost := range gaps {
			if contents[i], err = segment.ReadRawRange(ctx, source.Read, id, lost.offset, lost.size); err != nil {
				return nil, err
			}
		}
		e.earlierEmpty = e.earlierEmpty.Union(findEarlierEmptyRounds(id, gaps, contents, rounds))
		e.gapContents = append(e.gapContents, contents...)
	}
	slices.SortFunc(e.gapContents, bytes.Compare)
	e.gapContents = slices.CompactFunc(e.gapContents, bytes.Equal)
	return e, nil
}

// measureRounds adds to extents those of rounds whose bids in copies it can verify, and returns those that it can verify as empty.
// extents holds what earlier salvages have verified. One that contradicts an anchor is removed.
func (e *roundEvidence) measureRounds(
	ctx context.Context, view segment.View, copies []segment.Copy, rounds roundset.Set, extents map[network.Round]segment.Extent,
) (roundset.Set, error) {
	var empty []network.Round
	for id := range (segment.Rounds{Bids: rounds.Subtract(view.Discarded)}).All() {
		set, isAnchored := e.anchoredSets[id.Round]
		if count := extents[id.Round].Count; count > 0 && (!isAnchored || count == set.BidCount) {
			continue
		}
		delete(extents, id.Round)
		// A marked round may have been discarded before its settlement, which leaves its bytes and its ID index entries.
		if !isAnchored && view.Incomplete.Contains(id.Round) && e.earlierEmpty.Contains(id.Round) {
			empty = append(empty, id.Round)
			continue
		}
		maxCount := uint64(math.MaxUint64)
		if isAnchored {
			maxCount = set.BidCount
		}
		found, err := measureSegment(ctx, orderSources(copies, view, id, isAnchored), id, maxCount)
		if err != nil {
			return nil, err
		}
		switch isVerified, err := e.verifyRound(id.Round, found); {
		case err != nil:
			return nil, err
		case isVerified && found.extent.Count == 0:
			empty = append(empty, id.Round)
		case isVerified:
			extents[id.Round] = found.extent
		}
	}
	return roundset.CollectRounds(empty), nil
}

// orderSources puts the copies that claim id first, because the others are more likely to have wrong records.
// The other copies of another generation count only for an anchored round.
func orderSources(copies []segment.Copy, view segment.View, id segment.ID, isAnchored bool) []segment.Copy {
	var claiming, others []segment.Copy
	for _, source := range copies {
		if !source.Inventory.FindMissing(view).Contains(id) {
			claiming = append(claiming, source)
		} else if isAnchored || source.Inventory.ForkID == view.Fork.ID {
			others = append(others, source)
		}
	}
	return append(claiming, others...)
}

// verifyRound reports whether found is exactly what the log has committed for round.
func (e *roundEvidence) verifyRound(round network.Round, found measurement) (bool, error) {
	set := proof.ComputeBidSet(round, found.hashes)
	switch anchored, isAnchored := e.anchoredSets[round]; {
	case isAnchored:
		return set == anchored, nil
	case set.BidCount == 0:
		return found.isEnd && !e.index.HasBid(round) && (e.index.CoversRound(round) || e.earlierEmpty.Contains(round)), nil
	case e.hasCommittedHash(found.extent.RunningHash) || e.hasCommittedHash(set.OrderHash):
		return true, nil
	}
	return e.index.VerifyBids(round, found.keys, found.offsets)
}

func (e *roundEvidence) hasCommittedHash(hash network.Hash) bool {
	return slices.ContainsFunc(e.gapContents, func(contents []byte) bool { return bytes.Contains(contents, hash[:]) })
}

// findEarlierEmptyRounds returns those of rounds that are empty for a copy whose substitutes fill all gaps. contents holds its bytes of each.
// Its gateway may have had a better ID index, or the rounds may have expired since.
func findEarlierEmptyRounds(id segment.ID, gaps []gap, contents [][]byte, rounds roundset.Set) roundset.Set {
	extents := map[segment.ID]segment.Extent{}
	for i, lost := range gaps {
		// An original record has become readable since the merge, and may be a settlement.
		if segment.MeasureIntactPrefix(id, lost.offset, contents[i]) < len(contents[i]) || segment.HasOriginalRecord(id, lost.offset, contents[i]) {
			return nil
		}
		for _, payload := range segment.IterateIntactRecords(id, lost.offset, contents[i]) {
			segment.AddSubstitutedExtents(extents, payload)
		}
	}
	for occupied := range extents {
		rounds = rounds.Subtract(roundset.Set{occupied.GetRounds()})
	}
	return rounds
}

// listAnchoredSets returns the bid sets of the intact anchors in archive.
func listAnchoredSets(archive []byte, id segment.ID) map[network.Round]proof.BidSet {
	sets := map[network.Round]proof.BidSet{}
	for _, payload := range segment.IterateIntactRecords(id, 0, archive) {
		if segment.ParseLabel(payload).Type != segment.RecordAnchor {
			continue
		}
		if anchor, err := proof.ParseAnchor(payload[segment.LabelSize:]); err == nil {
			sets[anchor.Round] = anchor.BidSet
		}
	}
	return sets
}

// measureSegment reads up to maxCount records of a round, for as long as copies have the next one.
func measureSegment(ctx context.Context, copies []segment.Copy, id segment.ID, maxCount uint64) (found measurement, err error) {
	for found.extent.Count < maxCount {
		var records []byte
		if records, found.isEnd, err = segment.ReadBestRecords(ctx, copies, id, found.extent.Size); err != nil || len(records) == 0 {
			break
		}
		for _, payload := range segment.IterateIntactRecords(id, found.extent.Size, records) {
			var stored segment.Bid
			if found.extent.Count == maxCount || stored.ParsePayload(payload) != nil {
				return found, nil
			}
			found.offsets = append(found.offsets, found.extent.Size)
			found.keys = append(found.keys, idindex.ComputeKey(stored.Trader, stored.ID))
			found.hashes = append(found.hashes, found.extent.AddRecord(id.Kind, payload))
		}
	}
	return found, err
}

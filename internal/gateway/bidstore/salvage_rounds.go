package bidstore

import (
	"context"
	"maps"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// measureRounds adds to extents those of rounds whose bids the copies hold in full. archive is their archive segment.
//
// A file that was cut between two records looks whole. So an anchored round must match its anchor. Any other ends
// where the longest file ends, of the gateways that claim it, and this gateway's ID index must know of no later bid.
// Likewise a round is empty if none of those gateways has a file, and the index has no bid although it covers the round.
// For the rounds in earlierEmpty, another salvage has shown that coverage.
// empty also holds the rounds whose anchor has no bids, so that they do not widen a substitute's range of unknown rounds.
func (s *Store) measureRounds(
	ctx context.Context, view View, copies []Copy, archive []byte, rounds, earlierEmpty roundset.Set, extents map[network.Round]Extent,
) (empty roundset.Set, err error) {
	anchored, unanchored := listAnchoredSets(archive, GetArchiveID(max(rounds.GetHighest(), 1))), map[network.Round]Extent{}
	for id := range (Rounds{Bids: rounds.Subtract(view.Discarded)}).All() {
		set, isAnchored := anchored[id.Round]
		if extents[id.Round].Count > 0 {
			continue
		}
		if isAnchored && set.BidCount == 0 {
			empty = empty.Union(roundset.New(id.Round, id.Round))
			continue
		}
		sources := slices.DeleteFunc(slices.Clone(copies), func(source Copy) bool {
			return !isAnchored && source.Inventory.FindMissing(view).Contains(id)
		})
		extent, hashes, isEnd, err := measureSegment(ctx, sources, id, set.BidCount)
		switch {
		case err != nil:
			return nil, err
		case isAnchored && proof.ComputeBidSet(id.Round, hashes) == set:
			extents[id.Round] = extent
		case !isAnchored && isEnd:
			unanchored[id.Round] = extent
		}
	}
	if len(unanchored) == 0 {
		return empty, nil
	}
	covered := s.getIndexedRounds()
	lastOffsets, err := s.ids.FindLastOffsets(ctx, roundset.CollectRounds(slices.Collect(maps.Keys(unanchored))))
	covered = covered.Intersect(s.getIndexedRounds()).Union(earlierEmpty)
	for round, extent := range unanchored {
		if lastOffset, hasBid := lastOffsets[round]; lastOffset < extent.Size {
			extents[round] = extent
		} else if !hasBid && covered.Contains(round) {
			empty = empty.Union(roundset.New(round, round))
		}
	}
	return empty, err
}

// getIndexedRounds returns the settled rounds of which the ID index has every bid.
func (s *Store) getIndexedRounds() roundset.Set {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ids.HasDamage() {
		return nil
	}
	return roundset.New(max(s.view.ExpiredThrough, s.knownExpiredThrough)+1, s.indexed.SettledThrough).Subtract(s.indexed.Missing.Bids)
}

// findEarlierEmptyRounds returns those of rounds that are empty for a copy whose substitutes fill all gaps.
// Its gateway may have had a better ID index, or the rounds may have expired since.
func findEarlierEmptyRounds(ctx context.Context, id SegmentID, copies []Copy, gaps []gap, rounds roundset.Set) (empty roundset.Set, err error) {
	for _, source := range copies {
		candidates, extents := rounds, map[SegmentID]Extent{}
		for _, lost := range gaps {
			part, err := readRawRange(ctx, source.Read, id, lost.offset, lost.size)
			if err != nil {
				return nil, err
			}
			if measureIntactPrefix(id, lost.offset, part) < len(part) {
				candidates = nil
				break
			}
			for _, payload := range iterateIntactRecords(id, lost.offset, part) {
				addSubstitutedExtents(extents, payload)
			}
		}
		for occupied := range extents {
			candidates = candidates.Subtract(roundset.Set{occupied.GetRounds()})
		}
		empty = empty.Union(candidates)
	}
	return empty, nil
}

// listAnchoredSets returns the bid sets of the intact anchors in archive.
func listAnchoredSets(archive []byte, id SegmentID) map[network.Round]proof.BidSet {
	sets := map[network.Round]proof.BidSet{}
	for _, payload := range iterateIntactRecords(id, 0, archive) {
		if parseLabel(payload).recordType != RecordAnchor {
			continue
		}
		if anchor, err := proof.ParseAnchor(payload[labelSize:]); err == nil {
			sets[anchor.Round] = anchor.BidSet
		}
	}
	return sets
}

// measureSegment reads a round's records for as long as copies have the next one, or up to maxCount unless that is 0.
// isEnd reports whether no copy has a byte beyond them.
func measureSegment(ctx context.Context, copies []Copy, id SegmentID, maxCount uint64,
) (extent Extent, hashes []network.Hash, isEnd bool, err error) {
	for {
		records, isEnd, err := readBestRecords(ctx, copies, id, extent.Size)
		if err != nil || len(records) == 0 {
			return extent, hashes, isEnd, err
		}
		for _, payload := range iterateIntactRecords(id, extent.Size, records) {
			hashes = append(hashes, hashPayload(id.Kind, payload))
			if extent.addRecord(len(payload), hashes[extent.Count]); extent.Count == maxCount {
				return extent, hashes, false, nil
			}
		}
	}
}

package bidstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// A substitute has no room for its round's bid set, which must outlast the bids. So each gateway keeps that set in a file
// of its own. It computes the set while the round is retained, and otherwise copies a peer's.

// keptSetsDirectory holds one file for each round whose settlement a salvage has replaced.
const keptSetsDirectory = rootName + "/bid-sets"

// keptSet is valid for the bids that have RunningHash. A recovery or a later salvage can give the round others.
type keptSet struct {
	RunningHash network.Hash
	Set         proof.BidSet
}

// KeptSetReader returns the result of ReadKeptSet at some gateway.
type KeptSetReader = func(ctx context.Context, round network.Round) ([]byte, error)

func getKeptSetName(round network.Round) string {
	return fmt.Sprintf("%s/%012d", keptSetsDirectory, round)
}

// ReadKeptSet returns the encoded bid set that KeepBidSets has stored for round.
func (s *Store) ReadKeptSet(_ context.Context, round network.Round) ([]byte, error) {
	return s.directory.ReadFile(getKeptSetName(round))
}

// findKeptSet returns the first set of readers that describes the bids of extent.
// Without one it fails with datadir.ErrNotFound, unless a read has failed.
func findKeptSet(ctx context.Context, round network.Round, extent Extent, readers ...KeptSetReader) (proof.BidSet, error) {
	failure := datadir.ErrNotFound
	for _, read := range readers {
		var kept keptSet
		data, err := read(ctx, round)
		if err == nil {
			_, err = binary.Decode(data, binary.BigEndian, &kept)
		}
		if err == nil && kept.RunningHash == extent.RunningHash && kept.Set.Round == round {
			return kept.Set, nil
		} else if err != nil && !errors.Is(err, datadir.ErrNotFound) {
			failure = err
		}
	}
	return proof.BidSet{}, failure
}

// KeepBidSets stores the bid sets of the rounds whose settlements are substituted in the archive segment id.
func (s *Store) KeepBidSets(ctx context.Context, id SegmentID, peers []KeptSetReader) error {
	var substituted map[SegmentID]Extent
	failure := s.readSegment(ctx, id, func(_ *segmentReader, loaded *table) error {
		substituted = loaded.substituted
		return nil
	})
	for bidsID, extent := range substituted {
		if _, err := findKeptSet(ctx, bidsID.Round, extent, s.ReadKeptSet); err != nil && extent != unknownExtent {
			failure = errors.Join(failure, s.keepBidSet(ctx, bidsID.Round, extent, peers))
		}
	}
	return failure
}

func (s *Store) keepBidSet(ctx context.Context, round network.Round, extent Extent, peers []KeptSetReader) error {
	set, err := findKeptSet(ctx, round, extent, peers...)
	if err != nil {
		err := s.readSegment(ctx, GetBidsID(round), func(_ *segmentReader, loaded *table) error {
			set, extent = proof.ComputeBidSet(round, loaded.hashes), loaded.extent
			return nil
		})
		if err != nil || extent.Count == 0 { // The latter round is discarded.
			return err
		}
	}
	data, err := binary.Append(nil, binary.BigEndian, keptSet{extent.RunningHash, set})
	if err != nil {
		return err
	}
	if s.directory.IsFull() {
		return fmt.Errorf("keep the bid set of round %d: the disk is full", round)
	}
	return s.directory.WriteFile(getKeptSetName(round), data)
}

package segment

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// A substitute has no room for its round's bid set, which must outlast the bids. So each gateway keeps that set in a file
// of its own. It computes the set while the round is retained, and otherwise copies a peer's.

// salvagedBidSetsDirectory holds one file for each round whose settlement a salvage has replaced.
const salvagedBidSetsDirectory = "bid-sets"

// salvagedBidSet is valid for the bids that have RunningHash. A recovery or a later salvage can give the round others.
type salvagedBidSet struct {
	RunningHash network.Hash
	Set         proof.BidSet
}

// SalvagedBidSetReader returns the result of ReadSalvagedBidSet at some gateway.
type SalvagedBidSetReader = func(ctx context.Context, round network.Round) ([]byte, error)

func (f *fileSet) getSalvagedBidSetName(round network.Round) string {
	return path.Join(f.getName(salvagedBidSetsDirectory), formatRound(round))
}

// ReadSalvagedBidSet returns the encoded bid set that SaveSalvagedBidSets has stored for round.
func (s *Store) ReadSalvagedBidSet(_ context.Context, round network.Round) ([]byte, error) {
	return s.directory.ReadFile(s.files.getSalvagedBidSetName(round))
}

// findSalvagedBidSet returns the first set of readers that describes the bids of extent.
// Without one it fails with datadir.ErrNotFound, unless a read has failed.
func findSalvagedBidSet(ctx context.Context, round network.Round, extent Extent, readers ...SalvagedBidSetReader) (proof.BidSet, error) {
	failure := datadir.ErrNotFound
	for _, read := range readers {
		var kept salvagedBidSet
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

// SaveSalvagedBidSets stores the bid sets of the rounds whose settlements are substituted in the archive segment id.
func (s *Store) SaveSalvagedBidSets(ctx context.Context, id ID, peers []SalvagedBidSetReader) error {
	var substituted map[ID]Extent
	failure := s.readSegment(ctx, id, func(_ *segmentReader, loaded *table) error {
		substituted = loaded.substituted
		return nil
	})
	for bidsID, extent := range substituted {
		if _, err := findSalvagedBidSet(ctx, bidsID.Round, extent, s.ReadSalvagedBidSet); err != nil && extent != unknownExtent {
			failure = errors.Join(failure, s.saveSalvagedBidSet(ctx, bidsID.Round, extent, peers))
		}
	}
	return failure
}

func (s *Store) saveSalvagedBidSet(ctx context.Context, round network.Round, extent Extent, peers []SalvagedBidSetReader) error {
	set, err := findSalvagedBidSet(ctx, round, extent, peers...)
	if err != nil {
		err := s.readSegment(ctx, GetBidsID(round), func(_ *segmentReader, loaded *table) error {
			set, extent = proof.ComputeBidSet(round, loaded.hashes), loaded.extent
			return nil
		})
		if err != nil || extent.Count == 0 { // The latter round is discarded.
			return err
		}
	}
	data, err := binary.Append(nil, binary.BigEndian, salvagedBidSet{extent.RunningHash, set})
	if err != nil {
		return err
	}
	if s.directory.IsFull() {
		return fmt.Errorf("keep the bid set of round %d: the disk is full", round)
	}
	return s.directory.WriteFile(s.files.getSalvagedBidSetName(round), data)
}

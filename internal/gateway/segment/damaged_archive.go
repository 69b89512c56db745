package segment

import (
	"context"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// DamagedArchive is this disk's input to the salvage of an archive segment.
type DamagedArchive struct {
	ID ID
	// View is the applied one, without its extents, and Extent is that of ID in it.
	View   View
	Extent Extent
	// Data has Extent.Size bytes, with zeros for holes and for records that may be of a superseded history.
	Data []byte
	// HasUnverifiedRecords is true if Data omits intact records for the latter reason.
	HasUnverifiedRecords bool
	// Copies reads this disk, and the files that it has replaced because of a read error.
	Copies []Copy

	storeVersion, indexVersion uint64
}

// ReadDamagedArchive starts a salvage, which ReplaceArchive ends.
func (s *Store) ReadDamagedArchive(ctx context.Context, id ID) (*DamagedArchive, error) {
	view, held := s.getSegmentView(id), s.getHeldInventory()
	archive := &DamagedArchive{
		ID: id, View: view.View, Extent: view.extent, storeVersion: view.version, indexVersion: s.index.getVersion(),
		Copies: append([]Copy{{Inventory: held, Read: s.ReadRaw, ReadStrictly: s.ReadRawStrictly}}, s.listOriginalCopies(id, held)...),
	}
	currentSize, err := s.measureCurrentSize(ctx, id)
	if err == nil {
		archive.Data, err = ReadRawRange(ctx, s.readAllBytes, id, 0, view.extent.Size)
	}
	if err == nil && currentSize < view.extent.Size {
		archive.HasUnverifiedRecords = HasOriginalRecord(id, currentSize, archive.Data[currentSize:])
		clear(archive.Data[currentSize:])
	}
	return archive, err
}

// ReplaceArchive writes archive.Data, which the salvage has made match the running hash. The segment is then readable after Repair.
// The rounds that the salvage could not verify become missing.
func (s *Store) ReplaceArchive(archive *DamagedArchive) error {
	id := archive.ID
	if s.getSegmentView(id).version != archive.storeVersion || s.index.getVersion() != archive.indexVersion {
		return fmt.Errorf("salvage %s: another state was loaded meanwhile", id)
	}
	if err := s.writeRepaired(id, 0, archive.Data); err != nil {
		return err
	}
	settled, err := s.readSettledExtents(id, archive.Extent)
	for bidsID, extent := range settled {
		if extent == unknownExtent && !archive.View.Discarded.Contains(bidsID.Round) {
			_ = s.markDamaged(bidsID, fmt.Errorf("the settlement of round %d may be lost", bidsID.Round)) // It may have expired.
		}
	}
	return err
}

// listOriginalCopies returns the originals of id as sources of a salvage, unless they may be of a superseded history.
func (s *Store) listOriginalCopies(id ID, inventory Inventory) (copies []Copy) {
	if s.divergence.get().segments.Contains(id) {
		return nil
	}
	for _, name := range s.files.originals.list(id) {
		read := func(_ context.Context, requested ID, offset uint64, maxBytes int) ([]byte, error) {
			if requested != id {
				return nil, nil
			}
			return s.files.readOriginal(name, offset, maxBytes), nil
		}
		copies = append(copies, Copy{Inventory: inventory, Read: read, ReadStrictly: read})
	}
	return copies
}

// IndexEvidence is what the ID index says about rounds whose settlements may be lost.
type IndexEvidence struct {
	ids         *idindex.Index
	lastOffsets map[network.Round]uint64
	// The index has every bid of the rounds in indexed. For those in superseded it may also have other bids.
	indexed, superseded roundset.Set
}

// CollectIndexEvidence reads the parts of the ID index that cover rounds.
func (s *Store) CollectIndexEvidence(ctx context.Context, rounds roundset.Set) (IndexEvidence, error) {
	indexed := s.index.getIndexedRounds()
	lastOffsets, err := s.index.ids.FindLastOffsets(ctx, rounds)
	// The scan may have found the index damaged.
	return IndexEvidence{s.index.ids, lastOffsets, indexed.Intersect(s.index.getIndexedRounds()), s.divergence.get().segments.Bids}, err
}

// CoversRound reports whether the index has every bid of round.
func (e IndexEvidence) CoversRound(round network.Round) bool { return e.indexed.Contains(round) }

// HasBid reports whether the index has any bid of round.
func (e IndexEvidence) HasBid(round network.Round) bool {
	_, hasBid := e.lastOffsets[round]
	return hasBid
}

// VerifyBids reports whether round has exactly the bids with keys at offsets, of which there must be at least one.
func (e IndexEvidence) VerifyBids(round network.Round, keys []idindex.Key, offsets []uint64) (bool, error) {
	if !e.CoversRound(round) || e.superseded.Contains(round) || e.lastOffsets[round] != offsets[len(offsets)-1] {
		return false, nil
	}
	for i, key := range keys {
		if locations, err := e.ids.Find(key); err != nil || !slices.Contains(locations, idindex.Location{Round: round, Offset: offsets[i]}) {
			return false, err
		}
	}
	return true, nil
}

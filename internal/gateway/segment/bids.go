package segment

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ReadBids reads through a gap of this size between two bids, which is cheaper than another system call.
const maxGapSize = 8 << 10

// Bid is a stored bid. It and its bytes are valid only during the call that receives it.
type Bid struct {
	bid.Sealed
	// Index is the bid's position in its round's commit order.
	Index uint64
	Hash  network.Hash
	// Coordinate is the second half of the decoded U.
	Coordinate []byte
	// ReceivedAt is the clock of the gateway that admitted the bid, at its arrival. It is zero if the log has no such time.
	ReceivedAt time.Time
}

// ParsePayload sets the fields that a record holds, which are all but Index and Hash.
func (b *Bid) ParsePayload(payload []byte) error {
	if len(payload) < coordinateSize {
		return fmt.Errorf("bid record has %d bytes, expected more than %d", len(payload), coordinateSize)
	}
	receiptTime, encoded := splitBidPayload(payload)
	sealed, err := bid.Parse(encoded)
	if err != nil {
		return err
	}
	b.Sealed, b.Coordinate, b.ReceivedAt = *sealed, payload[:coordinateSize], time.Time{}
	if len(receiptTime) > 0 {
		b.ReceivedAt = time.Unix(0, int64(binary.BigEndian.Uint64(receiptTime)&^receiptTimeFlag))
	}
	return nil
}

// getRecordSize returns the size of the bid's record, with its header.
func (b *Bid) getRecordSize() uint64 {
	size := RecordHeaderSize + coordinateSize + len(b.Bytes())
	if !b.ReceivedAt.IsZero() {
		size += receiptTimeSize
	}
	return uint64(size)
}

// scanBids visits the bids from index first to end, exclusive, until visit returns false.
func (r *segmentReader) scanBids(loaded *table, first, end uint64, visit func(*Bid) bool) error {
	var parseErr error
	stored := Bid{Index: first}
	err := r.scan(loaded.getOffset(first), loaded.getOffset(end), func(_ uint64, payload []byte) bool {
		stored.Hash, parseErr = loaded.hashes[stored.Index], stored.ParsePayload(payload)
		wantsMore := parseErr == nil && visit(&stored)
		stored.Index++
		return wantsMore
	})
	return cmp.Or(err, parseErr)
}

// ReadRoundSize returns the number of bids in round and their sealed size, whether or not this disk holds them.
// The size includes any receipt times, but never exceeds that of as many largest bids, which clients check.
func (s *Store) ReadRoundSize(ctx context.Context, round network.Round) (bidCount, byteCount uint64, err error) {
	extent, err := s.findExtent(ctx, GetBidsID(round))
	return extent.Count, min(extent.Size-extent.Count*uint64(RecordHeaderSize+coordinateSize), extent.Count*uint64(bid.MaxSealedSize)), err
}

// ReadBidHashes returns the hashes of the bids of round from firstIndex on. The caller must not modify them.
func (s *Store) ReadBidHashes(ctx context.Context, round network.Round, firstIndex uint64) ([]network.Hash, error) {
	var hashes []network.Hash
	err := s.readSegment(ctx, GetBidsID(round), func(_ *segmentReader, loaded *table) error {
		hashes = slices.Clip(loaded.hashes[min(firstIndex, loaded.extent.Count):])
		return nil
	})
	return hashes, err
}

// ScanBids visits the bids of round from firstIndex on, until visit returns false.
func (s *Store) ScanBids(ctx context.Context, round network.Round, firstIndex uint64, visit func(*Bid) bool) error {
	return s.readSegment(ctx, GetBidsID(round), func(reader *segmentReader, loaded *table) error {
		count := loaded.extent.Count
		return reader.scanBids(loaded, min(firstIndex, count), count, func(stored *Bid) bool {
			firstIndex++ // A retry after a repair continues here.
			return visit(stored)
		})
	})
}

// ReadBids visits the bids of round at indexes, which must ascend.
func (s *Store) ReadBids(ctx context.Context, round network.Round, indexes []uint64, visit func(*Bid)) error {
	return s.readSegment(ctx, GetBidsID(round), func(reader *segmentReader, loaded *table) error {
		if len(indexes) > 0 && (!slices.IsSorted(indexes) || indexes[len(indexes)-1] >= loaded.extent.Count) {
			return fmt.Errorf("read round %d: indexes up to %d must ascend and be below the bid count %d",
				round, slices.Max(indexes), loaded.extent.Count)
		}
		for len(indexes) > 0 {
			count := 1
			for count < len(indexes) && loaded.getOffset(indexes[count]) <= loaded.ends[indexes[count-1]]+maxGapSize {
				count++
			}
			err := reader.scanBids(loaded, indexes[0], indexes[count-1]+1, func(stored *Bid) bool {
				for ; len(indexes) > 0 && indexes[0] == stored.Index; indexes = indexes[1:] {
					visit(stored)
				}
				return true
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// Header describes a stored bid without its ciphertext.
type Header struct {
	// Index is the bid's position in its round's log order.
	Index         uint64
	Trader        network.Identity
	ID            bid.ID
	Hash          network.Hash
	Encapsulation network.G1
	Point         bid.Point
	// Size is the length of the sealed bid.
	Size uint32
}

package segment

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// RecordType says what an archive record holds.
type RecordType uint8

// The types of archive record. The store interprets only its own.
const (
	RecordSettlement RecordType = iota + 1
	RecordAttestations
	RecordAnchor
	RecordSubstitute
	RecordDenials
)

const (
	LabelSize = 8 + 1
	// MaxArchiveDataSize bounds the data of one archive record.
	MaxArchiveDataSize = MaxPayloadSize - LabelSize
)

// Label starts the payload of an archive record.
type Label struct {
	Round network.Round
	Type  RecordType
}

// ParseLabel returns the zero Label if payload is too short.
func ParseLabel(payload []byte) Label {
	if len(payload) < LabelSize {
		return Label{}
	}
	return Label{network.Round(binary.BigEndian.Uint64(payload)), RecordType(payload[8])}
}

// settlement is the final description of a round's bids. A settled round without one has no bids.
type settlement struct {
	Extent          Extent
	Root, OrderHash network.Hash
}

func parseSettlement(data []byte) (settled settlement, err error) {
	_, err = binary.Decode(data, binary.BigEndian, &settled)
	return settled, err
}

// AppendArchive adds a record about round to the segment GetArchiveID(round).
func (s *Store) AppendArchive(round network.Round, recordType RecordType, data []byte) error {
	if len(data) > MaxArchiveDataSize {
		return fmt.Errorf("archive record of round %d has %d bytes, limit %d", round, len(data), MaxArchiveDataSize)
	}
	payload := binary.BigEndian.AppendUint64(make([]byte, 0, LabelSize+len(data)), uint64(round))
	payload = append(append(payload, byte(recordType)), data...)
	_, err := s.appendPayload(GetArchiveID(round), nil, payload, hashPayload(KindArchive, payload), idindex.Key{})
	return err
}

// FinalizeRound settles the rounds up to set.Round, of which no earlier one may have an extent. Unless the set is
// empty, it moves with the round's extent to the segment GetArchiveID(set.Round).
func (s *Store) FinalizeRound(set proof.BidSet) error {
	id := GetBidsID(set.Round)
	if set.BidCount > 0 {
		settled := settlement{s.GetExtent(id), set.Root, set.OrderHash}
		settled.Extent.Count = set.BidCount // A round that expired in format 1 has a count but no segment.
		data, err := binary.Append(nil, binary.BigEndian, settled)
		if err == nil {
			err = s.AppendArchive(set.Round, RecordSettlement, data)
		}
		if err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.view.Extents, id)
	s.view.SettledThrough = set.Round
	s.advanceInventories()
	return nil
}

// ReadArchive returns the data of the records of recordType for count rounds from first on, each round's in commit order.
func (s *Store) ReadArchive(ctx context.Context, first network.Round, count int, recordType RecordType) ([][][]byte, error) {
	records, end := make([][][]byte, count), first+network.Round(count)
	for round := max(first, 1); round < end; round = GetArchiveID(round).Round + ArchiveRoundCount {
		err := s.readSegment(ctx, GetArchiveID(round), func(reader *segmentReader, loaded *table) error {
			clear(records[round-first:]) // This may be the retry after a repair.
			for index, found := range loaded.labels {
				if found.Type != recordType || found.Round < first || found.Round >= end {
					continue
				}
				err := reader.scan(loaded.getOffset(uint64(index)), loaded.ends[index], func(_ uint64, payload []byte) bool {
					if ParseLabel(payload) == found { // A substitute may have replaced the record since the table was loaded.
						records[found.Round-first] = append(records[found.Round-first], slices.Clone(payload[LabelSize:]))
					}
					return true
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}

func (s *Store) readSettlement(ctx context.Context, round network.Round) (settlement, error) {
	before := s.getSegmentView(GetBidsID(round))
	if before.Discarded.Contains(round) {
		return settlement{}, nil
	}
	records, err := s.ReadArchive(ctx, round, 1, RecordSettlement)
	var substituted Extent
	if err == nil && len(records[0]) == 0 {
		err = s.readSegment(ctx, GetArchiveID(round), func(_ *segmentReader, loaded *table) error {
			substituted = loaded.substituted[GetBidsID(round)]
			return nil
		})
	}
	switch {
	case err != nil:
		return settlement{}, err
	case len(records[0]) > 0:
		return parseSettlement(records[0][0])
	case round > before.SettledThrough || s.getSegmentView(GetBidsID(round)).version != before.version:
		// The archive of an older view lacks the record, which must not read as a round without bids.
		return settlement{}, fmt.Errorf("%w: round %d is not settled in the loaded state", ErrIncomplete, round)
	}
	return settlement{Extent: substituted}, nil
}

// ReadBidSet returns the bid set of a settled round, also after its bids have expired.
func (s *Store) ReadBidSet(ctx context.Context, round network.Round) (proof.BidSet, error) {
	settled, err := s.readSettlement(ctx, round)
	if err != nil {
		return proof.BidSet{}, err
	}
	if settled.Extent.Count == 0 {
		return proof.ComputeBidSet(round, nil), nil
	}
	if settled.Root == (network.Hash{}) { // A substitute has no room for the bid set.
		hashes, err := s.ReadBidHashes(ctx, round, 0)
		if errors.Is(err, ErrExpired) {
			if set, keptErr := findSalvagedBidSet(ctx, round, settled.Extent, s.ReadSalvagedBidSet); keptErr == nil {
				return set, nil
			} else if !errors.Is(keptErr, datadir.ErrNotFound) {
				err = fmt.Errorf("%w: %s", ErrIncomplete, keptErr.Error())
			}
			return s.readAnchoredSet(ctx, round, err)
		}
		return proof.ComputeBidSet(round, hashes), err
	}
	return proof.BidSet{Round: round, BidCount: settled.Extent.Count, Root: settled.Root, OrderHash: settled.OrderHash}, nil
}

// readAnchoredSet fails with unanchoredErr if round has no anchor.
func (s *Store) readAnchoredSet(ctx context.Context, round network.Round, unanchoredErr error) (proof.BidSet, error) {
	records, err := s.ReadArchive(ctx, round, 1, RecordAnchor)
	if err != nil || len(records[0]) == 0 {
		return proof.BidSet{}, cmp.Or(err, unanchoredErr)
	}
	anchor, err := proof.ParseAnchor(records[0][0])
	if err != nil {
		return proof.BidSet{}, err
	}
	return anchor.BidSet, nil
}

// segmentView is a consistent copy of the store's view, with one extent instead of all.
type segmentView struct {
	View
	extent  Extent
	version uint64
}

func (s *Store) getSegmentView(id ID) segmentView {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view := segmentView{s.view, s.view.Extents[id], s.version}
	view.Extents = nil
	return view
}

func (v *View) isSettled(id ID) bool {
	return id.Kind == KindBids && id.Round <= v.SettledThrough
}

// findExtent returns a segment's current extent, from the view or from the archive.
func (s *Store) findExtent(ctx context.Context, id ID) (Extent, error) {
	view := s.getSegmentView(id)
	if err := view.checkRetained(id); err != nil || !view.isSettled(id) {
		return view.extent, err
	}
	settled, err := s.readSettlement(ctx, id.Round)
	return settled.Extent, err
}

// findEmptyRounds returns the settled rounds without bids in the archive segment of round.
func (s *Store) findEmptyRounds(ctx context.Context, round network.Round) (empty roundset.Set, err error) {
	id := GetArchiveID(round)
	settled := roundset.New(id.Round, min(id.GetRounds().Last, s.getSegmentView(id).SettledThrough))
	err = s.readSegment(ctx, id, func(_ *segmentReader, loaded *table) error {
		var occupied []network.Round
		for _, found := range loaded.labels {
			if found.Type == RecordSettlement {
				occupied = append(occupied, found.Round)
			}
		}
		for id := range loaded.substituted {
			occupied = append(occupied, id.Round)
		}
		empty = settled.Subtract(roundset.CollectRounds(occupied).Subtract(s.getSegmentView(id).Discarded))
		return nil
	})
	return empty, err
}

// readSettledExtents verifies an archive segment, past any cache, and returns the extents of its settled rounds.
func (s *Store) readSettledExtents(id ID, extent Extent) (map[ID]Extent, error) {
	extents := map[ID]Extent{}
	var emptyRounds []network.Round
	err := s.verifySegment(id, extent, func(payload []byte, _ network.Hash) {
		if found := ParseLabel(payload); found.Type == RecordSettlement {
			// FinalizeRound writes no malformed record, so one fails the running hash.
			settled, _ := parseSettlement(payload[LabelSize:])
			extents[GetBidsID(found.Round)] = settled.Extent
		}
		emptyRounds = appendEmptyRound(emptyRounds, payload)
		AddSubstitutedExtents(extents, payload)
	})
	if err != nil {
		return nil, err
	}
	removeUnknownExtents(extents, emptyRounds)
	return extents, nil
}

// LoggedRecord is an archive record that a log entry produces if it was committed, which may be unknown.
type LoggedRecord struct {
	Round network.Round
	Type  RecordType
	Data  []byte
}

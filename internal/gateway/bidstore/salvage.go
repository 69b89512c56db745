package bidstore

import (
	"context"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrNotSalvaged marks an archive segment that Salvage has left as it was.
var ErrNotSalvaged = errors.New("segment not salvaged")

// substitute is the data of a record that stands in for archive records of which no gateway has a copy.
// Zeros extend it to their size, so that every other record keeps its offset.
type substitute struct {
	// HashMask, XORed into the running hash at the offset MaskOffset, gives the replicated one. That keeps
	// all other records under the running hash without a log command. The record's own hash omits both.
	HashMask   network.Hash
	MaskOffset uint64
	// Unknown holds the rounds that may have lost their settlement.
	Unknown roundset.Range
	// Extent is that of the bids of the label's round, measured from their file. It is empty for round 0.
	Extent Extent
}

// unhashedSubstituteSize is the size of HashMask and MaskOffset.
const unhashedSubstituteSize = len(network.Hash{}) + 8

var (
	substituteRecordSize = uint64(recordHeaderSize + labelSize + binary.Size(substitute{}))
	settlementRecordSize = uint64(recordHeaderSize + labelSize + binary.Size(settlement{}))
	// unknownExtent matches no file, so a round that may have lost its settlement is missing instead of empty.
	unknownExtent = Extent{Count: 1, Size: uint64(recordHeaderSize + coordinateSize)}
)

// parseSubstitute accepts data that ends before Extent, because a single attestation is that short.
func parseSubstitute(data []byte) (parsed substitute) {
	padded := make([]byte, binary.Size(parsed))
	copy(padded, data)
	_, _ = binary.Decode(padded, binary.BigEndian, &parsed) // The size is right.
	return parsed
}

func (u *substitute) encode(round network.Round, recordSize uint64) []byte {
	encoded := append(binary.BigEndian.AppendUint64(nil, uint64(round)), byte(recordSubstitute))
	encoded, _ = binary.Append(encoded, binary.BigEndian, u) // The type has a fixed size.
	payload := make([]byte, recordSize-recordHeaderSize)
	copy(payload, encoded)
	return payload
}

// gap is a range of an archive segment without an intact original record.
type gap struct {
	offset, size uint64
	// rounds lie between the intact settlements around the gap, because rounds settle in order.
	rounds roundset.Range
}

// Salvage replaces the records of an archive segment that neither this disk nor fetch supplies, so that the other
// records and the bids that they describe are readable again after Repair. A lost settlement is measured again from
// its round's file. Unless isForced is set, Salvage leaves that to a gateway whose inventory claims those rounds.
func (s *Store) Salvage(ctx context.Context, id SegmentID, fetch Fetch, isForced bool) error {
	view := s.getSegmentView(id)
	data, err := s.readSurvivingBytes(id, view.extent.Size)
	if err != nil {
		return err
	}
	gaps, intactCount := findGaps(id, data, view.SettledThrough, func(offset uint64) {
		if chunk, err := fetch(ctx, offset, min(len(data[offset:]), MaxChunkSize)); err == nil {
			copy(data[offset:], chunk[:measureIntactPrefix(id, offset, chunk)])
		}
	})
	isOneRecordEach := intactCount+uint64(len(gaps)) == view.extent.Count
	keptCount := intactCount
	for _, lost := range gaps {
		maxSettlementCount := lost.size / settlementRecordSize
		if isOneRecordEach && lost.size != settlementRecordSize || maxSettlementCount == 0 {
			lost.rounds, maxSettlementCount = roundset.Range{First: 1}, 0
		}
		if !isForced && len(s.GetMissing().Bids.Intersect(roundset.New(lost.rounds.First, lost.rounds.Last))) > 0 {
			return fmt.Errorf("%w: this gateway lacks bids of the rounds %s", ErrNotSalvaged, lost.rounds)
		}
		keptCount += s.fillGap(id, data, lost, maxSettlementCount)
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case len(gaps) == 0 || keptCount == 0 || !setHashMask(id, data, view.extent):
		return fmt.Errorf("%w: %s has %d gaps and %d usable records", ErrNotSalvaged, id, len(gaps), keptCount)
	case s.getSegmentView(id).generation != view.generation:
		return fmt.Errorf("salvage %s: another state was loaded meanwhile", id)
	}
	s.log.Error("no gateway has a copy of some archive records; keeping the others",
		"segment", id.String(), "lost_record_count", view.extent.Count-intactCount)
	if err := s.writeRepaired(id, 0, data); err != nil {
		return err
	}
	extents, err := s.readSettledExtents(id, view.extent)
	for bidsID, extent := range extents {
		if extent == unknownExtent && !view.Discarded.Contains(bidsID.Round) {
			_ = s.markDamaged(bidsID, fmt.Errorf("the settlement of round %d may be lost", bidsID.Round)) // It may have expired.
		}
	}
	return err
}

// readSurvivingBytes returns the first size bytes of a segment, with zeros for the absent and unreadable blocks.
func (s *Store) readSurvivingBytes(id SegmentID, size uint64) ([]byte, error) {
	const blockSize = 4096
	reader, data := s.newReader(id), make([]byte, size)
	defer reader.close()
	for offset := uint64(0); offset < size; offset += blockSize {
		if _, err := reader.readAt(data[offset:min(offset+blockSize, size)], offset); err != nil && !datadir.IsLost(err) {
			return nil, err
		}
	}
	return data, nil
}

// findGaps calls refill for each offset at which a gap would start. The substitutes of an earlier
// salvage count as gaps, so that a segment has one hash mask however often it is damaged.
func findGaps(id SegmentID, data []byte, settledThrough network.Round, refill func(offset uint64),
) (gaps []gap, intactCount uint64) {
	isOriginal := func(payload []byte) bool { return payload != nil && parseLabel(payload).recordType != recordSubstitute }
	unsettled, isInGap := roundset.Range{First: id.Round, Last: min(id.GetRounds().Last, settledThrough)}, false
	for offset := uint64(0); offset < uint64(len(data)); {
		if !isInGap && !isOriginal(parseRecord(id, offset, data[offset:])) {
			refill(offset)
		}
		payload := parseRecord(id, offset, data[offset:])
		if !isOriginal(payload) {
			if !isInGap {
				gaps, isInGap = append(gaps, gap{offset: offset, rounds: unsettled}), true
			}
			// The size field may be damaged too, so only a checksum shows where the next record starts.
			gaps[len(gaps)-1].size++
			offset++
			continue
		}
		if found := parseLabel(payload); found.recordType == recordSettlement {
			for i := len(gaps) - 1; i >= 0 && gaps[i].rounds.First == unsettled.First; i-- {
				gaps[i].rounds.Last = found.round - 1
			}
			unsettled.First = found.round + 1
		}
		offset, intactCount, isInGap = offset+uint64(recordHeaderSize+len(payload)), intactCount+1, false
	}
	return gaps, intactCount
}

// fillGap writes substitutes over a gap of data, and returns how many of them replace a settlement.
func (s *Store) fillGap(id SegmentID, data []byte, lost gap, maxSettlementCount uint64) (settlementCount uint64) {
	var rounds []network.Round
	extents := map[network.Round]Extent{}
	for round, missing := lost.rounds.First, s.GetMissing(); round <= lost.rounds.Last; round++ {
		// A file that the inventory does not claim may end early at a record's boundary.
		if missing.Bids.Contains(round) || uint64(len(rounds)) == maxSettlementCount {
			continue
		}
		if extent, isWhole := s.measureSegment(GetBidsID(round)); isWhole {
			rounds, extents[round] = append(rounds, round), extent
		}
	}
	if settlementCount = uint64(len(rounds)); settlementCount == maxSettlementCount {
		lost.rounds = roundset.Range{First: 1}
	}
	for lost.size > recordHeaderSize+labelSize {
		var round network.Round
		if len(rounds) > 0 {
			round, rounds = rounds[0], rounds[1:]
		}
		recordSize := lost.size
		if len(rounds) > 0 {
			recordSize = substituteRecordSize
		} else if recordSize > maxPayloadSize {
			recordSize = maxPayloadSize / 2
		}
		record := substitute{Unknown: lost.rounds, Extent: extents[round]}
		appendRecord(data[:lost.offset], id, lost.offset, nil, record.encode(round, recordSize))
		lost.offset, lost.size = lost.offset+recordSize, lost.size-recordSize
	}
	return settlementCount
}

// measureSegment returns the extent of a file that consists of one or more intact records.
func (s *Store) measureSegment(id SegmentID) (extent Extent, isWhole bool) {
	info, err := s.directory.FS.Stat(s.directory.Join(id.String()))
	if err != nil {
		return extent, false
	}
	reader := s.newReader(id)
	defer reader.close()
	err = reader.scan(0, uint64(info.Size()), func(_ uint64, payload []byte) bool {
		extent.addRecord(len(payload), hashPayload(id.Kind, payload))
		return true
	})
	return extent, err == nil && extent.Count > 0
}

// setHashMask makes data match expected through its last substitute. It reports false if data is not all records.
func setHashMask(id SegmentID, data []byte, expected Extent) bool {
	var actual Extent
	var lastOffset uint64
	var last []byte
	for actual.Size < expected.Size {
		payload := parseRecord(id, actual.Size, data[actual.Size:])
		if payload == nil {
			return false
		}
		if parseLabel(payload).recordType == recordSubstitute {
			lastOffset, last = actual.Size, payload
		}
		actual.addRecord(len(payload), hashPayload(id.Kind, payload))
	}
	record := parseSubstitute(last[labelSize:])
	record.MaskOffset = expected.Size
	subtle.XORBytes(record.HashMask[:], actual.RunningHash[:], expected.RunningHash[:])
	payload := record.encode(parseLabel(last).round, uint64(recordHeaderSize+len(last)))
	appendRecord(data[:lastOffset], id, lastOffset, nil, payload)
	return true
}

// applyHashMask follows the addition of an archive record to verified.
func (r *segmentReader) applyHashMask(verified *Extent, payload []byte) {
	if parseLabel(payload).recordType == recordSubstitute {
		r.lastSubstitute = parseSubstitute(payload[labelSize:])
		r.store.salvaged.Store(r.id, true)
	}
	if verified.Size == r.lastSubstitute.MaskOffset {
		subtle.XORBytes(verified.RunningHash[:], verified.RunningHash[:], r.lastSubstitute.HashMask[:])
	}
}

// addSubstitutedExtents adds the extents that an archive record gives in place of lost settlements.
func addSubstitutedExtents(extents map[SegmentID]Extent, payload []byte) {
	found := parseLabel(payload)
	if found.recordType != recordSubstitute {
		return
	}
	record := parseSubstitute(payload[labelSize:])
	for index := range min(record.Unknown.Count(), ArchiveRoundCount) {
		if id := GetBidsID(record.Unknown.First + network.Round(index)); extents[id].Count == 0 {
			extents[id] = unknownExtent
		}
	}
	if found.round > 0 {
		extents[GetBidsID(found.round)] = record.Extent
	}
}

// GetSalvagedRounds returns the rounds of the archive segments in which this process has read a substitute.
func (s *Store) GetSalvagedRounds() (rounds roundset.Set) {
	s.salvaged.Range(func(id, _ any) bool {
		rounds = rounds.Union(roundset.Set{id.(SegmentID).GetRounds()})
		return true
	})
	return rounds
}

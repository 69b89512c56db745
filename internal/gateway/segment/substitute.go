package segment

import (
	"context"
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Substitute is the data of a record that stands in for archive records of which no gateway has a copy.
// Zeros extend it to their size, so that every other record keeps its offset.
type Substitute struct {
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

// The sizes of whole records, with their headers.
var (
	SubstituteRecordSize = uint64(RecordHeaderSize + LabelSize + binary.Size(Substitute{}))
	SettlementRecordSize = uint64(RecordHeaderSize + LabelSize + binary.Size(settlement{}))
)

// unknownExtent matches no file, so a round that may have lost its settlement is missing instead of empty.
var unknownExtent = Extent{Count: 1, Size: uint64(RecordHeaderSize + coordinateSize)}

// ParseSubstitute accepts data that ends before Extent, because a single attestation is that short.
func ParseSubstitute(data []byte) (parsed Substitute) {
	padded := make([]byte, binary.Size(parsed))
	copy(padded, data)
	_, _ = binary.Decode(padded, binary.BigEndian, &parsed) // The size is right.
	return parsed
}

// Encode returns the payload of a record of recordSize bytes.
func (u *Substitute) Encode(round network.Round, recordSize uint64) []byte {
	encoded := append(binary.BigEndian.AppendUint64(nil, uint64(round)), byte(RecordSubstitute))
	encoded, _ = binary.Append(encoded, binary.BigEndian, u) // The type has a fixed size.
	payload := make([]byte, recordSize-RecordHeaderSize)
	copy(payload, encoded)
	return payload
}

// IsOriginal reports whether payload is that of an archive record that the log has committed.
func IsOriginal(payload []byte) bool {
	return payload != nil && ParseLabel(payload).Type != RecordSubstitute
}

// HasOriginalRecord reports whether data, which starts at offset, has an intact record that is no substitute.
func HasOriginalRecord(id ID, offset uint64, data []byte) bool {
	for _, payload := range IterateIntactRecords(id, offset, data) {
		if IsOriginal(payload) {
			return true
		}
	}
	return false
}

func hasSubstitute(id ID, offset uint64, records []byte) bool {
	for _, payload := range IterateIntactRecords(id, offset, records) {
		if id.Kind == KindArchive && !IsOriginal(payload) {
			return true
		}
	}
	return false
}

// applyHashMask follows the addition of an archive record to verified.
func (r *segmentReader) applyHashMask(verified *Extent, payload []byte) {
	if ParseLabel(payload).Type == RecordSubstitute {
		r.lastSubstitute = ParseSubstitute(payload[LabelSize:])
		r.salvaged.Store(r.id, true)
		r.substitutes.add(substituteKey{r.id, verified.Size, len(payload)})
	}
	if verified.Size == r.lastSubstitute.MaskOffset {
		subtle.XORBytes(verified.RunningHash[:], verified.RunningHash[:], r.lastSubstitute.HashMask[:])
	}
}

// AddSubstitutedExtents adds the extents that an archive record gives in place of lost settlements.
func AddSubstitutedExtents(extents map[ID]Extent, payload []byte) {
	found := ParseLabel(payload)
	if found.Type != RecordSubstitute {
		return
	}
	record := ParseSubstitute(payload[LabelSize:])
	for index := range min(record.Unknown.Count(), ArchiveRoundCount) {
		if id := GetBidsID(record.Unknown.First + network.Round(index)); extents[id].Count == 0 {
			extents[id] = unknownExtent
		}
	}
	if found.Round > 0 {
		extents[GetBidsID(found.Round)] = record.Extent
	}
}

// appendEmptyRound appends the round of an archive record if that is an anchor without bids.
func appendEmptyRound(rounds []network.Round, payload []byte) []network.Round {
	found := ParseLabel(payload)
	if found.Type != RecordAnchor {
		return rounds
	}
	var prefix [2]uint64 // An anchor starts with its round and its bid count.
	if _, err := binary.Decode(payload[LabelSize:], binary.BigEndian, prefix[:]); err != nil || prefix[1] > 0 {
		return rounds
	}
	return append(rounds, found.Round)
}

// removeUnknownExtents takes rounds whose anchors show that they had no settlement to lose.
func removeUnknownExtents(extents map[ID]Extent, emptyRounds []network.Round) {
	for i := 0; i < len(emptyRounds) && len(extents) > 0; i++ {
		if id := GetBidsID(emptyRounds[i]); extents[id] == unknownExtent {
			delete(extents, id)
		}
	}
}

// HasUnknownExtent reports whether a salvage has found neither a settlement of round nor evidence that verifies its bids.
func (s *Store) HasUnknownExtent(ctx context.Context, round network.Round) bool {
	extent, err := s.findExtent(ctx, GetBidsID(round))
	return err == nil && extent == unknownExtent
}

// GetSalvagedRounds returns the rounds of the archive segments in which this process has read a substitute.
func (s *Store) GetSalvagedRounds() (rounds roundset.Set) {
	s.salvaged.Range(func(id, _ any) bool {
		rounds = rounds.Union(roundset.Set{id.(ID).GetRounds()})
		return true
	})
	return rounds
}

// substituteSet holds the substitutes that this process has read. It is safe for concurrent use.
type substituteSet struct {
	keys  sync.Map
	count atomic.Uint64
}

type substituteKey struct {
	id          ID
	endOffset   uint64
	payloadSize int
}

func (u *substituteSet) add(key substituteKey) {
	if _, isKnown := u.keys.LoadOrStore(key, true); !isKnown {
		u.count.Add(1)
	}
}

// GetSubstituteCount rises with each salvage that gives up further records, also in a segment of GetSalvagedRounds.
func (s *Store) GetSubstituteCount() uint64 { return s.substitutes.count.Load() }

// ListGapIndexes returns where a salvage may have lost records of round and recordType: for each substitute of their segment,
// how many of those records precede it. The result ascends and has no repetition.
func (s *Store) ListGapIndexes(ctx context.Context, round network.Round, recordType RecordType) (indexes []int, err error) {
	err = s.readSegment(ctx, GetArchiveID(round), func(_ *segmentReader, loaded *table) error {
		recordCount := 0
		for _, found := range loaded.labels {
			if found == (Label{round, recordType}) {
				recordCount++
			} else if found.Type == RecordSubstitute {
				indexes = append(indexes, recordCount)
			}
		}
		return nil
	})
	return slices.Compact(indexes), err
}

// ReadRecordsBeforeGap is ReadArchive for one round, but ends at the segment's first substitute, and at offset.
func (s *Store) ReadRecordsBeforeGap(ctx context.Context, round network.Round, recordType RecordType, offset uint64) ([][]byte, error) {
	records, err := s.ReadArchive(ctx, round, 1, recordType)
	if err != nil {
		return nil, err
	}
	var recordCount int
	err = s.readSegment(ctx, GetArchiveID(round), func(_ *segmentReader, loaded *table) error {
		for index, found := range loaded.labels {
			if found.Type == RecordSubstitute || loaded.ends[index] > offset {
				break
			} else if found == (Label{round, recordType}) {
				recordCount++
			}
		}
		return nil
	})
	return records[0][:min(recordCount, len(records[0]))], err
}

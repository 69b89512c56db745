package segment

import (
	"context"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrNotSalvaged marks an archive segment that Salvage has left as it was.
var ErrNotSalvaged = errors.New("segment not salvaged")

// ErrUnverifiable marks intact archive records that may be of a superseded history, and that no running hash can verify.
var ErrUnverifiable = errors.New("this gateway has not verified some records since the last recovery, and no other gateway can")

// ErrOutdatedPeer marks such records at a Copy that HasNoDivergence.
var ErrOutdatedPeer = errors.New("only a gateway of the previous version has some records, and it may have kept them from before a recovery")

// SalvageInput is what a salvage may use and give up.
type SalvageInput struct {
	// Peers holds the other gateways, of any generation.
	Peers []Copy
	// LoggedRecords holds the records of log entries that a peer has not applied.
	LoggedRecords []LoggedRecord
	// AcceptsLoss is an operator's consent to give up records that would fail the salvage with ErrUnreadable, ErrUnverifiable or ErrOutdatedPeer.
	AcceptsLoss bool
}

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
	noRounds      = roundset.Range{First: 1}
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

// Salvage replaces the records of an archive segment of which neither this disk nor peers have a copy, so that the other
// records and the bids that they describe are readable again after Repair. A lost settlement is measured again from
// its round's files. A repeated salvage restores what peers have gained since, and otherwise fails with ErrNotSalvaged.
func (s *Store) Salvage(ctx context.Context, id ID, input SalvageInput) error {
	view := s.getSegmentView(id)
	copies, err := s.listCopies(ctx, view, id, input.Peers)
	if err != nil {
		return err
	}
	data, hasUnverifiedRecords, err := s.readForSalvage(ctx, id, view.extent.Size)
	if err != nil {
		return err
	}
	earlierHash, extents := hashIntactRecords(id, data), map[network.Round]Extent{}
	if err := mergeGaps(ctx, id, data, copies, extents); err != nil {
		return err
	}
	restoreLoggedRecords(id, data, view.extent, input.LoggedRecords)
	if !input.AcceptsLoss {
		// A read error matters only in the gaps that no other copy has filled.
		strictCopies := slices.Clone(copies)
		for i := range strictCopies {
			strictCopies[i].Read = copies[i].ReadStrictly
		}
		if err := mergeGaps(ctx, id, data, strictCopies, extents); err != nil {
			return err
		}
	}
	gaps, intactCount := findGaps(id, data, view.SettledThrough)
	if len(gaps) > 0 && !input.AcceptsLoss {
		if hasUnverifiedRecords {
			return ErrUnverifiable
		}
		if err := checkOutdatedPeers(ctx, view, id, input.Peers, gaps); err != nil {
			return err
		}
	}
	var rounds roundset.Set
	for i := range gaps {
		lost, isOneRecord := &gaps[i], intactCount+uint64(len(gaps)) == view.extent.Count
		if lost.size < settlementRecordSize || isOneRecord && lost.size != settlementRecordSize {
			lost.rounds = noRounds
		}
		rounds = rounds.Union(roundset.New(lost.rounds.First, lost.rounds.Last))
	}
	evidence, err := s.collectEvidence(ctx, id, data, gaps, copies, rounds)
	if err != nil {
		return err
	}
	empty, err := evidence.measureRounds(ctx, view.View, copies, rounds, extents)
	if err != nil {
		return err
	}
	keptCount := intactCount + fillGaps(id, data, gaps, extents, empty)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case keptCount == 0 || !setHashMask(id, data, view.extent) || hashIntactRecords(id, data) == earlierHash:
		return fmt.Errorf("%w: %s has %d gaps and %d usable records", ErrNotSalvaged, id, len(gaps), keptCount)
	case s.getSegmentView(id).version != view.version:
		return fmt.Errorf("salvage %s: another state was loaded meanwhile", id)
	case len(gaps) > 0:
		s.log.Error("no gateway has a copy of some archive records; keeping the others",
			"segment", id.String(), "lost_record_count", view.extent.Count-intactCount)
	}
	if err := s.writeRepaired(id, 0, data); err != nil {
		return err
	}
	settled, err := s.readSettledExtents(id, view.extent)
	for bidsID, extent := range settled {
		if extent == unknownExtent && !view.Discarded.Contains(bidsID.Round) {
			_ = s.markDamaged(bidsID, fmt.Errorf("the settlement of round %d may be lost", bidsID.Round)) // It may have expired.
		}
	}
	return err
}

// listCopies returns this disk and peers, each without archive records that may be of another history than view's.
func (s *Store) listCopies(ctx context.Context, view segmentView, id ID, peers []Copy) ([]Copy, error) {
	s.mutex.Lock()
	held := s.held
	s.mutex.Unlock()
	copies := append([]Copy{{Inventory: held, Read: s.ReadRaw, ReadStrictly: s.ReadRawStrictly}}, s.listOriginalCopies(id, held)...)
	for _, peer := range peers {
		limited, err := peer.limitToHistory(ctx, view, id)
		if err != nil {
			return nil, err
		}
		copies = append(copies, limited)
	}
	return copies, nil
}

// readForSalvage returns the first size bytes of an archive segment, with zeros for records that may be of a superseded history.
func (s *Store) readForSalvage(ctx context.Context, id ID, size uint64) (data []byte, hasUnverifiedRecords bool, err error) {
	currentSize, err := s.measureCurrentSize(ctx, id)
	if err == nil {
		data, err = readRawRange(ctx, s.readAllBytes, id, 0, size)
	}
	if err == nil && currentSize < size {
		hasUnverifiedRecords = hasOriginalRecord(id, currentSize, data[currentSize:])
		clear(data[currentSize:])
	}
	return data, hasUnverifiedRecords, err
}

// hashIntactRecords identifies the records of data, without a hash mask.
func hashIntactRecords(id ID, data []byte) network.Hash {
	var extent Extent
	for _, payload := range iterateIntactRecords(id, 0, data) {
		extent.addRecord(len(payload), hashPayload(id.Kind, payload))
	}
	return extent.RunningHash
}

func isOriginal(payload []byte) bool {
	return payload != nil && parseLabel(payload).recordType != recordSubstitute
}

// findGaps counts the substitutes of an earlier salvage as gaps, so that a segment has one hash mask however often it is damaged.
func findGaps(id ID, data []byte, settledThrough network.Round) (gaps []gap, intactCount uint64) {
	unsettled, end := roundset.Range{First: id.Round, Last: min(id.GetRounds().Last, settledThrough)}, 0
	addGap := func(next int) {
		if end < next {
			gaps = append(gaps, gap{uint64(end), uint64(next - end), unsettled})
		}
	}
	for index, payload := range iterateIntactRecords(id, 0, data) {
		if !isOriginal(payload) {
			continue
		}
		addGap(index)
		if found := parseLabel(payload); found.recordType == recordSettlement {
			for i := len(gaps) - 1; i >= 0 && gaps[i].rounds.First == unsettled.First; i-- {
				gaps[i].rounds.Last = found.round - 1
			}
			unsettled.First = found.round + 1
		}
		end, intactCount = index+recordHeaderSize+len(payload), intactCount+1
	}
	addGap(len(data))
	return gaps, intactCount
}

func mergeGaps(ctx context.Context, id ID, data []byte, copies []Copy, extents map[network.Round]Extent) error {
	gaps, _ := findGaps(id, data, 0)
	for _, lost := range gaps {
		if err := mergeGap(ctx, id, data, lost, copies, extents); err != nil {
			return err
		}
	}
	return nil
}

// mergeGap writes to data every original record that copies have within a gap, whole or
// block by block. It adds the extents that their earlier salvages have measured to extents.
func mergeGap(ctx context.Context, id ID, data []byte, lost gap, copies []Copy, extents map[network.Round]Extent) error {
	var parts [][]byte
	merged := data[lost.offset:][:lost.size]
	for _, source := range copies {
		part, err := readRawRange(ctx, source.Read, id, lost.offset, lost.size)
		if err != nil {
			return err
		}
		parts = append(parts, part)
		for index, payload := range iterateIntactRecords(id, lost.offset, part) {
			if isOriginal(payload) {
				copy(merged[index:], part[index:][:recordHeaderSize+len(payload)])
			} else if round, record := parseLabel(payload).round, parseSubstitute(payload[labelSize:]); record.Extent.Count > extents[round].Count {
				extents[round] = record.Extent
			}
		}
	}
	// Only the end of an intact record shows where a damaged one starts.
	for index, isBoundary := 0, true; index < len(merged); {
		offset := lost.offset + uint64(index)
		if isBoundary && !isOriginal(parseRecord(id, offset, merged[index:])) {
			var rests [][]byte
			for _, part := range parts {
				rests = append(rests, part[index:])
			}
			copy(merged[index:], combineBlocks(id, offset, rests))
		}
		payload := parseRecord(id, offset, merged[index:])
		if isBoundary = isOriginal(payload); isBoundary {
			index += recordHeaderSize + len(payload)
		} else {
			index++
		}
	}
	return nil
}

// fillGaps writes substitutes over the gaps of data, and returns how many of them replace a settlement. Gaps without
// an intact settlement between them share their rounds. Those without an extent are unknown, unless they are in empty or no more settlements fit.
func fillGaps(id ID, data []byte, gaps []gap, extents map[network.Round]Extent, empty roundset.Set) (settlementCount uint64) {
	groups := map[roundset.Range][]gap{}
	for _, lost := range gaps {
		groups[lost.rounds] = append(groups[lost.rounds], lost)
	}
	for unknown, group := range groups {
		rounds := slices.DeleteFunc(slices.Sorted(maps.Keys(extents)), func(round network.Round) bool {
			return round < unknown.First || round > unknown.Last
		})
		var maxCount uint64
		for _, lost := range group {
			maxCount += lost.size / settlementRecordSize
		}
		undecided := roundset.New(unknown.First, unknown.Last).Subtract(empty.Union(roundset.CollectRounds(rounds)))
		if unknown = noRounds; uint64(len(rounds)) != maxCount && len(undecided) > 0 {
			unknown = roundset.Range{First: undecided[0].First, Last: undecided.GetHighest()}
		}
		for _, lost := range group {
			count := min(uint64(len(rounds)), lost.size/settlementRecordSize)
			lost.rounds = unknown
			fillGap(id, data, lost, rounds[:count], extents)
			rounds, settlementCount = rounds[count:], settlementCount+count
		}
	}
	return settlementCount
}

// fillGap writes one substitute for each of rounds, and more if the gap needs them.
func fillGap(id ID, data []byte, lost gap, rounds []network.Round, extents map[network.Round]Extent) {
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
}

// setHashMask makes data match expected through its last substitute, if it has one. It reports whether data is all records and matches.
func setHashMask(id ID, data []byte, expected Extent) bool {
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
	if last == nil {
		return actual.RunningHash == expected.RunningHash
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
		r.salvaged.Store(r.id, true)
	}
	if verified.Size == r.lastSubstitute.MaskOffset {
		subtle.XORBytes(verified.RunningHash[:], verified.RunningHash[:], r.lastSubstitute.HashMask[:])
	}
}

// addSubstitutedExtents adds the extents that an archive record gives in place of lost settlements.
func addSubstitutedExtents(extents map[ID]Extent, payload []byte) {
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

// appendEmptyRound appends the round of an archive record if that is an anchor without bids.
func appendEmptyRound(rounds []network.Round, payload []byte) []network.Round {
	found := parseLabel(payload)
	if found.recordType != RecordAnchor {
		return rounds
	}
	var prefix [2]uint64 // An anchor starts with its round and its bid count.
	if _, err := binary.Decode(payload[labelSize:], binary.BigEndian, prefix[:]); err != nil || prefix[1] > 0 {
		return rounds
	}
	return append(rounds, found.round)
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

// Package salvage makes an archive segment readable again although no gateway has some of its records.
// Without those, no copy matches the running hash, so one lost record would make 1,024 rounds unreadable.
//
// Invariants:
//   - It takes records only from the current history (peers.go), because no hash can refute a superseded one here.
//   - A round whose settlement is lost counts as whole, or as empty, only with evidence from outside its bids (rounds.go).
//   - A read error is no evidence that a record is lost, unless an operator accepts that loss.
package salvage

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrNotSalvaged marks an archive segment that RestoreArchive has left as it was.
var ErrNotSalvaged = errors.New("segment not salvaged")

// ErrUnverifiable marks intact archive records that may be of a superseded history, and that no running hash can verify.
var ErrUnverifiable = errors.New("this gateway has not verified some records since the last recovery, and no other gateway can")

// Input is what a salvage may use and give up.
type Input struct {
	// Peers holds the other gateways, of any generation.
	Peers []segment.Copy
	// LoggedRecords holds the records of log entries that a peer has not applied.
	LoggedRecords []segment.LoggedRecord
	// AcceptsLoss is an operator's consent to give up records that would fail the salvage with ErrUnreadable or ErrUnverifiable.
	AcceptsLoss bool
	Log         *slog.Logger
}

var noRounds = roundset.Range{First: 1}

// gap is a range of an archive segment without an intact original record.
type gap struct {
	offset, size uint64
	// rounds lie between the intact settlements around the gap, because rounds settle in order.
	rounds roundset.Range
}

// RestoreArchive replaces the records of an archive segment of which neither this disk nor peers have a copy, so that the other
// records and the bids that they describe are readable again after Repair. A lost settlement is measured again from
// its round's files. A repeated salvage restores what peers have gained since, and otherwise fails with ErrNotSalvaged.
func RestoreArchive(ctx context.Context, store *segment.Store, id segment.ID, input Input) error {
	archive, err := store.ReadDamagedArchive(ctx, id)
	if err != nil {
		return err
	}
	data, copies := archive.Data, archive.Copies
	for _, peer := range input.Peers {
		limited, err := limitToHistory(ctx, peer, archive)
		if err != nil {
			return err
		}
		copies = append(copies, limited)
	}
	earlierHash, extents := hashIntactRecords(id, data), map[network.Round]segment.Extent{}
	if err := mergeGaps(ctx, id, data, copies, extents); err != nil {
		return err
	}
	restoreLoggedRecords(id, data, archive.Extent, input.LoggedRecords)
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
	gaps, intactCount := findGaps(id, data, archive.View.SettledThrough)
	if len(gaps) > 0 && !input.AcceptsLoss && archive.HasUnverifiedRecords {
		return ErrUnverifiable
	}
	var rounds roundset.Set
	for i := range gaps {
		lost, isOneRecord := &gaps[i], intactCount+uint64(len(gaps)) == archive.Extent.Count
		if lost.size < segment.SettlementRecordSize || isOneRecord && lost.size != segment.SettlementRecordSize {
			lost.rounds = noRounds
		}
		rounds = rounds.Union(roundset.New(lost.rounds.First, lost.rounds.Last))
	}
	evidence, err := collectEvidence(ctx, store, id, data, gaps, copies, rounds)
	if err != nil {
		return err
	}
	empty, err := evidence.measureRounds(ctx, archive.View, copies, rounds, extents)
	if err != nil {
		return err
	}
	keptCount := intactCount + fillGaps(id, data, gaps, extents, empty)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case keptCount == 0 || !setHashMask(id, data, archive.Extent) || hashIntactRecords(id, data) == earlierHash:
		return fmt.Errorf("%w: %s has %d gaps and %d usable records", ErrNotSalvaged, id, len(gaps), keptCount)
	case len(gaps) > 0:
		input.Log.Error("no gateway has a copy of some archive records; keeping the others",
			"segment", id.String(), "lost_record_count", archive.Extent.Count-intactCount)
	}
	return store.ReplaceArchive(archive)
}

// hashIntactRecords identifies the records of data, without a hash mask.
func hashIntactRecords(id segment.ID, data []byte) network.Hash {
	var extent segment.Extent
	for _, payload := range segment.IterateIntactRecords(id, 0, data) {
		extent.AddRecord(id.Kind, payload)
	}
	return extent.RunningHash
}

// findGaps counts the substitutes of an earlier salvage as gaps, so that a segment has one hash mask however often it is damaged.
func findGaps(id segment.ID, data []byte, settledThrough network.Round) (gaps []gap, intactCount uint64) {
	unsettled, end := roundset.Range{First: id.Round, Last: min(id.GetRounds().Last, settledThrough)}, 0
	addGap := func(next int) {
		if end < next {
			gaps = append(gaps, gap{uint64(end), uint64(next - end), unsettled})
		}
	}
	for index, payload := range segment.IterateIntactRecords(id, 0, data) {
		if !segment.IsOriginal(payload) {
			continue
		}
		addGap(index)
		if found := segment.ParseLabel(payload); found.Type == segment.RecordSettlement {
			for i := len(gaps) - 1; i >= 0 && gaps[i].rounds.First == unsettled.First; i-- {
				gaps[i].rounds.Last = found.Round - 1
			}
			unsettled.First = found.Round + 1
		}
		end, intactCount = index+segment.RecordHeaderSize+len(payload), intactCount+1
	}
	addGap(len(data))
	return gaps, intactCount
}

func mergeGaps(ctx context.Context, id segment.ID, data []byte, copies []segment.Copy, extents map[network.Round]segment.Extent) error {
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
func mergeGap(ctx context.Context, id segment.ID, data []byte, lost gap, copies []segment.Copy, extents map[network.Round]segment.Extent) error {
	var parts [][]byte
	merged := data[lost.offset:][:lost.size]
	for _, source := range copies {
		part, err := segment.ReadRawRange(ctx, source.Read, id, lost.offset, lost.size)
		if err != nil {
			return err
		}
		parts = append(parts, part)
		for index, payload := range segment.IterateIntactRecords(id, lost.offset, part) {
			if segment.IsOriginal(payload) {
				copy(merged[index:], part[index:][:segment.RecordHeaderSize+len(payload)])
			} else if round, record := segment.ParseLabel(payload).Round, segment.ParseSubstitute(payload[segment.LabelSize:]); record.Extent.Count > extents[round].Count {
				extents[round] = record.Extent
			}
		}
	}
	// Only the end of an intact record shows where a damaged one starts.
	for index, isBoundary := 0, true; index < len(merged); {
		offset := lost.offset + uint64(index)
		if isBoundary && !segment.IsOriginal(segment.ParseRecord(id, offset, merged[index:])) {
			var rests [][]byte
			for _, part := range parts {
				rests = append(rests, part[index:])
			}
			copy(merged[index:], segment.CombineBlocks(id, offset, rests))
		}
		payload := segment.ParseRecord(id, offset, merged[index:])
		if isBoundary = segment.IsOriginal(payload); isBoundary {
			index += segment.RecordHeaderSize + len(payload)
		} else {
			index++
		}
	}
	return nil
}

// fillGaps writes substitutes over the gaps of data, and returns how many of them replace a settlement. Gaps without
// an intact settlement between them share their rounds. Those without an extent are unknown, unless they are in empty or no more settlements fit.
func fillGaps(id segment.ID, data []byte, gaps []gap, extents map[network.Round]segment.Extent, empty roundset.Set) (settlementCount uint64) {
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
			maxCount += lost.size / segment.SettlementRecordSize
		}
		undecided := roundset.New(unknown.First, unknown.Last).Subtract(empty.Union(roundset.CollectRounds(rounds)))
		if unknown = noRounds; uint64(len(rounds)) != maxCount && len(undecided) > 0 {
			unknown = roundset.Range{First: undecided[0].First, Last: undecided.GetHighest()}
		}
		for _, lost := range group {
			count := min(uint64(len(rounds)), lost.size/segment.SettlementRecordSize)
			lost.rounds = unknown
			fillGap(id, data, lost, rounds[:count], extents)
			rounds, settlementCount = rounds[count:], settlementCount+count
		}
	}
	return settlementCount
}

// fillGap writes one substitute for each of rounds, and more if the gap needs them.
func fillGap(id segment.ID, data []byte, lost gap, rounds []network.Round, extents map[network.Round]segment.Extent) {
	for lost.size > segment.RecordHeaderSize+segment.LabelSize {
		var round network.Round
		if len(rounds) > 0 {
			round, rounds = rounds[0], rounds[1:]
		}
		recordSize := lost.size
		if len(rounds) > 0 {
			recordSize = segment.SubstituteRecordSize
		} else if recordSize > segment.MaxPayloadSize {
			recordSize = segment.MaxPayloadSize / 2
		}
		record := segment.Substitute{Unknown: lost.rounds, Extent: extents[round]}
		segment.AppendRecord(data[:lost.offset], id, lost.offset, nil, record.Encode(round, recordSize))
		lost.offset, lost.size = lost.offset+recordSize, lost.size-recordSize
	}
}

// setHashMask makes data match expected through its last substitute, if it has one. It reports whether data is all records and matches.
func setHashMask(id segment.ID, data []byte, expected segment.Extent) bool {
	var actual segment.Extent
	var lastOffset uint64
	var last []byte
	for actual.Size < expected.Size {
		payload := segment.ParseRecord(id, actual.Size, data[actual.Size:])
		if payload == nil {
			return false
		}
		if segment.ParseLabel(payload).Type == segment.RecordSubstitute {
			lastOffset, last = actual.Size, payload
		}
		actual.AddRecord(id.Kind, payload)
	}
	if last == nil {
		return actual.RunningHash == expected.RunningHash
	}
	record := segment.ParseSubstitute(last[segment.LabelSize:])
	record.MaskOffset = expected.Size
	subtle.XORBytes(record.HashMask[:], actual.RunningHash[:], expected.RunningHash[:])
	payload := record.Encode(segment.ParseLabel(last).Round, uint64(segment.RecordHeaderSize+len(last)))
	segment.AppendRecord(data[:lastOffset], id, lastOffset, nil, payload)
	return true
}

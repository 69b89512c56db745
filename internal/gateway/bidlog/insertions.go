package bidlog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A salvage can lose a proof's attestations and keep later ones of its round. An insertion puts the lost ones before
// those again. It may come from an uncommitted entry, so it is only appended if the records before it make a proof.
// Its archive record is an insertionHeader and attestations, which no record of single attestations matches in size.
// Batches vary in size, so their insertion has batchInsertionFlag instead.

// commandInsertAttestations is a round and the data of its record. Only a rebuild, which activates format 4 first, appends it.
const commandInsertAttestations byte = 50

const (
	insertionHeaderSize = 8
	maxInsertedSize     = segment.MaxArchiveDataSize - insertionHeaderSize
	// batchInsertionFlag is in the header's first byte. No keyper index and no threshold has it.
	batchInsertionFlag = 0x40
)

type insertionHeader struct {
	// Threshold attestations make the round's proof, and RecordIndex of its records stay before the insertion.
	Threshold, RecordIndex uint32
}

// ProofRestoration repeats attestations that a salvage may have lost.
type ProofRestoration struct {
	// Insertions holds at most one command for each round.
	Insertions [][]byte
	// UnverifiedRounds may get a proof with other signers than the one that was served, because no hash shows the attestations' order.
	UnverifiedRounds roundset.Set
}

// PlanProofRestoration takes unapplied commands, which may be uncommitted, and the salvaged rounds.
// A round that it fails for is unverified, and it returns the last such error.
func (l *Log) PlanProofRestoration(
	ctx context.Context, commands [][]byte, rounds roundset.Set, fetchThreshold func(network.Round) (int, error),
) (plan ProofRestoration, failure error) {
	attestations := map[network.Round][]byte{}
	for _, record := range ListArchiveRecords(commands, rounds) {
		if record.Type == segment.RecordAttestations {
			attestations[record.Round] = append(attestations[record.Round], record.Data...)
		}
	}
	for _, round := range slices.Sorted(maps.Keys(attestations)) {
		command, isVerified, err := l.planInsertion(ctx, round, dropRepeatedKeypers(attestations[round]), fetchThreshold)
		if command != nil {
			plan.Insertions = append(plan.Insertions, command)
		}
		if failure = cmp.Or(err, failure); !isVerified {
			roundCount := findMaxRoundCount(decodeAttestations(attestations[round]))
			plan.UnverifiedRounds = plan.UnverifiedRounds.Union(roundset.New(round, round+network.Round(roundCount)-1))
		}
	}
	return plan, failure
}

// planInsertion returns no command if the archive has all of the encoded attestations logged.
// isVerified is true if the resulting proof is the served one whichever gap held them.
func (l *Log) planInsertion(
	ctx context.Context, round network.Round, logged []byte, fetchThreshold func(network.Round) (int, error),
) (command []byte, isVerified bool, _ error) {
	archived, err := l.machine.store.ReadArchive(ctx, round, 1, segment.RecordAttestations)
	if err != nil {
		return nil, false, err
	}
	records := archived[0]
	gapIndexes, err := l.machine.store.ListGapIndexes(ctx, round, segment.RecordAttestations)
	if err != nil || len(gapIndexes) == 0 || containsAttestations(slices.Concat(records...), logged) {
		return nil, err == nil, err
	}
	threshold, err := fetchThreshold(round)
	if err != nil {
		return nil, false, err
	}
	header, _ := binary.Append(nil, binary.BigEndian, insertionHeader{uint32(threshold), uint32(slices.Max(gapIndexes))}) // The type has a fixed size.
	if slices.ContainsFunc(decodeAttestations(logged), func(attestation network.Attestation) bool { return attestation.Batch != "" }) {
		header[0] |= batchInsertionFlag
	}
	insertion := slices.Concat(header, truncateAttestations(logged, maxInsertedSize))
	computeProofs := func(index int, record []byte) []byte {
		return encodeProofs(decodeAttestations(joinAttestationRecords(slices.Insert(slices.Clone(records), min(index, len(records)), record))), threshold)
	}
	// With a threshold of 0 an insertion stays at its index, whichever kinds of attestation it has.
	appendedHeader := append([]byte{batchInsertionFlag}, make([]byte, insertionHeaderSize-1)...)
	restored := computeProofs(len(records), insertion)
	isVerified = !slices.ContainsFunc(gapIndexes, func(index int) bool {
		return !bytes.Equal(computeProofs(index, slices.Concat(appendedHeader, logged)), restored)
	})
	return append(statekv.AppendUint64([]byte{commandInsertAttestations}, round), insertion...), isVerified, nil
}

func findMaxRoundCount(stored []network.Attestation) (roundCount int) {
	for _, attestation := range stored {
		roundCount = max(roundCount, attestation.Batch.GetRoundCount())
	}
	return max(roundCount, 1)
}

// encodeProofs returns the first threshold of the attestations of each round that stored covers.
func encodeProofs(stored []network.Attestation, threshold int) (encoded []byte) {
	for roundIndex := range findMaxRoundCount(stored) {
		indexes := FindSigners(stored, roundIndex)
		for _, index := range indexes[:min(len(indexes), threshold)] {
			encoded = appendAttestation(encoded, &stored[index])
		}
	}
	return encoded
}

func containsAttestations(records, encoded []byte) bool {
	for attestation := range splitAttestations(encoded) {
		if !bytes.Contains(records, attestation) {
			return false
		}
	}
	return true
}

func (m *Machine) applyInsertion(batch *pebble.Batch, body []byte) ([]byte, error) {
	rounds, record := cutItems[network.Round](body, 1)
	// The migration would append a round's earlier attestations behind the insertion.
	if !isInsertion(record) || len(record) > segment.MaxArchiveDataSize || m.progress.hasLegacyAttestations() {
		return nil, nil
	}
	m.attested = true
	m.attestationChanges.markAllChanged()
	return nil, m.appendArchive(batch, rounds[0], segment.RecordAttestations, record)
}

func isInsertion(record []byte) bool {
	if len(record) < insertionHeaderSize || record[0]&batchFlag != 0 {
		return false
	}
	return record[0]&batchInsertionFlag != 0 || len(record)%attestationSize == insertionHeaderSize
}

// joinAttestationRecords returns the result of dropRepeatedKeypers for one round's records, which it reorders.
func joinAttestationRecords(records [][]byte) []byte {
	for index, record := range records {
		if !isInsertion(record) {
			continue
		}
		headers, inserted := cutItems[insertionHeader](record, 1)
		targetIndex := index
		if len(FindSigners(decodeAttestations(slices.Concat(records[:index]...)), 0)) < int(headers[0].Threshold&^(batchInsertionFlag<<24)) {
			targetIndex = int(min(uint32(index), headers[0].RecordIndex))
		}
		copy(records[targetIndex+1:], records[targetIndex:index])
		records[targetIndex] = inserted
	}
	return dropRepeatedKeypers(slices.Concat(records...))
}

package bidlog

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidstore"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A salvage can lose a proof's attestations and keep later ones of its round. An insertion puts the lost ones before
// those again. It may come from an uncommitted entry, so it is only appended if the records before it make a proof.
// Its archive record is an insertionHeader and attestations, which no other record of attestations matches in size.

// commandInsertAttestations is a round and the data of its record. Only a rebuild, which activates format 4 first, appends it.
const commandInsertAttestations byte = 50

const (
	insertionHeaderSize = 8
	maxInsertedSize     = (bidstore.MaxArchiveDataSize - insertionHeaderSize) / attestationSize * attestationSize
)

type insertionHeader struct {
	// Threshold attestations make the round's proof, and RecordIndex of its records stay before the insertion.
	Threshold, RecordIndex uint32
}

// EncodeInsertions returns an insertion for each of rounds that has attestations in commands, unless it fails for that round.
func (l *Log) EncodeInsertions(
	ctx context.Context, commands [][]byte, rounds roundset.Set, fetchThreshold func(network.Round) (int, error),
) (insertions [][]byte, err error) {
	attestations := map[network.Round][]byte{}
	for _, record := range ListArchiveRecords(commands, rounds) {
		if record.Type == bidstore.RecordAttestations {
			attestations[record.Round] = append(attestations[record.Round], record.Data...)
		}
	}
	for _, round := range slices.Sorted(maps.Keys(attestations)) {
		threshold, thresholdErr := fetchThreshold(round)
		recordIndex, countErr := l.machine.store.CountRecordsBeforeLastGap(ctx, round, bidstore.RecordAttestations)
		if thresholdErr != nil || countErr != nil {
			err = errors.Join(thresholdErr, countErr)
			continue
		}
		header, encoded := insertionHeader{uint32(threshold), uint32(recordIndex)}, dropRepeatedKeypers(attestations[round])
		command, _ := binary.Append(appendUint64([]byte{commandInsertAttestations}, round), binary.BigEndian, header) // The type has a fixed size.
		insertions = append(insertions, append(command, encoded[:min(len(encoded), maxInsertedSize)]...))
	}
	return insertions, err
}

func (m *Machine) applyInsertion(batch *pebble.Batch, body []byte) ([]byte, error) {
	rounds, record := cutItems[network.Round](body, 1)
	// The migration would append a round's earlier attestations behind the insertion.
	if !isInsertion(record) || len(record) > bidstore.MaxArchiveDataSize || m.progress.hasLegacyAttestations() {
		return nil, nil
	}
	m.attested = true
	m.attestationChanges.markAllChanged()
	return nil, m.appendArchive(batch, rounds[0], bidstore.RecordAttestations, record)
}

func isInsertion(record []byte) bool { return len(record)%attestationSize == insertionHeaderSize }

// joinAttestationRecords returns the first of each keyper's encoded attestations in one round's records, which it reorders.
func joinAttestationRecords(records [][]byte) []byte {
	for index, record := range records {
		if !isInsertion(record) {
			continue
		}
		headers, inserted := cutItems[insertionHeader](record, 1)
		targetIndex := index
		if len(dropRepeatedKeypers(slices.Concat(records[:index]...)))/attestationSize < int(headers[0].Threshold) {
			targetIndex = int(min(uint32(index), headers[0].RecordIndex))
		}
		copy(records[targetIndex+1:], records[targetIndex:index])
		records[targetIndex] = inserted
	}
	return dropRepeatedKeypers(slices.Concat(records...))
}

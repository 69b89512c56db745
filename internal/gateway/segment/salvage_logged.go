package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxHashAttemptCount bounds the time of restoreByRunningHash, because each attempt hashes a whole segment.
const maxHashAttemptCount = 64

// LoggedRecord is an archive record that a log entry produces if it was committed, which may be unknown.
type LoggedRecord struct {
	Round network.Round
	Type  RecordType
	Data  []byte
}

// restoreLoggedRecords writes to the gaps of data those of records that a surviving checksum, or the segment's running hash,
// shows to have been there. Without that evidence, an uncommitted record could change a proof or hide a lost settlement.
func restoreLoggedRecords(id ID, data []byte, expected Extent, records []LoggedRecord) {
	if len(records) == 0 {
		return
	}
	var payloads [][]byte
	for _, record := range records {
		payloads = append(payloads, slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(record.Round)), []byte{byte(record.Type)}, record.Data))
	}
	restoreByChecksum(id, data, payloads)
	restoreByRunningHash(id, data, expected, payloads)
}

func restoreByChecksum(id ID, data []byte, payloads [][]byte) {
	bySize := map[int][][]byte{}
	for _, payload := range payloads {
		bySize[recordHeaderSize+len(payload)] = append(bySize[recordHeaderSize+len(payload)], payload)
	}
	gaps, _ := findGaps(id, data, 0)
	for _, lost := range gaps {
		for offset, end := lost.offset, lost.offset+lost.size; offset+recordHeaderSize < end; offset++ {
			rest := data[offset:end]
			for _, payload := range bySize[readRecordSize(rest)] {
				if record := appendRecord(nil, id, offset, nil, payload); len(record) <= len(rest) && bytes.HasPrefix(rest, record[:recordHeaderSize]) {
					copy(rest, record)
				}
			}
		}
	}
}

// restoreByRunningHash fills all gaps or none. payloads can hold the logs of several gateways, so each is tried as the first.
func restoreByRunningHash(id ID, data []byte, expected Extent, payloads [][]byte) {
	isIntact := map[string]bool{}
	for _, payload := range iterateIntactRecords(id, 0, data) {
		isIntact[string(payload)] = true
	}
	missing := slices.DeleteFunc(slices.Clone(payloads), func(payload []byte) bool { return isIntact[string(payload)] })
	gaps, _ := findGaps(id, data, 0)
	candidate := slices.Clone(data)
	for attemptCount := 0; len(missing) > 0 && attemptCount < maxHashAttemptCount; missing = missing[1:] {
		if !fillGapsExactly(id, candidate, gaps, missing) {
			continue
		}
		if attemptCount++; hashIntactRecords(id, candidate) == expected.RunningHash {
			copy(data, candidate)
			return
		}
	}
}

// fillGapsExactly writes the first of payloads to the gaps in order, and reports whether they leave no byte unfilled.
func fillGapsExactly(id ID, data []byte, gaps []gap, payloads [][]byte) bool {
	for _, lost := range gaps {
		for offset, end := lost.offset, lost.offset+lost.size; offset < end; payloads = payloads[1:] {
			if len(payloads) == 0 || uint64(recordHeaderSize+len(payloads[0])) > end-offset {
				return false
			}
			offset = uint64(len(appendRecord(data[:offset], id, offset, nil, payloads[0])))
		}
	}
	return true
}

// ListGapIndexes returns where a salvage may have lost records of round and recordType: for each substitute of their segment,
// how many of those records precede it. The result ascends and has no repetition.
func (s *Store) ListGapIndexes(ctx context.Context, round network.Round, recordType RecordType) (indexes []int, err error) {
	err = s.readSegment(ctx, GetArchiveID(round), func(_ *segmentReader, loaded *table) error {
		recordCount := 0
		for _, found := range loaded.labels {
			if found == (label{round, recordType}) {
				recordCount++
			} else if found.recordType == recordSubstitute {
				indexes = append(indexes, recordCount)
			}
		}
		return nil
	})
	return slices.Compact(indexes), err
}

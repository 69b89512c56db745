package salvage

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
)

// maxHashAttemptCount bounds the time of restoreByRunningHash, because each attempt hashes a whole segment.
const maxHashAttemptCount = 64

// restoreLoggedRecords writes to the gaps of data those of records that a surviving checksum, or the segment's running hash,
// shows to have been there. Without that evidence, an uncommitted record could change a proof or hide a lost settlement.
func restoreLoggedRecords(id segment.ID, data []byte, expected segment.Extent, records []segment.LoggedRecord) {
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

func restoreByChecksum(id segment.ID, data []byte, payloads [][]byte) {
	bySize := map[int][][]byte{}
	for _, payload := range payloads {
		bySize[segment.RecordHeaderSize+len(payload)] = append(bySize[segment.RecordHeaderSize+len(payload)], payload)
	}
	gaps, _ := findGaps(id, data, 0)
	for _, lost := range gaps {
		for offset, end := lost.offset, lost.offset+lost.size; offset+segment.RecordHeaderSize < end; offset++ {
			rest := data[offset:end]
			for _, payload := range bySize[segment.ReadRecordSize(rest)] {
				if record := segment.AppendRecord(nil, id, offset, nil, payload); len(record) <= len(rest) && bytes.HasPrefix(rest, record[:segment.RecordHeaderSize]) {
					copy(rest, record)
				}
			}
		}
	}
}

// restoreByRunningHash fills all gaps or none. payloads can hold the logs of several gateways, so each is tried as the first.
func restoreByRunningHash(id segment.ID, data []byte, expected segment.Extent, payloads [][]byte) {
	isIntact := map[string]bool{}
	for _, payload := range segment.IterateIntactRecords(id, 0, data) {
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
func fillGapsExactly(id segment.ID, data []byte, gaps []gap, payloads [][]byte) bool {
	for _, lost := range gaps {
		for offset, end := lost.offset, lost.offset+lost.size; offset < end; payloads = payloads[1:] {
			if len(payloads) == 0 || uint64(segment.RecordHeaderSize+len(payloads[0])) > end-offset {
				return false
			}
			offset = uint64(len(segment.AppendRecord(data[:offset], id, offset, nil, payloads[0])))
		}
	}
	return true
}

package segment

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// DefaultRoot is the subdirectory of the data directory that holds the rounds of a market.
	DefaultRoot = "history"

	// ArchiveRoundCount rounds share an archive segment, which is 5 MB with 64 keypers.
	ArchiveRoundCount = 1024

	// RecordHeaderSize bytes precede each payload of at most MaxPayloadSize bytes.
	RecordHeaderSize = 8
	MaxPayloadSize   = 32 << 10
	// coordinateSize is the size of U's y coordinate. The sealed bid holds the x coordinate.
	coordinateSize = len(bid.Point{}) / 2
	// The first bit of a receipt time is set. That of a sealed bid, which starts with its version, is not.
	receiptTimeSize = 8
	receiptTimeFlag = 1 << 63
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// Kind says what a segment holds.
type Kind uint8

// The kinds of segment.
const (
	// KindBids holds the bids of one round, until they expire.
	KindBids Kind = iota + 1
	// KindArchive holds the bid sets, attestations and anchors of ArchiveRoundCount rounds, for good.
	KindArchive
)

// ID names a segment.
type ID struct {
	Kind Kind
	// Round is the segment's first round.
	Round network.Round
}

// GetBidsID returns the segment with the bids of round.
func GetBidsID(round network.Round) ID { return ID{KindBids, round} }

// GetArchiveID returns the archive segment that covers round.
func GetArchiveID(round network.Round) ID {
	return ID{KindArchive, round - (round-1)%ArchiveRoundCount}
}

// GetRounds returns the rounds that the segment covers.
func (id ID) GetRounds() roundset.Range {
	if id.Kind == KindArchive {
		return roundset.Range{First: id.Round, Last: id.Round + ArchiveRoundCount - 1}
	}
	return roundset.Range{First: id.Round, Last: id.Round}
}

// String returns the name that the segment has under DefaultRoot if it is not in a pack.
func (id ID) String() string { return getFileName(DefaultRoot, id) }

// Extent describes the records of a segment. It is equal at every replica, and its zero value is an empty segment.
type Extent struct {
	Count, Size uint64
	// Sequence is the store's sequence after the last record.
	Sequence uint64
	// RunningHash is SHA-256(previous running hash | hash of the last record | its receipt time, if it has one).
	RunningHash network.Hash
}

// AddRecord extends the extent by a record of a segment of kind, and returns the record's hash.
func (e *Extent) AddRecord(kind Kind, payload []byte) network.Hash {
	var receiptTime []byte
	if kind == KindBids {
		receiptTime, _ = splitBidPayload(payload)
	}
	hash := hashPayload(kind, payload)
	e.addHash(len(payload), hash, receiptTime)
	return hash
}

func (e *Extent) addHash(payloadSize int, hash network.Hash, receiptTime []byte) {
	input := append(append(append(make([]byte, 0, 2*len(hash)+receiptTimeSize), e.RunningHash[:]...), hash[:]...), receiptTime...)
	e.Count, e.Size, e.RunningHash = e.Count+1, e.Size+uint64(RecordHeaderSize+payloadSize), sha256.Sum256(input)
}

// splitBidPayload returns the fields after the coordinate. receiptTime is empty if the bid has none.
func splitBidPayload(payload []byte) (receiptTime, sealed []byte) {
	rest := payload[min(coordinateSize, len(payload)):]
	if len(rest) >= receiptTimeSize && binary.BigEndian.Uint64(rest)&receiptTimeFlag != 0 {
		return rest[:receiptTimeSize], rest[receiptTimeSize:]
	}
	return nil, rest
}

// hashPayload returns the hash of a record. That of a bid's record is the bid hash.
func hashPayload(kind Kind, payload []byte) network.Hash {
	if kind == KindBids {
		_, payload = splitBidPayload(payload)
	} else if ParseLabel(payload).Type == RecordSubstitute {
		maskEnd := min(LabelSize+unhashedSubstituteSize, len(payload))
		payload = slices.Concat(payload[:LabelSize], payload[maskEnd:])
	}
	return sha256.Sum256(payload)
}

// computeChecksum covers the segment and the offset too, so that a misplaced record reads as damaged.
func computeChecksum(id ID, offset uint64, sizeAndPayload []byte) uint32 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	position := (uint64(id.Round)<<2|uint64(id.Kind))*oddMultiplier + offset
	return crc32.Update(uint32(position>>32)^uint32(position), crcTable, sizeAndPayload)
}

// AppendRecord appends the record at offset whose payload is prefix followed by body.
func AppendRecord(buffer []byte, id ID, offset uint64, prefix, body []byte) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(len(prefix)+len(body)))
	buffer = append(append(buffer, prefix...), body...)
	binary.BigEndian.PutUint32(buffer[start:], computeChecksum(id, offset, buffer[start+4:]))
	return buffer
}

// ParseRecord returns the payload of the record that starts data, or nil if it is incomplete or damaged.
func ParseRecord(id ID, offset uint64, data []byte) []byte {
	if len(data) < RecordHeaderSize {
		return nil
	}
	size := binary.BigEndian.Uint32(data[4:])
	if size == 0 || size > MaxPayloadSize || int(size) > len(data)-RecordHeaderSize {
		return nil
	}
	end := RecordHeaderSize + size
	if binary.BigEndian.Uint32(data) != computeChecksum(id, offset, data[4:end]) {
		return nil
	}
	return data[RecordHeaderSize:end:end]
}

// MeasureIntactPrefix returns the size of the whole, intact records that start data.
func MeasureIntactPrefix(id ID, offset uint64, data []byte) (size int) {
	for {
		payload := ParseRecord(id, offset+uint64(size), data[size:])
		if payload == nil {
			return size
		}
		size += RecordHeaderSize + len(payload)
	}
}

// ReadRecordSize returns the size that the header at the start of data states, with that header.
func ReadRecordSize(data []byte) int {
	return RecordHeaderSize + int(binary.BigEndian.Uint32(data[4:]))
}

// IterateIntactRecords yields the index in data and the payload of each intact record, also of those behind
// damage. data starts at offset. A size field may be damaged too, so only a checksum shows where a record starts.
func IterateIntactRecords(id ID, offset uint64, data []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for index := 0; index < len(data); index++ {
			if payload := ParseRecord(id, offset+uint64(index), data[index:]); payload != nil {
				if !yield(index, payload) {
					return
				}
				index += RecordHeaderSize + len(payload) - 1
			}
		}
	}
}

package pack

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"sort"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	headerSize      = 8 + 8 + 8 + 4 + 4
	indexHeaderSize = 8 + 8
	indexEntrySize  = 8 + 8 + 4 + 8

	// These bounds keep sums of offsets, positions and sizes from overflowing.
	maxChunkSize = 1 << 30
	maxOffset    = 1 << 56
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// salt starts each header of one pack.
type salt [8]byte

// chunk says that size bytes from offset of round are at position of the pack.
type chunk struct {
	round                  network.Round
	offset, size, position uint64
}

var fileHeader = chunk{position: headerSize}

func (c chunk) getEnd() uint64 { return c.offset + c.size }

// clip returns the part of the chunk from offset start to end, which must overlap it.
func (c chunk) clip(start, end uint64) chunk {
	start, end = max(start, c.offset), min(end, c.getEnd())
	return chunk{c.round, start, end - start, c.position + start - c.offset}
}

// appendFields appends what a header and an index entry have in common.
func (c chunk) appendFields(data []byte) []byte {
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, uint64(c.round)), c.offset)
	return binary.BigEndian.AppendUint32(data, uint32(c.size))
}

func parseFields(data []byte, position uint64) (parsed chunk, isValid bool) {
	parsed = chunk{
		network.Round(binary.BigEndian.Uint64(data)), binary.BigEndian.Uint64(data[8:]), uint64(binary.BigEndian.Uint32(data[16:])), position,
	}
	return parsed, parsed.offset <= maxOffset && parsed.size <= maxChunkSize && position <= maxOffset
}

// encodeHeader returns the bytes that precede the chunk's data.
func (c chunk) encodeHeader(packSalt salt) []byte {
	header := c.appendFields(append(make([]byte, 0, headerSize+4), packSalt[:]...))
	checksum := crc32.Checksum(binary.BigEndian.AppendUint64(header, c.position), crcTable)
	return binary.BigEndian.AppendUint32(header, checksum)
}

// parseHeader takes the bytes of a pack from position on.
func parseHeader(data []byte, position uint64, packSalt salt) (parsed chunk, isValid bool) {
	if len(data) < headerSize {
		return chunk{}, false
	}
	parsed, isValid = parseFields(data[len(packSalt):], position+headerSize)
	return parsed, isValid && bytes.Equal(data[:headerSize], parsed.encodeHeader(packSalt))
}

// index is the content of an index file.
type index struct {
	salt salt
	// chunks has a copy of every header before scanPosition.
	scanPosition uint64
	chunks       []chunk
}

func (x index) encode() []byte {
	data := append(make([]byte, 0, indexHeaderSize+len(x.chunks)*indexEntrySize), x.salt[:]...)
	data = binary.BigEndian.AppendUint64(data, x.scanPosition)
	for _, entry := range x.chunks {
		data = binary.BigEndian.AppendUint64(entry.appendFields(data), entry.position)
	}
	return data
}

// parseIndex returns the zero index, with which a load scans the whole pack, unless data is an index of rounds.
func parseIndex(data []byte, rounds roundset.Range) index {
	if len(data) < indexHeaderSize || (len(data)-indexHeaderSize)%indexEntrySize != 0 || binary.BigEndian.Uint64(data[8:]) > maxOffset {
		return index{}
	}
	parsed := index{salt(data), binary.BigEndian.Uint64(data[8:]), make([]chunk, 0, len(data)/indexEntrySize)}
	for encoded := range slices.Chunk(data[indexHeaderSize:], indexEntrySize) {
		entry, isValid := parseFields(encoded, binary.BigEndian.Uint64(encoded[indexEntrySize-8:]))
		if !isValid || entry.position < 2*headerSize || entry.round < rounds.First || entry.round > rounds.Last {
			return index{}
		}
		parsed.chunks = append(parsed.chunks, entry)
	}
	return parsed
}

// chunkMap holds the chunks of each round in the order of their offsets, without the parts that later ones override.
type chunkMap map[network.Round][]chunk

// findOverlap returns the range of indexes of the round's chunks that have bytes from offset start to end.
func (m chunkMap) findOverlap(round network.Round, start, end uint64) (firstIndex, endIndex int) {
	chunks := m[round]
	return sort.Search(len(chunks), func(i int) bool { return chunks[i].getEnd() > start }),
		sort.Search(len(chunks), func(i int) bool { return chunks[i].offset >= end })
}

// addChunk must be called in the order of the chunks' positions.
func (m chunkMap) addChunk(added chunk) {
	if added.size == 0 {
		delete(m, added.round)
		return
	}
	chunks, replacement := m[added.round], []chunk{added}
	first, end := m.findOverlap(added.round, added.offset, added.getEnd())
	if first < end && chunks[first].offset < added.offset {
		replacement = []chunk{chunks[first].clip(0, added.offset), added}
	}
	if first < end && chunks[end-1].getEnd() > added.getEnd() {
		replacement = append(replacement, chunks[end-1].clip(added.getEnd(), math.MaxUint64))
	}
	m[added.round] = slices.Replace(chunks, first, end, replacement...)
}

// locateRange returns the first part of size bytes from offset of round. Its position is 0 if it is a hole.
func (m chunkMap) locateRange(round network.Round, offset, size uint64) chunk {
	first, end := m.findOverlap(round, offset, offset+size)
	if first == end {
		return chunk{round, offset, size, 0}
	}
	next := m[round][first]
	if next.offset > offset {
		return chunk{round, offset, next.offset - offset, 0}
	}
	return next.clip(offset, offset+size)
}

func (m chunkMap) getSize(round network.Round) uint64 {
	if chunks := m[round]; len(chunks) > 0 {
		return chunks[len(chunks)-1].getEnd()
	}
	return 0
}

func alignToBlock(position uint64) uint64 {
	return (position + datadir.BlockSize - 1) &^ (datadir.BlockSize - 1)
}

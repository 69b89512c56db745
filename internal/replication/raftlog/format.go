// Package raftlog stores one replica's Raft log and hard state in append-only
// segment files. Each entry is written once, and one write is one fsync.
//
//	segment: "TUVR" | version (4) | salt (8) | previous segment's size (8) | CRC-32C (4) | record... | garbage
//	record:  salt (8) | body size (4) | CRC-32C of body (4) | body
//	body:    metadata (8 x 8) | first index (8) | entry...
//	entry:   term (8) | type (1) | size (4) | data
//
// A record replaces the metadata and all entries from its first index on.
//
// Invariants:
//   - A segment appears under its name only with a synced header.
//   - A record is synced before the next one is written. An invalid record is
//     therefore a torn tail only if no valid record follows; otherwise it is
//     damage. The random salt keeps entry data, and a reused file's old
//     contents, from imitating a record.
//   - Damage to the very last record looks like a torn tail. The caller must
//     treat every opened log as possibly rolled back.
package raftlog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const (
	segmentMagic      = "TUVR"
	segmentHeaderSize = 28
	recordHeaderSize  = 16
	bodyHeaderSize    = 72
	entryHeaderSize   = 13
)

var (
	byteOrder = binary.BigEndian
	crcTable  = crc32.MakeTable(crc32.Castagnoli)
)

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// Compare orders the last positions of two logs by Raft's up-to-date rule.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Metadata is stored atomically with every write.
type Metadata struct {
	RaftID, Term, Vote, Commit uint64
	// Horizon is the highest term whose election the replica has enabled.
	Horizon uint64
	// StateNumber names the state database that the log continues.
	StateNumber uint64
}

type salt [8]byte

// location is the in-memory index of one entry.
type location struct {
	segment *segment
	term    uint64
	offset  int64
	// precedingBytes is a running total of the sizes of earlier entries.
	precedingBytes int64
	size           uint32
	checksum       uint32
	kind           uint8
}

func (l *location) getTotalBytes() int64 { return l.precedingBytes + int64(l.size) }

type record struct {
	metadata Metadata
	// base is the entry before the first one that the log retains.
	base       Position
	firstIndex uint64
	locations  []location
}

func (r *record) listHeaderFields() [bodyHeaderSize / 8]*uint64 {
	m := &r.metadata
	return [...]*uint64{&m.RaftID, &m.Term, &m.Vote, &m.Commit, &m.Horizon, &m.StateNumber, &r.base.Term, &r.base.Index, &r.firstIndex}
}

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, crcTable) }

func encodeSegmentHeader(s salt, previousSize int64) []byte {
	header := byteOrder.AppendUint32([]byte(segmentMagic), datadir.FormatVersion)
	header = byteOrder.AppendUint64(append(header, s[:]...), uint64(previousSize))
	return byteOrder.AppendUint32(header, computeChecksum(header))
}

func parseSegmentHeader(data []byte) (s salt, previousSize int64, err error) {
	if len(data) < segmentHeaderSize || string(data[:4]) != segmentMagic || computeChecksum(data[:24]) != byteOrder.Uint32(data[24:]) {
		return s, 0, fmt.Errorf("header: %w", datadir.ErrCorrupt)
	}
	return salt(data[8:16]), int64(byteOrder.Uint64(data[16:])), datadir.CheckFormatVersion(byteOrder.Uint32(data[4:]))
}

// encodeRecord encodes r and entries into buffer, for the end of target, and
// fills r.locations.
func encodeRecord(buffer []byte, target *segment, r *record, entries []*raftpb.Entry) []byte {
	buffer = byteOrder.AppendUint64(append(buffer[:0], target.salt[:]...), 0)
	for _, field := range r.listHeaderFields() {
		buffer = byteOrder.AppendUint64(buffer, *field)
	}
	for _, entry := range entries {
		data, kind := entry.GetData(), uint8(entry.GetType())
		buffer = byteOrder.AppendUint32(append(byteOrder.AppendUint64(buffer, entry.GetTerm()), kind), uint32(len(data)))
		r.locations = append(r.locations, location{
			segment: target, term: entry.GetTerm(), offset: target.size + int64(len(buffer)), size: uint32(len(data)), checksum: computeChecksum(data), kind: kind,
		})
		buffer = append(buffer, data...)
	}
	body := buffer[recordHeaderSize:]
	byteOrder.PutUint32(buffer[8:], uint32(len(body)))
	byteOrder.PutUint32(buffer[12:], computeChecksum(body))
	return buffer
}

// parseRecord parses the record at offset in data, the contents of source, and
// returns the offset of its end.
func parseRecord(data []byte, offset int, source *segment) (r record, end int, isValid bool) {
	header := data[offset:]
	if len(header) < recordHeaderSize || salt(header[:8]) != source.salt {
		return r, 0, false
	}
	size := int(byteOrder.Uint32(header[8:]))
	if size < bodyHeaderSize || size > len(header)-recordHeaderSize {
		return r, 0, false
	}
	body := header[recordHeaderSize:][:size]
	if computeChecksum(body) != byteOrder.Uint32(header[12:]) {
		return r, 0, false
	}
	end = offset + recordHeaderSize + size
	for _, field := range r.listHeaderFields() {
		*field, body = byteOrder.Uint64(body), body[8:]
	}
	for len(body) >= entryHeaderSize {
		term, kind, entrySize := byteOrder.Uint64(body), body[8], byteOrder.Uint32(body[9:])
		if body = body[entryHeaderSize:]; int(entrySize) > len(body) {
			return r, 0, false
		}
		r.locations = append(r.locations, location{
			segment: source, term: term, offset: int64(end - len(body)), size: entrySize, checksum: computeChecksum(body[:entrySize]), kind: kind,
		})
		body = body[entrySize:]
	}
	return r, end, len(body) == 0
}

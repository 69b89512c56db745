package roundlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	subdirectory  = "rounds"
	openSuffix    = ".open"
	fullSuffix    = ".full"
	checksumSize  = 4
	pageSize      = 4096
	recordSize    = 288
	roundsPerPage = pageSize / recordSize

	// The header is one sector, the unit that a disk writes atomically.
	headerSize       = 512
	headerMagic      = "TUVR"
	headerPrefixSize = 20
	maxHeaderRanges  = (headerSize - headerPrefixSize - checksumSize) / 16
)

// layout maps rounds to files and offsets. Tests use small segments.
type layout struct {
	segmentRounds network.Round
	// prefix precedes the name of the subdirectory.
	prefix string
}

var (
	defaultLayout = layout{segmentRounds: 1024 * roundsPerPage}
	lockLayout    = layout{defaultLayout.segmentRounds, "auction-"}
)

// getSegment returns the rounds of the segment that holds round.
func (l layout) getSegment(round network.Round) roundset.Range {
	first := round - (round-1)%l.segmentRounds
	return roundset.Range{First: first, Last: first + l.segmentRounds - 1}
}

// getOffset returns the offset of a round of segment. For the round that
// follows the segment, it returns the size of a full file.
func getOffset(segment roundset.Range, round network.Round) int64 {
	slot := int64(round - segment.First)
	return pageSize*(1+slot/roundsPerPage) + recordSize*(slot%roundsPerPage)
}

func (l layout) getSegmentName(segment roundset.Range, isFull bool) string {
	suffix := openSuffix
	if isFull {
		suffix = fullSuffix
	}
	return fmt.Sprintf("%s/%020d%s", l.prefix+subdirectory, segment.First, suffix)
}

// parseSegmentName takes a name relative to the subdirectory.
func (l layout) parseSegmentName(name string) (segment roundset.Range, isFull, valid bool) {
	digits, _, _ := strings.Cut(name, ".")
	first, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || checkRound(network.Round(first)) != nil {
		return roundset.Range{}, false, false
	}
	segment, isFull = l.getSegment(network.Round(first)), strings.HasSuffix(name, fullSuffix)
	return segment, isFull, l.getSegmentName(segment, isFull) == l.prefix+subdirectory+"/"+name
}

func checkRound(round network.Round) error {
	if round == 0 || round > roundset.MaxRound {
		return fmt.Errorf("round %d is outside 1 to %d", round, roundset.MaxRound)
	}
	return nil
}

// putChecksum fills the last 4 bytes of block.
func putChecksum(directory *datadir.Directory, block []byte) {
	body := block[:len(block)-checksumSize]
	binary.BigEndian.PutUint32(block[len(body):], directory.ComputeChecksum(body))
}

var zeroBlock [headerSize]byte

// checkChecksum returns ErrNotFound for a block that was never written.
func checkChecksum(directory *datadir.Directory, block []byte) error {
	if bytes.Equal(block, zeroBlock[:len(block)]) {
		return ErrNotFound
	}
	body := block[:len(block)-checksumSize]
	if binary.BigEndian.Uint32(block[len(body):]) != directory.ComputeChecksum(body) {
		return errChecksum
	}
	return nil
}

var errChecksum = fmt.Errorf("%w: checksum mismatch", ErrCorrupt)

// encodeRecord fills slot, which has recordSize bytes.
func encodeRecord(directory *datadir.Directory, slot []byte, record *Record) {
	binary.BigEndian.PutUint32(slot, datadir.FormatVersion)
	binary.BigEndian.PutUint64(slot[4:], uint64(record.Release.Round))
	binary.BigEndian.PutUint64(slot[12:], uint64(record.Release.Epoch))
	copy(slot[20:], record.Release.Key[:])
	copy(slot[116:], record.Release.Signature[:])
	binary.BigEndian.PutUint64(slot[212:], record.HeldAtMillis)
	copy(slot[220:], record.Attestation[:])
	putChecksum(directory, slot)
}

// parseRecord parses the slot of round.
func parseRecord(directory *datadir.Directory, slot []byte, round network.Round) (Record, error) {
	if err := checkChecksum(directory, slot); err != nil {
		return Record{}, err
	}
	if err := datadir.CheckFormatVersion(binary.BigEndian.Uint32(slot)); err != nil {
		return Record{}, err
	}
	if storedRound := network.Round(binary.BigEndian.Uint64(slot[4:])); storedRound != round {
		return Record{}, fmt.Errorf("%w: misplaced record of round %d", ErrCorrupt, storedRound)
	}
	return Record{
		Release: network.Release{
			Round:     round,
			Epoch:     network.Epoch(binary.BigEndian.Uint64(slot[12:])),
			Key:       network.G2(slot[20:]),
			Signature: network.G2(slot[116:]),
		},
		HeldAtMillis: binary.BigEndian.Uint64(slot[212:]),
		Attestation:  network.Signature(slot[220:]),
	}, nil
}

// encodeHeader lists the synced ranges that are nearest to segment. Omitting a
// range is safe: damage in it is then classified as a torn write.
func encodeHeader(directory *datadir.Directory, segment roundset.Range, synced roundset.Set) []byte {
	start := max(0, min(synced.FindIndex(segment.First), len(synced)-maxHeaderRanges))
	synced = synced[start:min(len(synced), start+maxHeaderRanges)]
	header := binary.BigEndian.AppendUint32([]byte(headerMagic), datadir.FormatVersion)
	header = binary.BigEndian.AppendUint64(header, uint64(segment.First))
	header = binary.BigEndian.AppendUint32(header, uint32(len(synced)))
	for _, r := range synced {
		header = binary.BigEndian.AppendUint64(header, uint64(r.First))
		header = binary.BigEndian.AppendUint64(header, uint64(r.Last))
	}
	header = slices.Concat(header, zeroBlock[len(header):])
	putChecksum(directory, header)
	return header
}

func parseHeader(directory *datadir.Directory, header []byte, segment roundset.Range) (synced roundset.Set, err error) {
	if err := checkChecksum(directory, header); err != nil {
		return nil, err
	}
	errMalformed := fmt.Errorf("%w: not the header of this segment", ErrCorrupt)
	if !bytes.HasPrefix(header, []byte(headerMagic)) {
		return nil, errMalformed
	}
	if err := datadir.CheckFormatVersion(binary.BigEndian.Uint32(header[4:])); err != nil {
		return nil, err
	}
	rangeCount := binary.BigEndian.Uint32(header[16:])
	if network.Round(binary.BigEndian.Uint64(header[8:])) != segment.First || rangeCount > maxHeaderRanges {
		return nil, errMalformed
	}
	for index := range rangeCount {
		field := header[headerPrefixSize+16*index:]
		r := roundset.Range{First: network.Round(binary.BigEndian.Uint64(field)), Last: network.Round(binary.BigEndian.Uint64(field[8:]))}
		if r.First == 0 || r.First > r.Last || r.Last > roundset.MaxRound {
			return nil, errMalformed
		}
		synced = synced.Union(roundset.Set{r})
	}
	return synced, nil
}

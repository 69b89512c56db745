package framelog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	frameMagic      = "TUVW"
	frameHeaderSize = 20
	checksumSize    = 4
	pageSize        = 4096
)

// frame is one commit. A frame without a payload is a marker.
type frame struct {
	offset    int
	lastRound network.Round
	payload   []byte
}

// getEnd returns the offset of the next frame.
func (f frame) getEnd() int {
	return (f.offset + frameHeaderSize + len(f.payload) + checksumSize + pageSize - 1) / pageSize * pageSize
}

func computeChecksum(directory *datadir.Directory, name string, offset int, body []byte) uint32 {
	return directory.ComputeChecksum([]byte(name), binary.BigEndian.AppendUint64(nil, uint64(offset)), body)
}

// encode returns the frame padded to whole pages.
func (f frame) encode(directory *datadir.Directory, name string) []byte {
	buffer := make([]byte, f.getEnd()-f.offset)
	body := binary.BigEndian.AppendUint32(append(buffer[:0], frameMagic...), datadir.FormatVersion)
	body = binary.BigEndian.AppendUint64(body, uint64(f.lastRound))
	body = append(binary.BigEndian.AppendUint32(body, uint32(len(f.payload))), f.payload...)
	binary.BigEndian.PutUint32(buffer[len(body):], computeChecksum(directory, name, f.offset, body))
	return buffer
}

// parseFrame reports whether a valid frame starts at offset. Its only error is ErrNewerFormat.
func parseFrame(directory *datadir.Directory, name string, data []byte, offset int) (parsed frame, valid bool, err error) {
	data = data[offset:]
	if len(data) < frameHeaderSize+checksumSize || !bytes.HasPrefix(data, []byte(frameMagic)) {
		return frame{}, false, nil
	}
	payloadSize := binary.BigEndian.Uint32(data[16:])
	if uint64(payloadSize) > uint64(len(data)-frameHeaderSize-checksumSize) {
		return frame{}, false, nil
	}
	body := data[:frameHeaderSize+int(payloadSize)]
	if binary.BigEndian.Uint32(data[len(body):]) != computeChecksum(directory, name, offset, body) {
		return frame{}, false, nil
	}
	if err := datadir.CheckFormatVersion(binary.BigEndian.Uint32(body[4:])); err != nil {
		return frame{}, false, fmt.Errorf("read %s: offset %d: %w", name, offset, err)
	}
	return frame{offset, network.Round(binary.BigEndian.Uint64(body[8:])), body[frameHeaderSize:]}, true, nil
}

// fileScan is the state of one file.
type fileScan struct {
	// frames excludes markers.
	frames []frame
	// isConfirmed is true if a marker follows the last of frames.
	isConfirmed bool
	// damagedPages holds the offsets of invalid pages that had been synced.
	damagedPages []int
	damage       []datadir.Damage
}

// scanFile classifies invalid pages. A frame is written only after its
// predecessor's fsync, so those before a valid frame are damage, and those at
// the end are a torn write.
func scanFile(directory *datadir.Directory, name string, data []byte) (*fileScan, error) {
	scan := new(fileScan)
	validEnd := 0
	for offset := 0; offset < len(data); {
		parsed, valid, err := parseFrame(directory, name, data, offset)
		if err != nil {
			return nil, err
		}
		if !valid {
			offset += pageSize
			continue
		}
		if validEnd < offset {
			detail := fmt.Sprintf("bytes %d to %d: %v: no valid frame", validEnd, offset-1, datadir.ErrCorrupt)
			scan.damage = append(scan.damage, datadir.Damage{File: name, Detail: detail})
		}
		for ; validEnd < offset; validEnd += pageSize {
			scan.damagedPages = append(scan.damagedPages, validEnd)
		}
		if scan.isConfirmed = len(parsed.payload) == 0; !scan.isConfirmed {
			scan.frames = append(scan.frames, parsed)
		}
		offset, validEnd = parsed.getEnd(), parsed.getEnd()
	}
	// A torn first frame starts with the magic or with zeros.
	prefix := data[:min(len(data), len(frameMagic))]
	isNonZero := func(value byte) bool { return value != 0 }
	if validEnd == 0 && !bytes.HasPrefix([]byte(frameMagic), prefix) && slices.ContainsFunc(prefix, isNonZero) {
		scan.damage = append(scan.damage, datadir.Damage{File: name, Detail: datadir.ErrCorrupt.Error() + ": no valid frame"})
	}
	return scan, nil
}

// readFile scans a file. An unreadable file is damaged as a whole.
func readFile(directory *datadir.Directory, name string) (*fileScan, error) {
	data, err := directory.ReadRawFile(name)
	if datadir.IsLost(err) {
		return &fileScan{damage: []datadir.Damage{datadir.NewDamage(name, err)}}, nil
	}
	if err != nil {
		return nil, err
	}
	return scanFile(directory, name, data)
}

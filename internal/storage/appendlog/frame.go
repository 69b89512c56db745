package appendlog

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const (
	frameMagic      = "TUVA"
	frameHeaderSize = 20
	checksumSize    = 4
)

type frame struct {
	offset, syncedSize int
	payload            []byte
}

func (f frame) getEnd() int { return f.offset + frameHeaderSize + len(f.payload) + checksumSize }

func (f frame) computeChecksum(directory *datadir.Directory, name string, body []byte) uint32 {
	return directory.ComputeChecksum(fmt.Appendf(nil, "%s@%d:", name, f.offset), body)
}

func (f frame) encode(directory *datadir.Directory, name string) []byte {
	body := binary.BigEndian.AppendUint32([]byte(frameMagic), datadir.FormatVersion)
	body = binary.BigEndian.AppendUint64(body, uint64(f.syncedSize))
	body = append(binary.BigEndian.AppendUint32(body, uint32(len(f.payload))), f.payload...)
	return binary.BigEndian.AppendUint32(body, f.computeChecksum(directory, name, body))
}

// findFrame returns the first valid frame from offset on. Its only error is datadir.ErrNewerFormat.
func findFrame(directory *datadir.Directory, name string, data []byte, offset int) (_ frame, found bool, err error) {
	for ; ; offset++ {
		distance := bytes.Index(data[offset:], []byte(frameMagic))
		if offset += distance; distance < 0 || len(data)-offset < frameHeaderSize+checksumSize {
			return frame{}, false, nil
		}
		rest := data[offset:]
		bodySize := frameHeaderSize + uint64(binary.BigEndian.Uint32(rest[16:]))
		if bodySize+checksumSize > uint64(len(rest)) {
			continue
		}
		parsed := frame{offset, int(binary.BigEndian.Uint64(rest[8:])), rest[frameHeaderSize:bodySize]}
		if binary.BigEndian.Uint32(rest[bodySize:]) == parsed.computeChecksum(directory, name, rest[:bodySize]) {
			return parsed, true, datadir.CheckFormatVersion(binary.BigEndian.Uint32(rest[4:]))
		}
	}
}

func visitFile(directory *datadir.Directory, name string, visit Visitor) ([]datadir.Damage, error) {
	data, err := directory.ReadRawFile(name)
	if err != nil {
		return nil, err
	}
	return visitFrames(directory, name, data, visit)
}

func visitFrames(directory *datadir.Directory, name string, data []byte, visit Visitor) (damage []datadir.Damage, err error) {
	var gapOffsets []int
	syncedSize := 0
	for offset := 0; ; {
		next, found, err := findFrame(directory, name, data, offset)
		if err != nil {
			return nil, fmt.Errorf("read %s: offset %d: %w", name, next.offset, err)
		} else if !found {
			break
		}
		if next.offset > offset {
			gapOffsets = append(gapOffsets, offset)
		}
		if err := visit(next.payload); err != nil {
			damage = append(damage, datadir.Damage{File: name, Detail: fmt.Sprintf("frame at offset %d: %v", next.offset, err)})
		}
		offset, syncedSize = next.getEnd(), next.syncedSize
	}
	for _, offset := range gapOffsets {
		if offset < syncedSize {
			damage = append(damage, datadir.Damage{File: name, Detail: fmt.Sprintf("offset %d: %v: no valid frame", offset, datadir.ErrCorrupt)})
		}
	}
	return damage, nil
}

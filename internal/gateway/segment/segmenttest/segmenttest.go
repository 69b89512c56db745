// Package segmenttest finds a round's bytes in a gateway's data directory, so that tests can inspect and damage them.
// It reads the headers of a pack as package pack documents them, and shares no code with that.
package segmenttest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const saltSize, headerSize = 8, 32

// StoredRound is a round in a file of its own or in a pack.
type StoredRound struct {
	// Path is empty if the round has no byte.
	Path string
	Data []byte

	fileSystem vfs.FS
	chunks     []chunk
}

type chunk struct{ offset, size, position int }

// FindRound treats a file that it cannot read as absent. The gateway may be running.
func FindRound(fileSystem vfs.FS, dataDirectory string, round network.Round) StoredRound {
	ownPath := path.Join(dataDirectory, segment.GetBidsID(round).String())
	if data := readFile(fileSystem, ownPath); len(data) > 0 {
		return StoredRound{ownPath, data, fileSystem, []chunk{{size: len(data)}}}
	}
	names, _ := fileSystem.List(path.Dir(ownPath))
	for _, name := range names {
		var first, last network.Round
		if _, err := fmt.Sscanf(name, "%d-%d.pack", &first, &last); err == nil && first <= round && round <= last {
			return findInPack(fileSystem, path.Join(path.Dir(ownPath), name), round)
		}
	}
	return StoredRound{}
}

func findInPack(fileSystem vfs.FS, packPath string, round network.Round) StoredRound {
	stored, data := StoredRound{fileSystem: fileSystem}, readFile(fileSystem, packPath)
	for position := headerSize; position < len(data); {
		distance := bytes.Index(data[position:], data[:saltSize])
		if position += distance + headerSize; distance < 0 || position > len(data) {
			break
		}
		header := data[position-headerSize:]
		found := chunk{int(binary.BigEndian.Uint64(header[16:])), min(int(binary.BigEndian.Uint32(header[24:])), len(data)-position), position}
		switch position += found.size; {
		case network.Round(binary.BigEndian.Uint64(header[8:])) != round:
		case found.size == 0:
			stored = StoredRound{fileSystem: fileSystem}
		default:
			stored.Path, stored.chunks = packPath, append(stored.chunks, found)
			stored.Data = append(stored.Data, make([]byte, max(0, found.offset+found.size-len(stored.Data)))...)
			copy(stored.Data[found.offset:], data[found.position:][:found.size])
		}
	}
	return stored
}

// ListSegmentPaths names the segments that depend on the bytes from offset start to end of a history file.
// A round in a pack has the path of the file that it would otherwise have, because another gateway may store it there.
func ListSegmentPaths(fileSystem vfs.FS, filePath string, start, end int) (paths []string) {
	if path.Ext(filePath) != ".pack" {
		return []string{filePath}
	}
	data := readFile(fileSystem, filePath)
	// A chunk is taken to end at the next salt, because earlier damage may have changed its size.
	for position := 0; position+headerSize <= len(data); {
		next := len(data)
		if distance := bytes.Index(data[position+headerSize:], data[:saltSize]); distance >= 0 {
			next = position + headerSize + distance
		}
		// Without an index, every round depends on the file header.
		if position > 0 && (start < headerSize || start < next && position < end) {
			round := network.Round(binary.BigEndian.Uint64(data[position+saltSize:]))
			paths = append(paths, path.Join(path.Dir(filePath), path.Base(segment.GetBidsID(round).String())))
		}
		position = next
	}
	return slices.Compact(paths)
}

func readFile(fileSystem vfs.FS, filePath string) []byte {
	file, err := fileSystem.Open(filePath)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	data := make([]byte, info.Size())
	count, _ := file.ReadAt(data, 0)
	return data[:count]
}

// DeleteRound leaves a stopped gateway without any byte of round, and keeps its other rounds.
func DeleteRound(fileSystem vfs.FS, dataDirectory string, round network.Round) error {
	filePath := FindRound(fileSystem, dataDirectory, round).Path
	if filePath == "" {
		return nil
	} else if path.Ext(filePath) != ".pack" {
		return fileSystem.Remove(filePath)
	}
	return faultfs.RewriteFile(fileSystem, filePath, func(data []byte) []byte {
		header := append(binary.BigEndian.AppendUint64(slices.Clone(data[:saltSize]), uint64(round)), make([]byte, 8+4)...)
		covered := binary.BigEndian.AppendUint64(slices.Clone(header), uint64(len(data)+headerSize))
		return binary.BigEndian.AppendUint32(append(data, header...), crc32.Checksum(covered, crc32.MakeTable(crc32.Castagnoli)))
	})
}

// Overwrite durably replaces the round's bytes from offset on, and no other byte of its file.
func (r StoredRound) Overwrite(offset int, data []byte) error {
	if r.Path == "" {
		return errors.New("the round is not stored")
	}
	file, err := r.fileSystem.OpenReadWrite(r.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for _, part := range r.chunks {
		if start, end := max(offset, part.offset), min(offset+len(data), part.offset+part.size); start < end && err == nil {
			_, err = file.WriteAt(data[start-offset:end-offset], int64(part.position+start-part.offset))
		}
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// FlipBit inverts one bit of the round's byte at offset.
func (r StoredRound) FlipBit(offset int) error {
	if offset >= len(r.Data) {
		return fmt.Errorf("offset %d is beyond the round's %d bytes", offset, len(r.Data))
	}
	return r.Overwrite(offset, []byte{r.Data[offset] ^ 1})
}

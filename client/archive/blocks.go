package archive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"sort"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// blockRef locates a block in the summaries or the body of a file.
type blockRef struct {
	Offset int64        `json:"offset"`
	Size   int64        `json:"size"`
	Hash   network.Hash `json:"hash"`
}

// blockWriter appends blocks to output, and keeps its first error.
type blockWriter struct {
	output io.Writer
	size   int64
	err    error
}

func (w *blockWriter) writeBlock(data []byte) blockRef {
	ref := blockRef{w.size, int64(len(data)), sha256.Sum256(data)}
	if w.size += ref.Size; w.err == nil {
		_, w.err = w.output.Write(data)
	}
	return ref
}

func readBlock(section *io.SectionReader, ref blockRef) ([]byte, error) {
	if ref.Offset < 0 || ref.Size < 0 || ref.Size > section.Size()-ref.Offset {
		return nil, fmt.Errorf("block of %d bytes at offset %d is outside its section of %d", ref.Size, ref.Offset, section.Size())
	}
	data := make([]byte, ref.Size)
	if count, err := section.ReadAt(data, ref.Offset); count < len(data) {
		return nil, fmt.Errorf("read %d bytes at offset %d: %w", ref.Size, ref.Offset, err)
	}
	if sha256.Sum256(data) != ref.Hash {
		return nil, fmt.Errorf("the %d bytes at offset %d were altered", ref.Size, ref.Offset)
	}
	return data, nil
}

func (w *blockWriter) writeJSON(value any) blockRef {
	data, err := json.Marshal(value)
	w.err = cmp.Or(w.err, err)
	return w.writeBlock(data)
}

func readJSON[T any](section *io.SectionReader, ref blockRef) (value T, _ error) {
	data, err := readBlock(section, ref)
	if err == nil {
		err = json.Unmarshal(data, &value)
	}
	return value, err
}

// traderTag stands for a trader in the tables. The summaries are not encrypted, and it does not show the trader's identity.
type traderTag [16]byte

func computeTag(archiveID network.Hash, trader network.Identity) traderTag {
	sum := digest.New("tuvalo/archive-trader/v1").AddFixed(archiveID[:]).AddFixed(trader[:]).Sum()
	return traderTag(sum[:])
}

func compareTags(a, b traderTag) int { return bytes.Compare(a[:], b[:]) }

// A table maps tags to values of a fixed size. Its leaves are blocks of rows in ascending order, and
// its root is a block with each leaf's first tag and blockRef. So a lookup among 65,000 traders reads two blocks of 16 KiB.
const leafRowCount = 256

type row[T any] struct {
	Tag   traderTag
	Value T
}

func writeRows[T any](w *blockWriter, rows []row[T]) blockRef {
	data, _ := binary.Append(nil, binary.BigEndian, rows) // The type has a fixed size.
	return w.writeBlock(data)
}

func writeTable[T any](w *blockWriter, values map[traderTag]T) blockRef {
	var root []row[blockRef]
	for tags := range slices.Chunk(slices.SortedFunc(maps.Keys(values), compareTags), leafRowCount) {
		leaf := make([]row[T], len(tags))
		for index, tag := range tags {
			leaf[index] = row[T]{tag, values[tag]}
		}
		root = append(root, row[blockRef]{tags[0], writeRows(w, leaf)})
	}
	return writeRows(w, root)
}

// findRow returns the value of the last row in a block whose tag is at most tag. It decodes no other row.
func findRow[T any](section *io.SectionReader, ref blockRef, tag traderTag) (found row[T], isFound bool, _ error) {
	data, err := readBlock(section, ref)
	size := binary.Size(found)
	next := sort.Search(len(data)/size, func(index int) bool { return compareTags(traderTag(data[index*size:]), tag) > 0 })
	if next > 0 {
		_, err = binary.Decode(data[(next-1)*size:], binary.BigEndian, &found)
	}
	return found, next > 0, err
}

// findValue returns the zero value if the table lacks tag.
func findValue[T any](section *io.SectionReader, root blockRef, tag traderTag) (value T, _ error) {
	leaf, isFound, err := findRow[blockRef](section, root, tag)
	if !isFound {
		return value, err
	}
	found, _, err := findRow[T](section, leaf.Value, tag)
	if found.Tag == tag {
		value = found.Value
	}
	return value, err
}

func readRows[T any](section *io.SectionReader, ref blockRef) ([]row[T], error) {
	data, err := readBlock(section, ref)
	if err != nil {
		return nil, err
	}
	rows := make([]row[T], len(data)/binary.Size(row[T]{}))
	if size, err := binary.Decode(data, binary.BigEndian, rows); err != nil || size != len(data) {
		return nil, fmt.Errorf("the table block at offset %d has %d bytes, expected whole rows", ref.Offset, len(data))
	}
	return rows, nil
}

// readTable fails unless findValue would find every row.
func readTable[T any](section *io.SectionReader, root blockRef) (map[traderTag]T, error) {
	leaves, err := readRows[blockRef](section, root)
	if err != nil {
		return nil, err
	}
	values := map[traderTag]T{}
	var previous traderTag
	for _, leaf := range leaves {
		rows, err := readRows[T](section, leaf.Value)
		if err != nil {
			return nil, err
		} else if len(rows) == 0 || rows[0].Tag != leaf.Tag {
			return nil, fmt.Errorf("the table leaf at offset %d does not start with its tag", leaf.Value.Offset)
		}
		for _, next := range rows {
			if len(values) > 0 && compareTags(previous, next.Tag) >= 0 {
				return nil, fmt.Errorf("the table leaf at offset %d is not in ascending order", leaf.Value.Offset)
			}
			values[next.Tag], previous = next.Value, next.Tag
		}
	}
	return values, nil
}

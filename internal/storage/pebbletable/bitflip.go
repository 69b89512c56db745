package pebbletable

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A block ends with the CRC-32C of its other bytes, rotated and offset. A CRC is linear, so the difference
// between the stored and the computed one depends only on which bit has flipped, and identifies that bit.
//
// Two flipped bits never look like one. Arbitrary damage to a block of 16 KiB does with a probability
// of 2^17 / 2^32, so a correction is the last resort.
const (
	checksumSize     = 4
	checksumRotation = 17
	checksumOffset   = 0xa282ead8
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// findFlippedBit returns the index of the one bit whose inversion makes block match its checksum.
func findFlippedBit(block []byte) (bitIndex int, isFound bool) {
	if len(block) <= checksumSize {
		return 0, false
	}
	data := block[:len(block)-checksumSize]
	computed, stored := crc32.Checksum(data, crcTable), binary.LittleEndian.Uint32(block[len(data):])
	if difference := stored ^ (bits.RotateLeft32(computed, checksumRotation) + checksumOffset); bits.OnesCount32(difference) <= 1 {
		return 8*len(data) + bits.TrailingZeros32(difference), difference != 0
	}
	syndrome, effect := computed^bits.RotateLeft32(stored-checksumOffset, -checksumRotation), uint32(1)
	for bitIndex = 8*len(data) - 1; bitIndex >= 0; bitIndex-- {
		// Each earlier bit passes through one more step of the CRC's shift register.
		if effect = effect>>1 ^ effect&1*crc32.Castagnoli; effect == syndrome {
			return bitIndex, true
		}
	}
	return 0, false
}

// Corrections maps offsets in a file to their right bytes.
type Corrections map[int64]byte

// correctingFile relies on Pebble reading each block, with its checksum, in one call.
type correctingFile struct {
	vfs.File
	corrections Corrections
}

func (f correctingFile) ReadAt(block []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(block, offset)
	if bitIndex, isFound := findFlippedBit(block[:count]); isFound {
		block[bitIndex/8] ^= 1 << (bitIndex % 8)
		f.corrections[offset+int64(bitIndex/8)] = block[bitIndex/8]
	}
	return count, err
}

// FindCorrections returns the corrections for the blocks of a table in which one bit has flipped, up to
// the first block with other damage. It returns none for a file that is no table.
func FindCorrections(fileSystem vfs.FS, path string) Corrections {
	corrections := Corrections{}
	if file, err := fileSystem.Open(path); err == nil {
		_ = readTable(correctingFile{file, corrections}, (*sstable.Reader).ValidateBlockChecksums)
	}
	return corrections
}

// WriteFile stores the corrections in place, so that a database that has the table open reads them.
func (c Corrections) WriteFile(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for offset, value := range c {
		if _, err := file.WriteAt([]byte{value}, offset); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	return errors.Join(file.Sync(), file.Close())
}

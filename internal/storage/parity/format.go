// Package parity repairs the files of one directory from Reed-Solomon codes that it
// stores beside them. The files must be immutable or append-only.
//
// A file is cut into pages of 4 KiB, and 128 pages form a stripe. NAME.parity covers
// the first bytes of NAME:
//
//	parity file: covered size (8) | CRC-32C (4) | stripe...
//	stripe:      CRC-32C of each data page (4)... | CRC-32C of each parity page (4)... | parity page...
//
// A stripe has 20 parity pages, or as many as it has data pages if those are fewer.
// It survives the loss of that many pages, so any extent of 64 KiB can be restored,
// and the whole of a file of up to 80 KiB. If too few parity pages are intact, their
// checksums correct one flipped bit in each.
//
// Invariants:
//   - A page is written only if it was rebuilt from pages whose checksums match.
//   - Parity is computed only from bytes that were read. Parity of a substitute for an
//     unreadable page would make a later repair overwrite that page, which may be intact.
package parity

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const (
	pageSize        = 4 << 10
	dataPageCount   = 128
	parityPageCount = 20
	checksumSize    = 4
	headerSize      = 8 + checksumSize

	stripeSize = dataPageCount * pageSize
	// recordSize is what a whole stripe takes in a parity file.
	recordSize = (dataPageCount+parityPageCount)*checksumSize + parityPageCount*pageSize
)

var (
	crcTable   = crc32.MakeTable(crc32.Castagnoli)
	getEncoder = sync.OnceValues(func() (reedsolomon.Encoder, error) {
		return reedsolomon.New(dataPageCount, parityPageCount, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
	})
)

func appendChecksum(buffer, data []byte) []byte {
	return binary.BigEndian.AppendUint32(buffer, crc32.Checksum(data, crcTable))
}

func hasChecksum(data, checksum []byte) bool {
	return crc32.Checksum(data, crcTable) == binary.BigEndian.Uint32(checksum)
}

// correctFlippedBit inverts the one bit that gives data its checksum, and reports whether there is such a bit.
func correctFlippedBit(data, checksum []byte) bool {
	syndrome := crc32.Checksum(data, crcTable) ^ binary.BigEndian.Uint32(checksum)
	// The last bit changes a CRC by the polynomial, and each earlier bit by one more step of the shift register.
	bitSyndrome := uint32(crc32.Castagnoli)
	for bitIndex := 8*len(data) - 1; bitIndex >= 0; bitIndex-- {
		if bitSyndrome == syndrome {
			data[bitIndex/8] ^= 1 << (bitIndex % 8)
			return true
		}
		bitSyndrome = bitSyndrome>>1 ^ (bitSyndrome&1)*crc32.Castagnoli
	}
	return false
}

func encodeHeader(coveredSize int64) []byte {
	header := binary.BigEndian.AppendUint64(nil, uint64(coveredSize))
	return appendChecksum(header, header)
}

// readCoveredSize returns 0 if the header is damaged.
func readCoveredSize(parityFile io.ReaderAt) (int64, error) {
	header := make([]byte, headerSize)
	if err := readAvailable(parityFile, header, 0); err != nil || !hasChecksum(header[:8], header[8:]) {
		return 0, err
	}
	return max(0, int64(binary.BigEndian.Uint64(header))), nil
}

// readAvailable reads zeros where the file has ended or a sector is unreadable. The checksums then show the loss.
func readAvailable(file io.ReaderAt, buffer []byte, offset int64) error {
	count, err := file.ReadAt(buffer, offset)
	clear(buffer[count:])
	switch {
	case err == nil || errors.Is(err, io.EOF):
		return nil
	case !errors.Is(datadir.ClassifyReadError(err), datadir.ErrCorrupt):
		return err
	case len(buffer) <= pageSize:
		return nil
	}
	return errors.Join(readAvailable(file, buffer[:pageSize], offset),
		readAvailable(file, buffer[pageSize:], offset+pageSize))
}

// errUnreadable means that a file has ended early, or that a sector of it is unreadable.
var errUnreadable = errors.New("the file is not wholly readable")

func readExactly(file io.ReaderAt, buffer []byte, offset int64) error {
	count, err := file.ReadAt(buffer, offset)
	switch {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF) || errors.Is(datadir.ClassifyReadError(err), datadir.ErrCorrupt):
		return errUnreadable
	}
	return err
}

// stripe holds one stripe in memory. A short one is padded with zeros.
type stripe struct {
	buffer []byte
	// pages are slices of buffer: the data pages, then the parity pages.
	pages [][]byte
	// offset and size locate the stripe in its file.
	offset, size int64
}

func newStripe() *stripe {
	const pageCount = dataPageCount + parityPageCount
	return &stripe{buffer: make([]byte, pageCount*pageSize), pages: make([][]byte, pageCount)}
}

// readData fills the data pages with read, which is readAvailable or readExactly.
func (s *stripe) readData(file io.ReaderAt, offset, coveredSize int64, read func(io.ReaderAt, []byte, int64) error) error {
	s.offset, s.size = offset, min(stripeSize, coveredSize-offset)
	for index := range s.pages {
		s.pages[index] = s.buffer[index*pageSize:][:pageSize:pageSize]
	}
	clear(s.buffer[s.size:])
	return read(file, s.buffer[:s.size], offset)
}

// countPages returns the number of pages that are stored.
func (s *stripe) countPages() (dataCount, parityCount int) {
	dataCount = int((s.size + pageSize - 1) / pageSize)
	return dataCount, min(dataCount, parityPageCount)
}

// encodeRecord returns the stripe's part of the parity file.
func (s *stripe) encodeRecord() (record []byte, err error) {
	encoder, err := getEncoder()
	if err != nil {
		return nil, err
	}
	dataCount, parityCount := s.countPages()
	for index, page := range s.pages[:dataCount] {
		// Page by page, so that the padding of a short stripe costs nothing.
		if err := encoder.EncodeIdx(page, index, s.pages[dataPageCount:]); err != nil {
			return nil, err
		}
		record = appendChecksum(record, page)
	}
	for _, page := range s.pages[dataPageCount:][:parityCount] {
		record = appendChecksum(record, page)
	}
	return append(record, s.buffer[stripeSize:][:parityCount*pageSize]...), nil
}

// restorePages rebuilds the damaged data pages in memory and returns their indexes.
func (s *stripe) restorePages(parityFile io.ReaderAt, fileSize int64) (restored []int, isRecordIntact bool, err error) {
	dataCount, parityCount := s.countPages()
	checksums, recordOffset := make([]byte, (dataCount+parityCount)*checksumSize), headerSize+s.offset/stripeSize*recordSize
	err = errors.Join(readAvailable(parityFile, checksums, recordOffset),
		readAvailable(parityFile, s.buffer[stripeSize:][:parityCount*pageSize], recordOffset+int64(len(checksums))))
	if err != nil {
		return nil, false, err
	}
	for index, page := range s.pages[:dataCount] {
		isTruncated := s.offset+min(s.size, int64(index+1)*pageSize) > fileSize
		if isTruncated || !hasChecksum(page, checksums[index*checksumSize:]) {
			restored, s.pages[index] = append(restored, index), page[:0]
		}
	}
	intactCount := 0
	for index, page := range s.pages[dataPageCount:] {
		if index < parityCount && hasChecksum(page, checksums[(dataCount+index)*checksumSize:]) {
			intactCount++
		} else {
			s.pages[dataPageCount+index] = page[:0]
		}
	}
	usableCount := intactCount
	for index, page := range s.pages[dataPageCount:][:parityCount] {
		if len(restored) > usableCount && len(page) == 0 && correctFlippedBit(page[:pageSize], checksums[(dataCount+index)*checksumSize:]) {
			s.pages[dataPageCount+index], usableCount = page[:pageSize], usableCount+1
		}
	}
	if len(restored) > usableCount {
		return nil, false, fmt.Errorf("%d pages after offset %d are damaged, and %d parity pages are intact: %w",
			len(restored), s.offset, usableCount, datadir.ErrCorrupt)
	}
	encoder, err := getEncoder()
	if err == nil && len(restored) > 0 {
		err = encoder.ReconstructData(s.pages)
	}
	for _, index := range restored {
		// Wider damage to a parity page can have the checksum of one flipped bit.
		if err == nil && usableCount > intactCount && !hasChecksum(s.pages[index], checksums[index*checksumSize:]) {
			err = fmt.Errorf("rebuilt page %d after offset %d does not match its checksum: %w", index, s.offset, datadir.ErrCorrupt)
		}
	}
	return restored, intactCount == parityCount, err
}

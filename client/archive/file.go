package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// firstReadSize holds a manifest, and all of a file with a few bids.
	firstReadSize = 32 << 10
	// maxManifestSize holds one that lists maxFileRoundCount incomplete rounds.
	maxManifestSize = 256 << 10
)

// ErrEncrypted means that a file is encrypted, and that the reader has no identity.
var ErrEncrypted = errors.New("it is encrypted, and no age identity was given")

// storedFile is a file whose manifest is verified. Its reads use the context of openFile.
type storedFile struct {
	manifest
	// hash is that of the first line.
	hash    network.Hash
	content *io.SectionReader
	// The remaining fields are set by an audit.
	locks          []auctionLock
	auctionNumbers []uint64
	cursor         auctionCursor
}

// objectReader reads an object of a store, whose first bytes it has.
type objectReader struct {
	readRange func(offset, size int64) ([]byte, int64, error)
	start     []byte
}

func (r *objectReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) <= int64(len(r.start)) {
		return copy(buffer, r.start[offset:]), nil
	}
	data, _, err := r.readRange(offset, int64(len(buffer)))
	if err == nil && len(data) < len(buffer) {
		err = io.ErrUnexpectedEOF
	}
	return copy(buffer, data), err
}

// openFile accepts a file of any origin while the archive has none.
func (a *Archive) openFile(ctx context.Context, sequence uint64) (*storedFile, error) {
	return a.openFileSignedBy(ctx, sequence, a.signers.checkSigner)
}

func (a *Archive) openFileSignedBy(ctx context.Context, sequence uint64, checkSigner func(signedLine, network.Round) error) (_ *storedFile, err error) {
	defer annotateError(&err, sequence)
	reader := &objectReader{readRange: func(offset, size int64) ([]byte, int64, error) {
		return a.store.ReadRange(ctx, formatFileName(sequence), offset, size)
	}}
	var objectSize int64
	reader.start, objectSize, err = reader.readRange(0, firstReadSize)
	if err == nil && !slices.Contains(reader.start, '\n') {
		reader.start, objectSize, err = reader.readRange(0, maxManifestSize)
	}
	if err != nil {
		return nil, err
	}
	data := reader.start[:bytes.IndexByte(reader.start, '\n')+1]
	file := &storedFile{hash: sha256.Sum256(data), content: io.NewSectionReader(reader, int64(len(data)), objectSize-int64(len(data)))}
	line, err := parseLine(manifestDomain, data, &file.manifest)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	case a.origin != origin{} && file.origin != a.origin:
		return nil, errors.New("it belongs to another archive")
	case file.Sequence != sequence:
		return nil, fmt.Errorf("it has the contents of file %d", file.Sequence)
	case file.ContentSize != file.content.Size():
		return nil, fmt.Errorf("%w: it was truncated or extended: %d bytes follow its manifest, expected %d", ErrDamaged, file.content.Size(), file.ContentSize)
	case file.SummariesSize < 0 || file.SummariesSize > file.ContentSize || len(file.Summaries) != countSummaryLevels(sequence, file.FanOut):
		return nil, errors.New("its manifest does not describe its summaries")
	}
	if err := file.checkSupported(a.chain); err != nil {
		return nil, err
	}
	return file, checkSigner(line, file.LastRound)
}

func annotateError(err *error, sequence uint64) {
	if *err != nil {
		*err = fmt.Errorf("file %s: %w", formatFileName(sequence), *err)
	}
}

// loadContent reads the whole file and checks its hash. Later reads need no I/O.
func (f *storedFile) loadContent() error {
	data, err := readBlock(f.content, blockRef{Size: f.ContentSize, Hash: f.ContentHash})
	f.content = io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
	return err
}

func (f *storedFile) getSummaries() *io.SectionReader {
	return io.NewSectionReader(f.content, 0, f.SummariesSize)
}

func (f *storedFile) openBody(identities []age.Identity) (*io.SectionReader, error) {
	body := io.NewSectionReader(f.content, f.SummariesSize, f.ContentSize-f.SummariesSize)
	if !f.IsEncrypted {
		return body, nil
	} else if len(identities) == 0 {
		return nil, ErrEncrypted
	}
	plaintext, size, err := age.DecryptReaderAt(body, body.Size(), identities...)
	if err != nil {
		return nil, fmt.Errorf("decrypt: %w", err)
	}
	return io.NewSectionReader(plaintext, 0, size), nil
}

// readEntries returns the entries with their records, and the index. It checks that each record is in its trader's block and in one entry.
func (f *storedFile) readEntries(body *io.SectionReader) (entries []*entry, index map[traderTag]blockRef, err error) {
	if entries, err = f.decodeEntries(body); err == nil {
		index, err = readTable[blockRef](body, f.Index)
	}
	if err != nil {
		return nil, nil, err
	}
	var bidCount uint64
	for tag, ref := range index {
		records, err := readRecords(body, ref)
		if err != nil {
			return nil, nil, err
		}
		for position, next := range records {
			isNewTrader := position == 0 || next.sealed.Trader != records[position-1].sealed.Trader
			if uint64(next.EntryIndex) >= uint64(len(entries)) || (isNewTrader && computeTag(f.ArchiveID, next.sealed.Trader) != tag) {
				return nil, nil, fmt.Errorf("bid %s is in no entry, or in the block of another trader", next.sealed.ID)
			}
			entries[next.EntryIndex].records = append(entries[next.EntryIndex].records, next)
		}
		bidCount += uint64(len(records))
	}
	if bidCount != f.BidCount {
		return nil, nil, fmt.Errorf("it has %d bids, but its manifest states %d", bidCount, f.BidCount)
	}
	for _, next := range entries {
		slices.SortFunc(next.records, func(a, b record) int { return int(a.BidIndex) - int(b.BidIndex) })
	}
	return entries, index, nil
}

func readRecords(body *io.SectionReader, ref blockRef) ([]record, error) {
	block, err := readBlock(body, ref)
	if err != nil {
		return nil, err
	}
	return parseRecords(block)
}

// decodeEntries requires one entry for each round of the file, in order.
func (f *storedFile) decodeEntries(body *io.SectionReader) (entries []*entry, _ error) {
	compressed, err := readBlock(body, f.Entries)
	if err != nil {
		return nil, err
	}
	decompressor, err := zstd.NewReader(bytes.NewReader(compressed), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	expected := f.FirstRound - 1
	for decoder := json.NewDecoder(decompressor); ; {
		next := &entry{}
		err := decoder.Decode(next)
		if next.Kind == kindRound {
			expected++
		}
		switch {
		case errors.Is(err, io.EOF) && expected == f.LastRound:
			return entries, nil
		case err != nil:
			return nil, fmt.Errorf("entry after round %d: %w", expected, err)
		case !slices.Contains([]entryKind{kindRound, kindAuction, kindCancellation, kindLoss}, next.Kind):
			return nil, fmt.Errorf("entry %d has the kind %.40q, which needs a later version", len(entries), next.Kind)
		case next.Round != expected || expected < f.FirstRound || expected > f.LastRound:
			return nil, fmt.Errorf("entry %d is of round %d, expected round %d and at most %d", len(entries), next.Round, expected, f.LastRound)
		}
		entries = append(entries, next)
	}
}

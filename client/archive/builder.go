package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// fileBuilder collects the rounds of one file in memory.
type fileBuilder struct {
	manifest   manifest
	entryCount uint32
	blocks     map[traderTag][]byte
	blocksSize int
	auctions   []indexedAuction
	// auctionNumbers are those of auctions.
	auctionNumbers []uint64
	cursor         auctionCursor
	// Each round repeats the records of its epoch and the rosters, which the compression stores once.
	entries    bytes.Buffer
	compressor *zstd.Encoder
}

// newFileBuilder starts the file that follows the last one of a.
func newFileBuilder(a *Archive) *fileBuilder {
	_, next := a.GetRounds()
	b := &fileBuilder{blocks: map[traderTag][]byte{}}
	b.manifest = manifest{origin: a.origin, File: File{Sequence: a.fileCount, FirstRound: next, LastRound: next - 1}, Previous: a.lastHash, IrregularEnd: new(a.irregularEnd)}
	b.compressor, _ = zstd.NewWriter(&b.entries, zstd.WithEncoderConcurrency(1)) // The option is valid.
	return b
}

func (b *fileBuilder) getSize() int { return b.blocksSize + b.entries.Len() }

// roundEntries is a round with the auctions that end at it. No file ends within it.
type roundEntries struct {
	round    *entry
	auctions []*entry
	// cursor and undecidedRound hold for the following round.
	cursor         auctionCursor
	undecidedRound network.Round
}

func (b *fileBuilder) addRound(added roundEntries) error {
	if expected := b.manifest.LastRound + 1; added.round.Round != expected {
		return fmt.Errorf("got round %d, but the archive continues with round %d", added.round.Round, expected)
	}
	b.cursor, b.manifest.UndecidedRound = added.cursor, added.undecidedRound
	err := b.addEntry(added.round)
	for index := 0; index < len(added.auctions) && err == nil; index++ {
		err = b.addEntry(added.auctions[index])
	}
	return err
}

func (b *fileBuilder) addEntry(added *entry) error {
	if err := json.NewEncoder(b.compressor).Encode(added); err != nil {
		return err
	}
	for _, next := range added.records {
		tag := computeTag(b.manifest.ArchiveID, next.sealed.Trader)
		next.EntryIndex = b.entryCount
		b.blocks[tag] = next.appendTo(b.blocks[tag])
		b.blocksSize += recordHeaderSize + len(next.sealed.Bytes())
	}
	if added.auction != nil {
		b.auctions, b.auctionNumbers = append(b.auctions, newIndexedAuction(b.entryCount, added)), append(b.auctionNumbers, added.auction.Number)
		b.blocks[computeAuctionTag(b.manifest.ArchiveID, added.auction.Name)] = nil
		b.manifest.countAuction(added)
	} else if added.mayBeIncomplete {
		b.manifest.IncompleteRounds = append(b.manifest.IncompleteRounds, added.Round)
	}
	b.entryCount, b.manifest.LastRound, b.manifest.BidCount = b.entryCount+1, added.Round, b.manifest.BidCount+uint64(len(added.records))
	return nil
}

// encodedFile is ready for the store.
type encodedFile struct {
	manifest
	data, firstLine []byte
	cursor          auctionCursor
	recentFiles     []recentFile
}

// encodeFile ends the use of b, unless ctx ends while it reads the earlier summaries from a.
func (b *fileBuilder) encodeFile(ctx context.Context, a *Archive, options WriterOptions, signer client.Credential) (*encodedFile, error) {
	stated := &b.manifest
	summaries, partBounds, err := computeSummaries(ctx, a, stated.File, b.blocks, func(err error) {
		if options.OnUnreadable != nil {
			options.OnUnreadable(err)
		}
	})
	if err != nil {
		return nil, err
	}
	// The buffer starts with room for the manifest, which is known last, so that the content is not copied again.
	buffer := bytes.NewBuffer(make([]byte, maxManifestSize, 2*maxManifestSize+b.getSize()+b.getSize()/64))
	summaryWriter := &blockWriter{output: buffer}
	stated.PartialSummaries, stated.PartBounds = map[int]blockRef{}, partBounds
	for level, table := range summaries {
		ref := writeTable(summaryWriter, table)
		if table[unknownTag] != 0 {
			stated.PartialSummaries[level], ref = ref, invalidRef
		}
		stated.Summaries = append(stated.Summaries, ref)
	}
	recentFiles := appendRecentFile(a.recentFiles, describeFile(stated, b.cursor, b.auctionNumbers))
	stated.AuctionCursor, stated.RecentFiles = summaryWriter.writeJSON(b.cursor), summaryWriter.writeJSON(recentFiles)
	if err := b.writeBody(buffer, options.Recipients); err != nil {
		return nil, err
	}
	content := buffer.Bytes()[maxManifestSize:]
	stated.SummariesSize, stated.ContentSize, stated.ContentHash = summaryWriter.size, int64(len(content)), sha256.Sum256(content)
	line, err := signLine(manifestDomain, stated, signer)
	if err != nil {
		return nil, err
	} else if len(line) > maxManifestSize {
		return nil, fmt.Errorf("manifest has %d bytes, limit %d", len(line), maxManifestSize)
	}
	data := buffer.Bytes()[maxManifestSize-len(line):]
	copy(data, line)
	return &encodedFile{*stated, data, line, b.cursor, recentFiles}, nil
}

func (b *fileBuilder) writeBody(output io.Writer, recipients []age.Recipient) error {
	body, closeBody := &blockWriter{output: output}, func() error { return nil }
	if b.manifest.IsEncrypted = len(recipients) > 0; b.manifest.IsEncrypted {
		encrypter, err := age.Encrypt(output, recipients...)
		if err != nil {
			return err
		}
		body.output, closeBody = encrypter, encrypter.Close
	}
	index := make(map[traderTag]blockRef, len(b.blocks))
	for tag, block := range b.blocks {
		index[tag] = body.writeBlock(block)
		delete(b.blocks, tag)
	}
	b.manifest.Index = writeTable(body, index)
	b.manifest.Auctions = body.writeJSON(b.auctions)
	err := b.compressor.Close()
	b.manifest.Entries = body.writeBlock(b.entries.Bytes())
	return errors.Join(err, body.err, closeBody())
}

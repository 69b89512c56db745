package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A lost file cannot be written again bit for bit, but its successor has its hash. So the last substitute of a gap names that hash.
// Later files also describe the lost ones, in their summaries, cursors and IrregularEnd. Substitutes are stored only if all of that stays true.

// maxRefilledFileCount bounds the substitutes that wait in memory for their check.
const maxRefilledFileCount = 16

// RefillFiles archives the rounds of each run of missing files again, unless the gateways lack them or later files contradict the result.
// It changes no existing object, and may run beside a Writer. It calls options.OnStored for each substitute, and returns the runs that remain, with their joined errors.
func (a *Archive) RefillFiles(ctx context.Context, connection *client.Client, opener Opener, options WriterOptions) (remaining []MissingFiles, _ error) {
	sequences, err := a.listFiles(ctx)
	for _, missing := range a.findMissingFiles(ctx, sequences) {
		refillErr := a.refillRun(ctx, missing, options, func(w *Writer, addRound func(roundEntries) error) error {
			return w.exportRounds(ctx, connection, boundedOpener{opener, missing.Rounds.End}, addRound)
		})
		if refillErr != nil {
			remaining = append(remaining, missing)
			err = errors.Join(err, fmt.Errorf("files %d to %d were not written again: %w", missing.FirstSequence, missing.LastSequence, refillErr))
		}
	}
	return remaining, err
}

// boundedOpener yields only the rounds before end.
type boundedOpener struct {
	Opener
	end network.Round
}

func (o boundedOpener) OpenRounds(ctx context.Context, first network.Round) iter.Seq2[*client.OpenedRound, error] {
	return func(yield func(*client.OpenedRound, error) bool) {
		for opened, err := range o.Opener.OpenRounds(ctx, first) {
			if !yield(opened, err) || err != nil || opened.Release.Round+1 >= o.end {
				return
			}
		}
	}
}

// stagingStore also reads files that are not stored yet.
type stagingStore struct {
	Store
	files []*encodedFile
}

func (s *stagingStore) ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, int64, error) {
	for _, file := range s.files {
		if end := int64(len(file.data)); file.GetName() == name {
			return file.data[min(offset, end):min(offset+size, end)], end, nil
		}
	}
	return s.Store.ReadRange(ctx, name, offset, size)
}

// refillRun passes a writer that is at the first of the missing rounds to exportRounds.
func (a *Archive) refillRun(ctx context.Context, missing MissingFiles, options WriterOptions, exportRounds func(*Writer, func(roundEntries) error) error) error {
	fileCount := missing.LastSequence + 1 - missing.FirstSequence
	if fileCount > maxRefilledFileCount {
		return fmt.Errorf("they are %d, expected at most %d", fileCount, maxRefilledFileCount)
	}
	w, err := a.prepareWriter(options)
	if err != nil {
		return err
	}
	staging := &stagingStore{Store: w.store.store}
	position := &w.archive
	position.store, position.fileCount, position.last, position.lastHash, position.irregularEnd, position.cursor = staging, 0, File{}, network.Hash{}, 0, nil
	successor, err := position.openFileWithCursor(ctx, missing.LastSequence+1)
	if err == nil && missing.FirstSequence > 0 {
		err = position.loadLastFile(ctx, missing.FirstSequence-1)
	}
	if err != nil {
		return err
	}
	first, placement := w.GetNextRound(), auctionPlacement{archive: a, successor: successor}
	err = exportRounds(w, func(added roundEntries) error {
		if w.builder == nil {
			w.builder = newFileBuilder(position)
			added.auctions, placement.deferred = slices.Concat(placement.deferred, added.auctions), nil
		}
		if err := placement.deferAuctions(ctx, position.fileCount, &added); err != nil {
			return err
		}
		// Files of equal length are the likeliest to match the later summaries.
		end := first + (successor.FirstRound-first)*network.Round(len(staging.files)+1)/network.Round(fileCount)
		if err := w.builder.addRound(added); err != nil || added.round.Round+1 < end {
			return err
		} else if end == successor.FirstRound {
			w.builder.manifest.Replaces = successor.Previous
		}
		// The lost file may have been irregular only as one of an earlier version. Its substitute then states as little.
		if stated, expected := &w.builder.manifest, successor.IrregularEnd; expected != nil && *expected == stated.Sequence+1 && stated.computeNextIrregularEnd() != *expected {
			stated.IrregularEnd = nil
		}
		signer, err := w.getSigner(added.round.Round)
		if err != nil {
			return err
		}
		file, err := w.builder.encodeFile(ctx, position, options, signer)
		if err == nil {
			position.setLastFile(&file.manifest, sha256.Sum256(file.firstLine))
			w.builder, staging.files = nil, append(staging.files, file)
		}
		return err
	})
	if err == nil {
		err = a.checkSubstitutes(ctx, position, staging.files, successor)
	}
	for index := 0; index < len(staging.files) && err == nil; index++ {
		err = w.storeSubstitute(ctx, staging.files[index])
	}
	return err
}

// auctionPlacement keeps an auction out of the substitutes before the file that has archived it.
// The first writer may have learned of its end only some rounds later, but the gateways now report it at its own round.
type auctionPlacement struct {
	archive   *Archive
	successor *storedFile
	// deferred have ended, and are in no substitute yet.
	deferred []*entry
}

// deferAuctions moves the auctions that belong to a file after sequence from added to its cursor.
func (p *auctionPlacement) deferAuctions(ctx context.Context, sequence uint64, added *roundEntries) error {
	var retained []*entry
	for _, ended := range added.auctions {
		if isLater, err := p.isArchivedAfter(ctx, sequence, ended); err != nil {
			return err
		} else if isLater {
			p.deferred = append(p.deferred, ended)
		} else {
			ended.Round, retained = added.round.Round, append(retained, ended)
		}
	}
	pending, lastNumber := slices.Clone(added.cursor.Pending), p.successor.cursor.LastNumber
	for _, ended := range p.deferred {
		pending = append(pending, ended.auction.Number)
	}
	slices.Sort(pending)
	// The auctions that were created since must remain for the files that have first listed them.
	pending = slices.DeleteFunc(pending, func(number uint64) bool { return number > lastNumber })
	added.auctions, added.cursor = retained, auctionCursor{min(added.cursor.LastNumber, lastNumber), pending}
	return nil
}

// isArchivedAfter reads only cursors and summaries, which need no identity.
func (p *auctionPlacement) isArchivedAfter(ctx context.Context, sequence uint64, ended *entry) (bool, error) {
	if cursor := p.successor.cursor; ended.auction.Number > cursor.LastNumber || slices.Contains(cursor.Pending, ended.auction.Number) {
		return true, nil
	}
	tag := computeAuctionTag(p.archive.origin.ArchiveID, ended.auction.Name)
	tags, err := p.archive.readSummary(ctx, p.successor.Sequence, 0)
	// The last substitute takes all that remain, so that checkParentSummary sees them.
	if isInSuccessor := tags[tag] != 0; err != nil || isInSuccessor || sequence+1 == p.successor.Sequence {
		return isInSuccessor, err
	}
	for later := sequence; later < p.successor.Sequence; later++ {
		part := locateSummaryPart(later, p.archive.origin.FanOut)
		stated, unknown, err := p.archive.readChildBits(ctx, part.level, part.parentSequence, tag)
		switch {
		case errors.Is(err, fs.ErrNotExist): // That summary is lost too, or not written yet.
		case err != nil:
			return false, err
		case later == sequence && (stated|unknown)&part.bit == 0, part.firstSequence > sequence && stated&part.bit != 0:
			return true, nil
		}
	}
	return false, nil
}

// summaryPart is the bit of a summary of level that covers the files from firstSequence to the one that was located.
type summaryPart struct {
	level                              int
	firstSequence, parentSequence, bit uint64
}

// locateSummaryPart returns the lowest summary of the file sequence that a later file stores.
func locateSummaryPart(sequence, fanOut uint64) summaryPart {
	level, childSpan := countSummaryLevels(sequence, fanOut), uint64(1)
	for range level - 1 {
		childSpan *= fanOut
	}
	return summaryPart{level, sequence + 1 - childSpan, (sequence/(childSpan*fanOut)+1)*childSpan*fanOut - 1, 1 << (sequence / childSpan % fanOut)}
}

// checkSubstitutes takes the archive as of the last of substitutes.
func (a *Archive) checkSubstitutes(ctx context.Context, staged *Archive, substitutes []*encodedFile, successor *storedFile) error {
	if staged.fileCount != successor.Sequence || staged.last.LastRound+1 != successor.FirstRound {
		return fmt.Errorf("the gateways have supplied their rounds only through %d, expected %d", staged.last.LastRound, successor.FirstRound-1)
	} else if successor.IrregularEnd != nil && *successor.IrregularEnd != staged.irregularEnd {
		return errors.New("their rounds or auctions now have other marks than the later files state")
	}
	for _, substitute := range substitutes {
		if err := a.checkParentSummary(ctx, staged, substitute.Sequence); err != nil {
			return err
		}
	}
	return nil
}

// checkParentSummary fails if a stored summary gives the substitute with sequence other traders than that has.
func (a *Archive) checkParentSummary(ctx context.Context, staged *Archive, sequence uint64) error {
	part := locateSummaryPart(sequence, a.origin.FanOut)
	level, parentSequence, bit := part.level, part.parentSequence, part.bit
	if parentSequence >= a.fileCount {
		return nil
	}
	parent, parentErr := staged.readSummary(ctx, parentSequence, level)
	child, childErr := staged.readSummary(ctx, sequence, level-1)
	if err := errors.Join(parentErr, childErr); err != nil {
		return err
	}
	expected := summary{}
	for tag, bits := range parent {
		expected[tag] = bits &^ bit
	}
	for tag := range child {
		expected[tag] |= bit
	}
	if !matchSummaries(parent, expected) {
		return fmt.Errorf("file %s would have other traders than file %s states", formatFileName(sequence), formatFileName(parentSequence))
	}
	return nil
}

// storeSubstitute does not retry, because the next call of RefillFiles does.
func (w *Writer) storeSubstitute(ctx context.Context, file *encodedFile) error {
	if err := w.store.store.Create(ctx, file.GetName(), file.data); err != nil {
		return err
	} else if _, err := w.readFileOnce(ctx, file.Sequence); err != nil {
		return fmt.Errorf("read back %w", err)
	}
	if w.options.OnStored != nil {
		w.options.OnStored(file.File)
	}
	return nil
}

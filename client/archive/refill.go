package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A lost file cannot be written again bit for bit, but its successor has its hash. So a substitute names that hash.
// It has the rounds and auctions of the lost file, which the neighbors or the next stored file's RecentFiles state, so that a restore may mix both.
// Later files also describe the lost ones in their summaries and IrregularEnd. Substitutes are stored only if all of that stays true.

// maxRefilledFileCount bounds the descriptions in each file, and the substitutes that wait in memory for their check.
const maxRefilledFileCount = 16

// RefillFiles archives the rounds of each run of missing files again, unless the gateways lack them or later files contradict the result.
// A file that gives ErrDamaged counts as missing if it has a round from firstRetained on. No other object changes, so it may run beside a Writer.
// It calls options.OnStored for each substitute, and joins the errors of the runs that remain.
func (a *Archive) RefillFiles(ctx context.Context, connection *client.Client, opener Opener, firstRetained network.Round, options WriterOptions) error {
	sequences, err := a.listFiles(ctx)
	for _, missing := range a.findMissingFiles(ctx, a.selectUndamagedFiles(ctx, sequences, firstRetained)) {
		refillErr := a.refillRun(ctx, missing, options, func(w *Writer, addRound func(roundEntries) error) error {
			return w.exportRounds(ctx, connection, boundedOpener{opener, missing.Rounds.End}, addRound)
		})
		if refillErr != nil {
			err = errors.Join(err, fmt.Errorf("files %d to %d were not written again: %w", missing.FirstSequence, missing.LastSequence, refillErr))
		}
	}
	return err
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
	if err != nil {
		return err
	}
	lost, err := readLostRun(missing.FirstSequence, successor)
	if err == nil && missing.FirstSequence > 0 {
		var predecessor *storedFile
		if predecessor, err = position.openFile(ctx, missing.FirstSequence-1); err == nil {
			position.setLastFile(&predecessor.manifest, cmp.Or(predecessor.Replaces, predecessor.hash))
			err = position.loadRecentFiles(ctx)
		}
	}
	if err == nil {
		err = checkContinuation(w.GetNextRound(), lost.files[missing.FirstSequence].FirstRound)
	}
	if err != nil {
		return err
	}
	err = exportRounds(w, func(added roundEntries) error {
		if w.builder == nil {
			w.builder = newFileBuilder(position)
			added.auctions, lost.deferred = slices.Concat(lost.deferred, added.auctions), nil
		}
		lost.deferAuctions(position.fileCount, &added)
		stated, next := &w.builder.manifest, lost.files[position.fileCount+1]
		if err := w.builder.addRound(added); err != nil || added.round.Round+1 < next.FirstRound {
			return err
		} else if err := lost.completeSubstitute(w.builder); err != nil {
			return err
		}
		signer, err := w.getSigner(added.round.Round)
		if err != nil {
			return err
		}
		file, err := w.builder.encodeFile(ctx, position, options, signer)
		if err == nil {
			position.appendFile(file, stated.Replaces)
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

// lostRun is what the file after a run of lost ones states about them.
type lostRun struct {
	successor *storedFile
	// successorTags needs no identity, unlike the successor's auctions.
	successorTags summary
	// files has, by sequence, the successor and all lost files except perhaps the first.
	files map[uint64]recentFile
	// deferred auctions have ended, and are in no substitute yet.
	deferred []*entry
}

func readLostRun(firstSequence uint64, successor *storedFile) (*lostRun, error) {
	recentFiles, recentErr := successor.readRecentFiles()
	tags, tagsErr := readTable[uint64](successor.getSummaries(), successor.getSummaryRef(0))
	if err := cmp.Or(recentErr, tagsErr); err != nil {
		return nil, err
	}
	run := &lostRun{successor: successor, successorTags: tags, files: map[uint64]recentFile{}}
	for _, described := range append(recentFiles, describeFile(&successor.manifest, successor.cursor, nil)) {
		run.files[described.Sequence] = described
	}
	for sequence := firstSequence + 1; sequence < successor.Sequence; sequence++ {
		if _, isDescribed := run.files[sequence]; !isDescribed {
			return nil, fmt.Errorf("file %s does not state the first round of file %s, as with files of an earlier version", successor.GetName(), formatFileName(sequence))
		}
	}
	return run, nil
}

// deferAuctions moves the auctions that belong to a file after sequence from added to its cursor.
// The first writer may have learned of an end only some rounds later, but the gateways now report it at its own round.
func (r *lostRun) deferAuctions(sequence uint64, added *roundEntries) {
	var retained []*entry
	for _, ended := range added.auctions {
		if r.isArchivedAfter(sequence, ended) {
			r.deferred = append(r.deferred, ended)
		} else {
			ended.Round, retained = added.round.Round, append(retained, ended)
		}
	}
	pending, lastNumber := slices.Clone(added.cursor.Pending), r.files[sequence+1].LastNumber
	if original, isDescribed := r.files[sequence]; isDescribed {
		lastNumber = original.LastNumber
	}
	for _, ended := range r.deferred {
		pending = append(pending, ended.auction.Number)
	}
	slices.Sort(pending)
	// The auctions that were created since must remain for the files that have first listed them.
	pending = slices.DeleteFunc(pending, func(number uint64) bool { return number > lastNumber })
	added.auctions, added.cursor = retained, auctionCursor{min(added.cursor.LastNumber, lastNumber), pending}
}

func (r *lostRun) isArchivedAfter(sequence uint64, ended *entry) bool {
	number, cursor := ended.auction.Number, r.successor.cursor
	for later := sequence + 1; later < r.successor.Sequence; later++ {
		if slices.Contains(r.files[later].AuctionNumbers, number) {
			return true
		}
	}
	return number > cursor.LastNumber || slices.Contains(cursor.Pending, number) || r.successorTags[computeAuctionTag(r.successor.ArchiveID, ended.auction.Name)] != 0
}

// completeSubstitute links a substitute that has all its rounds to the next file, and fails if the two contradict each other.
func (r *lostRun) completeSubstitute(b *fileBuilder) error {
	stated, next := &b.manifest, r.files[b.manifest.Sequence+1]
	stated.Replaces = next.Previous
	if expected := next.IrregularEnd; expected != nil && stated.computeNextIrregularEnd() != *expected {
		if *expected != next.Sequence {
			return errors.New("their rounds or auctions now have other marks than the later files state")
		}
		stated.IrregularEnd = nil // The lost file may have been irregular only as one of an earlier version. Its substitute then states as little.
	}
	if original, isDescribed := r.files[stated.Sequence]; isDescribed && !slices.Equal(original.AuctionNumbers, slices.Sorted(slices.Values(b.auctionNumbers))) {
		return fmt.Errorf("file %s would have other auctions than file %s states", stated.GetName(), r.successor.GetName())
	}
	return nil
}

// summaryPart is the bit of a summary of level that covers the file that was located.
type summaryPart struct {
	level               int
	parentSequence, bit uint64
}

// locateSummaryPart returns the lowest summary of the file sequence that a later file stores.
func locateSummaryPart(sequence, fanOut uint64) summaryPart {
	level, childSpan := countSummaryLevels(sequence, fanOut), uint64(1)
	for range level - 1 {
		childSpan *= fanOut
	}
	return summaryPart{level, (sequence/(childSpan*fanOut)+1)*childSpan*fanOut - 1, 1 << (sequence / childSpan % fanOut)}
}

// checkSubstitutes takes the archive as of the last of substitutes.
func (a *Archive) checkSubstitutes(ctx context.Context, staged *Archive, substitutes []*encodedFile, successor *storedFile) error {
	if staged.fileCount != successor.Sequence || staged.last.LastRound+1 != successor.FirstRound {
		return fmt.Errorf("the gateways have supplied their rounds only through %d, expected %d", staged.last.LastRound, successor.FirstRound-1)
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
	parent, _, parentErr := staged.readSummary(ctx, parentSequence, level)
	if errors.Is(parentErr, fs.ErrNotExist) {
		return nil // That file is lost too, and its substitute takes the summary from this one.
	}
	child, _, childErr := staged.readSummary(ctx, sequence, level-1)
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
	err := w.store.store.Create(ctx, file.GetName(), file.data)
	if errors.Is(err, fs.ErrExist) {
		err = w.replaceDamagedFile(ctx, file)
	}
	if err != nil {
		return err
	} else if _, err := w.readFileOnce(ctx, file.Sequence); err != nil {
		return fmt.Errorf("read back %w", err)
	}
	if w.options.OnStored != nil {
		w.options.OnStored(file.File)
	}
	return nil
}

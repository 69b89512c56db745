package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A file is irregular if it concerns a query whatever its trader and its own rounds are: it has a mark, a lost auction, or an auction
// that has opened before the round with which it is archived. Each manifest names the previous such file, so a reader visits only those.
// A file of an earlier version states none of this, and counts as irregular.

func (m *manifest) hasIrregularAuctions() bool {
	return m.IncompleteAuctionCount > 0 || m.LostAuctionCount > 0 || m.LateAuctionCount > 0 || (m.IrregularEnd == nil && m.AuctionCount > 0)
}

// computeNextIrregularEnd returns the IrregularEnd of the following file.
func (m *manifest) computeNextIrregularEnd() uint64 {
	if m.IrregularEnd == nil || len(m.IncompleteRounds) > 0 || m.hasIrregularAuctions() {
		return m.Sequence + 1
	}
	return *m.IrregularEnd
}

type irregularFile struct {
	manifest
	// auctions have their opening rounds. They are read only if any may be irregular, and not if the file isSealed for lack of an identity.
	auctions []indexedAuction
	isSealed bool
	// err is set for a later file that cannot be read.
	err error
}

// visitIrregularFiles calls visit for at least the irregular files from first on, in any order.
// Of those from firstLater on, it needs only the late auctions, and passes their errors to visit.
func (a *Archive) visitIrregularFiles(ctx context.Context, first, firstLater uint64, isIdentityOptional bool, visit func(irregularFile)) error {
	for end, batchSize := a.irregularEnd, uint64(1); end > first; {
		files := make([]irregularFile, min(batchSize, end-first))
		start := end - uint64(len(files))
		var reads errgroup.Group
		for index := range files {
			reads.Go(func() (err error) {
				sequence := start + uint64(index)
				if files[index], err = a.readIrregularFile(ctx, sequence, sequence >= firstLater); isIdentityOptional && errors.Is(err, ErrEncrypted) {
					files[index].isSealed, err = true, nil
				} else if err != nil && sequence >= firstLater && ctx.Err() == nil {
					files[index].Sequence, files[index].auctions, files[index].err, err = sequence, nil, err, nil
				}
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		for _, file := range files {
			visit(file)
		}
		if end, batchSize = start, readConcurrency; files[0].IrregularEnd != nil {
			end, batchSize = min(start, *files[0].IrregularEnd), 1
		}
	}
	return nil
}

func (a *Archive) readIrregularFile(ctx context.Context, sequence uint64, isLater bool) (read irregularFile, err error) {
	file, err := a.openFile(ctx, sequence)
	if err != nil {
		return read, err
	} else if read.manifest = file.manifest; !file.hasIrregularAuctions() || (isLater && file.IrregularEnd != nil && file.LateAuctionCount == 0) {
		return read, nil
	}
	defer annotateError(&err, sequence)
	body, err := file.openBody(a.identities)
	if err != nil {
		return read, err
	}
	entries, err := file.decodeEntries(body)
	if err == nil {
		read.auctions, err = readJSON[[]indexedAuction](body, file.Auctions)
	}
	for index := 0; index < len(read.auctions) && err == nil; index++ {
		auction := &read.auctions[index]
		if int(auction.EntryIndex) >= len(entries) {
			return read, errMissingEntry
		}
		auction.Round, err = entries[auction.EntryIndex].readOpeningRound()
	}
	return read, err
}

// openFileWithCursor is openFile, and sets the file's cursor, which needs no identity.
func (a *Archive) openFileWithCursor(ctx context.Context, sequence uint64) (*storedFile, error) {
	file, err := a.openFile(ctx, sequence)
	if err == nil {
		file.cursor, err = readJSON[auctionCursor](file.getSummaries(), file.AuctionCursor)
		annotateError(&err, sequence)
	}
	return file, err
}

// listUnreadableGaps returns a gap for each run of s.unreadableFiles that may have bids of an auction of the range.
// Such an auction is pending in the range's last file, or was first listed within maxListAge after its opening round.
// The cursors around a run show whether one has been archived in it.
func (a *Archive) listUnreadableGaps(ctx context.Context, s *selection) (gaps []Gap, _ error) {
	if len(s.unreadableFiles) == 0 || s.first >= s.end {
		return nil, nil
	}
	last, err := a.openFileWithCursor(ctx, s.end-1)
	if err != nil {
		return nil, err
	}
	firstRound, lastRound, genesis := max(s.rounds.First, a.origin.StartRound), s.rounds.End-1, a.chain.Genesis
	listedAt := genesis.GetTriggerTime(lastRound).Add(maxListAge)
	slices.SortFunc(s.unreadableFiles, func(a, b irregularFile) int { return cmp.Compare(a.Sequence, b.Sequence) })
	var next uint64
	for _, unreadable := range s.unreadableFiles {
		if unreadable.Sequence < next {
			continue
		}
		before, after := last, auctionCursor{LastNumber: math.MaxUint64}
		if file, err := a.openFileWithCursor(ctx, unreadable.Sequence-1); err == nil {
			before = file
		}
		for next = unreadable.Sequence; next < a.fileCount && ctx.Err() == nil; {
			file, err := a.openFileWithCursor(ctx, next)
			if next++; err == nil {
				after = file.cursor
				break
			}
		}
		isArchivedInRun := func(number uint64) bool {
			return slices.Contains(before.cursor.Pending, number) && !slices.Contains(after.Pending, number)
		}
		mayBeUnlisted := after.LastNumber > last.cursor.LastNumber && !genesis.GetTriggerTime(before.LastRound).After(listedAt)
		if mayBeUnlisted || slices.ContainsFunc(last.cursor.Pending, isArchivedInRun) {
			gaps = append(gaps, Gap{Reason: GapUnreadableFile, FirstRound: firstRound, LastRound: lastRound, Cause: unreadable.err.Error()})
		}
	}
	return gaps, context.Cause(ctx)
}

package archive

import (
	"context"
	"errors"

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
}

// visitIrregularFiles calls visit for at least the irregular files from first on, in any order.
func (a *Archive) visitIrregularFiles(ctx context.Context, first uint64, isIdentityOptional bool, visit func(irregularFile)) error {
	for end, batchSize := a.irregularEnd, uint64(1); end > first; {
		files := make([]irregularFile, min(batchSize, end-first))
		start := end - uint64(len(files))
		var reads errgroup.Group
		for index := range files {
			reads.Go(func() (err error) {
				if files[index], err = a.readIrregularFile(ctx, start+uint64(index)); isIdentityOptional && errors.Is(err, ErrEncrypted) {
					files[index].isSealed, err = true, nil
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

func (a *Archive) readIrregularFile(ctx context.Context, sequence uint64) (read irregularFile, err error) {
	file, err := a.openFile(ctx, sequence)
	if err != nil {
		return read, err
	} else if read.manifest = file.manifest; !file.hasIrregularAuctions() {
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

package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/pipeline"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A larger block is read only in its turn, which bounds the memory of a query.
	maxPrefetchedBlockSize = 1 << 20
	// signatureChunkSize bids are verified on one core.
	signatureChunkSize = 512
)

// Bid is an archived bid.
type Bid struct {
	client.OpenedBid
	// Round is the closing round if Auction, a name, is set.
	Round   network.Round
	Auction string
	// Index is the bid's position in the order of its round or auction.
	Index uint64
	// MayBeIncomplete is set if a recovery of the gateways has marked the round, or any closing round of the auction.
	MayBeIncomplete bool
}

// traderBlock is a trader's part of one file.
type traderBlock struct {
	file *storedFile
	body *io.SectionReader
	ref  blockRef
	// bids is set if the block is small.
	bids []Bid
	// rounds are those of file. If that is nil, they are those of files that a summary excludes.
	rounds Range
}

// coverage checks that the files and summaries that answer a query leave out no round, and repeat none.
type coverage struct {
	// end follows the rounds so far, and is 0 if a summary of an earlier version does not state it.
	end       network.Round
	hasRounds bool
}

func (c *coverage) addRounds(added Range) error {
	if !c.hasRounds && added.First < c.end {
		c.end = added.First // The query starts within them.
	}
	err := checkContinuation(c.end, added.First)
	c.end, c.hasRounds = added.End, true
	return err
}

// QueryBids calls visit for each bid of trader in rounds, by round and then in the round's order. An auction counts to its opening round,
// but follows the round with which it is archived.
// After the last bid it returns a *GapError, unless the archive has all of rounds without a mark.
// Each bid has its trader's valid signature.
// That it is in its round, with that time and payload, and that no other is, rests on the archiver's signature; see Verify.
func (a *Archive) QueryBids(ctx context.Context, trader network.Identity, rounds Range, visit func(Bid) error) error {
	selected, err := a.selectRange(ctx, rounds, false)
	if err != nil {
		return err
	}
	search := fileSearch{Archive: a, tag: computeTag(a.origin.ArchiveID, trader), first: selected.first, end: selected.end}
	start, next := a.GetRounds()
	covered := coverage{end: max(rounds.First, start)}
	err = pipeline.Run(ctx, readConcurrency, func(ctx context.Context, submit pipeline.SubmitFunc[traderBlock]) error {
		search.skip = func(skipped Range) error {
			return submit(func() (traderBlock, error) { return traderBlock{rounds: skipped}, nil })
		}
		search.visit = func(sequence uint64) error {
			return submit(func() (block traderBlock, err error) {
				if block, err = a.findBlock(ctx, sequence, search.tag); err == nil && block.ref.Size > 0 && block.ref.Size <= maxPrefetchedBlockSize {
					err = a.openBlock(ctx, block, trader, selected, func(bids []Bid) error {
						block.bids = append(block.bids, bids...)
						return nil
					})
				}
				return block, err
			})
		}
		err := search.visitFiles(ctx)
		for index := 0; index < len(selected.lateFiles) && err == nil; index++ {
			err = search.visit(selected.lateFiles[index])
		}
		return err
	}, func(block traderBlock) error {
		if block.file == nil || block.file.Sequence < selected.end {
			if err := covered.addRounds(block.rounds); err != nil {
				return err
			}
		}
		visitAll := func(bids []Bid) (err error) {
			for index := 0; index < len(bids) && err == nil; index++ {
				err = visit(bids[index])
			}
			return err
		}
		if block.ref.Size > maxPrefetchedBlockSize {
			return a.openBlock(ctx, block, trader, selected, visitAll)
		}
		return visitAll(block.bids)
	})
	if end := min(cmp.Or(rounds.End, next), next); err == nil && covered.hasRounds && covered.end < end {
		err = checkContinuation(covered.end, end)
	}
	return cmp.Or(err, newGapError(selected.gaps))
}

// findBlock returns a ref of size 0 if the file has no bid of the trader.
func (a *Archive) findBlock(ctx context.Context, sequence uint64, tag traderTag) (block traderBlock, err error) {
	if block.file, err = a.openFile(ctx, sequence); err != nil {
		return block, err
	}
	defer annotateError(&err, sequence)
	block.rounds = block.file.getRounds()
	if block.body, err = block.file.openBody(a.identities); err == nil {
		block.ref, err = findValue[blockRef](block.body, block.file.Index, tag)
	}
	return block, err
}

// recordRun is consecutive records that all belong to rounds, or all to one auction.
type recordRun struct {
	records []record
	// auction is zero for rounds.
	auction indexedAuction
}

// listRuns returns the records of trader in the selected rounds, in runs of at most signatureChunkSize.
func (b traderBlock) listRuns(trader network.Identity, selected *selection) (runs []recordRun, err error) {
	defer annotateError(&err, b.file.Sequence)
	records, err := readRecords(b.body, b.ref)
	var auctions []indexedAuction
	if err == nil && slices.ContainsFunc(records, func(next record) bool { return next.sealed.IsAuction() }) {
		auctions, err = readJSON[[]indexedAuction](b.body, b.file.Auctions)
	}
	if err != nil {
		return nil, err
	}
	for _, next := range records {
		var auction indexedAuction
		for len(auctions) > 0 && auctions[0].EntryIndex < next.EntryIndex {
			auctions = auctions[1:]
		}
		if len(auctions) > 0 && auctions[0].EntryIndex == next.EntryIndex {
			auction = auctions[0]
		}
		// Two traders can share a tag.
		if next.sealed.Trader != trader || !selected.rounds.contains(cmp.Or(selected.openingRounds[auction.Name], auction.Round, next.sealed.Round)) {
			continue
		}
		if last := len(runs) - 1; last < 0 || runs[last].auction != auction || len(runs[last].records) == signatureChunkSize {
			runs = append(runs, recordRun{auction: auction})
		}
		runs[len(runs)-1].records = append(runs[len(runs)-1].records, next)
	}
	return runs, nil
}

func (a *Archive) openBlock(ctx context.Context, block traderBlock, trader network.Identity, selected *selection, visit func([]Bid) error) error {
	runs, err := block.listRuns(trader, selected)
	if err != nil {
		return err
	}
	return pipeline.Run(ctx, runtime.GOMAXPROCS(0), func(_ context.Context, submit pipeline.SubmitFunc[[]Bid]) error {
		for _, run := range runs {
			if err := submit(func() ([]Bid, error) { return a.openRun(block.file, run) }); err != nil {
				return err
			}
		}
		return nil
	}, visit)
}

func (a *Archive) openRun(file *storedFile, run recordRun) (bids []Bid, err error) {
	defer annotateError(&err, file.Sequence)
	sealed := make([]*bid.Sealed, len(run.records))
	for index, next := range run.records {
		sealed[index] = next.sealed
	}
	for index, signatureErr := range bid.VerifySignatures(sealed, cmp.Or(run.auction.Identity, a.origin.MarketID)) {
		opened, err := run.records[index].openBid()
		if err := errors.Join(signatureErr, err); err != nil {
			return nil, fmt.Errorf("bid %s: %w", opened.ID, err)
		}
		found := Bid{opened, sealed[index].Round, run.auction.Name, uint64(run.records[index].BidIndex), run.auction.MayBeIncomplete}
		if found.Auction == "" {
			_, found.MayBeIncomplete = slices.BinarySearch(file.IncompleteRounds, found.Round)
		}
		bids = append(bids, found)
	}
	return bids, nil
}

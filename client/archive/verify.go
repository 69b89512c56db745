package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/pipeline"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// verifyConcurrency files are in memory at once, so that the next is read while one is audited.
const verifyConcurrency = 2

// VerifyOptions limit the work of Verify. The zero value checks everything.
type VerifyOptions struct {
	// Rounds selects the files that hold any of them.
	Rounds Range
	// SkipsBids checks only that the files are those that the archiver wrote. That needs no identity and no pairing.
	SkipsBids bool
}

// Report describes the files that Verify has checked.
type Report struct {
	FileCount    uint64        `json:"file_count"`
	FirstRound   network.Round `json:"first_round"`
	LastRound    network.Round `json:"last_round"`
	BidCount     uint64        `json:"bid_count"`
	AuctionCount uint64        `json:"auction_count"`
	// LastFileHash covers that file and all before it, except for substitutes that precede the checked files.
	LastFileHash network.Hash `json:"last_file_hash"`
	// Substitutes has the sequences of the files that were lost and written again. Each changes LastFileHash.
	Substitutes []uint64 `json:"substitutes,omitempty"`
	// IncompleteRoundCount has the marked rounds, and one for each gap of the reason GapIncompleteAuction.
	IncompleteRoundCount uint64 `json:"incomplete_round_count"`
	// These two include the closing rounds of auctions, and are nil with SkipsBids. The network may have decided an undecided round later.
	UnanchoredRoundCount *uint64 `json:"unanchored_round_count,omitempty"`
	UndecidedRoundCount  *uint64 `json:"undecided_round_count,omitempty"`
	// Signers are the names of the credentials that have signed the head and the files that were read.
	Signers []string `json:"signers"`
	// Gaps are those of VerifyOptions.Rounds.
	Gaps []Gap `json:"gaps,omitempty"`
}

// anchorCounts counts bid sets across concurrent audits.
type anchorCounts struct{ unanchored, undecided atomic.Uint64 }

// Verify fails if a file is missing, truncated or changed, if the files leave out a round, if a round is not what its evidence
// shows, or if a query would give another answer than an audit of the rounds. It also fails if an auction is missing that a file has
// listed as pending or, in a network with one market, that precedes one that a file has or lists. If the files are
// valid but the rounds have gaps, it returns the whole report with a *GapError.
func (a *Archive) Verify(ctx context.Context, options VerifyOptions) (report Report, _ error) {
	first, end, err := a.findFiles(ctx, options.Rounds)
	if err == nil {
		err = a.checkNoLaterFile(ctx, false)
	}
	var previous *storedFile
	if err == nil && first > 0 {
		previous, err = a.openFileWithCursor(ctx, first-1)
	}
	if err != nil {
		return report, err
	}
	var counts anchorCounts
	var locks []auctionLock
	var substituteHashes []byte
	err = pipeline.Run(ctx, verifyConcurrency, func(ctx context.Context, submit pipeline.SubmitFunc[*storedFile]) (err error) {
		for sequence := first; sequence < end && err == nil; sequence++ {
			err = submit(func() (*storedFile, error) { return a.verifyFile(ctx, sequence, options.SkipsBids, &counts) })
		}
		return err
	}, func(file *storedFile) error {
		if err := a.checkSuccessor(previous, file, options.SkipsBids); err != nil {
			return err
		}
		if previous, file.content = file, nil; report.FileCount == 0 {
			report.FirstRound = file.FirstRound
		}
		report.FileCount, report.LastRound, report.LastFileHash = report.FileCount+1, file.LastRound, file.hash
		if file.Replaces != (network.Hash{}) {
			report.Substitutes, substituteHashes = append(report.Substitutes, file.Sequence), append(substituteHashes, file.hash[:]...)
		}
		report.BidCount += file.BidCount
		report.AuctionCount += file.AuctionCount
		locks = append(locks, file.locks...)
		report.IncompleteRoundCount += uint64(len(file.IncompleteRounds))
		return nil
	})
	if len(substituteHashes) > 0 {
		// No later file has a substitute's hash, so an archiver could otherwise replace an audited file unnoticed.
		report.LastFileHash = digest.New("tuvalo/archive-substitutes/v1").AddFixed(report.LastFileHash[:]).AddVariable(substituteHashes).Sum()
	}
	if err == nil {
		err = a.checkLocksOfRange(ctx, locks, report, end)
	}
	if !options.SkipsBids {
		report.UnanchoredRoundCount, report.UndecidedRoundCount = new(counts.unanchored.Load()), new(counts.undecided.Load())
	}
	if err != nil {
		return report, err
	}
	selected, err := a.selectRange(ctx, options.Rounds, options.SkipsBids)
	if err != nil {
		return report, err
	}
	for _, gap := range selected.gaps {
		if gap.Reason == GapIncompleteAuction {
			report.IncompleteRoundCount++
		}
	}
	report.Gaps = selected.gaps
	report.Signers = slices.Compact(convert.Map(a.ListSigners(), func(signer client.Grant) string { return signer.Name }))
	return report, newGapError(report.Gaps)
}

// checkLocksOfRange takes the locks of the files before end that report describes. A late auction of their rounds can be in a later file.
func (a *Archive) checkLocksOfRange(ctx context.Context, locks []auctionLock, report Report, end uint64) error {
	if checkLocks(a.chain, locks, report.FirstRound) == nil {
		return nil
	}
	var lateFiles []uint64
	err := a.visitIrregularFiles(ctx, end, end, false, func(file irregularFile) {
		if slices.ContainsFunc(file.auctions, func(auction indexedAuction) bool { return auction.Round <= report.LastRound }) {
			lateFiles = append(lateFiles, file.Sequence)
		}
	})
	if err != nil {
		return err
	}
	lastNumber := locks[len(locks)-1].number // checkLocks has sorted them.
	for _, sequence := range lateFiles {
		file, err := a.verifyFile(ctx, sequence, false, &anchorCounts{})
		if err != nil {
			return err
		}
		locks = append(locks, slices.DeleteFunc(file.locks, func(lock auctionLock) bool { return lock.number > lastNumber })...)
	}
	return checkLocks(a.chain, locks, report.FirstRound)
}

// checkSuccessor takes nil for the file before the first.
func (a *Archive) checkSuccessor(previous, file *storedFile, skipsBids bool) error {
	var hash network.Hash
	round, irregularEnd := a.origin.StartRound, uint64(0)
	if previous != nil {
		hash, round, irregularEnd = previous.hash, previous.LastRound+1, previous.computeNextIrregularEnd()
		if previous.Replaces != (network.Hash{}) && previous.Replaces == file.Previous {
			hash = previous.Replaces
		}
	}
	switch {
	case file.Previous != hash || file.FirstRound != round || file.LastRound < file.FirstRound:
		return fmt.Errorf("file %s, with rounds %d to %d, does not continue the file before it at round %d", file.GetName(), file.FirstRound, file.LastRound, round)
	case file.IrregularEnd != nil && *file.IrregularEnd != irregularEnd:
		return fmt.Errorf("file %s has irregular_end %d, expected %d, so a query would miss a mark", file.GetName(), *file.IrregularEnd, irregularEnd)
	case previous == nil || skipsBids:
		return nil
	}
	return file.checkCursor(a.chain, previous.cursor)
}

// checkNoLaterFile finds a gap behind an old head. A running writer adds files, but leaves no gap.
func (a *Archive) checkNoLaterFile(ctx context.Context, ignoresDamagedLastFile bool) error {
	sequences, err := a.listFiles(ctx)
	for sequence := a.fileCount; err == nil && len(sequences) > 0 && sequence <= sequences[len(sequences)-1]; sequence++ {
		if _, err = a.openFile(ctx, sequence); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("the archive has a gap before file %s: %w", formatFileName(sequences[len(sequences)-1]), err)
		} else if ignoresDamagedLastFile && errors.Is(err, ErrDamaged) && sequence == sequences[len(sequences)-1] {
			return nil
		}
	}
	return err
}

func (a *Archive) verifyFile(ctx context.Context, sequence uint64, skipsBids bool, counts *anchorCounts) (_ *storedFile, err error) {
	file, err := a.openFile(ctx, sequence)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the archive has a gap: %w", err)
	} else if err != nil {
		return nil, err
	}
	defer annotateError(&err, sequence)
	if err := file.loadContent(); err != nil || skipsBids {
		return file, err
	}
	body, err := file.openBody(a.identities)
	if err != nil {
		return nil, err
	}
	entries, index, err := file.readEntries(body)
	if err == nil {
		err = a.checkSummaries(ctx, file, index)
	}
	if err == nil {
		file.cursor, err = readJSON[auctionCursor](file.getSummaries(), file.AuctionCursor)
	}
	if err != nil {
		return nil, err
	}
	audits, ctx := errgroup.WithContext(ctx)
	audits.SetLimit(runtime.GOMAXPROCS(0))
	for _, next := range entries {
		audits.Go(func() error {
			sets, err := a.auditEntry(ctx, next)
			if err != nil {
				return fmt.Errorf("%s entry of round %d: %w", next.Kind, next.Round, err)
			}
			for _, set := range sets {
				if next.mayBeIncomplete = next.mayBeIncomplete || set.SignedRoot.MayBeIncomplete; set.Opening.AnchorStatus == proof.Unanchored {
					counts.unanchored.Add(1)
				} else if !set.Opening.Anchored {
					counts.undecided.Add(1)
				}
			}
			return nil
		})
	}
	if err := audits.Wait(); err != nil {
		return nil, err
	}
	var marked []network.Round
	for _, next := range entries {
		if next.mayBeIncomplete && next.Kind == kindRound {
			marked = append(marked, next.Round)
		}
		if next.auction != nil {
			file.auctionNumbers = append(file.auctionNumbers, next.auction.Number)
		}
		if next.Kind == kindAuction || next.Kind == kindLoss {
			file.locks = append(file.locks, auctionLock{next.auction.LockNumber, next.auction.Name, next.auction.OpeningRound})
		}
	}
	if !slices.Equal(marked, file.IncompleteRounds) {
		return nil, fmt.Errorf("its manifest lists %d incomplete rounds, which are not the %d that the evidence shows", len(file.IncompleteRounds), len(marked))
	}
	return file, file.checkAuctions(body, entries, index)
}

func (a *Archive) checkSummaries(ctx context.Context, file *storedFile, index map[traderTag]blockRef) error {
	expected, _, err := computeSummaries(ctx, a, file.File, index, nil)
	for level := 0; level < len(expected) && err == nil; level++ {
		var stored summary
		if stored, err = readTable[uint64](file.getSummaries(), file.getSummaryRef(level)); err == nil && !matchSummaries(stored, expected[level]) {
			err = fmt.Errorf("its summary of level %d does not list the traders that have bids", level)
		}
	}
	return err
}

// auditEntry returns the entry's bid sets, and sets its auction. It also checks that each record gives a query the audited result.
func (a *Archive) auditEntry(ctx context.Context, audited *entry) (sets []*proof.Audit, _ error) {
	var index int
	checkRecord := func(expected proof.AuditedBid) error {
		if index >= len(audited.records) {
			return fmt.Errorf("the evidence holds more than the %d indexed bids", len(audited.records))
		}
		stored := &audited.records[index]
		opened, err := stored.openBid()
		if err == nil && (stored.BidIndex != uint32(index) || opened.Hash != expected.Hash || opened.ReceivedAt != expected.ReceivedAt ||
			opened.Invalid != expected.Invalid || !bytes.Equal(opened.Payload, expected.Payload)) {
			err = fmt.Errorf("the record of bid %s at index %d has another index, time, status or payload than the evidence shows", opened.ID, index)
		}
		index++
		return err
	}
	err := pipeOutput(audited.writeExport, func(export io.Reader) (err error) {
		switch audited.Kind {
		case kindCancellation:
			audited.auction, err = verifyHistory(a.chain, audited, proof.AuctionCancelled)
			return err
		case kindLoss:
			audited.auction, err = verifyHistory(a.chain, audited, proof.AuctionLocked)
			return err
		case kindAuction:
			audit, err := proof.AuditAuction(ctx, a.chain, export, checkRecord)
			if err == nil {
				audited.auction, sets = audit.Auction, audit.Sets
			}
			return err
		}
		audit, err := proof.AuditMarketRound(ctx, a.chain, export, checkRecord)
		if sets = append(sets, audit); err == nil && audit.Round != audited.Round {
			return fmt.Errorf("its evidence is of round %d", audit.Round)
		}
		return err
	})
	return sets, err
}

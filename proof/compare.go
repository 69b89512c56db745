package proof

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// roundFacts is what a proof file or a round export shows about one round. Files with equal facts can
// differ in their bytes, because any gateway may sign the bids, and any registry nodes the anchor.
type roundFacts struct {
	Opening
	// exportedBids is zero in a proof file.
	exportedBids BidSet
}

// CompareFiles verifies two proof files or two exports for the market that chain selects, and reports whether fresh shows
// more than saved: further rounds, signers, anchors or denials. If so, fresh also shows all that saved does. If not, saved has the
// same rounds, and shows all that fresh does. In any other case the result is an error.
func CompareFiles(ctx context.Context, chain *network.Chain, saved, fresh io.Reader) (showsMore bool, _ error) {
	readSaved, stop := iter.Pull2(readFacts(ctx, chain, saved))
	defer stop()
	var lessRound network.Round
	previous, savedErr, _ := readSaved()
	for current, err := range readFacts(ctx, chain, fresh) {
		if err != nil {
			return false, fmt.Errorf("the new file: %w", err)
		} else if savedErr != nil || previous != nil && previous.Round < current.Round {
			break
		} else if previous == nil || previous.Round > current.Round {
			showsMore = true
			continue
		}
		if err := previous.checkAgreement(current); err != nil {
			return false, fmt.Errorf("round %d: %w", current.Round, err)
		}
		if showsMore = showsMore || current.addsTo(previous); previous.addsTo(current) {
			lessRound = current.Round
		}
		previous, savedErr, _ = readSaved()
	}
	switch {
	case savedErr != nil:
		return false, fmt.Errorf("it is no valid evidence of market %q: %w", chain.GetMarketName(), savedErr)
	case previous != nil:
		return false, fmt.Errorf("it has round %d, which the new file lacks", previous.Round)
	case showsMore && lessRound > 0:
		return false, fmt.Errorf("it has signatures for round %d that the new file lacks", lessRound)
	}
	return showsMore, nil
}

// checkAgreement compares the facts that later evidence can only repeat.
func (f *roundFacts) checkAgreement(fresh *roundFacts) error {
	switch {
	case f.exportedBids.Round != fresh.exportedBids.Round:
		return errors.New("one is a round export, and the other a proof file")
	case f.exportedBids != fresh.exportedBids:
		return fmt.Errorf("its %d bids are not the %d of the new file", f.exportedBids.BidCount, fresh.exportedBids.BidCount)
	case f.MayBeIncomplete != fresh.MayBeIncomplete:
		return errors.New("only one of the files says that the round may be incomplete")
	case f.Release != fresh.Release || !f.OpenedAt.Equal(fresh.OpenedAt) || !slices.Equal(f.Signers, fresh.Signers):
		return errors.New("its proof is not that of the new file")
	case f.Anchored && fresh.Anchored && *f.BidSet != *fresh.BidSet,
		f.LostAnchor != nil && fresh.LostAnchor != nil && f.LostAnchor.BidSet != fresh.LostAnchor.BidSet:
		return errors.New("its anchor is for other bids than that of the new file")
	}
	return nil
}

// addsTo reports whether f has a fact that can arrive late, and that other lacks.
func (f *roundFacts) addsTo(other *roundFacts) bool {
	return f.Anchored && !other.Anchored || f.AnchorStatus == Unanchored && other.AnchorStatus == Undecided ||
		f.LostAnchor != nil && other.LostAnchor == nil ||
		slices.ContainsFunc(f.LaterSigners, func(signer string) bool { return !slices.Contains(other.LaterSigners, signer) })
}

// readFacts yields the rounds of a file in ascending order. An error is the last element.
func readFacts(ctx context.Context, chain *network.Chain, input io.Reader) iter.Seq2[*roundFacts, error] {
	return func(yield func(*roundFacts, error) bool) {
		buffered := bufio.NewReader(input)
		start, _ := buffered.Peek(buffered.Size()) // A lasting error recurs below.
		if exportPattern.Match(start) {
			yield(readExportFacts(chain, buffered))
			return
		}
		if auctionExportPattern.Match(start) {
			yieldAuctionFacts(chain, buffered, yield)
			return
		}
		errStopped := errors.New("the caller has stopped")
		_, err := VerifyMarketFile(ctx, chain, buffered, func(opening *Opening, _ Progress) error {
			if !yield(&roundFacts{Opening: *opening}, nil) {
				return errStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}

func readExportFacts(chain *network.Chain, input io.Reader) (*roundFacts, error) {
	header, lines, err := readExportHeader(input)
	if err != nil {
		return nil, err
	}
	audit, _, err := header.verify(chain.Rewind())
	if err != nil {
		return nil, err
	}
	if err := audit.checkSealedBids(lines); err != nil {
		return nil, err
	}
	return newExportFacts(audit), nil
}

// yieldAuctionFacts yields the closing rounds. The auction's key tells them from other rounds of those numbers.
func yieldAuctionFacts(chain *network.Chain, input io.Reader, yield func(*roundFacts, error) bool) {
	audit, err := readAuctionExport(chain, input, func(set *Audit, _ *AuditBatch, lines io.Reader) error { return set.checkSealedBids(lines) })
	if err != nil {
		yield(nil, err)
		return
	}
	for _, set := range audit.Sets {
		if !yield(newExportFacts(set), nil) {
			return
		}
	}
}

func newExportFacts(audit *Audit) *roundFacts {
	facts := &roundFacts{*audit.Opening, audit.BidSet}
	facts.Round, facts.MayBeIncomplete, facts.LostAnchor = audit.Round, audit.SignedRoot.MayBeIncomplete, audit.LostAnchor
	return facts
}

package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// GapReason says why an answer may lack acknowledged bids.
type GapReason string

// The reasons. A recovery of the gateways marks rounds and auctions as incomplete.
const (
	GapIncompleteRounds  GapReason = "incomplete_rounds"
	GapIncompleteAuction GapReason = "incomplete_auction"
	// GapLostAuction means that an auction's bids had expired before the archiver reached it, or that its key is lost.
	GapLostAuction GapReason = "lost_auction"
	// GapUndecidedAuction means that an outage had left an auction's command undecided, or its lock overdue, when the last file was written. A later file ends the gap.
	GapUndecidedAuction GapReason = "undecided_auction"
	// GapNotArchived means that rounds are before the archive's first or after its last.
	GapNotArchived GapReason = "not_archived"
	// GapUnreadableFile means that a file after the range cannot be read, and may have an auction that has opened in the range.
	GapUnreadableFile GapReason = "unreadable_file"
)

// Gap is a part of a requested range of which the archive may lack acknowledged bids.
type Gap struct {
	Reason GapReason `json:"reason"`
	// Both rounds are the opening round of Auction. If a reader cannot decrypt its name, they are those of its file.
	FirstRound network.Round `json:"first_round"`
	LastRound  network.Round `json:"last_round"`
	Auction    string        `json:"auction,omitzero"`
	// Cause is the error of a GapUnreadableFile.
	Cause string `json:"cause,omitzero"`
}

func (g Gap) String() string {
	subject := fmt.Sprintf("rounds %d to %d", g.FirstRound, g.LastRound)
	if g.Auction != "" {
		subject = fmt.Sprintf("auction %q of round %d", g.Auction, g.FirstRound)
	} else if g.Reason == GapIncompleteAuction || g.Reason == GapLostAuction {
		subject = "an auction of " + subject
	}
	switch g.Reason {
	case GapNotArchived:
		return "the archive lacks " + subject
	case GapUnreadableFile:
		return "an auction of " + subject + " may be in a later file, which needs to be restored or its identity: " + g.Cause
	case GapUndecidedAuction:
		return "an auction of " + subject + " may be missing until the network has decided its command and locked it, and the archiver has stored another file"
	case GapLostAuction:
		return "the bids of " + subject + " had expired before they were archived, or its key is lost"
	}
	return subject + " may lack acknowledged bids, after a recovery of the gateways"
}

// GapError follows a result that is complete and verified except for Gaps. It matches client.ErrIncomplete.
type GapError struct{ Gaps []Gap }

func (e *GapError) Error() string {
	if len(e.Gaps) == 1 {
		return e.Gaps[0].String()
	}
	return fmt.Sprintf("%s, and the result has %d more gaps", e.Gaps[0], len(e.Gaps)-1)
}

// Unwrap returns client.ErrIncomplete.
func (e *GapError) Unwrap() error { return client.ErrIncomplete }

// newGapError returns nil without a gap.
func newGapError(gaps []Gap) error {
	if len(gaps) == 0 {
		return nil
	}
	return &GapError{gaps}
}

// selection is what a reader needs to know of a range, besides the files' bids.
type selection struct {
	rounds Range
	// The files from first to before end hold the range's rounds. lateFiles, which ascend, follow them and hold some of its auctions.
	first, end uint64
	lateFiles  []uint64
	// openingRounds has, by name, at least the auctions that are archived with a later round.
	openingRounds map[string]network.Round
	gaps          []Gap
	// unreadableFiles follow the range.
	unreadableFiles []irregularFile
}

// selectRange needs an identity for the auctions of encrypted files, unless isIdentityOptional.
func (a *Archive) selectRange(ctx context.Context, rounds Range, isIdentityOptional bool) (*selection, error) {
	selected := &selection{rounds: rounds, openingRounds: map[string]network.Round{}, gaps: a.listUnarchivedRounds(rounds)}
	if first := max(rounds.First, a.undecidedRound); a.undecidedRound != 0 && first <= a.last.LastRound && rounds.contains(first) {
		selected.gaps = append(selected.gaps, Gap{Reason: GapUndecidedAuction, FirstRound: first, LastRound: min(a.last.LastRound, cmp.Or(rounds.End, a.last.LastRound+1)-1)})
	}
	var err error
	if selected.first, selected.end, err = a.findFiles(ctx, rounds); err != nil {
		return nil, err
	}
	if err = a.visitIrregularFiles(ctx, selected.first, selected.end, isIdentityOptional, selected.addFile); err != nil {
		return nil, err
	}
	unreadableGaps, err := a.listUnreadableGaps(ctx, selected)
	slices.Sort(selected.lateFiles)
	selected.lateFiles, selected.gaps = slices.Compact(selected.lateFiles), mergeGaps(append(selected.gaps, unreadableGaps...))
	return selected, err
}

func (s *selection) addFile(file irregularFile) {
	if file.err != nil {
		s.unreadableFiles = append(s.unreadableFiles, file)
	}
	for _, round := range file.IncompleteRounds {
		if s.rounds.contains(round) {
			s.gaps = append(s.gaps, Gap{Reason: GapIncompleteRounds, FirstRound: round, LastRound: round})
		}
	}
	for _, auction := range file.auctions {
		if s.openingRounds[auction.Name] = auction.Round; s.rounds.contains(auction.Round) {
			if s.gaps = append(s.gaps, auction.listGaps()...); file.Sequence >= s.end {
				s.lateFiles = append(s.lateFiles, file.Sequence)
			}
		}
	}
	if file.isSealed && file.Sequence < s.end {
		for reason, count := range map[GapReason]uint64{GapIncompleteAuction: file.IncompleteAuctionCount, GapLostAuction: file.LostAuctionCount} {
			if count > 0 {
				s.gaps = append(s.gaps, Gap{Reason: reason, FirstRound: file.FirstRound, LastRound: file.LastRound})
			}
		}
	}
}

func (a indexedAuction) listGaps() []Gap {
	switch {
	case a.IsLost:
		return []Gap{{Reason: GapLostAuction, FirstRound: a.Round, LastRound: a.Round, Auction: a.Name}}
	case a.MayBeIncomplete:
		return []Gap{{Reason: GapIncompleteAuction, FirstRound: a.Round, LastRound: a.Round, Auction: a.Name}}
	}
	return nil
}

// mergeGaps joins adjacent marked rounds, and sorts by the first round.
func mergeGaps(gaps []Gap) (merged []Gap) {
	slices.SortFunc(gaps, func(a, b Gap) int {
		return cmp.Or(cmp.Compare(a.FirstRound, b.FirstRound), cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Auction, b.Auction))
	})
	lastMarked := -1
	for _, next := range gaps {
		if next.Reason != GapIncompleteRounds {
			merged = append(merged, next)
		} else if lastMarked >= 0 && merged[lastMarked].LastRound+1 == next.FirstRound {
			merged[lastMarked].LastRound = next.LastRound
		} else {
			lastMarked, merged = len(merged), append(merged, next)
		}
	}
	return merged
}

// listUnarchivedRounds returns the parts of rounds that are outside the archive. A range without a start begins with the archive.
func (a *Archive) listUnarchivedRounds(rounds Range) (gaps []Gap) {
	first, next := a.GetRounds()
	if rounds.First == 0 && (rounds.End == 0 || rounds.End > first) {
		rounds.First = first
	}
	if rounds.First = max(rounds.First, 1); rounds.End == 0 {
		rounds.End = max(rounds.First, a.getRequiredRound()) + 1
	}
	for _, part := range []Range{{rounds.First, min(rounds.End, first)}, {max(rounds.First, next), rounds.End}} {
		if part.First < part.End {
			gaps = append(gaps, Gap{Reason: GapNotArchived, FirstRound: part.First, LastRound: part.End - 1})
		}
	}
	return gaps
}

// getRequiredRound returns the round that a range without an end needs. Only the reader's clock shows that a store was set back
// together with its head, or that its archiver has stopped. A running one is at most a file behind, and gets the time of two.
func (a *Archive) getRequiredRound() network.Round {
	genesis := a.chain.Genesis
	return cmp.Or(a.through, genesis.GetDueRound(time.Now().Add(-2*(max(a.fileDuration, DefaultFileDuration)+genesis.GetPeriod()))))
}

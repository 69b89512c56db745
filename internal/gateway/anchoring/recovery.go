package anchoring

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// recoveryTimeout bounds how long a recovery waits for the registry and for the survivor's bid sets.
const recoveryTimeout = 45 * time.Second

// Findings is what the registry has of the last rounds that the survivor of a recovery has closed.
type Findings struct {
	// Anchors are verified, and are for the survivor's bid sets.
	Anchors []proof.Anchor
	// MismatchedRounds have an anchor, and bids at the survivor that differ from it or are unreadable.
	MismatchedRounds roundset.Set
}

// FindLostAnchors checks the rounds whose anchors only the lost log may have held, before the new generation serves them.
// The resolver takes over those that stay undecided. survivor must be readable without a leader.
func (s *Service) FindLostAnchors(ctx context.Context, survivor *bidlog.Log) (findings Findings) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	source, progress := s.replica, survivor.GetProgress()
	source.log, source.trees = survivor, bidtree.NewCache(survivor)
	first := anchor.GetFirstRoundWithin(s.runtime.Chain.Genesis, progress.Cutoff.Margin+followerDelay+commitTimeout, progress.ClosedThrough)
	firstScheduled, lastScheduled := s.follower.GetScheduledRange()
	recent := roundset.New(max(first, firstScheduled), min(progress.ClosedThrough, lastScheduled))
	if s.group.GetActiveFormat() >= bidlog.AuctionFormat {
		recent = recent.Union(s.auctions.ListSets(recent))
	}
	undecided, _ := source.listUndecidedRounds(recent)
	for rounds := range slices.Chunk(undecided, anchor.MaxRequestRoundCount) {
		collectors := s.fetchRecords(ctx, rounds, nil)
		for _, round := range slices.Sorted(maps.Keys(collectors)) {
			if found := collectors[round].GetAnchor(); found == nil {
				continue
			} else if s.committer.checkBids(ctx, source, found) == nil {
				findings.Anchors = append(findings.Anchors, *found)
			} else {
				findings.MismatchedRounds = findings.MismatchedRounds.Union(roundset.New(round, round))
			}
		}
	}
	return findings
}

package anchoring

import (
	"context"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A client gets an anchor before it is committed, and can also assemble one from the registry. A crash, a recovery or a
// salvage can therefore leave the log without an anchor that a client has seen. The registry still has its signatures.

const (
	restoreInterval = time.Second
	// recheckInterval bounds how long an old anchor stays lost if its search failed although no connection did.
	recheckInterval = time.Minute
	// restoreTimeout exceeds two searchTimeouts for each request of a search of anchor.RecentRoundCount rounds.
	restoreTimeout = 45 * time.Second
	// maxCommitDelay is how long after a round's trigger time runCommitter may take to store its anchor.
	maxCommitDelay = followerDelay + commitTimeout
)

// retryAges are the ages, in rounds, at which an unanchored round is searched again. A search can time out or precede a write.
var retryAges = [...]network.Round{2, 4, 8, 16, 32, 48}

// restorer makes the leader store the anchors that the log lacks.
type restorer struct {
	*Service
	// checked holds the rounds that have been searched in term, since checkedAt.
	checked   roundset.Set
	term      uint64
	checkedAt time.Time
	// lastRound is the round from which the previous pass has counted retryAges.
	lastRound network.Round
	// substituted holds the rounds that may have lost their anchor in a salvage.
	substituted roundset.Set
}

func registerRestorer(s *Service) {
	statusChanges, connections := s.group.Subscribe(), make(chan struct{}, 1)
	s.runtime.Mesh.HandleConnect(func(peer network.Identity) {
		if _, found := s.follower.GetChain().GetLatestRoster().FindMember(network.RoleRegistry, peer); found {
			wakeup.Signal(connections)
		}
	})
	s.runtime.Go("anchor restoration", func(ctx context.Context) error {
		for r := (restorer{Service: s}); ; {
			select {
			case <-ctx.Done():
				return nil
			case <-connections:
				r.checked = nil
			case <-statusChanges:
			case <-time.After(restoreInterval):
			}
			if err := r.restoreAnchors(ctx); err != nil {
				s.runtime.Log.Debug("missing anchors not restored yet", "error", err)
			}
		}
	})
}

func (r *restorer) restoreAnchors(ctx context.Context) error {
	status, progress := r.group.GetStatus(), r.log.GetProgress()
	if !status.IsLeader || progress.Format < bidlog.SegmentFormat {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	substituted, err := r.log.FindSubstitutedAnchors(ctx)
	if err != nil {
		return err
	}
	if status.Term != r.term || !slices.Equal(substituted, r.substituted) || time.Since(r.checkedAt) > recheckInterval {
		r.checked, r.term, r.substituted, r.checkedAt = nil, status.Term, substituted, time.Now()
	}
	if progress.Cutoff.Margin == 0 && r.checked != nil {
		return nil // No new round has an anchor.
	}
	last := min(r.getTriggeredRound(), progress.ClosedThrough)
	for _, age := range retryAges {
		r.checked = r.checked.Subtract(roundset.New(r.lastRound-min(r.lastRound, age)+1, last-min(last, age)))
	}
	r.lastRound = last
	recent := roundset.New(last-min(last, anchor.RecentRoundCount)+1, last)
	rounds := recent.Union(substituted).Intersect(r.getScheduledRounds(last)).Subtract(r.checked)
	findings, err := r.findMissingAnchors(ctx, r.log, r.trees, rounds)
	if err == nil && len(findings.Anchors) > 0 {
		err = r.log.StoreAnchors(ctx, findings.Anchors)
	}
	lost := findings.UndecidedRounds.Intersect(substituted).Subtract(r.log.GetIncompleteRounds())
	if err == nil && len(lost) > 0 && status.ActiveFormat >= bidlog.MarkingFormat {
		r.runtime.Log.Error("a salvaged archive segment may have lost anchors; marking their rounds", "rounds", lost)
		err = r.log.MarkRounds(ctx, lost)
	}
	if err == nil {
		r.checked = r.checked.Union(rounds)
	}
	return err
}

func (s *Service) getScheduledRounds(last network.Round) roundset.Set {
	firstScheduled, lastScheduled := s.follower.GetScheduledRange()
	return roundset.New(max(firstScheduled, 1), min(last, lastScheduled))
}

// listRoundsAtRisk returns the rounds that survivor has closed, but whose anchors only a lost log may have held.
func (s *Service) listRoundsAtRisk(survivor *bidlog.Log) roundset.Set {
	progress := survivor.GetProgress()
	if progress.Cutoff.Margin == 0 {
		return nil
	}
	last, period := progress.ClosedThrough, s.runtime.Chain.Genesis.GetPeriod()
	count := network.Round((progress.Cutoff.Margin + maxCommitDelay) / period)
	return roundset.New(last-min(last, count), last).Intersect(s.getScheduledRounds(last))
}

// ScrubLastAnchors makes the store notice the latent damage that would fail FindLostAnchors, so that a salvage can precede it.
func (s *Service) ScrubLastAnchors(survivor *bidlog.Log) {
	_, _ = listUnanchoredRounds(survivor, s.listRoundsAtRisk(survivor)) // The store records what it cannot read.
}

// FindLostAnchors searches the last rounds that survivor has closed. A recovery stores
// the anchors and marks the undecided rounds. survivor must be readable without a leader.
func (s *Service) FindLostAnchors(ctx context.Context, survivor *bidlog.Log) Findings {
	rounds := s.listRoundsAtRisk(survivor)
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	findings, err := s.findMissingAnchors(ctx, survivor, bidtree.NewCache(survivor), rounds)
	if err != nil {
		// The generation is already claimed, so a failure would leave the group stopped.
		s.runtime.Log.Warn("cannot check the anchors of the last closed rounds", "rounds", rounds, "error", err)
		return Findings{UndecidedRounds: rounds}
	}
	return findings
}

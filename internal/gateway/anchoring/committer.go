package anchoring

import (
	"context"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// followerDelay is how long a follower leaves an anchor to the leader, which may not have assembled it.
	followerDelay = time.Second
	commitTimeout = 2 * time.Second
)

type completedAnchor struct {
	*proof.Anchor
	completedAt time.Time
}

// runCommitter stores each assembled anchor, unless another gateway has done so.
func (s *Service) runCommitter(ctx context.Context) error {
	for {
		completed, isLeader := s.completed.GetChannel(), s.group.IsLeader()
		s.mutex.Lock()
		due := slices.DeleteFunc(slices.Clone(s.unstored), func(item completedAnchor) bool {
			return !isLeader && time.Since(item.completedAt) < followerDelay
		})
		s.mutex.Unlock()
		if err := s.storeAnchors(ctx, due); err != nil {
			s.runtime.Log.Debug("anchors not stored yet", "anchor_count", len(due), "error", err)
		} else {
			s.mutex.Lock()
			s.unstored = slices.DeleteFunc(s.unstored, func(item completedAnchor) bool { return slices.Contains(due, item) })
			s.mutex.Unlock()
		}
		if !wakeup.Wait(ctx, completed, followerDelay) {
			return nil
		}
	}
}

func (s *Service) storeAnchors(ctx context.Context, items []completedAnchor) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	var missing []proof.Anchor
	for _, item := range items {
		stored, err := s.log.ReadAnchors(item.Round, 1)
		if err != nil {
			return err
		} else if stored[0] != nil {
			continue
		}
		set, err := s.trees.WaitBidSet(ctx, item.Round)
		if err != nil {
			return err
		}
		if set == item.BidSet {
			missing = append(missing, *item.Anchor)
		} else {
			s.reportConflict(s.log, set, item.Anchor)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return s.log.StoreAnchors(ctx, missing)
}

// reportConflict raises the alert for an anchor that is not for set, the bid set of its round in log.
func (s *Service) reportConflict(log *bidlog.Log, set proof.BidSet, anchored *proof.Anchor) {
	if log.GetIncompleteRounds().Contains(set.Round) {
		return // A recovery has lost bids of the anchored set, so the difference shows no lie.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The leader's search finds the same anchor again every minute.
	if s.conflictingRounds.Contains(set.Round) {
		return
	}
	s.conflictingRounds = s.conflictingRounds.Union(roundset.New(set.Round, set.Round))
	s.conflictCount.Inc()
	s.runtime.Log.Error("a gateway has had another bid set anchored; AnchorService at the registry nodes shows which",
		"round", set.Round, "bid_count", set.BidCount, "anchored_bid_count", anchored.BidCount, "anchored_root", anchored.Root)
}

package anchoring

import (
	"context"
	"slices"
	"time"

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
			continue
		}
		if s.log.GetIncompleteRounds().Contains(item.Round) {
			continue // A recovery has lost bids of the anchored set, so the difference shows no lie.
		}
		s.conflictCount.Inc()
		s.runtime.Log.Error("a gateway has had another bid set anchored; AnchorService at the registry nodes shows which",
			"round", set.Round, "bid_count", set.BidCount, "anchored_bid_count", item.BidCount, "anchored_root", item.Root)
	}
	if len(missing) == 0 {
		return nil
	}
	return s.log.StoreAnchors(ctx, missing)
}

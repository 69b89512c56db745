package anchoring

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// followerDelay is how long a follower leaves a decision to the leader, which may not have it.
	followerDelay = time.Second
	commitTimeout = 2 * time.Second
	// maxCommitCount bounds a command to about 300 kB, whatever the size of the registry.
	maxCommitCount = 256
)

// ErrOtherBids marks an anchor that is not for the gateway's bid set of its round.
var ErrOtherBids = errors.New("the anchor states other bids than the gateways have")

// committer stores each decision of the cache in the log, unless another gateway has done so.
type committer struct {
	replica
	decisions     *decisionCache
	conflictCount prometheus.Counter

	mutex sync.Mutex
	// conflictingRounds have been counted in conflictCount.
	conflictingRounds roundset.Set
}

func registerCommitter(gateway replica, decisions *decisionCache) *committer {
	c := &committer{replica: gateway, decisions: decisions}
	c.conflictCount = promauto.With(c.runtime.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_gateway_conflicting_anchors_total", Help: "Anchors of a bid set that differs from this gateway's.",
	})
	c.runtime.Go("anchor commits", c.run)
	return c
}

func (c *committer) run(ctx context.Context) error {
	for {
		changed, status := c.decisions.changes.GetChannel(), c.group.GetStatus()
		c.decisions.removeExpired()
		due := slices.DeleteFunc(c.decisions.listUnstored(), func(cached *cachedDecision) bool {
			isStorable := status.CaughtUp && c.canStore(cached.round) && (cached.Anchor != nil || status.ActiveFormat >= bidlog.DenialFormat)
			return !isStorable || !status.IsLeader && time.Since(cached.addedAt) < followerDelay
		})
		for batch := range slices.Chunk(due, maxCommitCount) {
			if err := c.storeDecisions(ctx, batch); err != nil {
				c.runtime.Log.Debug("anchors and denials not stored yet", "round_count", len(due), "error", err)
				// Their few holders could lose them and deny the round before a later attempt, so the resolver asks again.
				c.decisions.dequeue(slices.DeleteFunc(due, func(cached *cachedDecision) bool { return cached.isDurable })...)
				break
			}
		}
		if !wakeup.Wait(ctx, changed, followerDelay/4) {
			return nil
		}
	}
}

func (c *committer) storeDecisions(ctx context.Context, batch []*cachedDecision) error {
	readContext, cancelReads := context.WithTimeout(ctx, commitTimeout)
	defer cancelReads()
	var missing []*cachedDecision
	var anchors []proof.Anchor
	denials := map[network.Round]proof.Denials{}
	for _, cached := range batch {
		isMissing, err := c.checkDecision(readContext, cached.round, cached.Decision)
		if errors.Is(err, ErrOtherBids) {
			err = c.markSalvagedRound(readContext, cached.round)
		}
		switch {
		case err != nil && cached.isDurable && time.Since(cached.addedAt) < storedLifetime:
		case err != nil || !isMissing:
			// An unreadable round must not hold up the others for good. The resolver brings it back.
			c.decisions.dequeue(cached)
		case cached.Anchor != nil:
			missing, anchors = append(missing, cached), append(anchors, *cached.Anchor)
		default:
			missing, denials[cached.round] = append(missing, cached), cached.Denials
		}
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if len(anchors) > 0 {
		if err := c.log.StoreAnchors(ctx, anchors); err != nil {
			return err
		}
	}
	if len(denials) > 0 {
		if err := c.log.StoreDenials(ctx, denials); err != nil {
			return err
		}
	}
	c.decisions.dequeue(missing...)
	return nil
}

// checkDecision reports whether the log lacks decision and should store it.
func (c *committer) checkDecision(ctx context.Context, round network.Round, decision anchor.Decision) (isMissing bool, err error) {
	stored, err := c.readWithoutRepair(round, 1)
	if err != nil || stored[0].Anchor != nil {
		return false, err
	} else if decision.Anchor == nil {
		return !stored[0].IsFinal(), nil
	}
	if err := c.checkBids(ctx, c.replica, decision.Anchor); err != nil {
		return false, err
	}
	if stored[0].IsFinal() {
		c.runtime.Log.Error("a registry node has both countersigned and denied a round; the anchor prevails", "round", round, "denials", stored[0].Denials)
	}
	return true, nil
}

// checkBids fails with ErrOtherBids, and raises the alert, unless anchored is for the bid set in the log of source.
func (c *committer) checkBids(ctx context.Context, source replica, anchored *proof.Anchor) error {
	round := anchored.Round
	if source.log.HasUnknownBids(ctx, round) {
		return nil
	}
	set, err := source.trees.WaitBidSet(ctx, round)
	if err != nil || set == anchored.BidSet {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A recovery may have lost bids of a marked round, so its difference shows no lie.
	if !source.log.GetIncompleteRounds().Contains(round) && !c.conflictingRounds.Contains(round) {
		c.conflictingRounds = c.conflictingRounds.Union(roundset.New(round, round))
		c.conflictCount.Inc()
		c.runtime.Log.Error("a gateway has had another bid set anchored; AnchorService at the registry nodes shows which",
			"round", round, "bid_count", set.BidCount, "anchored_bid_count", anchored.BidCount, "anchored_root", anchored.Root)
	}
	return ErrOtherBids
}

// markSalvagedRound marks a round that differs from its anchor, if a salvage may have caused that.
func (c *committer) markSalvagedRound(ctx context.Context, round network.Round) error {
	if !c.log.GetSalvagedRounds().Contains(round) || c.log.GetIncompleteRounds().Contains(round) || c.group.GetActiveFormat() < bidlog.MarkingFormat {
		return nil
	}
	return c.log.MarkRounds(ctx, roundset.New(round, round))
}

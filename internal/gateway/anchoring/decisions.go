package anchoring

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// storedLifetime is how long a decision stays in memory although the log has it, so that a live round needs no read of the archive.
	storedLifetime = time.Minute
	// maxDecisionCount bounds the cache to about 30 MB. The resolver fetches a decision again that did not fit.
	maxDecisionCount = 1 << 16
)

// cachedDecision is final and verified, but its anchor may be for other bids than this gateway's. It is immutable.
type cachedDecision struct {
	anchor.Decision
	round   network.Round
	addedAt time.Time
	// isDurable is false for an anchor that no registry majority is known to hold, which only its commit makes visible.
	isDurable bool
}

// decisionCache holds the decisions that are new or not in the log. It is safe for concurrent use.
type decisionCache struct {
	changes wakeup.Broadcast

	mutex            sync.Mutex
	stored, unstored map[network.Round]*cachedDecision
}

func newDecisionCache() *decisionCache {
	return &decisionCache{stored: map[network.Round]*cachedDecision{}, unstored: map[network.Round]*cachedDecision{}}
}

// add queues decision for the log. A durable anchor is never replaced, and any anchor replaces denials.
func (c *decisionCache) add(round network.Round, decision anchor.Decision, isDurable bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added := &cachedDecision{decision, round, time.Now(), isDurable}
	previous := c.getDecision(round)
	// Denials can wait for a whole upgrade, and must leave room for anchors.
	if count := len(c.unstored); previous == nil && (count >= maxDecisionCount || decision.Anchor == nil && count >= maxDecisionCount/2) {
		return
	} else if previous != nil && (decision.Anchor == nil || previous.Anchor != nil && previous.isDurable) {
		added = previous
	}
	delete(c.stored, round)
	c.unstored[round] = added
	c.changes.Notify()
}

// getDecision requires the mutex.
func (c *decisionCache) getDecision(round network.Round) *cachedDecision {
	if cached := c.unstored[round]; cached != nil {
		return cached
	}
	return c.stored[round]
}

// find returns the decision that a client may see.
func (c *decisionCache) find(round network.Round) anchor.Decision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.getDecision(round); cached != nil && cached.isDurable {
		return cached.Decision
	}
	return anchor.Decision{}
}

// isQueued reports whether a decision of round waits for its commit.
func (c *decisionCache) isQueued(round network.Round) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.unstored[round] != nil
}

// listUnstored returns the decisions that wait for their commit, in ascending order of rounds.
func (c *decisionCache) listUnstored() (decisions []*cachedDecision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, round := range slices.Sorted(maps.Keys(c.unstored)) {
		decisions = append(decisions, c.unstored[round])
	}
	return decisions
}

// dequeue ends the wait of decisions for their commit. They stay in the cache for storedLifetime.
func (c *decisionCache) dequeue(decisions ...*cachedDecision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range decisions {
		if c.unstored[cached.round] == cached {
			delete(c.unstored, cached.round)
			c.stored[cached.round] = cached
		}
	}
}

func (c *decisionCache) removeExpired() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.stored, func(_ network.Round, cached *cachedDecision) bool {
		return time.Since(cached.addedAt) > storedLifetime || len(c.stored) > maxDecisionCount
	})
}

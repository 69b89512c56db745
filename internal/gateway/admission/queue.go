package admission

import (
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A queue that has not been empty for burstTolerance holds an overload, not a burst. From then on it refuses
	// the bids that have waited for longer than maxOverloadDelay.
	burstTolerance   = time.Second
	maxOverloadDelay = 200 * time.Millisecond
	// Beyond sharedQueueWeight only a flow within its equal share may add bids, which bounds the queue's memory.
	sharedQueueWeight = 64 << 20
	// minBidWeight is the least number of bytes that a bid counts for.
	minBidWeight = 1 << 10
)

// flowKey names the bids that take turns with all others. The trader's signature has not been checked yet, so
// the client is part of the key: a forger elsewhere cannot fill a trader's flow.
type flowKey struct {
	trader network.Identity
	client netip.Prefix
}

type flow struct {
	key    flowKey
	groups []group
	weight int
	// skipCount is the number of turns that the flow misses, after a turn in which it had several bids.
	skipCount int
}

// group is the bids of one flow in one request. It is never split, which keeps them in order.
type group struct {
	outcomes  []*Outcome
	weight    int
	arrivedAt time.Time
}

// fairQueue serves its flows in rotation, one bid per turn on average.
type fairQueue struct {
	// ready is signalled when the queue stops being empty, and while it holds a full batch.
	ready chan struct{}
	// isStalled is set while batches fail to reach the registry or the log.
	isStalled atomic.Bool

	mutex            sync.Mutex
	flows            map[flowKey]*flow
	rotation         []*flow
	weight, bidCount int
	nonEmptySince    time.Time
}

func newFairQueue() *fairQueue {
	return &fairQueue{ready: make(chan struct{}, 1), flows: map[flowKey]*flow{}}
}

func getWeight(outcome *Outcome) int { return max(len(outcome.Sealed.Bytes()), minBidWeight) }

// shedGroup refuses the group's bids. If the queue is long only because this gateway is cut off, it fails their
// request instead, so that the client tries another gateway.
func (q *fairQueue) shedGroup(g group) {
	if q.isStalled.Load() {
		g.outcomes[0].request.fail(errors.New("the gateway reaches no registry majority or no leader of the bid log"))
		return
	}
	for _, outcome := range g.outcomes {
		outcome.decide(bidlog.VerdictOverloaded, "the gateway is overloaded; this request has not stored the bid")
	}
}

func (q *fairQueue) addGroups(groups map[flowKey][]*Outcome, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasEmpty := q.bidCount == 0
	if wasEmpty {
		q.nonEmptySince = now
	}
	for key, outcomes := range groups {
		added := group{outcomes: outcomes, arrivedAt: now}
		for _, outcome := range outcomes {
			added.weight += getWeight(outcome)
		}
		target := q.flows[key]
		if target == nil {
			target = &flow{key: key}
		}
		exceedsShare := target.weight+added.weight > sharedQueueWeight/(len(q.flows)+1)
		if q.weight >= 2*sharedQueueWeight || (q.weight >= sharedQueueWeight && exceedsShare) {
			q.shedGroup(added)
			continue
		}
		if len(target.groups) == 0 {
			q.flows[key], q.rotation = target, append(q.rotation, target)
		}
		target.groups, target.weight = append(target.groups, added), target.weight+added.weight
		q.weight, q.bidCount = q.weight+added.weight, q.bidCount+len(outcomes)
	}
	if wasEmpty || q.bidCount >= fullBatchBids {
		wakeup.Signal(q.ready)
	}
}

func (q *fairQueue) getBidCount() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.bidCount
}

// takeBatch returns the next bids in turn. On its way it refuses those that have waited for too long.
func (q *fairQueue) takeBatch(now time.Time) (batch []*Outcome, weight int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isOverloaded := now.Sub(q.nonEmptySince) > burstTolerance
	for len(q.rotation) > 0 && len(batch) < fullBatchBids && weight < fullBatchWeight {
		next := q.rotation[0]
		q.rotation = q.rotation[1:]
		for len(next.groups) > 0 {
			head := next.groups[0]
			if isOverloaded && now.Sub(head.arrivedAt) > maxOverloadDelay {
				q.shedGroup(head)
			} else if next.skipCount > 0 {
				break
			} else if !head.outcomes[0].request.hasFailed() {
				batch, weight, next.skipCount = append(batch, head.outcomes...), weight+head.weight, len(head.outcomes)
			}
			next.groups[0], next.groups, next.weight = group{}, next.groups[1:], next.weight-head.weight
			q.weight, q.bidCount = q.weight-head.weight, q.bidCount-len(head.outcomes)
		}
		if next.skipCount--; len(next.groups) > 0 {
			q.rotation = append(q.rotation, next)
		} else {
			delete(q.flows, next.key)
		}
	}
	return batch, weight
}

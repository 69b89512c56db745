package admission

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A queue that has not been empty for burstTolerance holds an overload, not a burst. From then on it refuses
	// the bids that have waited for longer than maxOverloadDelay, until it has refused none for burstTolerance. Shedding
	// can empty the queue, and clients that wait for their answers send in bursts, so one empty moment ends no overload.
	burstTolerance   = time.Second
	maxOverloadDelay = 100 * time.Millisecond
	// Beyond sharedQueueWeight only a flow within its equal share may add bids, which bounds the queue's memory.
	sharedQueueWeight = 64 << 20
	// minBidWeight is the least number of bytes that a bid counts for.
	minBidWeight = 1 << 10
)

var errStalled = errors.New("the gateway reaches no registry majority or no leader of the bid log")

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
	// overdueAt is when a bid was last refused for having waited too long.
	overdueAt time.Time
}

func newFairQueue() *fairQueue {
	return &fairQueue{ready: make(chan struct{}, 1), flows: map[flowKey]*flow{}}
}

func getWeight(outcome *Outcome) int { return max(len(outcome.Sealed.Bytes()), minBidWeight) }

func countWeight(outcomes []*Outcome) (weight int) {
	for _, outcome := range outcomes {
		weight += getWeight(outcome)
	}
	return weight
}

// shedGroup refuses the group's bids. If the queue is long only because this gateway is cut off, it fails their
// request instead, so that the client tries another gateway.
func (q *fairQueue) shedGroup(g group) {
	isStalled := q.isStalled.Load()
	for _, outcome := range g.outcomes {
		if isStalled {
			outcome.request.fail(errStalled)
		} else {
			outcome.decide(bidlog.VerdictOverloaded, "") // reviewShedBids explains it.
		}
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
		added := group{outcomes: outcomes, weight: countWeight(outcomes), arrivedAt: now}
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

// removeHead requires the mutex.
func (q *fairQueue) removeHead(source *flow) group {
	head := source.groups[0]
	source.groups[0], source.groups, source.weight = group{}, source.groups[1:], source.weight-head.weight
	q.weight, q.bidCount = q.weight-head.weight, q.bidCount-len(head.outcomes)
	if len(source.groups) == 0 {
		delete(q.flows, source.key)
	}
	return head
}

// shedFlow refuses the bids of source that have waited for too long. It requires the mutex.
func (q *fairQueue) shedFlow(source *flow, now time.Time) {
	isOverloaded := now.Sub(q.nonEmptySince) > burstTolerance || now.Sub(q.overdueAt) < burstTolerance
	for isOverloaded && len(source.groups) > 0 && now.Sub(source.groups[0].arrivedAt) > maxOverloadDelay {
		q.shedGroup(q.removeHead(source))
		q.overdueAt = now
	}
}

// shedOverdue refuses all bids that have waited for too long.
func (q *fairQueue) shedOverdue(now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.rotation = slices.DeleteFunc(q.rotation, func(source *flow) bool {
		q.shedFlow(source, now)
		return len(source.groups) == 0
	})
}

// takeBatch returns the next bids in turn, until they reach maxWeight. On its way it refuses those that have waited for too long.
func (q *fairQueue) takeBatch(now time.Time, maxWeight int) (batch []*Outcome) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for weight := 0; len(q.rotation) > 0 && len(batch) < fullBatchBids && weight < maxWeight; {
		next := q.rotation[0]
		q.rotation = q.rotation[1:]
		q.shedFlow(next, now)
		for len(next.groups) > 0 && next.skipCount <= 0 {
			if head := q.removeHead(next); !head.outcomes[0].request.hasFailed() {
				batch, weight, next.skipCount = append(batch, head.outcomes...), weight+head.weight, len(head.outcomes)
			}
		}
		if next.skipCount--; len(next.groups) > 0 {
			q.rotation = append(q.rotation, next)
		}
	}
	return batch
}

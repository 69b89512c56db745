package admission

import (
	"cmp"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// sustainedBytesPerBid, times a trader's bid rate, is its byte rate. A burst may consist of the largest bids.
	sustainedBytesPerBid = 1 << 10
	// limiterPruneInterval is how often closed rounds and the budgets of idle traders are dropped.
	limiterPruneInterval = 20 * time.Second
	// Every gateway writes each copy of a bid that enters the log. So one payment covers at most maxCopiesPerPayment
	// copies in flight, and ends once the log has refused that many for a missing predecessor.
	maxCopiesPerPayment = 4
)

// limiter holds each trader's budgets at this gateway: bids per second, bytes per second and bytes per round.
//
// A bid pays at its arrival, so the budgets keep growing while bids wait. It is refunded unless it
// is or may be stored as new, or the log has refused it for another bid of its trader or for a missing predecessor.
// Whoever replays a trader's signed bids therefore cannot drain its budget.
type limiter struct {
	mutex    sync.Mutex
	budgets  map[network.Identity]*budget
	inFlight map[network.Hash]reservation
	prunedAt time.Time
}

// reservation is shared by the copies of one bid.
type reservation struct {
	copyCount int
	isCharged bool
	payment   *payment
	// unknownAt, unless it is zero, is when a proposal of the bid last had an unknown outcome or missed its predecessor. The reservation
	// then outlasts its copies for at least limiterPruneInterval, so that a retry does not pay again.
	unknownAt time.Time
	// missedCount is how many copies the log has refused for a missing predecessor.
	missedCount int
	// copiesSettled is nil unless a further copy waits for copyCount to reach 0.
	copiesSettled chan struct{}
}

type budget struct {
	rateBuckets
	// updatedAt is the time of both buckets. It never decreases, or they would earn an interval twice.
	updatedAt     time.Time
	reservedCount int
	rounds        map[network.Round]*roundShare
}

func newLimiter() *limiter {
	return &limiter{budgets: map[network.Identity]*budget{}, inFlight: map[network.Hash]reservation{}}
}

// reserveBudgets splits outcomes by whether their traders' budgets allow them, and explains the others: limited
// bids exceed a rate or have copiesSettled, and excess bids their trader's share of the round.
// Unless it is 0, maxBytesPerBid lowers sustainedBytesPerBid. The caller must pass reserved to settleBudgets.
func (l *limiter) reserveBudgets(
	outcomes []*Outcome, maxBytesPerBid float64, now time.Time,
) (reserved, limited, excess []*Outcome) {
	if maxBytesPerBid == 0 || maxBytesPerBid > sustainedBytesPerBid {
		maxBytesPerBid = sustainedBytesPerBid
	}
	reserved = make([]*Outcome, 0, len(outcomes))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, outcome := range outcomes {
		current := l.budgets[outcome.Sealed.Trader]
		if current == nil {
			current = &budget{rounds: map[network.Round]*roundShare{}}
			l.budgets[outcome.Sealed.Trader] = current
		}
		if arrivedAt := cmp.Or(outcome.request.arrivedAt, now); arrivedAt.After(current.updatedAt) {
			current.refillBuckets(arrivedAt.Sub(current.updatedAt))
			current.updatedAt = arrivedAt
		}
		current.setRates(int(outcome.bidsPerSecond), maxBytesPerBid)
		shared := l.inFlight[outcome.Hash]
		if shared.copyCount >= maxCopiesPerPayment || shared.copiesSettled != nil {
			if shared.copiesSettled == nil {
				shared.copiesSettled = make(chan struct{})
				l.inFlight[outcome.Hash] = shared
			}
			outcome.copiesSettled, limited = shared.copiesSettled, append(limited, outcome)
			continue
		}
		if shared.copyCount == 0 {
			if share := current.getRoundShare(outcome); !share.hasRoom(outcome, current.getShareWeight(), now) {
				share.openReserve()
				outcome.Explanation, excess = share.explainRefusal(outcome, current.getShareWeight()), append(excess, outcome)
				continue
			}
			if shared.payment == nil {
				if limit := current.findExceededLimit(outcome); limit != "" {
					outcome.Explanation = fmt.Sprintf("trader %s exceeds its limit of %s", outcome.Sealed.Trader, limit)
					limited = append(limited, outcome)
					continue
				}
				shared.payment = current.addPayment(len(outcome.Sealed.Bytes()))
			}
			current.addReservations(outcome, 1)
		}
		shared.copyCount++
		l.inFlight[outcome.Hash] = shared
		reserved = append(reserved, outcome)
	}
	return reserved, limited, excess
}

func (b *budget) setRates(bidsPerSecond int, bytesPerBid float64) {
	if burst := float64(bidsPerSecond); b.bids.burst != burst {
		b.rateBuckets = rateBuckets{
			bids:  bucket{tokens: burst, burst: burst, tokensPerSecond: burst},
			bytes: bucket{tokens: burst * float64(bid.MaxSealedSize), burst: burst * float64(bid.MaxSealedSize)},
		}
	}
	b.bytes.tokensPerSecond = float64(bidsPerSecond) * bytesPerBid
}

// findExceededLimit describes the limit that outcome would exceed, or returns "".
func (b *budget) findExceededLimit(outcome *Outcome) string {
	switch {
	case b.bids.tokens < 1:
		return fmt.Sprintf("%.0f bids per second", b.bids.burst)
	case b.bytes.tokens < float64(len(outcome.Sealed.Bytes())):
		return fmt.Sprintf("%.0f bytes per second, which follows from its bid rate and the free disk space", b.bytes.tokensPerSecond)
	}
	return ""
}

func (b *budget) getShareWeight() int {
	return max(int(b.bids.burst)*sustainedBytesPerBid*roundShareSeconds, minRoundShare)
}

// getRoundShare creates the entry of outcome's round if there is none.
func (b *budget) getRoundShare(outcome *Outcome) *roundShare {
	share := b.rounds[outcome.GetSetKey()]
	if share == nil {
		share = &roundShare{}
		b.rounds[outcome.GetSetKey()] = share
	}
	return share
}

func (b *budget) addReservations(outcome *Outcome, count int) {
	b.reservedCount += count
	b.getRoundShare(outcome).inFlightWeight += count * getWeight(outcome)
}

// markOutcomesUnknown keeps settleBudgets from refunding proposed, which the log may still store.
func (l *limiter) markOutcomesUnknown(proposed []*Outcome, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, outcome := range proposed {
		shared := l.inFlight[outcome.Hash]
		shared.unknownAt = now
		l.inFlight[outcome.Hash] = shared
	}
}

// keepPaymentsForRetries keeps settleBudgets from refunding missed, which the log has refused for a missing predecessor.
// The SDK repeats such a bid after an election, and that must not pay again.
func (l *limiter) keepPaymentsForRetries(missed []*Outcome, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, outcome := range missed {
		shared := l.inFlight[outcome.Hash]
		shared.unknownAt, shared.missedCount = now, shared.missedCount+1
		shared.isCharged = shared.isCharged || shared.missedCount >= maxCopiesPerPayment
		l.inFlight[outcome.Hash] = shared
	}
}

// keepPayments keeps settleBudgets from refunding superseded, which every gateway has written before the log refused them
// for another bid of their trader. A trader could otherwise send any number of those.
func (l *limiter) keepPayments(superseded []*Outcome) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, outcome := range superseded {
		shared := l.inFlight[outcome.Hash]
		shared.isCharged = true
		l.inFlight[outcome.Hash] = shared
	}
}

// settleBudgets ends the reservations, and refunds those of them that were not stored as new.
func (l *limiter) settleBudgets(reserved, stored []*Outcome, closedThrough network.Round, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, outcome := range stored {
		current := l.budgets[outcome.Sealed.Trader]
		shared := l.inFlight[outcome.Hash]
		shared.isCharged = true
		l.inFlight[outcome.Hash] = shared
		current.getRoundShare(outcome).chargeBid(outcome, current.getShareWeight(), now)
	}
	for _, outcome := range reserved {
		current, shared := l.budgets[outcome.Sealed.Trader], l.inFlight[outcome.Hash]
		shared.copyCount--
		if shared.copyCount == 0 {
			current.addReservations(outcome, -1)
			current.endPayment(shared.payment, !shared.isCharged && shared.unknownAt.IsZero())
			if shared.copiesSettled != nil {
				close(shared.copiesSettled)
				shared.copiesSettled = nil
			}
		}
		if shared.copyCount == 0 && (shared.isCharged || shared.unknownAt.IsZero()) {
			delete(l.inFlight, outcome.Hash)
		} else {
			l.inFlight[outcome.Hash] = shared
		}
	}
	for _, outcome := range reserved {
		l.budgets[outcome.Sealed.Trader].applyRefunds()
	}
	if now.Sub(l.prunedAt) > limiterPruneInterval {
		l.prunedAt = now
		// A queued bid pays at its arrival, so a new budget must equal the dropped one at any recent time.
		idleAt := now.Add(-limiterPruneInterval)
		maps.DeleteFunc(l.inFlight, func(_ network.Hash, shared reservation) bool {
			return shared.copyCount == 0 && shared.unknownAt.Before(idleAt)
		})
		maps.DeleteFunc(l.budgets, func(_ network.Identity, idle *budget) bool {
			maps.DeleteFunc(idle.rounds, func(round network.Round, share *roundShare) bool {
				return setkey.GetRound(round) <= closedThrough || share.storedWeight+share.inFlightWeight == 0
			})
			return idle.reservedCount == 0 && len(idle.rounds) == 0 && idle.isFullAfter(idleAt.Sub(idle.updatedAt))
		})
	}
}

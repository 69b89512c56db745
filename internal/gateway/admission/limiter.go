package admission

import (
	"cmp"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// sustainedBytesPerBid, times a trader's bid rate, is its byte rate. A burst may consist of the largest bids.
	sustainedBytesPerBid = 1 << 10
	// limiterPruneInterval is how often closed rounds and the budgets of idle traders are dropped.
	limiterPruneInterval = 20 * time.Second
)

// limiter holds each trader's budgets at this gateway: bids per second, bytes per second and bytes per round.
//
// A bid pays at its arrival, so the budgets keep growing while bids wait. It is refunded unless it
// is stored as new. Whoever replays a trader's signed bids therefore cannot drain its budget.
type limiter struct {
	mutex    sync.Mutex
	budgets  map[network.Identity]*budget
	inFlight map[network.Hash]reservation
	prunedAt time.Time
}

// reservation is shared by the copies of one bid.
type reservation struct {
	copyCount int
	isStored  bool
}

type budget struct {
	bids, bytes *rate.Limiter
	// updatedAt is the time of both buckets. It never decreases, or they would earn an interval twice.
	updatedAt     time.Time
	reservedCount int
	rounds        map[network.Round]*roundShare
}

func newLimiter() *limiter {
	return &limiter{budgets: map[network.Identity]*budget{}, inFlight: map[network.Hash]reservation{}}
}

// reserveBudgets splits outcomes by whether their traders' budgets allow them, and explains the others: limited
// bids exceed a rate, and excess bids their trader's share of the round.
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
			current.updatedAt = arrivedAt
		}
		current.setRates(int(outcome.bidsPerSecond), maxBytesPerBid)
		shared := l.inFlight[outcome.Hash]
		if shared.copyCount == 0 {
			if share := current.getRoundShare(outcome); !share.hasRoom(outcome, current.getShareWeight(), now) {
				share.openReserve()
				outcome.Explanation, excess = share.explainRefusal(outcome, current.getShareWeight()), append(excess, outcome)
				continue
			}
			if limit := current.findExceededLimit(outcome); limit != "" {
				outcome.Explanation = fmt.Sprintf("trader %s exceeds its limit of %s", outcome.Sealed.Trader, limit)
				limited = append(limited, outcome)
				continue
			}
			current.addReservations(outcome, 1)
			current.takeTokens(outcome, 1)
		}
		shared.copyCount++
		l.inFlight[outcome.Hash] = shared
		reserved = append(reserved, outcome)
	}
	return reserved, limited, excess
}

func (b *budget) setRates(bidsPerSecond int, bytesPerBid float64) {
	bytesPerSecond := rate.Limit(float64(bidsPerSecond) * bytesPerBid)
	if b.bids == nil || b.bids.Burst() != bidsPerSecond {
		b.bids = rate.NewLimiter(rate.Limit(bidsPerSecond), bidsPerSecond)
		b.bytes = rate.NewLimiter(bytesPerSecond, bidsPerSecond*bid.MaxSealedSize)
	} else if b.bytes.Limit() != bytesPerSecond {
		b.bytes.SetLimitAt(b.updatedAt, bytesPerSecond)
	}
}

// findExceededLimit describes the limit that outcome would exceed, or returns "".
func (b *budget) findExceededLimit(outcome *Outcome) string {
	switch {
	case b.bids.TokensAt(b.updatedAt) < 1:
		return fmt.Sprintf("%d bids per second", b.bids.Burst())
	case b.bytes.TokensAt(b.updatedAt) < float64(len(outcome.Sealed.Bytes())):
		return fmt.Sprintf("%.0f bytes per second, which follows from its bid rate and the free disk space", b.bytes.Limit())
	}
	return ""
}

func (b *budget) getShareWeight() int {
	return max(b.bids.Burst()*sustainedBytesPerBid*roundShareSeconds, minRoundShare)
}

// getRoundShare creates the entry of outcome's round if there is none.
func (b *budget) getRoundShare(outcome *Outcome) *roundShare {
	share := b.rounds[outcome.Sealed.Round]
	if share == nil {
		share = &roundShare{}
		b.rounds[outcome.Sealed.Round] = share
	}
	return share
}

func (b *budget) addReservations(outcome *Outcome, count int) {
	b.reservedCount += count
	b.getRoundShare(outcome).inFlightWeight += count * getWeight(outcome)
}

// takeTokens returns the tokens of a bid if count is -1. A bucket never holds more than its burst.
func (b *budget) takeTokens(outcome *Outcome, count int) {
	b.bids.ReserveN(b.updatedAt, count)
	b.bytes.ReserveN(b.updatedAt, count*len(outcome.Sealed.Bytes()))
}

// settleBudgets ends the reservations, and refunds those of them that were not stored as new.
func (l *limiter) settleBudgets(reserved, stored []*Outcome, closedThrough network.Round, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, outcome := range stored {
		current := l.budgets[outcome.Sealed.Trader]
		l.inFlight[outcome.Hash] = reservation{l.inFlight[outcome.Hash].copyCount, true}
		current.getRoundShare(outcome).chargeBid(outcome, current.getShareWeight(), now)
	}
	for _, outcome := range reserved {
		current, shared := l.budgets[outcome.Sealed.Trader], l.inFlight[outcome.Hash]
		if shared.copyCount--; shared.copyCount > 0 {
			l.inFlight[outcome.Hash] = shared
			continue
		}
		delete(l.inFlight, outcome.Hash)
		if current.addReservations(outcome, -1); !shared.isStored {
			current.takeTokens(outcome, -1)
		}
	}
	if now.Sub(l.prunedAt) > limiterPruneInterval {
		l.prunedAt = now
		isFull := func(bucket *rate.Limiter) bool { return bucket.TokensAt(now) >= float64(bucket.Burst()) }
		maps.DeleteFunc(l.budgets, func(_ network.Identity, idle *budget) bool {
			maps.DeleteFunc(idle.rounds, func(round network.Round, share *roundShare) bool {
				return round <= closedThrough || share.storedWeight+share.inFlightWeight == 0
			})
			return idle.reservedCount == 0 && len(idle.rounds) == 0 && isFull(idle.bids) && isFull(idle.bytes)
		})
	}
}

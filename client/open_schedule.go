package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	lagCheckInterval = 20 * time.Millisecond
	// The stripes are not redistributed from replanBefore ahead of the trigger
	// until replanAfter past it, when gateways may already be working on them.
	replanBefore = 100 * time.Millisecond
	replanAfter  = time.Second
	// silencePerBid is about what a gateway needs per bid. A second attempt starts its stripe from
	// the beginning and slows another gateway, so a large stripe may be silent for longer.
	silencePerBid = 20 * time.Microsecond
)

var (
	errGatewaysChanged = errors.New("the set of live gateways changed")
	errStripesDisagree = errors.New("the stripes do not add up to the signed root")
)

// opening assigns the stripes of one round to gateways until each has been delivered.
type opening struct {
	exchange *Exchange
	entry    *network.ScheduleEntry
	round    network.Round
	striped  bool
	// planned[i] is the first gateway of stripes[i].
	planned  []*endpoint
	stripes  []stripeState
	outcomes chan stripeOutcome
	attempts sync.WaitGroup
	// firstMessageAt is when any gateway first showed that the round can be
	// opened. Lag is measured from it, never from the local clock.
	firstMessageAt atomic.Pointer[time.Time]
	// firstStripeDuration is the time from then until one stripe was complete.
	firstStripeDuration time.Duration

	earlyRoot earlyRoot

	// readers holds the reader of every attempt in progress.
	readersMutex   sync.Mutex
	readers        []*stripeReader
	summaryArrived wakeup.Broadcast

	releaseMutex sync.Mutex
	release      *network.Release // Verified.
}

type stripeState struct {
	active  []*stripeAttempt
	result  *stripeResult
	retry   backoff
	retryAt time.Time
}

type stripeAttempt struct {
	stripe        int
	gateway       *endpoint
	startedAt     time.Time
	lastMessageAt atomic.Pointer[time.Time]
	// bidCount is the number of sealed bids received.
	bidCount atomic.Int64
	cancel   context.CancelFunc
}

type stripeOutcome struct {
	attempt *stripeAttempt
	result  *stripeResult
	err     error
}

func newOpening(exchange *Exchange, entry *network.ScheduleEntry, round network.Round, striped bool) *opening {
	o := &opening{exchange: exchange, entry: entry, round: round, striped: striped, outcomes: make(chan stripeOutcome)}
	if o.planned = o.listLiveGateways(); !striped {
		o.planned = exchange.client.bulkNodes.listGateways()[:1]
	}
	o.stripes = make([]stripeState, len(o.planned))
	o.earlyRoot.hashes = make([][]network.Hash, len(o.planned))
	return o
}

// listLiveGateways returns the healthy gateways in roster order, or all if none is healthy.
func (o *opening) listLiveGateways() []*endpoint {
	all := o.exchange.client.bulkNodes.getMembers(network.RoleGateway)
	if live := slices.DeleteFunc(slices.Clone(all), func(gateway *endpoint) bool { return !gateway.isHealthy() }); len(live) > 0 {
		return live
	}
	return all
}

func (o *opening) run(ctx context.Context) (*OpenedRound, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer o.attempts.Wait()
	defer cancel()
	for stripe, gateway := range o.planned {
		o.startAttempt(ctx, stripe, gateway)
	}
	ticker := time.NewTicker(lagCheckInterval)
	defer ticker.Stop()
	var lastError error
	refused := refusals{}
	for remaining := len(o.stripes); remaining > 0; {
		select {
		case <-ctx.Done():
			return nil, explainTimeout(ctx, lastError)
		case <-ticker.C:
			if o.shouldReplan() {
				return nil, errGatewaysChanged
			}
		case outcome := <-o.outcomes:
			gateway, state := outcome.attempt.gateway, &o.stripes[outcome.attempt.stripe]
			state.active = slices.DeleteFunc(state.active, func(attempt *stripeAttempt) bool { return attempt == outcome.attempt })
			switch {
			case state.result != nil || isExpired(ctx):
			case outcome.err == nil:
				o.finishStripe(state, outcome)
				remaining--
			default:
				lastError = fmt.Errorf("%s: %w", gateway.member.Name, outcome.err)
				if !isRefusal(outcome.err) {
					gateway.markFailed()
				} else {
					refused[gateway] = lastError
					if decision := refused.findDecision(0, len(o.exchange.client.bulkNodes.listGateways())); decision != nil {
						return nil, decision
					}
				}
				state.retryAt = time.Now().Add(state.retry.getNext() - minBackoff)
			}
		}
		o.reassignStripes(ctx, refused)
	}
	results := make([]*stripeResult, len(o.stripes))
	for stripe := range o.stripes {
		results[stripe] = o.stripes[stripe].result
	}
	if !o.needsAssembly() {
		return results[0].whole, nil
	}
	opened, err := o.assembleRound(results)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errStripesDisagree, err)
	}
	return opened, nil
}

// needsAssembly is false for a single stripe, which its attempt assembles.
func (o *opening) needsAssembly() bool { return len(o.stripes) > 1 }

func (o *opening) shouldReplan() bool {
	untilTrigger := time.Until(o.exchange.client.genesis.GetTriggerTime(o.round))
	return o.striped && o.firstMessageAt.Load() == nil && (untilTrigger > replanBefore || untilTrigger < -replanAfter) &&
		slices.ContainsFunc(o.planned, (*endpoint).isHealthy) && !slices.Equal(o.planned, o.listLiveGateways())
}

func (o *opening) finishStripe(state *stripeState, outcome stripeOutcome) {
	state.result = outcome.result
	if o.firstStripeDuration == 0 {
		o.firstStripeDuration = time.Since(*o.firstMessageAt.Load())
	}
	for _, loser := range state.active {
		loser.cancel()
		if loser.startedAt.Before(outcome.attempt.startedAt) && loser.lastMessageAt.Load() == nil {
			loser.gateway.markFailed()
		}
	}
}

// reassignStripes starts a further attempt for each stripe whose attempts have all failed or lag.
func (o *opening) reassignStripes(ctx context.Context, refused refusals) {
	now := time.Now()
	for stripe := range o.stripes {
		state := &o.stripes[stripe]
		if state.result != nil || now.Before(state.retryAt) {
			continue
		}
		// Each duplicate doubles the delay, so that overload is not multiplied.
		delay := hedgeDelay << min(max(len(state.active)-1, 0), 8)
		if slices.ContainsFunc(state.active, func(attempt *stripeAttempt) bool { return !o.isLagging(attempt, now, delay) }) {
			continue
		}
		if gateway := o.chooseGateway(state, refused); gateway != nil {
			o.startAttempt(ctx, stripe, gateway)
		}
	}
}

// isLagging reports whether an attempt is silent, or far slower than the fastest stripe.
func (o *opening) isLagging(attempt *stripeAttempt, now time.Time, delay time.Duration) bool {
	readyAt := o.firstMessageAt.Load()
	if readyAt == nil {
		// Nothing shows that the round is ready. That is suspicious only after
		// the trigger, and only if some gateway has not been asked at all.
		triggerTime := o.exchange.client.genesis.GetTriggerTime(o.round)
		return now.Sub(getLater(attempt.startedAt, triggerTime)) > replanAfter+delay &&
			slices.ContainsFunc(o.exchange.client.bulkNodes.listGateways(), func(gateway *endpoint) bool { return o.countAttempts(gateway) == 0 })
	}
	workingSince := getLater(attempt.startedAt, *readyAt)
	silentSince := workingSince
	if last := attempt.lastMessageAt.Load(); last != nil {
		silentSince = *last
	}
	maxSilence := delay + time.Duration(attempt.bidCount.Load())*silencePerBid + max(silentSince.Sub(workingSince), 0)/2
	return now.Sub(silentSince) > maxSilence || (o.firstStripeDuration > 0 && now.Sub(workingSince) > 3*o.firstStripeDuration+delay)
}

// chooseGateway returns the least busy healthy gateway that does not work on the
// stripe yet, or else the one whose failure is oldest.
func (o *opening) chooseGateway(state *stripeState, refused refusals) (chosen *endpoint) {
	for _, gateway := range o.exchange.client.bulkNodes.listGateways() {
		if refused[gateway] != nil || slices.ContainsFunc(state.active, func(attempt *stripeAttempt) bool { return attempt.gateway == gateway }) {
			continue
		}
		if chosen == nil || (gateway.isHealthy() && o.countAttempts(gateway) < o.countAttempts(chosen)) {
			chosen = gateway
		}
	}
	return chosen
}

func (o *opening) countAttempts(gateway *endpoint) (count int) {
	for stripe := range o.stripes {
		for _, attempt := range o.stripes[stripe].active {
			if attempt.gateway == gateway {
				count++
			}
		}
	}
	return count
}

func (o *opening) startAttempt(ctx context.Context, stripe int, gateway *endpoint) {
	attemptContext, cancel := context.WithCancel(ctx)
	attempt := &stripeAttempt{stripe: stripe, gateway: gateway, startedAt: time.Now(), cancel: cancel}
	o.stripes[stripe].active = append(o.stripes[stripe].active, attempt)
	o.attempts.Go(func() {
		defer cancel()
		result, err := o.readStripe(attemptContext, attempt)
		select {
		case o.outcomes <- stripeOutcome{attempt, result, err}:
		case <-ctx.Done():
		}
		if err == nil {
			o.stealWork(ctx, gateway)
		}
	})
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

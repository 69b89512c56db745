package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// firstProgressTimeout bounds the one query by which a client finds out whether its clock is slow.
	firstProgressTimeout = time.Second
	// fastClockLifetime is how long the local clock counts as fast. An outage of the registry looks the same, and ends.
	fastClockLifetime = 10 * time.Second
)

// triggerTracker remembers the network's progress, so that sealing rarely has to ask for it.
type triggerTracker struct {
	latest atomic.Pointer[triggerObservation]
	// querying lets one caller ask while the others wait for its result.
	querying *semaphore.Weighted
}

// triggerObservation is the nodes' latest report of their trigger.
type triggerObservation struct {
	round      network.Round
	receivedAt time.Time
	// clockOffset is the smallest correction with which the local clock agrees with round.
	clockOffset time.Duration
}

func (t *triggerTracker) recordTrigger(genesis *network.Genesis, round network.Round) {
	observation := &triggerObservation{round: round, receivedAt: time.Now()}
	if local := genesis.GetDueRound(observation.receivedAt); local < round {
		observation.clockOffset = genesis.GetTriggerTime(round).Sub(observation.receivedAt)
	} else if local > round {
		observation.clockOffset = genesis.GetTriggerTime(round + 1).Sub(observation.receivedAt)
	}
	t.latest.Store(observation)
}

// decideDue reports whether round is due, if the observation and the local clock agree on it.
func (o *triggerObservation) decideDue(genesis *network.Genesis, round network.Round) (isDue, isDecided bool) {
	if o == nil {
		return false, false
	}
	now, offset := time.Now(), o.clockOffset
	if round <= o.round {
		return true, round <= genesis.GetDueRound(now)
	}
	if now.Sub(o.receivedAt) > fastClockLifetime {
		offset = max(offset, 0)
	}
	return false, round > genesis.GetDueRound(now.Add(offset))
}

// isRoundDue reports whether the network has triggered round. The local clock may be
// wrong, so it only selects when to ask: once at first, and whenever the round looks due.
func (c *Client) isRoundDue(ctx context.Context, round network.Round) (bool, error) {
	before := c.triggers.latest.Load()
	if isDue, isDecided := before.decideDue(c.genesis, round); isDecided {
		return isDue, nil
	}
	queryContext, isLocallyDue := ctx, round <= c.genesis.GetDueRound(time.Now())
	if !isLocallyDue {
		var cancel context.CancelFunc
		queryContext, cancel = context.WithTimeout(ctx, firstProgressTimeout)
		defer cancel()
	}
	err := c.triggers.querying.Acquire(queryContext, 1)
	if err == nil {
		defer c.triggers.querying.Release(1)
		if latest := c.triggers.latest.Load(); latest == before || latest.receivedAt.IsZero() {
			_, err = c.GetProgress(queryContext)
		}
	}
	if err != nil && isLocallyDue {
		return false, fmt.Errorf("round %d is due by the local clock: %w", round, err)
	}
	// After a failed first query the local clock is trusted, or every bid would wait for the timeout.
	c.triggers.latest.CompareAndSwap(nil, &triggerObservation{})
	return round <= c.triggers.latest.Load().round, nil
}

// CheckSecrecy returns a *RefusalError with ErrTooLate if the round of sealed was already due when it was sealed or
// prepared. Whoever sees such a bid can read it. Submit makes this check; make it too before passing on the bytes.
func CheckSecrecy(sealed *bid.Sealed) error {
	if !sealed.IsExposed() {
		return nil
	}
	return &RefusalError{
		Reason:  ErrTooLate,
		Message: fmt.Sprintf("round %d is already due, so anyone could read the bid; it was not sent", sealed.Round),
	}
}

package cutoff

import (
	"context"
	"log/slog"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// followerCloseDelay is how long a follower leaves the close to the leader, which may not have the trigger.
	followerCloseDelay = 50 * time.Millisecond
	// closeRetryInterval bounds the time from an election to the new leader's close.
	closeRetryInterval = 5 * time.Millisecond
	closeTimeout       = 250 * time.Millisecond
)

// Closer proposes the closes of rounds.
type Closer struct {
	Clock    *Clock
	Log      *bidlog.Log
	Group    *replication.Group
	Follower *registrysync.Follower
	Logger   *slog.Logger
	// FindServedThrough is that of the gateway's releasedriver.Releaser.
	FindServedThrough func(network.Round) network.Round
	// FindReadableThrough is FindLastRound of a consistency.ReadableRounds.
	FindReadableThrough func(released network.Round) network.Round
	// IsShedding reports whether the links limit the intake of bids.
	IsShedding func() bool
	// BeforeClose is called before each proposal.
	BeforeClose func()
}

// Run makes the leader close each round at its cutoff. Any gateway
// may close a round that is still open after its trigger, because a trigger is verified.
func (c *Closer) Run(ctx context.Context, triggers <-chan struct{}) error {
	for {
		changed := c.Log.WatchProgress()
		last, wait := c.Clock.FindLastRound()
		latest, receivedAt := c.Follower.GetTrigger()
		// An overdue round can get no anchor. Only a close that follows its trigger shows that to an anchor.Inquiry.
		if c.Group.IsRebuilding() || c.Clock.isOverdue(last) {
			last = latest.GetRound()
		}
		if triggered, closed := latest.GetRound(), c.Log.GetProgress().ClosedThrough; closed < last {
			wait = closeRetryInterval
			isOverdue := closed+1 < triggered || (closed < triggered && time.Since(receivedAt) >= followerCloseDelay)
			if status := c.Group.GetStatus(); status.IsLeader {
				c.proposeClose(ctx, last)
				// A transfer that starts now has a whole period to end before the next cutoff. While the links
				// limit the intake, the gateways' rates show their windows and not where the traders are.
				if !c.IsShedding() {
					c.Group.RebalanceLeadership(ctx)
				}
			} else if status.CaughtUp && isOverdue {
				c.proposeClose(ctx, triggered)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-triggers:
		case <-changed:
		case <-time.After(wait):
		}
	}
}

// ClosesTriggeredRounds lets the survivor of a recovery open the due rounds before a majority has copied its data.
// No generation admits a bid to a triggered round, and the recovery has marked each open round that may have one.
func ClosesTriggeredRounds(follower *registrysync.Follower, command []byte) bool {
	latest, _ := follower.GetTrigger()
	return bidlog.ClosesOnlyThrough(command, latest.GetRound())
}

func (c *Closer) proposeClose(ctx context.Context, last network.Round) {
	ctx, cancel := context.WithTimeout(replication.WithUrgency(ctx), closeTimeout)
	defer cancel()
	c.BeforeClose()
	var err error
	if latest, _ := c.Follower.GetTrigger(); latest.GetRound() > c.Log.GetProgress().ClosedThrough && !c.Group.IsRebuilding() {
		err = c.Log.CloseLateRounds(ctx, latest.GetRound(), last, c.findOpenedThrough())
	} else {
		err = c.Log.CloseRounds(ctx, last, c.findOpenedThrough())
	}
	if err == nil {
		err = c.Log.WaitClosed(ctx, last)
	}
	if err != nil {
		c.Logger.Debug("close not applied yet", "round", last, "error", err)
	}
}

// findOpenedThrough returns the round up to which every round can be opened now. A close may commit
// long after its proposal, so it must not start the retention of a round that only it closes.
func (c *Closer) findOpenedThrough() network.Round {
	progress := c.Log.GetProgress()
	firstScheduled, _ := c.Follower.GetScheduledRange()
	known := max(progress.OpenedThrough, max(firstScheduled, 1)-1)
	// An erasure proves that its rounds were released, and the next release that this gateway has reached nodes that hold them.
	if erased := c.Follower.GetErasure().LastRound; c.FindServedThrough(erased) > erased {
		known = max(known, erased)
	}
	return c.FindReadableThrough(min(progress.ClosedThrough, c.FindServedThrough(known)))
}

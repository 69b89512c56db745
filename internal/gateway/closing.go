package gateway

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// followerCloseDelay is how long a follower leaves the close to the leader, which may not have the trigger.
	followerCloseDelay = 50 * time.Millisecond
	// closeRetryInterval bounds the time from an election to the new leader's close.
	closeRetryInterval = 5 * time.Millisecond
	closeTimeout       = 250 * time.Millisecond
)

// runCloser makes the leader close each round at its cutoff. Any gateway
// may close a round that is still open after its trigger, because a trigger is verified.
func (g *gateway) runCloser(ctx context.Context, triggers <-chan struct{}) error {
	for {
		changed := g.log.WatchProgress()
		last, wait := g.cutoff.findLastRound()
		latest, receivedAt := g.follower.GetTrigger()
		if g.group.IsRebuilding() {
			last = latest.GetRound()
		}
		if triggered, closed := latest.GetRound(), g.log.GetProgress().ClosedThrough; closed < last {
			wait = closeRetryInterval
			isOverdue := closed+1 < triggered || (closed < triggered && time.Since(receivedAt) >= followerCloseDelay)
			if status := g.group.GetStatus(); status.IsLeader {
				g.proposeClose(ctx, last)
				// A transfer that starts now has a whole period to end before the next cutoff. While the links
				// limit the intake, the gateways' rates show their windows and not where the traders are.
				if !g.admitter.GetIntake().IsShedding {
					g.group.RebalanceLeadership(ctx)
				}
			} else if status.CaughtUp && isOverdue {
				g.proposeClose(ctx, triggered)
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

// closesTriggeredRounds lets the survivor of a recovery open the due rounds before a majority has copied its data.
// No generation admits a bid to a triggered round, and the recovery has marked each open round that may have one.
func (g *gateway) closesTriggeredRounds(command []byte) bool {
	latest, _ := g.follower.GetTrigger()
	return bidlog.ClosesOnlyThrough(command, latest.GetRound())
}

func (g *gateway) proposeClose(ctx context.Context, last network.Round) {
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	g.anchors.ObserveOpenRounds()
	var err error
	if latest, _ := g.follower.GetTrigger(); latest.GetRound() > g.log.GetProgress().ClosedThrough && !g.group.IsRebuilding() {
		err = g.log.CloseLateRounds(ctx, latest.GetRound(), last, g.findOpenedThrough())
	} else {
		err = g.log.CloseRounds(ctx, last, g.findOpenedThrough())
	}
	if err == nil {
		err = g.log.WaitClosed(ctx, last)
	}
	if err != nil {
		g.runtime.Log.Debug("close not applied yet", "round", last, "error", err)
	}
}

// findOpenedThrough returns the round up to which every round can be opened now. A close may commit
// long after its proposal, so it must not start the retention of a round that only it closes.
func (g *gateway) findOpenedThrough() network.Round {
	progress := g.log.GetProgress()
	firstScheduled, _ := g.follower.GetScheduledRange()
	known := max(progress.OpenedThrough, max(firstScheduled, 1)-1)
	// An erasure proves that its rounds were released, and the next release that this gateway has reached nodes that hold them.
	if erased := g.follower.GetErasure().LastRound; g.releaser.FindServedThrough(erased) > erased {
		known = max(known, erased)
	}
	return min(progress.ClosedThrough, g.releaser.FindServedThrough(known))
}

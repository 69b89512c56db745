package gateway

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// followerCloseDelay is how long a follower leaves the close to the leader, which may not have the trigger.
	followerCloseDelay = 50 * time.Millisecond
	// closeRetryInterval bounds the time from an election to the new leader's close.
	closeRetryInterval = 5 * time.Millisecond
	closeTimeout       = 250 * time.Millisecond

	retentionInterval = time.Second
)

// runCloser closes every triggered round. Any gateway may propose the close, because a trigger is verified.
func (g *gateway) runCloser(ctx context.Context, triggers <-chan struct{}) error {
	for {
		var retry <-chan time.Time
		latest, receivedAt := g.follower.GetTrigger()
		if triggered, closed := latest.GetRound(), g.log.GetProgress().ClosedThrough; closed < triggered {
			retry = time.After(closeRetryInterval)
			status := g.group.GetStatus()
			if status.IsLeader || (status.CaughtUp && (time.Since(receivedAt) >= followerCloseDelay || closed+1 < triggered)) {
				g.proposeClose(ctx, triggered)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-triggers:
		case <-retry:
		}
	}
}

func (g *gateway) proposeClose(ctx context.Context, triggered network.Round) {
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	err := g.log.CloseRounds(ctx, triggered, g.releaser.GetReleasedThrough())
	if err == nil {
		err = g.log.WaitClosed(ctx, triggered)
	}
	if err != nil {
		g.runtime.Log.Debug("close not applied yet", "round", triggered, "error", err)
	}
}

// runRetention makes the leader expire the rounds that opened more than retentionRounds ago.
func (g *gateway) runRetention(ctx context.Context, retentionRounds uint64) error {
	ticker := time.NewTicker(retentionInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		for more := true; more && g.group.IsLeader(); {
			var err error
			more, err = g.trees.ExpireNext(ctx, retentionRounds)
			if err != nil && ctx.Err() == nil {
				g.runtime.Log.Warn("expired bids not deleted yet", "error", err)
			}
		}
	}
}

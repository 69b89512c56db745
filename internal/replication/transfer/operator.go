package transfer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
)

// StalledRepairTimeout lets a replica first give up a lost log entry by itself.
const StalledRepairTimeout = 2 * LossTimeout

const (
	WaitingForCopies   = "repairing damaged files; start the other members, which hold the copies"
	WaitingForOperator = `the repair of damaged files keeps failing, although all members run; follow "No intact replica" in docs/guides/recovery.md`
)

// publishRepairAdvice follows a failed repair. connectedSince is the start of the repair, or the previous result.
func (r *Repairer) publishRepairAdvice(connectedSince time.Time) time.Time {
	if slices.ContainsFunc(r.group.GetRoster().Members, func(member membership.Member) bool {
		return member.Identity != r.self && !r.mesh.IsConnected(member.Identity)
	}) {
		connectedSince = time.Now()
	}
	advice := WaitingForCopies
	if time.Since(connectedSince) > StalledRepairTimeout {
		advice = WaitingForOperator
	}
	if !r.isLogUnreadable.Load() {
		r.group.SetWaiting(advice)
	}
	return connectedSince
}

// A read error may end at any time, so no timeout gives up a log that may be the only copy of acknowledged commands.

const waitingForReads = `reads of the Raft log fail, and no other member has the unreadable entries; repair the disk, ` +
	`or give them up with "tuvalo admin recover --discard-lost-rounds" at this node`

// IsLogUnreadable reports whether the replica waits for its reads to succeed, or for DiscardUnreadableLog.
func (r *Repairer) IsLogUnreadable() bool { return r.isLogUnreadable.Load() }

// DiscardUnreadableLog makes the next failed repair give up the log from its first unreadable entry on, and the Raft ID.
// It also returns nil if the reads succeed first.
func (r *Repairer) DiscardUnreadableLog(ctx context.Context) error {
	for r.IsLogUnreadable() {
		select {
		case r.unreadableLogDiscards <- struct{}{}:
			return nil
		case <-time.After(transferRetryInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait for the next failed repair of the log: %w", ctx.Err())
		}
	}
	return nil
}

// pollLogDiscard reports whether DiscardUnreadableLog is being called, and otherwise asks for that in the status.
func (r *Repairer) pollLogDiscard() bool {
	select {
	case <-r.unreadableLogDiscards:
		return true
	default:
		r.isLogUnreadable.Store(true)
		r.group.SetWaiting(waitingForReads)
		return false
	}
}

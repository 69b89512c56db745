package replication

import (
	"context"
	"fmt"
	"time"
)

// A read error may end at any time, so no timeout gives up a log that may be the only copy of acknowledged commands.

const waitingForReads = `reads of the Raft log fail, and no other member has the unreadable entries; repair the disk, ` +
	`or give them up with "tuvalo admin recover --discard-lost-rounds" at this node`

// IsLogUnreadable reports whether the replica waits for its reads to succeed, or for DiscardUnreadableLog.
func (g *Group) IsLogUnreadable() bool { return g.repairer.isLogUnreadable.Load() }

// DiscardUnreadableLog makes the next failed repair give up the log from its first unreadable entry on, and the Raft ID.
// It also returns nil if the reads succeed first.
func (g *Group) DiscardUnreadableLog(ctx context.Context) error {
	for g.IsLogUnreadable() {
		select {
		case g.repairer.unreadableLogDiscards <- struct{}{}:
			return nil
		case <-time.After(maintenanceInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait for the next failed repair of the log: %w", ctx.Err())
		}
	}
	return nil
}

// pollLogDiscard reports whether DiscardUnreadableLog is being called, and otherwise asks for that in the status.
func (r *repairer) pollLogDiscard() bool {
	select {
	case <-r.unreadableLogDiscards:
		return true
	default:
		r.isLogUnreadable.Store(true)
		r.group.publishStatus(Status{Waiting: waitingForReads}, route{})
		return false
	}
}

package registrysync

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A node that was away during a restore of the registry can hold unconfirmed assignments or rosters, in whose place others
// are confirmed since. No client has seen them, so the node discards them. Its components have derived keys, shares and
// peers from them, so it does that in its files and then sets itself up again.

// registryRollbackDelay lets Raft replace the log of a registry node, which would otherwise publish the same again.
const registryRollbackDelay = 2 * time.Second

// planRollback returns the state file without what is unconfirmed, or nil if there is nothing. It keeps the rosters
// as long as the entries may be the whole conflict, because the registry can still import a roster that it merely lacks.
func (f *Follower) planRollback() *peerpb.ScheduleFile {
	state, confirmed := f.encodeState(), f.GetConfirmedMark()
	rosterVersion := max(confirmed.RosterVersion, f.fileRosterVersion)
	hasEntries, hasRosters := f.GetEntryCount() > confirmed.EntryCount, uint64(len(state.GetRosterChanges())) > rosterVersion
	if !hasEntries && !hasRosters {
		return nil
	}
	state.StoredCount = min(state.GetStoredCount(), confirmed.EntryCount)
	hasLaterRoster := func(node network.Identity) bool {
		return f.marks.getHead(node).GetConfirmed().GetRosterVersion() > rosterVersion
	}
	if hasRosters && (!hasEntries || slices.ContainsFunc(f.ListPeers(network.RoleRegistry), hasLaterRoster)) {
		state.RosterChanges = state.GetRosterChanges()[:rosterVersion]
	}
	return state
}

// rollBackIfSuperseded returns node.ErrRestart after it has discarded something. Only the store's task may call it.
func (f *Follower) rollBackIfSuperseded(ctx context.Context, uptime time.Duration) error {
	isTooEarly := f.config.Role == network.RoleRegistry && uptime < registryRollbackDelay
	hasRefuted := f.store.relayed.containsFunc(func(_ network.Assignment, isRefuted bool) bool { return isRefuted })
	if isTooEarly || !hasRefuted && (f.GetConfirmedMark().Covers(f.GetHead()) || !f.marks.isSuperseded()) {
		return nil
	}
	state := f.planRollback()
	if state == nil && hasRefuted {
		state = f.encodeState()
	} else if state == nil {
		return nil
	}
	f.config.Log.Warn("the registry has confirmed other assignments or rosters than this node's unconfirmed ones; discarding those",
		"kept_assignment_count", state.GetStoredCount(), "kept_roster_version", len(state.GetRosterChanges()))
	if err := f.store.writeFile(stateFileName, state); err != nil {
		return err
	}
	if err := f.store.relayed.sync(ctx, f.store, true); err != nil {
		return err
	}
	return fmt.Errorf("discard the unconfirmed schedule: %w", node.ErrRestart)
}

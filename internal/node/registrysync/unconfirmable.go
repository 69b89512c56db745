package registrysync

import (
	"context"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The keypers can fetch a lost assignment from a returning node after a restored registry has read them. The registry then signs another,
// and neither can be confirmed. A current registry node has every confirmed assignment, so the keypers' one has never reached a client.
// A keyper therefore discards it, if the registry's version gives each of its rounds the same epoch. Any share that the keyper has issued,
// or issues until it has rolled back, is then one of that version too. It takes no further entry meanwhile (addEntry).

// maxComparedEntryCount bounds the reads of a keyper that has most of its schedule from relays, and so is not in such a conflict.
const maxComparedEntryCount = 1024

// refuteUnconfirmable refutes a keyper's relayed assignment if so many current registry nodes have replaced it that the rest is no majority.
func (f *Follower) refuteUnconfirmable(ctx context.Context) {
	if f.config.Role != network.RoleKeyper || !f.hasRelayedEntryBelow(f.GetEntryCount()) ||
		f.GetEntryCount() > f.GetConfirmedMark().EntryCount+maxComparedEntryCount {
		return
	}
	var updates []*peerpb.ScheduleUpdate
	// The head has no hashes, so a registry node answers although it contradicts this node's last entry.
	for update := range f.fetchAssignments(ctx, f.GetChain().GetLatestRoster().Registries, f.GetHead(), f.GetConfirmedMark().EntryCount) {
		if update.GetIsCurrent() && !update.GetHasRelayedEntries() {
			if updates = append(updates, update); f.refuteReplaced(updates) {
				return
			}
		}
	}
}

// refuteReplaced takes the responses of current registry nodes, and reports whether it has refuted an assignment.
// It refutes all that it can, because the keyper would fetch the others again after its rollback.
func (f *Follower) refuteReplaced(updates []*peerpb.ScheduleUpdate) (hasRefuted bool) {
	f.updateMutex.Lock()
	defer f.updateMutex.Unlock()
	roster, conflictCounts := f.GetChain().GetLatestRoster(), map[network.Assignment]int{}
	for _, update := range updates {
		conflicts := f.listConflicts(update)
		if len(conflicts) == 0 || !f.store.relayed.contains(conflicts[0]) || !f.keepsEpochs(update, conflicts[0].FirstRound) {
			continue
		}
		for _, own := range conflicts {
			if conflictCounts[own]++; len(roster.Registries)-conflictCounts[own] < roster.GetRegistryMajority() {
				f.refuteAssignment(own)
				hasRefuted = true
			}
		}
	}
	return hasRefuted
}

// listConflicts returns, in ascending order, this node's unconfirmed assignments whose index or first round update gives to another. There may be gaps between them.
func (f *Follower) listConflicts(update *peerpb.ScheduleUpdate) (conflicts []network.Assignment) {
	for count := f.GetConfirmedMark().EntryCount + 1; count <= f.GetEntryCount(); count++ {
		own, found := f.findLastAssignment(count, true)
		if found && slices.ContainsFunc(update.GetEntries(), func(entry *peerpb.ScheduleEntry) bool {
			other := readAssignment(entry.GetAssignment())
			return other != own && (other.Index == own.Index || other.Contains(own.FirstRound))
		}) {
			conflicts = append(conflicts, own)
		}
	}
	return conflicts
}

// keepsEpochs reports whether update has this node's epoch for each of this node's rounds from first on.
func (f *Follower) keepsEpochs(update *peerpb.ScheduleUpdate, first network.Round) bool {
	_, last := f.GetScheduledRange()
	for _, entry := range update.GetEntries() {
		for other := readAssignment(entry.GetAssignment()); first <= last && other.Contains(first); {
			own, err := f.GetEntry(first)
			if err != nil || own.Assignment.EpochHash != other.EpochHash {
				return false
			}
			first = min(own.Assignment.LastRound, other.LastRound) + 1
		}
	}
	return first > last
}

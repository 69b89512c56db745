package registrysync

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The keypers can fetch a lost assignment from a returning node after a restored registry has read them. The registry then signs another,
// and neither can be confirmed. A current registry node has every confirmed assignment, so the keypers' one has never reached a client.
// A keyper therefore discards it, unless it may have issued a share that the registry's version would give to another epoch.

// shareMargin is how far beyond the last trigger a keyper may issue shares before it has rolled back.
const shareMargin = 2 * SurveyTimeout

// refuteUnconfirmable refutes a keyper's relayed assignment if so many current registry nodes have replaced it that the rest is no majority.
func (f *Follower) refuteUnconfirmable(ctx context.Context) {
	confirmed := f.GetConfirmedMark()
	if f.config.Role != network.RoleKeyper || !f.hasRelayedEntryBelow(f.GetEntryCount()) {
		return
	}
	roster, conflictCounts := f.GetChain().GetLatestRoster(), map[network.Assignment]int{}
	// The head has no hashes, so a registry node answers although it contradicts this node's last entry.
	for update := range f.fetchAssignments(ctx, roster.Registries, f.GetHead(), confirmed.EntryCount) {
		if !update.GetIsCurrent() || update.GetHasRelayedEntries() {
			continue
		}
		if own, found := f.findFirstConflict(update); found && f.store.relayed.contains(own) && f.keepsDueEpochs(update, own.FirstRound) {
			if conflictCounts[own]++; len(roster.Registries)-conflictCounts[own] < roster.GetRegistryMajority() {
				f.refuteAssignment(own)
				return
			}
		}
	}
}

// findFirstConflict returns this node's first assignment in whose place update has another.
func (f *Follower) findFirstConflict(update *peerpb.ScheduleUpdate) (_ network.Assignment, found bool) {
	for _, entry := range update.GetEntries() {
		other := readAssignment(entry.GetAssignment())
		if own, found := f.findLastAssignment(other.Index+1, true); !found || own != other {
			return own, found
		}
	}
	return network.Assignment{}, false
}

// keepsDueEpochs reports whether update has this node's epoch for each round from first on that is due, or within shareMargin of that.
func (f *Follower) keepsDueEpochs(update *peerpb.ScheduleUpdate, first network.Round) bool {
	triggered := max(f.getTriggeredRound(), network.Round(update.GetHead().GetTriggeredRound()))
	if triggered == 0 {
		return false
	}
	_, last := f.GetScheduledRange()
	last = min(last, triggered+1+network.Round(shareMargin/f.config.Chain.Genesis.GetPeriod()))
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

package registrysync

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A restored registry may sign another assignment or roster in place of an unconfirmed one.
// So heads carry hashes, and of two nodes the one with the longer history compares them. A node takes
// nothing from a peer that contradicts it: no data, no answer to a survey and no answer to a probe.
// Hashes are unsigned, but a liar gains nothing over being silent.

var errConflict = errors.New("the peer's rosters or assignments contradict those of this node")

// computeRosterHash returns nil for a version that the node lacks.
func (f *Follower) computeRosterHash(version uint64) []byte {
	hash, err := f.GetChain().GetRosterHash(version)
	if err != nil {
		return nil
	}
	return hash[:]
}

// findLastAssignment returns the last of entryCount assignments.
func (f *Follower) findLastAssignment(entryCount uint64, mayReadDisk bool) (_ network.Assignment, found bool) {
	for _, entry := range f.view.Load().recent {
		if entry.Assignment.Index+1 == entryCount {
			return entry.Assignment.Assignment, true
		}
	}
	if !mayReadDisk || entryCount == 0 || entryCount > f.store.storedCount.Load() {
		return network.Assignment{}, false
	}
	message, err := f.store.readEntry(entryCount - 1)
	return readAssignment(message.GetAssignment()), err == nil
}

// computeAssignmentHashes returns the two fields of a head for the last of entryCount assignments, or nil if the node lacks it.
func (f *Follower) computeAssignmentHashes(entryCount uint64, mayReadDisk bool) (normalizedHash, digest []byte) {
	assignment, found := f.findLastAssignment(entryCount, mayReadDisk)
	if !found {
		return nil, nil
	}
	computeDigest := func(assignment network.Assignment) []byte {
		hash := assignment.ComputeDigest(f.config.Chain.ID)
		return hash[:]
	}
	return computeDigest(schedule.NormalizeAssignment(f.GetChain(), assignment)), computeDigest(assignment)
}

// addHashes completes a head of this node before it is sent.
func (f *Follower) addHashes(head *peerpb.ScheduleHead) *peerpb.ScheduleHead {
	head.RosterHash = f.computeRosterHash(head.GetRosterVersion())
	head.AssignmentHash, head.AssignmentDigest = f.computeAssignmentHashes(head.GetEntryCount(), false)
	return head
}

// contradictsHead reports whether this node holds another roster or assignment than the newest ones of a peer's head.
func (f *Follower) contradictsHead(head *peerpb.ScheduleHead, mayReadDisk bool) bool {
	differ := func(own, other []byte) bool { return len(own) > 0 && len(other) > 0 && !bytes.Equal(own, other) }
	normalizedHash, digest := f.computeAssignmentHashes(head.GetEntryCount(), mayReadDisk)
	return differ(f.computeRosterHash(head.GetRosterVersion()), head.GetRosterHash()) ||
		differ(normalizedHash, head.GetAssignmentHash()) || differ(digest, head.GetAssignmentDigest())
}

// addHistoryCounts tells the sender of head how far update is known to be of its own history.
func (f *Follower) addHistoryCounts(update *peerpb.ScheduleUpdate, head *peerpb.ScheduleHead) {
	update.ConfirmedCount = new(f.GetConfirmedMark().EntryCount)
	if _, digest := f.computeAssignmentHashes(head.GetEntryCount(), true); digest != nil && bytes.Equal(digest, head.GetAssignmentDigest()) {
		update.MatchedCount = head.GetEntryCount()
	}
}

// countRelatedEntries returns how many of the first entries of update are known to be of the history of current.
//
// A node fetches the newest entries first and the gap before them later, so neither of two nodes need hold the other's
// last entry. If it mixed their histories, a mark would later confirm a lost entry together with the newest one.
func (f *Follower) countRelatedEntries(current *view, update *peerpb.ScheduleUpdate) int {
	if update.ConfirmedCount == nil {
		return len(update.GetEntries())
	}
	// Both nodes have the same first sharedCount entries.
	ownCount := current.getEntryCount()
	sharedCount := max(update.GetMatchedCount(), min(update.GetConfirmedCount(), f.GetConfirmedMark().EntryCount))
	head := update.GetHead()
	if _, digest := f.computeAssignmentHashes(head.GetEntryCount(), false); digest != nil && bytes.Equal(digest, head.GetAssignmentDigest()) {
		sharedCount = max(sharedCount, head.GetEntryCount())
	}
	for count, entry := range update.GetEntries() {
		index := entry.GetAssignment().GetIndex()
		if sharedCount < ownCount && index >= max(sharedCount, min(update.GetConfirmedCount(), ownCount)) && index > 0 {
			return count
		}
	}
	return len(update.GetEntries())
}

func (h *heads) setConflict(peer network.Identity, isConflicting bool) {
	if isConflicting {
		h.conflicts.Store(peer, true)
	} else {
		h.conflicts.Delete(peer)
	}
}

func (h *heads) hasConflict(peer network.Identity) bool {
	_, found := h.conflicts.Load(peer)
	return found
}

// fillStatus reports a conflict with so many registry nodes that the others are no majority.
func (h *heads) fillStatus(status *tuvalov1.NodeStatus) {
	var names []string
	roster := h.follower.GetChain().GetLatestRoster()
	for _, member := range roster.Registries {
		if h.hasConflict(member.Identity) {
			names = append(names, member.Name)
		}
	}
	if len(roster.Registries)-len(names) < roster.GetRegistryMajority() {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"the node's copy of the rosters or the schedule contradicts that of %s; see docs/design/registry.md#conflicting-copies",
			strings.Join(names, ", ")))
	}
}

package registrysync

import (
	"context"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A head or a mark covers a prefix, but has the hash of only its last assignment. A restored registry can join the start of one
// lost history to the end of another, so two copies with the same last assignment may still differ before it.
// A node therefore compares the other unconfirmed assignments that it holds. Usually there is none.

// listHeldAssignments returns up to BatchEntryCount consecutive ones below end, from the first index at or after first that the node holds.
func (f *Follower) listHeldAssignments(first, end uint64) (assignments []network.Assignment) {
	if first >= end {
		return nil
	}
	entries, recent := f.ReadEntries(first), f.view.Load().recent
	isLater := func(entry *network.ScheduleEntry) bool { return entry.Assignment.Index > first }
	if position := slices.IndexFunc(recent, isLater); len(entries) == 0 && position >= 0 {
		entries = f.ReadEntries(recent[position].Assignment.Index)
	}
	for _, entry := range entries {
		if entry.GetAssignment().GetIndex() < end {
			assignments = append(assignments, readAssignment(entry.GetAssignment()))
		}
	}
	return assignments
}

// findCoveredConflict returns the first unconfirmed assignment before the last of entryCount that differs at one of peers, or nil.
// With requireConfirmed, a peer counts only if it has confirmed its own.
// matchedCount is the end of the last batch without a conflict, or 0. It is valid after an error too.
func (f *Follower) findCoveredConflict(
	ctx context.Context, peers []network.Identity, entryCount uint64, requireConfirmed bool,
) (conflict *network.Assignment, matchedCount uint64, err error) {
	for first := f.GetConfirmedMark().EntryCount; conflict == nil && err == nil; {
		batch := f.listHeldAssignments(first, max(entryCount, 1)-1)
		if len(batch) == 0 {
			break
		}
		compare := func(peer network.Identity, response []byte) error {
			update := &peerpb.ScheduleUpdate{}
			if err := protolimit.Unmarshal(response, update); err != nil {
				return err
			}
			for _, own := range batch {
				other, found := findAssignment(update, own.Index)
				if !found || requireConfirmed && (update.GetHasRelayedEntries() || own.Index >= update.GetConfirmedCount()) {
					return fmt.Errorf("%s cannot supply assignment %d for a comparison", peer, own.Index)
				}
				if other != own {
					conflict = &own
					break
				}
			}
			return nil
		}
		// The head has no hashes, so a peer answers also if it contradicts a later entry of this node.
		request := &peerpb.ScheduleRequest{Head: f.GetHead(), Selector: &peerpb.ScheduleRequest_FirstIndex{FirstIndex: batch[0].Index}, OmitEpochs: true}
		err = CallAny(ctx, f.config.Mesh, peers, transport.KindScheduleFetch, request, HedgeDelay, compare)
		first = batch[len(batch)-1].Index + 1
		if conflict == nil && err == nil {
			matchedCount = first
		}
	}
	return conflict, matchedCount, err
}

// adoptMark raises this node's mark to that of a registry node, whose hash has matched.
// After an error it raises the mark over the batches that have matched, so the next attempt resumes there.
func (m *marks) adoptMark(ctx context.Context, mark *peerpb.ScheduleMark) {
	f := m.follower
	m.set(mark.GetRosterVersion(), 0)
	ctx, cancel := context.WithTimeout(ctx, SurveyTimeout)
	defer cancel()
	f.updateMutex.Lock()
	importCount := f.unconfirmedImportCount.Load()
	f.updateMutex.Unlock()
	conflict, matchedCount, err := f.findCoveredConflict(ctx, f.selectCandidates(f.ListPeers(network.RoleRegistry)), mark.GetEntryCount(), true)
	f.updateMutex.Lock()
	defer f.updateMutex.Unlock()
	switch {
	case conflict != nil:
		// One registry node may lie, so runComparison decides.
		f.store.relayed.add(*conflict, false)
		f.progress.Notify()
	case importCount != f.unconfirmedImportCount.Load():
		wakeup.Signal(m.wake)
	case err != nil:
		f.config.Log.Debug("compare the unconfirmed assignments", "error", err)
		m.raise(mark.GetRosterVersion(), matchedCount)
	default:
		m.raise(mark.GetRosterVersion(), mark.GetEntryCount())
	}
}

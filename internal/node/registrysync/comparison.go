package registrysync

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// runComparison compares the relayed assignments with the registry's, the newest first.
func (f *Follower) runComparison(ctx context.Context) error {
	for {
		changed, pending := f.progress.GetChannel(), f.store.relayed.listFrom(0)
		if len(pending) == 0 {
			select {
			case <-ctx.Done():
				return nil
			case <-changed:
				continue
			}
		}
		for isAnswered := true; isAnswered && len(pending) > 0; {
			lastIndex := pending[len(pending)-1].Index
			start := slices.IndexFunc(pending, func(assignment network.Assignment) bool { return assignment.Index+BatchEntryCount > lastIndex })
			isAnswered, pending = f.compareWithRegistry(ctx, pending[start:]), pending[:start]
		}
		f.refuteUnconfirmable(ctx)
		if !wakeup.Sleep(ctx, retryDelay) {
			return nil
		}
	}
}

// findAssignment returns the one of update with index.
func findAssignment(update *peerpb.ScheduleUpdate, index uint64) (_ network.Assignment, found bool) {
	for _, entry := range update.GetEntries() {
		if entry.GetAssignment().GetIndex() == index {
			return readAssignment(entry.GetAssignment()), true
		}
	}
	return network.Assignment{}, false
}

// fetchAssignments asks each of peers for one batch from index first. It verifies no signature.
func (f *Follower) fetchAssignments(
	ctx context.Context, peers []network.Member, head *peerpb.ScheduleHead, first uint64,
) iter.Seq[*peerpb.ScheduleUpdate] {
	request := &peerpb.ScheduleRequest{Head: head, Selector: &peerpb.ScheduleRequest_FirstIndex{FirstIndex: first}, OmitEpochs: true}
	call := func(ctx context.Context, peer network.Identity) (*peerpb.ScheduleUpdate, error) {
		update := &peerpb.ScheduleUpdate{}
		decode := func(_ network.Identity, response []byte) error { return protolimit.Unmarshal(response, update) }
		return update, CallAny(ctx, f.config.Mesh, []network.Identity{peer}, transport.KindScheduleFetch, request, HedgeDelay, decode)
	}
	var identities []network.Identity
	for _, peer := range peers {
		if peer.Identity != f.config.Self {
			identities = append(identities, peer.Identity)
		}
	}
	return func(yield func(*peerpb.ScheduleUpdate) bool) {
		ctx, cancel := context.WithTimeout(ctx, SurveyTimeout)
		defer cancel()
		for result := range transport.CallAll(ctx, identities, call) {
			if result.Err == nil && !yield(result.Value) {
				return
			}
		}
	}
}

// compareWithRegistry reports whether the registry has answered. batch is ascending, and spans at most BatchEntryCount indexes.
// One registry node accepts an assignment, as it announces a mark. A lying minority refutes none.
func (f *Follower) compareWithRegistry(ctx context.Context, batch []network.Assignment) (isAnswered bool) {
	if f.store.source != nil {
		if batch = f.acceptMatches(batch, f.readLog(batch[0].Index)); len(batch) == 0 {
			return true
		}
	}
	roster, conflictCounts := f.GetChain().GetLatestRoster(), map[network.Assignment]int{}
	for update := range f.fetchAssignments(ctx, roster.Registries, f.addHashes(f.GetHead()), batch[0].Index) {
		if isAnswered = true; update.GetHasRelayedEntries() {
			continue
		}
		if batch = f.acceptMatches(batch, update); len(batch) == 0 {
			break
		}
		for _, own := range batch {
			if other, found := findAssignment(update, own.Index); found && other != own && own.Index < update.GetConfirmedCount() {
				if conflictCounts[own]++; len(roster.Registries)-conflictCounts[own] < roster.GetRegistryMajority() {
					f.refuteAssignment(own)
				}
			}
		}
	}
	return isAnswered
}

// readLog returns one batch of a registry node's own log, like a peer's response. It is empty after an error.
func (f *Follower) readLog(first uint64) *peerpb.ScheduleUpdate {
	update, entryCount := &peerpb.ScheduleUpdate{ConfirmedCount: new(f.GetConfirmedMark().EntryCount)}, f.GetEntryCount()
	own, _ := f.findLastAssignment(entryCount, false)
	// A log without this node's last entry may be one that a restore has superseded.
	if last, _ := f.store.source.ReadEntries(entryCount-1, 1); len(last) > 0 && readAssignment(last[0].GetAssignment()) == own {
		update.MatchedCount = entryCount
		update.Entries, _ = f.store.source.ReadEntries(first, BatchEntryCount)
	}
	return update
}

// acceptMatches accepts the assignments of batch that a registry node has too, and returns the others.
// That node must have confirmed them. For one that this node's mark has yet to cover, it may instead have this node's last entry.
func (f *Follower) acceptMatches(batch []network.Assignment, update *peerpb.ScheduleUpdate) (others []network.Assignment) {
	f.updateMutex.Lock()
	defer f.updateMutex.Unlock()
	for _, own := range batch {
		isSameHistory := update.ConfirmedCount == nil || update.GetMatchedCount() == f.GetEntryCount() && own.Index >= f.GetConfirmedMark().EntryCount
		if other, _ := findAssignment(update, own.Index); other == own && (isSameHistory || own.Index < update.GetConfirmedCount()) {
			f.store.relayed.remove(own)
		} else {
			others = append(others, own)
		}
	}
	if len(others) < len(batch) {
		wakeup.Signal(f.marks.wake)
		f.progress.Notify()
	}
	return others
}

// refuteAssignment makes the store's task roll back.
func (f *Follower) refuteAssignment(assignment network.Assignment) {
	f.store.relayed.add(assignment, true)
	f.progress.Notify()
}

// CompareWithKeypers returns nil if a restored log may import entries, a result of ReadEntries. A threshold of the
// keypers must have no other assignment in the place of a relayed one, because it includes a holder of each confirmed one.
func (f *Follower) CompareWithKeypers(ctx context.Context, entries []*peerpb.ScheduleEntry) error {
	var batch []network.Assignment
	for _, entry := range entries {
		if assignment := readAssignment(entry.GetAssignment()); f.store.relayed.contains(assignment) {
			batch = append(batch, assignment)
		}
	}
	if len(batch) == 0 {
		return nil
	}
	committee, agreeingCount, conflictCounts := f.GetNewestCommittee(), 0, map[network.Assignment]int{}
	// The head has no hashes, so a keyper answers also if it contradicts this node's last entry.
	for update := range f.fetchAssignments(ctx, committee.Keypers, f.GetHead(), batch[0].Index) {
		hasConflict := false
		for _, own := range batch {
			if other, found := findAssignment(update, own.Index); found && other != own {
				hasConflict = true
				if conflictCounts[own]++; conflictCounts[own] == committee.Threshold {
					f.refuteAssignment(own)
				}
			}
		}
		if !hasConflict {
			if agreeingCount++; agreeingCount == committee.Threshold {
				return nil
			}
		}
	}
	return fmt.Errorf("%d keypers have answered without contradicting assignments %d to %d, expected at least %d",
		agreeingCount, batch[0].Index, batch[len(batch)-1].Index, committee.Threshold)
}

package registrysync

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
)

const (
	// BatchEntryCount bounds the entries of one update, apart from its first.
	BatchEntryCount = 16
	// batchChangeCount bounds the roster changes of one response.
	batchChangeCount = 16
	// recentEntryCount keeps the entry of the due round in memory with the longest horizon.
	recentEntryCount = schedule.MaxEpochsAhead + BatchEntryCount
)

func encodeEntry(entry *network.ScheduleEntry) *peerpb.ScheduleEntry {
	return &peerpb.ScheduleEntry{
		Assignment: convert.EncodeAssignment(entry.Assignment),
		Epoch:      convert.EncodeEpoch(entry.Epoch.EndorsedEpoch),
	}
}

// extendChain skips the changes that chain has. After an error it returns the
// chain up to the last valid change.
func extendChain(chain *network.Chain, changes []*tuvalov1.RosterChange) (*network.Chain, error) {
	for _, message := range changes {
		if message.GetRoster().GetVersion() <= chain.GetLatestRoster().Version {
			continue
		}
		var reader convert.Reader
		change := reader.ReadRosterChange(message)
		if reader.Err != nil {
			return chain, reader.Err
		}
		extended, err := chain.Extend(change)
		if err != nil {
			return chain, err
		}
		chain = extended
	}
	return chain, nil
}

// addEntry verifies an entry and adds it to the unpublished view next.
func (f *Follower) addEntry(next *view, message *peerpb.ScheduleEntry, isRelayed bool) (*network.ScheduleEntry, error) {
	position, found := slices.BinarySearchFunc(
		next.recent,
		message.GetAssignment().GetIndex(),
		func(entry *network.ScheduleEntry, index uint64) int {
			return cmp.Compare(entry.Assignment.Index, index)
		},
	)
	if found {
		if own := next.recent[position].Assignment.Assignment; own != readAssignment(message.GetAssignment()) {
			return nil, fmt.Errorf("assignment %d: %w", own.Index, errConflict)
		}
		return next.recent[position], nil
	}
	entry, err := schedule.VerifyEntry(next.chain, message)
	if err != nil {
		return nil, err
	}
	if f.store.relayed.lost[entry.Assignment.Assignment] {
		return nil, fmt.Errorf("assignment %d was lost in a restore of the registry", entry.Assignment.Index)
	}
	if f.config.Role == network.RoleKeyper && f.store.relayed.containsFunc(func(_ network.Assignment, isRefuted bool) bool { return isRefuted }) {
		return nil, fmt.Errorf("assignment %d arrived during a rollback, which would discard it after its shares", entry.Assignment.Index)
	}
	if next.first == nil {
		if entry.Assignment.Index != 0 {
			return nil, fmt.Errorf("assignment %d arrived before assignment 0", entry.Assignment.Index)
		}
		next.first = entry
	}
	for _, known := range append([]*network.ScheduleEntry{next.first}, next.recent...) {
		if err := schedule.CheckEntryOrder(known, entry); err != nil {
			return nil, err
		}
	}
	if isRelayed {
		f.store.relayed.add(entry.Assignment.Assignment, false)
		// That the entry continues this node's unconfirmed ones is only the peer's claim too.
		if position == len(next.recent) && next.getEntryCount() > f.GetConfirmedMark().EntryCount {
			f.store.relayed.add(next.recent[position-1].Assignment.Assignment, false)
		}
	}
	next.recent = slices.Insert(slices.Clone(next.recent), position, entry)
	if len(next.recent) > recentEntryCount {
		f.store.cache.AddEntry(next.recent[0])
		next.recent = next.recent[1:]
	}
	return entry, nil
}

// Import verifies an update and publishes its valid prefix. A registry node
// calls it with what it has committed.
func (f *Follower) Import(update *peerpb.ScheduleUpdate) error {
	_, err := f.importUpdate(update, false)
	return err
}

func (f *Follower) importResponse(peer network.Identity, update *peerpb.ScheduleUpdate) ([]*network.ScheduleEntry, error) {
	return f.importUpdate(update, !f.isRegistry(peer) || update.GetHasRelayedEntries())
}

// importUpdate returns the update's verified entries.
func (f *Follower) importUpdate(update *peerpb.ScheduleUpdate, isRelayed bool) (entries []*network.ScheduleEntry, err error) {
	if len(update.GetEntries()) > BatchEntryCount+1 {
		return nil, fmt.Errorf("schedule update has %d entries, limit %d", len(update.GetEntries()), BatchEntryCount+1)
	}
	f.updateMutex.Lock()
	defer f.updateMutex.Unlock()
	next := *f.view.Load()
	next.chain, err = extendChain(next.chain, update.GetRosterChanges())
	relatedCount := f.countRelatedEntries(&next, update)
	for count, message := range update.GetEntries() {
		if count == relatedCount {
			err = fmt.Errorf("assignment %d may be of another history than this node's", message.GetAssignment().GetIndex())
			break
		}
		var entry *network.ScheduleEntry
		// A registry node that has not confirmed an entry may hold a lost history.
		index := message.GetAssignment().GetIndex()
		isUnconfirmed := update.ConfirmedCount != nil && index >= update.GetConfirmedCount()
		if entry, err = f.addEntry(&next, message, isRelayed || isUnconfirmed && index < f.GetConfirmedMark().EntryCount); err != nil {
			break
		}
		// An entry beyond the published head is also beyond any mark that adoptMark is comparing.
		if (isRelayed || isUnconfirmed) && index < f.GetEntryCount() {
			f.unconfirmedImportCount.Add(1)
		}
		entries = append(entries, entry)
	}
	if len(entries) > 0 || next.chain != f.GetChain() {
		f.publish(next)
	}
	if network.Round(update.GetErasure().GetLastRound()) > next.erasure.LastRound {
		err = errors.Join(err, f.importErasure(update.GetErasure()))
	}
	return entries, err
}

func (f *Follower) importErasure(message *peerpb.ScheduleErasure) error {
	var reader convert.Reader
	erasure := schedule.ReadErasure(&reader, message)
	last, lastErr := f.GetEntry(erasure.LastRound)
	successor, successorErr := f.GetEntry(erasure.LastRound + 1)
	if err := errors.Join(reader.Err, lastErr, successorErr); err != nil {
		return fmt.Errorf("erasure of epoch %d: %w", erasure.Epoch, err)
	}
	if err := erasure.Verify(f.config.Chain.ID, last, successor); err != nil {
		return err
	}
	next := *f.view.Load()
	next.erasure, next.oldestRosterVersion = erasure, successor.Epoch.Roster.Version
	f.publish(next)
	return nil
}

// publish requires updateMutex.
func (f *Follower) publish(next view) {
	next.replaced = make(chan struct{})
	previous := f.view.Swap(&next)
	close(previous.replaced)
	if next.chain != previous.chain {
		f.config.Log.Info("roster changed", "version", next.chain.GetLatestRoster().Version)
		f.triggers.setChain(next.chain)
		f.probes.completeBatches()
	}
	if next.chain != previous.chain || next.getEntryCount() != previous.getEntryCount() ||
		next.erasure.Epoch != previous.erasure.Epoch {
		wakeup.Signal(f.heads.changed)
		wakeup.Signal(f.marks.wake)
	}
	f.progress.Notify()
	f.subscribers.Notify()
}

package quorum

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	refillRetryDelay = 500 * time.Millisecond
	// handoverName is the local value behind getHandoverVersion.
	handoverName = "handover"
)

// copyEntry is addEntry, unless that would make this keyper's answers too large for any reader.
func (s *storage) copyEntry(added *entry) (isHeld bool) {
	s.mutex.Lock()
	isHeld = s.table.fitsAnswer(added)
	s.mutex.Unlock()
	if isHeld {
		s.addEntry(added)
	}
	return isHeld
}

// copyEntries returns once this keyper has synced every entry that the committees have confirmed.
func (s *Store) copyEntries(ctx context.Context, serving *network.Roster, predecessors []*network.Roster) error {
	rosterVersion := s.client.topology.GetRosterVersion()
	for _, group := range s.client.topology.ListGroups() {
		query := &peerpb.QuorumQuery{Group: group[:]}
		for _, held := range s.storage.findEntries(query) {
			query.KnownVersions = append(query.KnownVersions, held.GetVersion())
		}
		entries, err := s.client.fetchEntries(ctx, serving, predecessors, &peerpb.QuorumRequest{Query: query})
		// Replayed entries have few copies, so they are the ones that do not fit.
		for _, e := range slices.Backward(entries) {
			// After a start the peers still have the entry, but after a handover nobody might.
			if !s.storage.copyEntry(e) && len(predecessors) > 0 {
				err = cmp.Or(err, newFullError(e))
			}
		}
		if err != nil {
			return err
		}
	}
	if current := s.client.topology.GetRosterVersion(); current != rosterVersion {
		return fmt.Errorf("roster version %d may have markets that version %d lacks", current, rosterVersion)
	}
	return s.storage.waitDurable(ctx, s.storage.getChangeCount(), Synced)
}

// runRefills copies the peers' entries after each takeover, and after every start, because a keyper cannot tell an old disk from a current one.
func (s *Store) runRefills(ctx context.Context, scheduleChanges <-chan struct{}) error {
	for hasRefilled := false; wakeup.Wait(ctx, scheduleChanges, refillRetryDelay); {
		if _, err := s.storage.log.RereadFiles(s.storage.loadEntry); err != nil {
			return err
		}
		serving, predecessors, err := s.client.listCommittees()
		predecessors = slices.DeleteFunc(predecessors, func(committee *network.Roster) bool { return s.CheckHandover(committee) == nil })
		if err != nil || hasRefilled && len(predecessors) == 0 {
			continue
		}
		if err := s.copyEntries(ctx, serving, predecessors); err != nil {
			s.log.Debug("registers not refilled", "error", err)
			wakeup.Sleep(ctx, refillRetryDelay)
			continue
		}
		hasRefilled = true
		if s.storage.log.DiscardUnreadable(); len(predecessors) > 0 {
			if err := s.SetLocalValue(network.GetIdentity(s.client.key), handoverName, binary.AppendUvarint(nil, serving.Version)); err != nil {
				return err
			}
		}
	}
	return nil
}

// getHandoverVersion returns a roster version below which this keyper has copied every committee.
func (s *Store) getHandoverVersion() uint64 {
	handoverVersion, _ := binary.Uvarint(s.GetLocalValue(network.GetIdentity(s.client.key), handoverName)) // An absent value is 0.
	return handoverVersion
}

// CheckHandover fails until this keyper has synced every entry of predecessor, which must not be retired before.
func (s *Store) CheckHandover(predecessor *network.Roster) error {
	if s.getHandoverVersion() <= predecessor.Version {
		return fmt.Errorf("no threshold of the keypers of roster version %d has handed over its registers", predecessor.Version)
	}
	return nil
}

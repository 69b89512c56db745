package quorum

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	refillRetryDelay = 500 * time.Millisecond
	// handoverName is the local value with the roster version of the last predecessor that the keyper has copied.
	handoverName = "handover"
)

// copyEntries returns once this keyper has synced every entry that committee has confirmed.
func (s *Store) copyEntries(ctx context.Context, committee, serving *network.Roster) error {
	rosterVersion := s.client.topology.GetRosterVersion()
	for _, group := range s.client.topology.ListGroups() {
		query := &peerpb.QuorumQuery{Group: group[:]}
		for _, held := range s.storage.findEntries(query) {
			query.KnownVersions = append(query.KnownVersions, held.GetVersion())
		}
		entries, err := s.client.fetchEntries(ctx, committee, serving, &peerpb.QuorumRequest{Query: query})
		if err != nil {
			return err
		}
		for _, e := range entries {
			s.storage.addEntry(e, false)
		}
	}
	if current := s.client.topology.GetRosterVersion(); current != rosterVersion {
		return fmt.Errorf("roster version %d may have markets that version %d lacks", current, rosterVersion)
	}
	return s.storage.waitDurable(ctx, s.storage.getChangeCount(), Synced)
}

// runRefill copies the peers' entries once. It follows every start, because a keyper cannot tell an old disk from a current one.
func (s *Store) runRefill(ctx context.Context) error {
	for wakeup.Sleep(ctx, refillRetryDelay) {
		if _, err := s.storage.log.RereadFiles(s.storage.loadEntry); err != nil {
			return err
		}
		serving, err := s.client.GetServingCommittee()
		if err == nil {
			err = s.copyEntries(ctx, serving, serving)
		}
		if err == nil {
			s.storage.log.DiscardUnreadable()
			return nil
		}
		s.log.Debug("registers not refilled", "error", err)
	}
	return nil
}

// runHandovers copies the entries of each predecessor after its successor's takeover.
func (s *Store) runHandovers(ctx context.Context, scheduleChanges <-chan struct{}) error {
	for wakeup.Wait(ctx, scheduleChanges, time.Second) {
		serving, pending, err := s.listPendingHandovers()
		if err != nil || len(pending) == 0 {
			continue
		}
		if err := s.copyEntries(ctx, pending[0], serving); err != nil {
			s.log.Debug("registers not handed over", "error", err)
			wakeup.Sleep(ctx, probeInterval)
			continue
		}
		if err := s.SetLocalValue(network.GetIdentity(s.client.key), handoverName, binary.AppendUvarint(nil, pending[0].Version)); err != nil {
			return err
		}
	}
	return nil
}

// listPendingHandovers returns the predecessors that this keyper has not copied, oldest first.
func (s *Store) listPendingHandovers() (serving *network.Roster, pending []*network.Roster, err error) {
	if serving, err = s.client.GetServingCommittee(); err != nil {
		return nil, nil, err
	}
	pending, err = s.client.topology.ListPredecessors(serving)
	for len(pending) > 0 && s.CheckHandover(pending[0]) == nil {
		pending = pending[1:]
	}
	return serving, pending, err
}

// CheckHandover fails until this keyper has synced every entry of predecessor, which must not be retired before.
func (s *Store) CheckHandover(predecessor *network.Roster) error {
	if copiedVersion, size := binary.Uvarint(s.GetLocalValue(network.GetIdentity(s.client.key), handoverName)); size <= 0 || copiedVersion < predecessor.Version {
		return fmt.Errorf("no threshold of the keypers of roster version %d has handed over its registers", predecessor.Version)
	}
	return nil
}

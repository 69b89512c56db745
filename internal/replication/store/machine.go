package store

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// StateMachine is the replicated application. Its methods are never called
// concurrently, and must not wait for Propose or WaitReadIndex. Keys that start
// with "\xff\xff" are reserved, and a key with its value is at most MaxCommandSize.
type StateMachine interface {
	// Load rebuilds memory from the stored state: in Open, after a snapshot, and after
	// a repair, whose state may be older or empty. state is valid only during the call.
	Load(state pebble.Reader) error
	// Apply executes a committed command deterministically on an indexed batch.
	// It may retain command but not modify it. It must return the error of any read of
	// batch. Damage starts a repair, and any other error stops the node.
	Apply(batch *pebble.Batch, index uint64, command []byte) (result []byte, err error)
	// Committed reports that everything up to index is visible through View.
	Committed(index uint64)
}

// FormatActivator is a StateMachine whose behaviour depends on the group's format.
type FormatActivator interface {
	// ActivateFormat is called at the log index of an activation. It may be called again with the same format.
	ActivateFormat(batch *pebble.Batch, format uint32) error
}

// activateFormat tells the state machine the format of current.
func activateFormat(machine StateMachine, batch *pebble.Batch, current *peerpb.ReplicationMembership) error {
	if activator, isActivator := machine.(FormatActivator); isActivator && membership.GetFormat(current) > membership.FirstFormat {
		return activator.ActivateFormat(batch, membership.GetFormat(current))
	}
	return nil
}

// History is the immutable data that a state machine keeps outside the state
// database, and that a snapshot therefore omits. Its methods run concurrently
// with each other and with the state machine's.
type History interface {
	// Sync makes durable what Apply has written so far. It runs before the state
	// database writes a table, so the durable state, and with it the compaction of
	// the Raft log, is never ahead of the history. It must not wait for Apply.
	Sync() error
	// PrepareSnapshot durably fetches the history that this replica must hold before
	// it may vote with state, which came from a peer. voters are those of state's
	// membership, and may include this node. After an error state is not used.
	// With isLaggingVoter, this replica is one of them under its present Raft ID, and has applied every
	// entry of its log that state includes. It then loses no copy with that log, once the history is synced.
	PrepareSnapshot(ctx context.Context, state pebble.Reader, voters []network.Identity, isLaggingVoter bool) error
	// InvalidateUnfinalizedSegments precedes PrepareSnapshot if state may lack commands that this replica
	// has applied. What those can have written must be verified before it is used again.
	InvalidateUnfinalizedSegments() error
	// IsHeldByMajority reports whether a majority of voters is known to hold every
	// part of the history. A working voter is removed only then. It must not block.
	IsHeldByMajority(voters []network.Identity) bool
}

// NoHistory is the History of a state machine that keeps everything in the state database.
type NoHistory struct{}

func (NoHistory) Sync() error                          { return nil }
func (NoHistory) InvalidateUnfinalizedSegments() error { return nil }
func (NoHistory) PrepareSnapshot(context.Context, pebble.Reader, []network.Identity, bool) error {
	return nil
}
func (NoHistory) IsHeldByMajority([]network.Identity) bool { return true }

// PrepareHistory lets the history catch up with a state that came from a peer.
func (s *Store) PrepareHistory(ctx context.Context, state *State, applied *peerpb.ReplicationAppliedState, isLaggingVoter bool) error {
	// The history stores what it fetches in the layout of the directory's format.
	if err := s.directory.RequireFormat(membership.GetFormat(applied.GetMembership())); err != nil {
		return err
	}
	if recovery.IsExternalFenceBetween(s.ReadApplied().GetTerm(), applied.GetTerm()) {
		if err := s.history.InvalidateUnfinalizedSegments(); err != nil {
			return err
		}
	}
	return state.View(func(reader pebble.Reader) error {
		return s.history.PrepareSnapshot(ctx, reader, membership.ListVoterIdentities(applied.GetMembership(), 0), isLaggingVoter)
	})
}

// LoadMachine rebuilds the state machine's memory from state.
func (s *Store) LoadMachine(state *State) error {
	err := state.View(s.machine.Load)
	if failure := state.GetFailure(); failure != nil {
		return failure
	}
	if err != nil {
		return fmt.Errorf("load state machine: %w", err)
	}
	return nil
}

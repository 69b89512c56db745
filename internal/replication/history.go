package replication

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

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
	PrepareSnapshot(ctx context.Context, state pebble.Reader, voters []network.Identity) error
	// DistrustRecentRecords precedes PrepareSnapshot if state may lack commands that this replica
	// has applied (divergence.go). What those can have written must be verified before it is used again.
	DistrustRecentRecords() error
	// IsHeldByMajority reports whether a majority of voters is known to hold every
	// part of the history. A working voter is removed only then. It must not block.
	IsHeldByMajority(voters []network.Identity) bool
}

// noHistory is the History of a state machine that keeps everything in the state database.
type noHistory struct{}

func (noHistory) Sync() error                  { return nil }
func (noHistory) DistrustRecentRecords() error { return nil }
func (noHistory) PrepareSnapshot(context.Context, pebble.Reader, []network.Identity) error {
	return nil
}
func (noHistory) IsHeldByMajority([]network.Identity) bool { return true }

// listVoterIdentities returns the voters of membership, except the one with excludedRaftID.
func listVoterIdentities(membership *peerpb.ReplicationMembership, excludedRaftID uint64) (voters []network.Identity) {
	for _, voter := range listVoters(membership) {
		if voter.GetRaftId() != excludedRaftID && !slices.Contains(voters, getIdentity(voter)) {
			voters = append(voters, getIdentity(voter))
		}
	}
	return voters
}

// prepareHistory lets the history catch up with a state that came from a peer.
func (s *store) prepareHistory(ctx context.Context, state *stateDatabase, applied *peerpb.ReplicationAppliedState) error {
	if recovery.IsExternalFenceBetween(s.readApplied().GetTerm(), applied.GetTerm()) {
		if err := s.history.DistrustRecentRecords(); err != nil {
			return err
		}
	}
	return state.view(func(reader pebble.Reader) error {
		return s.history.PrepareSnapshot(ctx, reader, listVoterIdentities(applied.GetMembership(), 0))
	})
}

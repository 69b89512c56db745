package replication

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// witnessState is shared between the replicas and the witness's client. Package recovery has the rules. It is safe for concurrent use.
type witnessState struct {
	// These are nil unless the group has such a witness.
	fenceReached, confirmationDue chan struct{}
	committed, applied            committedEntry
	termStarts                    recovery.TermStarts
	applyStarted                  wakeup.Broadcast
	// scanStartIndex is nil until the first call of RetainLogAfter.
	scanStartIndex atomic.Pointer[uint64]

	mutex sync.Mutex
	// input has only its fields about the witness.
	input core.Input
}

func (s *witnessState) getInput() core.Input {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.input
}

func (s *witnessState) updateInput(update func(*core.Input)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.input)
}

// raiseApplied precedes any effect of the entry at position on the state.
func (s *witnessState) raiseApplied(generation Generation, position raftlog.Position) {
	s.committed.raise(generation, position)
	s.applied.raise(generation, position)
}

func (s *witnessState) raiseToApplied(applied *peerpb.ReplicationAppliedState) {
	s.raiseApplied(membership.GetGeneration(applied.GetMembership()), raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()})
}

// committedEntry holds the newest entry that this node knows to be committed.
type committedEntry struct {
	mutex      sync.Mutex
	checkpoint Checkpoint
}

func (c *committedEntry) get() Checkpoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checkpoint
}

func (c *committedEntry) raise(generation Generation, position raftlog.Position) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := Checkpoint{Generation: generation, Committed: position}
	// A founding's first entries precede its group ID, which Compare ignores.
	if order := next.Compare(c.checkpoint); order > 0 || order == 0 && generation.GroupID != 0 {
		c.checkpoint = next
	}
}

// GetCommitted returns an entry that is not before any whose effect View or Propose has shown to this node.
func (g *Group) GetCommitted() Checkpoint { return g.witness.committed.get() }

// GetApplied is GetCommitted for View alone. A leader's response to a proposal may name an entry that contradicts this node's state.
func (g *Group) GetApplied() Checkpoint { return g.witness.applied.get() }

// WatchApplyStarts returns a channel that is closed once GetApplied has risen, before those entries are applied.
// It ignores entries that come with a control command or a new term.
func (g *Group) WatchApplyStarts() <-chan struct{} { return g.witness.applyStarted.GetChannel() }

// RequireWitness fences the replica until the first call of SetWitnessed. Call it before Run.
// After a signal on fenceReached, the replica waits for a call of SetRecordedFence with the FenceTerm of GetCheckpoint.
func (g *Group) RequireWitness() (fenceReached <-chan struct{}) {
	g.witness.updateInput(func(input *core.Input) { input.Witness.IsRequired, input.Record.IsPending = true, true })
	g.witness.fenceReached = make(chan struct{}, 1)
	return g.witness.fenceReached
}

// SetWitnessed sets the newest known checkpoint.
func (g *Group) SetWitnessed(checkpoint Checkpoint) {
	g.witness.updateInput(func(input *core.Input) { input.Record.Checkpoint, input.Record.IsPending = checkpoint, false })
}

// SetRecordedFence states that the witness has term, and that SetWitnessed has all that the witness took before it.
func (g *Group) SetRecordedFence(term uint64) {
	g.witness.updateInput(func(input *core.Input) { input.Record.RecordedFenceTerm = term })
}

// SetOptionalWitness is for a group that must also work without its witness, and so does not call RequireWitness. Such a witness
// stores the effects of commands, which the state machine imports again, so no log has to reach a checkpoint. term is the highest that
// it has recorded. coversEveryAnswer states that this node has read from it every effect that a member has acknowledged.
// lastRemoval is the newest membership that it has confirmed.
func (g *Group) SetOptionalWitness(term uint64, coversEveryAnswer bool, lastRemoval MembershipID) {
	optional := &recovery.OptionalWitness{Term: term, CoversEveryAnswer: coversEveryAnswer, LastRemoval: lastRemoval}
	g.witness.updateInput(func(input *core.Input) { input.Witness.Optional = optional })
}

// RequireConfirmedMemberships must precede Run. After a signal on confirmationDue, the leader waits for SetConfirmedMembership.
func (g *Group) RequireConfirmedMemberships() (confirmationDue <-chan struct{}) {
	g.witness.updateInput(func(input *core.Input) { input.Witness.RecordsMemberships = true })
	g.witness.confirmationDue = make(chan struct{}, 1)
	return g.witness.confirmationDue
}

// SetConfirmedMembership takes a result of GetCheckpoint that the witness has recorded while it had no higher fence.
func (g *Group) SetConfirmedMembership(checkpoint Checkpoint) {
	g.witness.updateInput(func(input *core.Input) { input.Confirmed = checkpoint })
}

// GetCheckpoint returns the replica's last applied entry. Only a leader fills Synced.
func (g *Group) GetCheckpoint(ctx context.Context) (checkpoint Checkpoint, err error) {
	return queryReplica(ctx, g, func(r *replica) Checkpoint { return r.core.GetCheckpoint() })
}

// GetLastEntry returns the end of this replica's log, which need not be committed.
func (g *Group) GetLastEntry(ctx context.Context) (last raftlog.Position, err error) {
	return queryReplica(ctx, g, func(r *replica) raftlog.Position {
		_, last := r.raftLog.GetBounds()
		return last
	})
}

// ListTermStarts returns the last starts that this replica has applied, oldest first. The caller must not modify them.
func (g *Group) ListTermStarts() []TermStart { return g.witness.termStarts.ListApplied() }

// SetWitnessedTermStarts makes Rebuild drop the entries that starts show to be replaced.
func (g *Group) SetWitnessedTermStarts(starts []TermStart) { g.witness.termStarts.SetWitnessed(starts) }

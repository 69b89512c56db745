package replication

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A group cannot tell from its own disks that all of them are old, so a witness outside it can supply a checkpoint.
//
//   - A replica is fenced, and drops every Raft message, until it has the checkpoint and for as long as its own
//     generation is older. Old disks therefore elect nobody, however many of them there are.
//   - Within the checkpoint's generation, only a log that reaches its entry may lead. Raft elects no other leader
//     anyway, unless a majority of the disks is rolled back.
//   - A replica that lacks an entry that it had synced gives up its Raft ID, and so its vote. A rolled-back majority
//     therefore elects nobody, not even a current replica, which may lack entries from after the checkpoint.
//   - An entry survives every rollback, or its loss is detected, if the witness took it while it had no higher fence
//     term. A voter that restarts without a leader records such a term before it acts (package recovery).

// Checkpoint is an entry that a generation has committed. It is zero for a group that does not exist.
type Checkpoint struct {
	Generation Generation
	Committed  raftlog.Position
	// Synced maps each voter's identity, in hexadecimal, to a committed entry that it has acknowledged.
	// Until the first report of a claimed generation, it has the previous voters with a zero position.
	Synced map[string]raftlog.Position
	// FenceTerm is the highest term that a majority of the voters has reached at the request of a restarted one, or 0.
	FenceTerm uint64
	// MembershipVersion is that of a membership that the generation has committed, or 0.
	MembershipVersion uint64
}

// Compare orders checkpoints by generation and entry.
func (c Checkpoint) Compare(other Checkpoint) int {
	return cmp.Or(c.Generation.Compare(other.Generation), c.Committed.Compare(other.Committed))
}

// ListVoters returns the keys of Synced.
func (c Checkpoint) listVoters() (voters []network.Identity) {
	for text := range c.Synced {
		if voter := (network.Identity{}); voter.UnmarshalText([]byte(text)) == nil {
			voters = append(voters, voter)
		}
	}
	return voters
}

// provesRollback reports whether voter once had more than a log of generation that ends at last.
func (c Checkpoint) provesRollback(voter network.Identity, generation Generation, last raftlog.Position) bool {
	synced := c.Synced[voter.String()]
	return c.Generation == generation && (last.Index < synced.Index || last.Term < synced.Term)
}

// IsAheadOf reports whether a log of generation that ends at last is known to lack a committed entry.
func (c Checkpoint) IsAheadOf(generation Generation, last raftlog.Position) bool {
	return c.Generation.Compare(generation) > 0 || c.Generation == generation && c.Committed.Compare(last) > 0
}

// witnessState is what a replica has heard from the witness. The zero value, for a group without one, fences nothing.
type witnessState struct {
	Checkpoint
	isPending         bool
	recordedFenceTerm uint64
}

// sharedWitnessState passes the state from the witness's client to the replica.
type sharedWitnessState struct {
	atomic.Pointer[witnessState]
	// fenceReached is nil for a group without a witness.
	fenceReached       chan struct{}
	recordedFenceTerm  atomic.Uint64
	committed, applied committedEntry
	membership         membershipWitness
	// optional is nil until SetOptionalWitness.
	optional atomic.Pointer[recovery.ExternalWitness]
}

func (s *sharedWitnessState) get() witnessState {
	// This order makes the checkpoint at least as new as the fence.
	recordedFenceTerm := s.recordedFenceTerm.Load()
	state := *cmp.Or(s.Load(), &witnessState{})
	state.recordedFenceTerm = recordedFenceTerm
	return state
}

// RequireWitness fences the replica until the first call of SetWitnessed. Call it before Run.
// After a signal on fenceReached, the replica waits for a call of SetRecordedFence with the FenceTerm of GetCheckpoint.
func (g *Group) RequireWitness() (fenceReached <-chan struct{}) {
	g.witnessed.Store(&witnessState{isPending: true})
	g.witnessed.fenceReached = make(chan struct{}, 1)
	return g.witnessed.fenceReached
}

// SetOptionalWitness is for a group that must also work without its witness, and so does not call RequireWitness. Such a witness
// stores the effects of commands, which the state machine imports again, so no log has to reach a checkpoint. term is the highest that
// it has recorded. coversEveryAnswer states that this node has read from it every effect that a member has acknowledged.
func (g *Group) SetOptionalWitness(term uint64, coversEveryAnswer bool) {
	g.witnessed.optional.Store(&recovery.ExternalWitness{IsOptional: true, Term: term, CoversEveryAnswer: coversEveryAnswer})
}

// SetRecordedFence states that the witness has term, and that SetWitnessed has all that the witness took before it.
func (g *Group) SetRecordedFence(term uint64) {
	g.witnessed.recordedFenceTerm.Store(term)
}

// SetWitnessed sets the newest known checkpoint.
func (g *Group) SetWitnessed(checkpoint Checkpoint) {
	g.witnessed.Store(&witnessState{Checkpoint: checkpoint})
}

// GetCheckpoint returns the replica's last applied entry. Only a leader fills Synced.
func (g *Group) GetCheckpoint(ctx context.Context) (checkpoint Checkpoint, err error) {
	err = g.callReplica(ctx, func(r *replica) error {
		checkpoint.Generation = membership.GetGeneration(r.applied.GetMembership())
		checkpoint.Committed = raftlog.Position{Term: r.applied.GetTerm(), Index: r.applied.GetIndex()}
		checkpoint.FenceTerm, checkpoint.MembershipVersion = r.recovery.GetReachedFenceTerm(), r.applied.GetMembership().GetVersion()
		if r.isLeaderReady() {
			checkpoint.Synced = r.listSyncedEntries()
		}
		return nil
	})
	return checkpoint, err
}

func (r *replica) listSyncedEntries() map[string]raftlog.Position {
	synced, progress := map[string]raftlog.Position{}, r.getProgress()
	for _, voter := range membership.ListVoters(r.membership) {
		// A later leader may replace an entry that is not committed.
		index := min(progress[voter.GetRaftId()].Match, r.applied.GetIndex())
		synced[membership.GetIdentity(voter).String()] = raftlog.Position{Term: r.getLeaderEntryTerm(index), Index: index}
	}
	return synced
}

// isObsolete reports whether membership, which may be nil, is of a generation that the witness knows to be replaced.
func (r *replica) isObsolete(m *peerpb.ReplicationMembership) bool {
	return m != nil && membership.GetGeneration(m).Compare(r.witnessed.Generation) < 0
}

func (r *replica) isFenced() bool { return r.witnessed.isPending || r.isObsolete(r.membership) }

// mayLead reports whether a log of this replica's generation that ends at last may be a leader's.
func (r *replica) mayLead(last raftlog.Position) bool {
	return !r.isFenced() && !r.witnessed.IsAheadOf(membership.GetGeneration(r.getNewestMembership()), last)
}

// followWitness adopts the latest checkpoint, and reports whether the replica may go on.
func (r *replica) followWitness() bool {
	previous := r.witnessed.Generation
	r.witnessed = r.group.witnessed.get()
	if current := r.witnessed.Generation; current != previous && membership.GetGeneration(r.getNewestMembership()).Compare(current) < 0 {
		// The restart ends a leadership and the reads, and an empty replica forgets its obsolete peers.
		r.log.Warn("the registry knows a newer generation of the group", "generation", current.Number)
		r.restart()
		return false
	}
	if !r.recovery.IsVerified() && r.witnessed.provesRollback(r.group.config.Self, membership.GetGeneration(r.membership), r.last) {
		r.rejoinAsLearner(recovery.RejoinRolledBack)
		return false
	}
	if r.isLeader() && !r.mayLead(r.last) {
		r.advanceTerm(max(r.term+1, r.witnessed.Committed.Term))
	}
	if r.witnessed.Generation == membership.GetGeneration(r.membership) {
		// Nothing that a leader commits below the fence can be confirmed.
		r.advanceTerm(r.witnessed.FenceTerm)
	}
	return !r.isFenced()
}

// viewWitness returns nil for a group without a witness.
func (r *replica) viewWitness() *recovery.ExternalWitness {
	if optional := r.group.witnessed.optional.Load(); optional != nil {
		witness := *optional
		witness.JoiningVoterCount = r.countJoiningVoters()
		return &witness
	}
	if r.group.witnessed.fenceReached == nil {
		return nil
	}
	return &recovery.ExternalWitness{
		Term: max(r.witnessed.Committed.Term, r.witnessed.FenceTerm), RecordedFenceTerm: r.witnessed.recordedFenceTerm,
		CoversEveryAnswer: membership.GetFormat(r.getNewestMembership()) >= membership.ConfirmingFormat,
		JoiningVoterCount: r.countJoiningVoters(), KnowsRecordedMembership: r.knowsRecordedMembership(),
	}
}

// countJoiningVoters returns how many of the roster's voters have no vote in the newest membership.
func (r *replica) countJoiningVoters() (joiningCount int) {
	desired, _ := r.group.getDesiredMembers()
	voters := membership.ListVoterIdentities(r.getNewestMembership(), 0)
	for _, member := range desired {
		if !member.NonVoting && !slices.Contains(voters, member.Identity) {
			joiningCount++
		}
	}
	return joiningCount
}

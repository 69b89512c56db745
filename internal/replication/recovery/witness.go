package recovery

import (
	"cmp"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A group cannot tell from its own disks that all of them are old, so a witness can supply a checkpoint.
//
//   - A replica drops every Raft message until it has the checkpoint, and for as long as its own
//     generation is older. Old disks therefore elect nobody, however many of them there are.
//   - Within the checkpoint's generation, only a log that reaches its entry may lead. Raft elects no other leader
//     anyway, unless a majority of the disks is rolled back.
//   - A replica that lacks an entry that it had synced gives up its Raft ID, and so its vote. A rolled-back majority
//     therefore elects nobody, not even a current replica, which may lack entries from after the checkpoint.
//   - An entry survives every rollback, or its loss is detected, if the witness took it while it had no higher fence
//     term. A voter that restarts without a leader records such a term before it acts (admission.go).

// membershipWitnessFormat is the first in which every leader has each membership confirmed before it makes the next change.
const membershipWitnessFormat = 5

// removalWitnessFormat is the first in which every leader has an optional witness confirm a membership before it removes a voter.
const removalWitnessFormat = 6

// Witness says how a group relies on nodes outside it. The zero value is that of a group without any.
type Witness struct {
	// IsRequired is true of a witness that stores checkpoints, and takes part in every start.
	IsRequired bool
	// RecordsMemberships is true if the witness confirms a membership before the next change.
	// An optional one does so only before the removal of a voter, so that a wiped node can rejoin without it.
	RecordsMemberships bool
	// Optional is nil until an optional witness has been read.
	Optional *OptionalWitness
}

// OptionalWitness is what a replica has read from a witness without which enough voters still elect a leader. Such a witness
// stores the effects of commands in place of their position, and the group imports those that it lacks. It therefore needs no fence.
type OptionalWitness struct {
	// Term is the highest that the witness has recorded.
	Term uint64
	// CoversEveryAnswer is true if this node has read every effect that a member has acknowledged.
	CoversEveryAnswer bool
	// LastRemoval is the newest membership that the witness has confirmed, and from which a voter may therefore have been removed.
	LastRemoval MembershipID
}

// MembershipID orders the memberships of all generations.
type MembershipID struct{ GenerationNumber, Version uint64 }

// Compare orders by generation and version.
func (m MembershipID) Compare(other MembershipID) int {
	return cmp.Or(cmp.Compare(m.GenerationNumber, other.GenerationNumber), cmp.Compare(m.Version, other.Version))
}

// WitnessRecord is what a replica has heard from a required witness.
type WitnessRecord struct {
	Checkpoint
	// IsPending is true until the first answer.
	IsPending bool
	// RecordedFenceTerm is this node's last fence that the witness has. Checkpoint has all that the witness took before it.
	RecordedFenceTerm uint64
}

// Checkpoint is an entry that a generation has committed. It is zero for a group that does not exist.
type Checkpoint struct {
	Generation membership.Generation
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
func (c Checkpoint) ListVoters() (voters []network.Identity) {
	for text := range c.Synced {
		if voter := (network.Identity{}); voter.UnmarshalText([]byte(text)) == nil {
			voters = append(voters, voter)
		}
	}
	return voters
}

// IsAheadOf reports whether a log of generation that ends at last is known to lack a committed entry.
func (c Checkpoint) IsAheadOf(generation membership.Generation, last raftlog.Position) bool {
	return c.Generation.Compare(generation) > 0 || c.Generation == generation && c.Committed.Compare(last) > 0
}

// provesRollback reports whether voter once had more than a log of generation that ends at last.
func (c Checkpoint) provesRollback(voter network.Identity, generation membership.Generation, last raftlog.Position) bool {
	synced := c.Synced[voter.String()]
	return c.Generation == generation && (last.Index < synced.Index || last.Term < synced.Term)
}

// supersedes reports whether other, which may be nil, is of an earlier generation.
func (c Checkpoint) supersedes(other *peerpb.ReplicationMembership) bool {
	return other != nil && membership.GetGeneration(other).Compare(c.Generation) < 0
}

// IsFenced reports whether the replica is not known to be of the current generation.
func (v *View) IsFenced() bool {
	return v.Record.IsPending || v.Record.supersedes(v.Members.GetCurrent())
}

// IsUnwitnessed reports whether the group has no required witness, or one that does not know of it.
func (v *View) IsUnwitnessed() bool { return !v.Record.IsPending && v.Record.Generation.GroupID == 0 }

// mayLead reports whether a log of this replica's generation that ends at last may be a leader's.
func (v *View) mayLead(last raftlog.Position) bool {
	return !v.IsFenced() && !v.Record.IsAheadOf(v.getNewestGeneration(), last)
}

// knowsRecordedMembership reports whether no membership is more than one change ahead of those that this replica knows.
//
// A restarted voter may have forgotten changes of the membership. After two of them, a majority can share no node with the one
// that it knows, and both could elect a leader. So a leader makes a change only once the witness has confirmed the previous one.
// A voter that knows the recorded membership has then forgotten at most one change, and majorities one change apart intersect.
func (v *View) knowsRecordedMembership() bool {
	version := v.Record.MembershipVersion
	return v.Witness.RecordsMemberships && version > 0 && v.getNewestGeneration() == v.Record.Generation &&
		membership.GetFormat(v.Members.GetNewest()) >= membershipWitnessFormat &&
		slices.ContainsFunc(v.listPossibleMemberships(), func(m *peerpb.ReplicationMembership) bool { return m.GetVersion() >= version })
}

// knowsEveryRemoval reports whether no voter has been removed since the newest membership that this replica knows. The optional
// witness was read after the replica's start, so it has the membership before each removal that the replica has acknowledged and forgotten.
func (v *View) knowsEveryRemoval() bool {
	newest := v.Members.GetNewest()
	return v.Witness.RecordsMemberships && membership.GetFormat(newest) >= removalWitnessFormat &&
		v.Witness.Optional.LastRemoval.Compare(MembershipID{v.getNewestGeneration().Number, newest.GetVersion()}) < 0
}

package recovery

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ReplicaSetStatus is what one replica can see of its group's data. Replicas that reach
// each other agree on it, also if their generations differ.
type ReplicaSetStatus struct {
	// HasLeader is true if this replica or a reachable one follows a leader, other than an obsolete generation's.
	HasLeader bool
	// IsWitnessed is true if the witness knows of the group.
	IsWitnessed bool
	// GenerationNumber is the highest that the witness or a reachable replica has.
	GenerationNumber uint64
	// VoterCount is that of the newest known membership. It is 0 if no replica with data has been seen.
	VoterCount int
	// IntactCount is the number of those voters that run with their data.
	IntactCount int
	// CurrentCount is the number of intact voters whose log reaches the witness's checkpoint.
	CurrentCount int
	// RolledBackCount is the number of running voters that lack an entry which the witness knows them to have synced.
	RolledBackCount int
	// Wiped lists the voters that run without their data, or with an older generation's.
	Wiped []network.Identity
	// Unreachable lists the voters, the desired members and, without a leader, the recovery candidates that do not answer.
	Unreachable []network.Identity
	// UnreachableRemoved lists those of Unreachable that are neither voters nor desired members.
	UnreachableRemoved []network.Identity
	// Reachable lists the replicas that answer, including this one.
	Reachable []network.Identity
	// IsPending is true if one of Unreachable is connected, so it is starting or repairing its files, and may have data.
	IsPending bool
	// Outdated lists the reachable replicas whose version lacks this one's format.
	Outdated []network.Identity
	// HasDesiredMajority is true if a majority of the desired voters runs, with or without data.
	HasDesiredMajority bool
	// Newest is the reachable replica with the newest log, and the first desired member among equals.
	// Its log ends at NewestIndex.
	Newest      network.Identity
	NewestIndex uint64
	// IsNewest is true if this replica's log is as new as Newest's.
	IsNewest bool
	// Replica is the one that has computed the status.
	Replica ReplicaID
}

// ReplicaID changes whenever a replica gives up files or joins another generation.
type ReplicaID struct {
	Generation membership.Generation
	RaftID     uint64
}

// HasIntactMajority reports whether a majority of the voters runs with its data.
func (s ReplicaSetStatus) HasIntactMajority() bool {
	return s.IntactCount >= membership.GetQuorumSize(s.VoterCount)
}

// IsMajorityLost reports whether no leader can be elected even if every unreachable voter returns.
func (s ReplicaSetStatus) IsMajorityLost() bool {
	return !s.HasLeader && s.VoterCount > 0 && s.VoterCount-len(s.Wiped) < membership.GetQuorumSize(s.VoterCount)
}

// NeedsUnreachableVoter reports whether lost or old disks have left the running majority unable to elect a leader by itself.
// No voter is wiped if the newest membership is from before the running members joined.
func (s ReplicaSetStatus) NeedsUnreachableVoter() bool {
	return !s.HasLeader && s.HasDesiredMajority && s.VoterCount > 0 && !s.HasIntactMajority()
}

// IsRolledBack reports whether a majority of the voters runs with data that the witness knows to be old.
func (s ReplicaSetStatus) IsRolledBack() bool {
	return !s.HasLeader && (s.RolledBackCount >= membership.GetQuorumSize(s.VoterCount) || s.HasIntactMajority() && s.CurrentCount == 0)
}

// ComputeReplicaSetStatus counts the voters of a pending membership if only that lacks an intact majority,
// because a restarted replica needs a majority in each possible membership.
func (v *View) ComputeReplicaSetStatus(access *membership.AccessList) ReplicaSetStatus {
	applied := v.countReplicas(access, v.Members.GetNewest())
	if applied.HasLeader || !applied.HasIntactMajority() || applied.IsRolledBack() {
		return applied
	}
	for _, possible := range v.listPossibleMemberships() {
		if pending := v.countReplicas(access, possible); !pending.HasIntactMajority() {
			return pending
		}
	}
	return applied
}

// countReplicas counts the voters of known, or of a newer one that a running replica has applied.
func (v *View) countReplicas(access *membership.AccessList, known *peerpb.ReplicationMembership) ReplicaSetStatus {
	running := v.listRunningReplicas()
	self := running[v.Self]
	status, newest := ReplicaSetStatus{IsWitnessed: v.Record.Generation.GroupID != 0, Replica: ReplicaID{self.GetGeneration(), v.RaftID}}, self
	for _, p := range running {
		status.Reachable = append(status.Reachable, p.Identity)
		if p.Status.GetLeaderId() != raft.None && !v.Record.supersedes(p.Status.GetMembership()) {
			status.HasLeader = true
		}
		// A removed member that takes no part in Raft does not join a rebuilt group.
		if max(membership.FirstFormat, p.Status.GetMaxFormat()) < v.MaxFormat && access.MayParticipate(p.Identity) {
			status.Outdated = append(status.Outdated, p.Identity)
		}
		if membership.IsNewer(p.Status.GetMembership(), known) {
			known = p.Status.GetMembership()
		}
		if p.CompareLog(newest) > 0 {
			newest = p
		}
	}
	for _, member := range slices.Backward(v.Roster.Members) {
		if p := running[member.Identity]; p == nil {
			status.Unreachable = append(status.Unreachable, member.Identity)
		} else if p.CompareLog(newest) == 0 {
			newest = p
		}
	}
	status.Newest, status.NewestIndex, status.IsNewest = newest.Identity, newest.GetLast().Index, self.CompareLog(newest) == 0
	status.HasDesiredMajority = v.Roster.HasQuorum(v.isRunning)
	status.GenerationNumber = max(known.GetGeneration(), v.Record.Generation.Number)

	generation := membership.GetGeneration(known)
	for _, voter := range membership.ListVoters(known) {
		status.VoterCount++
		identity := membership.GetIdentity(voter)
		p := running[identity]
		if p != nil && v.Record.provesRollback(identity, p.GetGeneration(), p.GetLast()) {
			status.RolledBackCount++
		}
		switch {
		case p == nil:
			if !slices.Contains(status.Unreachable, identity) {
				status.Unreachable = append(status.Unreachable, identity)
			}
		case p.Status.GetRaftId() != voter.GetRaftId() || p.Status.GetMembership() != nil && p.GetGeneration() != generation:
			status.Wiped = append(status.Wiped, identity)
		default:
			status.IntactCount++
			if !v.Record.IsAheadOf(generation, p.GetLast()) {
				status.CurrentCount++
			}
		}
	}
	if !status.HasLeader {
		for _, candidate := range v.listRecoveryCandidates(running, newest) {
			if running[candidate] == nil && !slices.Contains(status.Unreachable, candidate) {
				status.Unreachable = append(status.Unreachable, candidate)
				status.UnreachableRemoved = append(status.UnreachableRemoved, candidate)
			}
		}
	}
	status.IsPending = slices.ContainsFunc(status.Unreachable, func(member network.Identity) bool {
		return v.Peers.IsConnected(member) && access.MaySendStatus(member)
	})
	return status
}

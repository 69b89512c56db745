package replication

import (
	"cmp"
	"context"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Survey is what one replica can see of its group's data. Replicas that reach
// each other agree on it, also if their generations differ.
type Survey struct {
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
	// Unreachable lists the voters, the desired members and, without a leader, the other possible survivors that do not answer.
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
	// Replica is the one that has made the survey.
	Replica ReplicaID
}

// ReplicaID changes whenever a replica gives up files or joins another generation.
type ReplicaID struct {
	Generation Generation
	RaftID     uint64
}

// HasIntactMajority reports whether a majority of the voters runs with its data.
func (s Survey) HasIntactMajority() bool { return s.IntactCount > s.VoterCount/2 }

// IsMajorityLost reports whether no leader can be elected even if every unreachable voter returns.
func (s Survey) IsMajorityLost() bool {
	return !s.HasLeader && s.VoterCount > 0 && s.VoterCount-len(s.Wiped) <= s.VoterCount/2
}

// NeedsUnreachableVoter reports whether lost or old disks have left the running majority unable to elect a leader by itself.
// No voter is wiped if the newest membership is from before the running members joined.
func (s Survey) NeedsUnreachableVoter() bool {
	return !s.HasLeader && s.HasDesiredMajority && s.VoterCount > 0 && !s.HasIntactMajority()
}

// IsRolledBack reports whether a majority of the voters runs with data that the witness knows to be old.
func (s Survey) IsRolledBack() bool {
	return !s.HasLeader && (s.RolledBackCount > s.VoterCount/2 || s.HasIntactMajority() && s.CurrentCount == 0)
}

// SurveyReplicas returns the current survey.
func (g *Group) SurveyReplicas(ctx context.Context) (survey Survey, err error) {
	err = g.callReplica(ctx, func(r *replica) error {
		survey = r.surveyReplicas()
		return nil
	})
	return survey, err
}

// callReplica runs call on the replica's loop and returns its result.
func (g *Group) callReplica(ctx context.Context, call func(*replica) error) error {
	r := g.getReplica()
	if r == nil {
		return ErrUnavailable
	}
	result := make(chan error, 1)
	if err := r.runInLoop(ctx, func() { result <- call(r) }); err != nil {
		return err
	}
	return <-result
}

// listRunningReplicas returns the live peers of every generation, and this replica as they see it.
func (r *replica) listRunningReplicas() map[network.Identity]*peertable.Peer {
	config := &r.group.config
	running := map[network.Identity]*peertable.Peer{config.Self: {Identity: config.Self, Status: &peerpb.ReplicationStatus{
		RaftId: r.id, LeaderId: r.leaderID, LastTerm: r.last.Term, LastIndex: r.last.Index,
		Membership: r.membership, PendingMembership: r.pendingMembership, MaxFormat: config.MaxFormat,
	}}}
	for _, p := range r.peers.ListRunning() {
		running[p.Identity] = p
	}
	return running
}

func getPeerGeneration(p *peertable.Peer) Generation {
	return membership.GetGeneration(p.Status.GetMembership())
}

func compareLogs(p, other *peertable.Peer) int {
	return cmp.Or(getPeerGeneration(p).Compare(getPeerGeneration(other)), p.GetLast().Compare(other.GetLast()))
}

// surveyReplicas counts the voters of a pending membership if only that lacks an intact majority,
// because a restarted replica needs a majority in each possible membership.
func (r *replica) surveyReplicas() Survey {
	applied := r.surveyMembership(r.getNewestMembership())
	if applied.HasLeader || !applied.HasIntactMajority() || applied.IsRolledBack() {
		return applied
	}
	for _, membership := range r.listPossibleMemberships() {
		if pending := r.surveyMembership(membership); !pending.HasIntactMajority() {
			return pending
		}
	}
	return applied
}

// surveyMembership counts the voters of membership, or of a newer one that a running replica has applied.
func (r *replica) surveyMembership(m *peerpb.ReplicationMembership) Survey {
	running := r.listRunningReplicas()
	self := running[r.group.config.Self]
	survey, newest := Survey{IsWitnessed: r.witnessed.Generation.GroupID != 0, Replica: ReplicaID{getPeerGeneration(self), r.id}}, self
	for _, p := range running {
		survey.Reachable = append(survey.Reachable, p.Identity)
		if p.Status.GetLeaderId() != raft.None && !r.isObsolete(p.Status.GetMembership()) {
			survey.HasLeader = true
		}
		// A removed member that takes no part in Raft does not join a rebuilt group.
		if max(membership.FirstFormat, p.Status.GetMaxFormat()) < r.group.config.MaxFormat && r.group.checkSender(p.Identity) == nil {
			survey.Outdated = append(survey.Outdated, p.Identity)
		}
		if membership.IsNewer(p.Status.GetMembership(), m) {
			m = p.Status.GetMembership()
		}
		if compareLogs(p, newest) > 0 {
			newest = p
		}
	}
	desired, _ := r.group.getDesiredMembers()
	for _, member := range slices.Backward(desired) {
		if p := running[member.Identity]; p == nil {
			survey.Unreachable = append(survey.Unreachable, member.Identity)
		} else if compareLogs(p, newest) == 0 {
			newest = p
		}
	}
	survey.Newest, survey.NewestIndex, survey.IsNewest = newest.Identity, newest.GetLast().Index, compareLogs(self, newest) == 0
	survey.HasDesiredMajority = membership.IsDesiredMajority(desired, func(identity network.Identity) bool { return running[identity] != nil })
	survey.GenerationNumber = max(m.GetGeneration(), r.witnessed.Generation.Number)

	generation := membership.GetGeneration(m)
	for _, voter := range membership.ListVoters(m) {
		survey.VoterCount++
		identity := membership.GetIdentity(voter)
		p := running[identity]
		if p != nil && r.witnessed.provesRollback(identity, getPeerGeneration(p), p.GetLast()) {
			survey.RolledBackCount++
		}
		switch {
		case p == nil:
			if !slices.Contains(survey.Unreachable, identity) {
				survey.Unreachable = append(survey.Unreachable, identity)
			}
		case p.Status.GetRaftId() != voter.GetRaftId() || p.Status.GetMembership() != nil && getPeerGeneration(p) != generation:
			survey.Wiped = append(survey.Wiped, identity)
		default:
			survey.IntactCount++
			if !r.witnessed.IsAheadOf(generation, p.GetLast()) {
				survey.CurrentCount++
			}
		}
	}
	if !survey.HasLeader {
		for _, survivor := range r.listPossibleSurvivors(newest) {
			if running[survivor] == nil && !slices.Contains(survey.Unreachable, survivor) {
				survey.Unreachable = append(survey.Unreachable, survivor)
				survey.UnreachableRemoved = append(survey.UnreachableRemoved, survivor)
			}
		}
	}
	survey.IsPending = slices.ContainsFunc(survey.Unreachable, func(member network.Identity) bool {
		return r.group.config.Mesh.IsConnected(member) && (r.group.checkSender(member) == nil || r.group.isSurveyedMember(member))
	})
	return survey
}

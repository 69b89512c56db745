package replication

import (
	"context"

	"go.etcd.io/raft/v3"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Survey is what one replica can see of its group's data.
type Survey struct {
	// HasLeader is true if this replica or a reachable one follows a leader.
	HasLeader bool
	// VoterCount is that of the newest known membership. It is 0 if no replica with data has been seen.
	VoterCount int
	// IntactCount is the number of those voters that run with their data.
	IntactCount int
	// Wiped lists the voters that run without it.
	Wiped []network.Identity
	// Unreachable lists the voters and desired members that do not answer.
	Unreachable []network.Identity
	// Outdated lists the reachable replicas whose release lacks this one's format.
	Outdated []network.Identity
	// HasDesiredMajority is true if a majority of the desired voters runs, with or without data.
	HasDesiredMajority bool
	// Newest is the reachable replica with the newest log, this one among equals. Its log ends at NewestIndex.
	Newest      network.Identity
	NewestIndex uint64
}

// HasIntactMajority reports whether the running voters hold every committed entry.
func (s Survey) HasIntactMajority() bool { return s.IntactCount > s.VoterCount/2 }

// IsMajorityLost reports whether no leader can be elected even if every unreachable voter returns.
func (s Survey) IsMajorityLost() bool {
	return !s.HasLeader && s.VoterCount > 0 && s.VoterCount-len(s.Wiped) <= s.VoterCount/2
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

func (r *replica) surveyReplicas() Survey {
	self, newest := r.group.config.Self, r.last
	isRunning := func(identity network.Identity) bool { return identity == self || r.isLive(r.peers[identity]) }
	voters := listVoters(r.getNewestMembership())
	survey := Survey{HasLeader: r.leaderID != raft.None, VoterCount: len(voters), Newest: self}
	for _, p := range r.listLivePeers() {
		survey.HasLeader = survey.HasLeader || p.status.GetLeaderId() != raft.None
		if max(firstFormat, p.status.GetMaxFormat()) < r.group.config.MaxFormat {
			survey.Outdated = append(survey.Outdated, p.identity)
		}
		if p.getLast().Compare(newest) > 0 {
			survey.Newest, newest = p.identity, p.getLast()
		}
	}
	desired, _ := r.group.getDesiredMembers()
	survey.NewestIndex, survey.HasDesiredMajority = newest.Index, isDesiredMajority(desired, isRunning)
	for _, member := range desired {
		if !isRunning(member.Identity) {
			survey.Unreachable = append(survey.Unreachable, member.Identity)
		}
	}
	for _, voter := range voters {
		identity := getIdentity(voter)
		switch _, isDesired := findMember(desired, identity); {
		case r.isSuperseded(voter):
			survey.Wiped = append(survey.Wiped, identity)
		case isRunning(identity):
			survey.IntactCount++
		case !isDesired:
			survey.Unreachable = append(survey.Unreachable, identity)
		}
	}
	return survey
}

// isDesiredMajority reports whether isIncluded holds for a majority of the desired voters.
func isDesiredMajority(desired []Member, isIncluded func(network.Identity) bool) bool {
	voterCount, includedCount := 0, 0
	for _, member := range desired {
		if member.NonVoting {
			continue
		}
		if voterCount++; isIncluded(member.Identity) {
			includedCount++
		}
	}
	return includedCount > voterCount/2
}

package replication

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// membershipPlanner chooses the leader's next step from the current members towards the desired ones. It does no I/O.
//
// Invariants:
//   - No change leaves fewer than a majority of the voters active.
//   - A working voter is removed only after every desired voter has been promoted.
//   - A voter that has its data is removed only once a majority of the others holds the history. So is a learner that is not desired.
//   - No change lowers the quorum below a majority of the desired voters, and a rebuilt group reaches that quorum
//     before it accepts commands. A Raft ID that no node has any longer therefore stays a voter if necessary.
type membershipPlanner struct {
	current *peerpb.ReplicationMembership
	desired []Member
	// rosterVersion is the version of desired.
	rosterVersion uint64
	leaderID      uint64
	// joining holds the active replicas of desired members whose Raft IDs are not in current.
	joining []*peerpb.ReplicationMember
	// states has an element for each Raft ID of current and of joining.
	states map[uint64]memberState
	// isLost reports whether an operator has declared the node lost.
	isLost func(network.Identity) bool
	// isHistoryHeld reports whether a majority of voters holds the whole history.
	isHistoryHeld func(voters []network.Identity) bool
}

// memberState is what the leader knows of one Raft ID.
type memberState struct {
	// isActive means that the replica can acknowledge entries now.
	isActive   bool
	isCaughtUp bool
	// isSuperseded means that the node now has another Raft ID, or a disk of an older generation.
	isSuperseded bool
	settings     []byte
}

// planChange returns the next change, or nil. A leader never removes itself. If it is not a desired voter and has
// no change to make, isLeaderObsolete asks it to transfer its leadership, because the registry anchors none of its rounds.
func (p *membershipPlanner) planChange() (change *raftpb.ConfChange, isLeaderObsolete bool) {
	if change := cmp.Or(p.planLearnerRemoval(), p.planLearnerAddition(), p.planPromotion(), p.planPlaceholder()); change != nil {
		return change, false
	}
	if change := p.planVoterRemoval(); change != nil {
		return change, false
	}
	leader := findReplica(p.current, p.leaderID)
	return nil, leader != nil && !slices.Contains(p.desired, Member{Identity: getIdentity(leader)})
}

func (p *membershipPlanner) planLearnerRemoval() *raftpb.ConfChange {
	for _, member := range p.current.GetMembers() {
		_, isDesired := findMember(p.desired, getIdentity(member))
		state := p.states[member.GetRaftId()]
		if member.GetIsVoter() {
			continue
		}
		if p.isLost(getIdentity(member)) || isDesired && state.isSuperseded || !isDesired && p.isHistoryHeld(listVoterIdentities(p.current, 0)) {
			return p.newSafeChange(raftpb.ConfChangeRemoveNode, member)
		}
	}
	return nil
}

func (p *membershipPlanner) planLearnerAddition() *raftpb.ConfChange {
	if len(p.joining) == 0 {
		return nil
	}
	return p.newSafeChange(raftpb.ConfChangeAddLearnerNode, p.joining[0])
}

func (p *membershipPlanner) planPromotion() *raftpb.ConfChange {
	for _, learner := range p.current.GetMembers() {
		member, isDesired := findMember(p.desired, getIdentity(learner))
		state := p.states[learner.GetRaftId()]
		if learner.GetIsVoter() || !isDesired || member.NonVoting || !state.isActive || !state.isCaughtUp {
			continue
		}
		// The old Raft ID stays until now, so that the quorum does not shrink for
		// the length of a snapshot transfer.
		for _, voter := range listVoters(p.current) {
			if getIdentity(voter) == getIdentity(learner) && p.mayRemoveVoter() {
				return p.newSafeChange(raftpb.ConfChangeRemoveNode, voter)
			}
		}
		return p.newSafeChange(raftpb.ConfChangeAddNode, learner)
	}
	return nil
}

func getQuorum(voterCount int) int { return voterCount/2 + 1 }

func (p *membershipPlanner) getDesiredQuorum() int {
	return getQuorum(len(slices.DeleteFunc(slices.Clone(p.desired), func(member Member) bool { return member.NonVoting })))
}

// mayRemoveVoter reports whether one voter fewer keeps the quorum, or at least the desired one.
func (p *membershipPlanner) mayRemoveVoter() bool {
	voterCount := len(listVoters(p.current))
	return getQuorum(voterCount-1) >= min(getQuorum(voterCount), p.getDesiredQuorum())
}

// planPlaceholder raises the quorum of a rebuilt group that only a bare majority of the desired voters has joined.
// It gives an absent one a voting Raft ID that no replica has, which leaves that node in the state of a wiped voter.
func (p *membershipPlanner) planPlaceholder() *raftpb.ConfChange {
	if !p.current.GetIsRebuilding() || !hasDesiredMajority(p.current, p.desired) {
		return nil
	}
	voters := listVoterIdentities(p.current, 0)
	for _, member := range p.desired {
		if member.NonVoting || slices.Contains(voters, member.Identity) {
			continue
		}
		// Unknown settings would stop the expiry of bids, and the leader's add no value to the group's range.
		raftID, settings := newRandomID(), findFormerSettings(p.current, member.Identity)
		if settings == nil {
			settings = p.states[p.leaderID].settings
		}
		p.states[raftID] = memberState{settings: settings}
		return p.newSafeChange(raftpb.ConfChangeAddNode, &peerpb.ReplicationMember{RaftId: raftID, Identity: member.Identity[:]})
	}
	return nil
}

// planVoterRemoval also demotes a voter that should become a non-voting member.
func (p *membershipPlanner) planVoterRemoval() *raftpb.ConfChange {
	if !p.mayRemoveVoter() {
		return nil
	}
	voters := &peerpb.ReplicationMembership{Members: listVoters(p.current)}
	isPromotionPending := slices.ContainsFunc(p.desired, func(member Member) bool {
		return !member.NonVoting && !hasIdentity(voters, member.Identity) && !p.isLost(member.Identity)
	})
	for _, voter := range voters.GetMembers() {
		member, isDesired := findMember(p.desired, getIdentity(voter))
		state, changeType := p.states[voter.GetRaftId()], raftpb.ConfChangeRemoveNode
		switch {
		case p.isLost(getIdentity(voter)):
		case state.isSuperseded && slices.Contains(listVoterIdentities(p.current, voter.GetRaftId()), getIdentity(voter)):
		case isDesired && !member.NonVoting, isPromotionPending && state.isActive:
			continue
		case !state.isSuperseded && !p.isHistoryHeld(listVoterIdentities(p.current, voter.GetRaftId())):
			continue
		case voter.GetRaftId() == p.leaderID:
			continue
		case isDesired && !state.isSuperseded:
			changeType = raftpb.ConfChangeAddLearnerNode
		}
		if change := p.newSafeChange(changeType, voter); change != nil {
			return change
		}
	}
	return nil
}

// newSafeChange returns nil if the change would leave no active majority.
func (p *membershipPlanner) newSafeChange(
	changeType raftpb.ConfChangeType, member *peerpb.ReplicationMember,
) *raftpb.ConfChange {
	next := newSuccessor(p.current, changeType, &peerpb.ReplicationMember{
		RaftId: member.GetRaftId(), Identity: member.GetIdentity(), Settings: p.states[member.GetRaftId()].settings,
	})
	next.RosterVersion = p.rosterVersion
	voters, activeCount := listVoters(next), 0
	next.IsRebuilding = next.GetIsRebuilding() && (!hasDesiredMajority(next, p.desired) || getQuorum(len(voters)) < p.getDesiredQuorum())
	for _, voter := range voters {
		if p.states[voter.GetRaftId()].isActive {
			activeCount++
		}
	}
	if activeCount <= len(voters)/2 {
		return nil
	}
	return newConfChange(changeType, member, next)
}

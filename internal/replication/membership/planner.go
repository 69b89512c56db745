package membership

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Planner chooses the leader's next step from the current members towards the desired ones. It does no I/O.
//
// Invariants:
//   - No change leaves fewer than a majority of the voters active.
//   - A working voter is removed only after every desired voter has been promoted.
//   - A voter that has its data is removed only once a majority of the others holds the history. So is a learner that is not desired.
//   - No change lowers the quorum below a majority of the desired voters, and a rebuilt group reaches that quorum
//     before it accepts commands. A Raft ID that no node has any longer therefore stays a voter if necessary.
type Planner struct {
	Current  *peerpb.ReplicationMembership
	Roster   Roster
	LeaderID uint64
	// joining holds the active replicas of desired members whose Raft IDs are not in current.
	Joining []*peerpb.ReplicationMember
	// states has an element for each Raft ID of current and of joining.
	States map[uint64]MemberState
	// IsLost reports whether an operator has declared the node lost.
	IsLost func(network.Identity) bool
	// IsHistoryHeld reports whether a majority of voters holds the whole history.
	IsHistoryHeld func(voters []network.Identity) bool
}

// MemberState is what the leader knows of one Raft ID.
type MemberState struct {
	// IsActive means that the replica can acknowledge entries now.
	IsActive   bool
	IsCaughtUp bool
	// IsSuperseded means that the node now has another Raft ID, or a disk of an older generation.
	IsSuperseded bool
	Settings     []byte
}

// PlanChange returns the next change, or nil. A leader never removes itself. If it is not a desired voter and has
// no change to make, isLeaderObsolete asks it to transfer its leadership, because the registry anchors none of its rounds.
func (p *Planner) PlanChange() (change *raftpb.ConfChange, isLeaderObsolete bool) {
	if change := cmp.Or(p.planLearnerRemoval(), p.planLearnerAddition(), p.planPromotion(), p.planPlaceholder()); change != nil {
		return change, false
	}
	if change := p.planVoterRemoval(); change != nil {
		return change, false
	}
	leader := FindReplica(p.Current, p.LeaderID)
	return nil, leader != nil && !p.Roster.HasVoter(GetIdentity(leader))
}

func (p *Planner) planLearnerRemoval() *raftpb.ConfChange {
	for _, member := range p.Current.GetMembers() {
		isDesired := p.Roster.HasMember(GetIdentity(member))
		state := p.States[member.GetRaftId()]
		if member.GetIsVoter() {
			continue
		}
		if p.IsLost(GetIdentity(member)) || isDesired && state.IsSuperseded || !isDesired && p.IsHistoryHeld(ListVoterIdentities(p.Current, 0)) {
			return p.newSafeChange(raftpb.ConfChangeRemoveNode, member)
		}
	}
	return nil
}

func (p *Planner) planLearnerAddition() *raftpb.ConfChange {
	if len(p.Joining) == 0 {
		return nil
	}
	return p.newSafeChange(raftpb.ConfChangeAddLearnerNode, p.Joining[0])
}

func (p *Planner) planPromotion() *raftpb.ConfChange {
	for _, learner := range p.Current.GetMembers() {
		state := p.States[learner.GetRaftId()]
		if learner.GetIsVoter() || !p.Roster.HasVoter(GetIdentity(learner)) || !state.IsActive || !state.IsCaughtUp {
			continue
		}
		// The old Raft ID stays until now, so that the quorum does not shrink for
		// the length of a snapshot transfer.
		for _, voter := range ListVoters(p.Current) {
			if GetIdentity(voter) == GetIdentity(learner) && p.mayRemoveVoter() {
				return p.newSafeChange(raftpb.ConfChangeRemoveNode, voter)
			}
		}
		return p.newSafeChange(raftpb.ConfChangeAddNode, learner)
	}
	return nil
}

func (p *Planner) getDesiredQuorum() int { return GetQuorumSize(len(p.Roster.ListVoters())) }

// mayRemoveVoter reports whether one voter fewer keeps the quorum, or at least the desired one.
func (p *Planner) mayRemoveVoter() bool {
	voterCount := len(ListVoters(p.Current))
	return GetQuorumSize(voterCount-1) >= min(GetQuorumSize(voterCount), p.getDesiredQuorum())
}

// planPlaceholder raises the quorum of a rebuilt group that only a bare majority of the desired voters has joined.
// It gives an absent one a voting Raft ID that no replica has, which leaves that node in the state of a wiped voter.
func (p *Planner) planPlaceholder() *raftpb.ConfChange {
	absent := p.Roster.ListJoiningVoters(p.Current)
	if !p.Current.GetIsRebuilding() || !p.Roster.HasQuorumIn(p.Current) || len(absent) == 0 {
		return nil
	}
	// Unknown settings would stop the expiry of bids, and the leader's add no value to the group's range.
	raftID, settings := NewRandomID(), FindFormerSettings(p.Current, absent[0])
	if settings == nil {
		settings = p.States[p.LeaderID].Settings
	}
	p.States[raftID] = MemberState{Settings: settings}
	return p.newSafeChange(raftpb.ConfChangeAddNode, &peerpb.ReplicationMember{RaftId: raftID, Identity: absent[0][:]})
}

// planVoterRemoval also demotes a voter that should become a non-voting member.
func (p *Planner) planVoterRemoval() *raftpb.ConfChange {
	if !p.mayRemoveVoter() {
		return nil
	}
	isPromotionPending := slices.ContainsFunc(p.Roster.ListJoiningVoters(p.Current), func(voter network.Identity) bool { return !p.IsLost(voter) })
	for _, voter := range ListVoters(p.Current) {
		state, changeType := p.States[voter.GetRaftId()], raftpb.ConfChangeRemoveNode
		switch {
		case p.IsLost(GetIdentity(voter)):
		case state.IsSuperseded && slices.Contains(ListVoterIdentities(p.Current, voter.GetRaftId()), GetIdentity(voter)):
		case p.Roster.HasVoter(GetIdentity(voter)), isPromotionPending && state.IsActive:
			continue
		case !state.IsSuperseded && !p.IsHistoryHeld(ListVoterIdentities(p.Current, voter.GetRaftId())):
			continue
		case voter.GetRaftId() == p.LeaderID:
			continue
		case p.Roster.HasMember(GetIdentity(voter)) && !state.IsSuperseded:
			changeType = raftpb.ConfChangeAddLearnerNode
		}
		if change := p.newSafeChange(changeType, voter); change != nil {
			return change
		}
	}
	return nil
}

// newSafeChange returns nil if the change would leave no active majority.
func (p *Planner) newSafeChange(
	changeType raftpb.ConfChangeType, member *peerpb.ReplicationMember,
) *raftpb.ConfChange {
	next := NewSuccessor(p.Current, changeType, &peerpb.ReplicationMember{
		RaftId: member.GetRaftId(), Identity: member.GetIdentity(), Settings: p.States[member.GetRaftId()].Settings,
	})
	next.RosterVersion = p.Roster.Version
	voters := ListVoters(next)
	next.IsRebuilding = next.GetIsRebuilding() && (!p.Roster.HasQuorumIn(next) || GetQuorumSize(len(voters)) < p.getDesiredQuorum())
	if !HasQuorum(voters, func(voter *peerpb.ReplicationMember) bool { return p.States[voter.GetRaftId()].IsActive }) {
		return nil
	}
	return NewConfChange(changeType, member, next)
}

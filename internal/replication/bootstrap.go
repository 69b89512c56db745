package replication

import (
	"bytes"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// Every empty replica stores a random Raft ID before it sends anything. One
// coordinator turns the initial members' IDs into the first membership, and the
// others adopt it from any peer's status. A crash at any point resumes, because
// the IDs are stored. A node wiped later has another ID, so it adopts nothing and
// joins as a learner.

// SetFoundingGuard makes the coordinator wait for mayFound, which must not block, to accept its
// Raft ID. Empty members cannot tell a new group from a wiped one. Call it before Run.
func (g *Group) SetFoundingGuard(mayFound func(raftID uint64) bool) { g.mayFound = mayFound }

func (r *replica) isEmpty() bool {
	return r.membership == nil && !r.hasQuarantine && r.group.store.GetSupersedingLeader() == nil
}

func (r *replica) tryBootstrap() {
	if r.membership != nil || r.returnToSupersededFiles() {
		return
	}
	genesis := r.peerMembership
	if genesis == nil {
		genesis = r.proposeGenesis()
	}
	if genesis.GetVersion() == 1 && membership.FindReplica(genesis, r.id) != nil {
		r.log.Info("bootstrapping the group", "member_count", len(genesis.GetMembers()))
		r.stop(&store.RestartError{Change: func() error { return r.group.store.WriteGenesis(genesis) }})
	}
}

// proposeGenesis returns the first membership if this node is the coordinator,
// the lowest identity that may bootstrap, and no known node has any data.
func (r *replica) proposeGenesis() *peerpb.ReplicationMembership {
	config := &r.group.config
	if !config.Bootstrap || !r.isEmpty() || r.witnessed.Generation.GroupID != 0 ||
		slices.ContainsFunc(r.peers.ListLive(), func(p *peertable.Peer) bool { return !p.Status.GetIsEmpty() }) {
		return nil
	}
	genesis := &peerpb.ReplicationMembership{GroupId: membership.NewRandomID(), Version: 1}
	for _, member := range r.group.listFounders() {
		raftID := r.id
		if p := r.peers.FindByIdentity(member.Identity); member.Identity != config.Self {
			if !r.peers.IsLive(p) || p.Status.GetMayBootstrap() && bytes.Compare(member.Identity[:], config.Self[:]) < 0 {
				return nil
			}
			raftID = p.Status.GetRaftId()
		}
		genesis.Members = append(genesis.Members, &peerpb.ReplicationMember{RaftId: raftID, Identity: member.Identity[:], IsVoter: !member.NonVoting})
	}
	if mayFound := r.group.mayFound; mayFound != nil && !mayFound(r.id) {
		return nil
	}
	r.recordReports(genesis)
	return genesis
}

// listFounders returns the initial members, or the desired ones once an initial member is removed and may never start.
// Only the founding guard can then tell that the initial members have not founded the group.
func (g *Group) listFounders() []Member {
	desired, _ := g.getDesiredMembers()
	isRemoved := func(initial Member) bool {
		_, isDesired := membership.FindMember(desired, initial.Identity)
		return !isDesired
	}
	if g.mayFound != nil && slices.ContainsFunc(g.config.InitialMembers, isRemoved) {
		return desired
	}
	return g.config.InitialMembers
}

// returnToSupersededFiles reports whether it has stopped an empty replica whose peers have lost the newer generation.
func (r *replica) returnToSupersededFiles() bool {
	s := r.group.store
	leader := s.GetSupersedingLeader()
	if leader == nil || r.last.Index > 0 {
		return false
	}
	isStatusDue := time.Since(r.startedAt) < peerTimeout && !r.peers.IsRunning(leader.Identity) &&
		r.group.config.Mesh.IsConnected(leader.Identity)
	isSuperseding := func(p *peertable.Peer) bool {
		return getPeerGeneration(p) == leader.Generation || getPeerGeneration(p).Compare(leader.ReplacedGeneration) > 0
	}
	if isStatusDue || slices.ContainsFunc(r.peers.ListRunning(), isSuperseding) {
		return false
	}
	r.stop(&store.RestartError{Change: s.ReopenSupersededFiles})
	return true
}

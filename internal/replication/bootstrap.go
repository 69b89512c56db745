package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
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
	return r.membership == nil && !r.hasQuarantine && r.group.store.supersededBy == nil
}

func (r *replica) tryBootstrap() {
	if r.membership != nil || r.returnToSupersededFiles() {
		return
	}
	genesis := r.peerMembership
	if genesis == nil {
		genesis = r.proposeGenesis()
	}
	if genesis.GetVersion() == 1 && findReplica(genesis, r.id) != nil {
		r.log.Info("bootstrapping the group", "member_count", len(genesis.GetMembers()))
		r.stop(&restartError{change: func() error { return r.group.storeGenesis(genesis) }})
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
	genesis := &peerpb.ReplicationMembership{GroupId: newRandomID(), Version: 1}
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
		_, isDesired := findMember(desired, initial.Identity)
		return !isDesired
	}
	if g.mayFound != nil && slices.ContainsFunc(g.config.InitialMembers, isRemoved) {
		return desired
	}
	return g.config.InitialMembers
}

func (g *Group) storeGenesis(genesis *peerpb.ReplicationMembership) error {
	s := g.store
	if _, last := s.log.GetBounds(); last.Index > 0 {
		return nil // A snapshot arrived first.
	}
	applied := &peerpb.ReplicationAppliedState{Index: 1, Term: 1, Membership: genesis}
	batch := s.state.db.NewBatch()
	defer batch.Close()
	if err := errors.Join(writeAppliedState(batch, applied), s.state.commitBatch(context.Background(), batch), s.state.flush()); err != nil {
		return fmt.Errorf("store first membership: %w", err)
	}
	return s.alignLog(applied)
}

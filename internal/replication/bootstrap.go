package replication

import (
	"bytes"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// Every empty replica stores a random Raft ID before it sends anything. One
// coordinator turns the initial members' IDs into the first membership, and the
// others adopt it from any peer's status. A crash at any point resumes, because
// the IDs are stored. A node wiped later has another ID, so it adopts nothing and
// joins as a learner.

func (r *replica) isEmpty() bool { return r.membership == nil && !r.hasDamaged }

func (r *replica) tryBootstrap() {
	if r.membership != nil {
		return
	}
	genesis := r.peerMembership
	if genesis == nil {
		genesis = r.proposeGenesis()
	}
	if genesis.GetVersion() == 1 && findReplica(genesis, r.id) != nil {
		r.log.Info("bootstrapping the group", "member_count", len(genesis.GetMembers()))
		r.stop(&restartError{genesis})
	}
}

// proposeGenesis returns the first membership if this node is the coordinator,
// the lowest identity that may bootstrap, and no known node has any data.
func (r *replica) proposeGenesis() *peerpb.ReplicationMembership {
	config := &r.group.config
	if !config.Bootstrap || !r.isEmpty() || slices.ContainsFunc(r.listLivePeers(), func(p *peer) bool { return !p.status.GetIsEmpty() }) {
		return nil
	}
	genesis := &peerpb.ReplicationMembership{GroupId: newRandomID(), Version: 1}
	for _, member := range config.InitialMembers {
		raftID := r.id
		if p := r.peers[member.Identity]; member.Identity != config.Self {
			if !r.isLive(p) || p.status.GetMayBootstrap() && bytes.Compare(member.Identity[:], config.Self[:]) < 0 {
				return nil
			}
			raftID = p.status.GetRaftId()
		}
		genesis.Members = append(genesis.Members, &peerpb.ReplicationMember{RaftId: raftID, Identity: member.Identity[:], IsVoter: !member.NonVoting})
	}
	r.recordReports(genesis)
	return genesis
}

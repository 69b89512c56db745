package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// This file decides which snapshots are sent and taken, and how much of the log spares a follower one.

func (c *Core) startSnapshotTransfer(message *raftpb.Message) {
	p := c.view.Peers.FindByRaftID(message.GetTo())
	// A leader has applied at least the first membership, so no snapshot has index 0.
	if p == nil || c.snapshotIndexes[p.Identity] != 0 {
		c.node.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
		return
	}
	c.snapshotIndexes[p.Identity] = c.view.Applied.GetIndex()
	c.output.Snapshots = append(c.output.Snapshots, SnapshotTransfer{p.Identity, message})
}

// FinishSnapshotTransfer reports the end of transfer. After a failure Raft asks for another.
func (c *Core) FinishSnapshotTransfer(transfer SnapshotTransfer, result raft.SnapshotStatus) {
	delete(c.snapshotIndexes, transfer.To)
	c.node.ReportSnapshot(transfer.Message.GetTo(), result)
}

// snapshotPeerTimeout without a status from its receiver cancels a transfer.
const snapshotPeerTimeout = 10 * time.Second

func (c *Core) cancelStaleSnapshotTransfers() {
	for identity := range c.snapshotIndexes {
		if p := c.view.Peers.FindByIdentity(identity); p == nil || !c.view.IsLeader() || p.GetSilence() > snapshotPeerTimeout ||
			c.getProgress()[p.Status.GetRaftId()].State != tracker.StateSnapshot {
			c.output.StaleSnapshots = append(c.output.StaleSnapshots, identity)
		}
	}
}

// CommitSnapshotPrefix makes a voter commit the entries of its log that snapshot includes. It reports whether it has
// committed all of those, of which index is the last. message is the sender's.
func (c *Core) CommitSnapshotPrefix(
	from network.Identity, message *raftpb.Message, snapshot *peerpb.ReplicationAppliedState,
) (index uint64, isCommitted bool) {
	v, members := &c.view, snapshot.GetMembership()
	if !membership.IsVoter(members, v.RaftID) || membership.GetGeneration(members) != membership.GetGeneration(v.Applied.GetMembership()) {
		return 0, false
	}
	heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: message.From, To: message.To, Term: message.Term}
	c.receiveRaftMessage(from, heartbeat)
	c.handleReady()
	index, isExact := v.FindSnapshotPrefix(snapshot)
	// The leader's own heartbeats commit only entries that this replica has acknowledged in the leader's term.
	if index > v.CommitIndex && v.LeaderID == message.GetFrom() && v.Term == message.GetTerm() && !v.IsFenced() {
		heartbeat.Commit = &index
		c.stepMessage(heartbeat)
		c.handleReady()
	}
	return index, isExact && index <= v.CommitIndex
}

// OfferSnapshot reports whether Raft has taken staged, which it may not need. message is the sender's.
func (c *Core) OfferSnapshot(from network.Identity, message *raftpb.Message, staged *store.StagedSnapshot) (isAccepted bool) {
	message.Type, message.Snapshot = raftpb.MsgSnap.Enum(), membership.NewSnapshot(staged.Applied)
	c.offeredSnapshot = staged
	c.receiveRaftMessage(from, message)
	c.handleReady()
	isAccepted, c.offeredSnapshot = c.offeredSnapshot == nil, nil
	return isAccepted
}

func (c *Core) computeRetainedIndex() uint64 {
	v := &c.view
	retainedIndex := v.Applied.GetIndex()
	if v.IsLeader() {
		for id, progress := range c.getProgress() {
			index := progress.Next - 1
			if progress.State == tracker.StateReplicate {
				index = progress.Match
			}
			switch p := v.Peers.FindByRaftID(id); {
			case id == v.RaftID:
			case p != nil && c.snapshotIndexes[p.Identity] != 0:
				retainedIndex = min(retainedIndex, c.snapshotIndexes[p.Identity])
			case v.Peers.IsLive(p) && p.Status.GetIsAdmitted():
				retainedIndex = min(retainedIndex, index)
			}
		}
	} else {
		// A lagging member fetches commands from every log, because the leader's link alone may be slower than the load.
		for _, member := range v.Members.GetCurrent().GetMembers() {
			if p := v.Peers.FindByRaftID(member.GetRaftId()); v.Peers.IsLive(p) && p.Status.GetIsAdmitted() && !p.Status.GetIsDiskStalled() {
				retainedIndex = min(retainedIndex, p.Status.GetLastIndex())
			}
		}
	}
	return retainedIndex
}

package recovery

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// An operator can rebuild a group that has lost a majority from its newest surviving replica.
//
// That replica commits its whole log (but see TermStart), because it cannot know which entries were acknowledged, and
// appends changes that leave it as the only voter of a new generation. The others see its status,
// set their own files aside and join as empty nodes do. Invariants:
//
//   - The changes and the caller's commands, which tell the state machine of the loss, are one log
//     record. No crash can leave a working group that does not know that it was rebuilt.
//   - A generation has its own group ID, so it exchanges no Raft message with an earlier one. A
//     replica that returns later cannot bring back a log that contradicts it.
//   - The new generation accepts only reproducible commands until a majority of the roster's
//     voters has joined, so the acknowledgement of any other means as many copies as ever.
//   - Files that are set aside are never deleted: they may hold the only copy of lost commands. They
//     return if the new generation is lost before this replica has received any of it (Machine.CheckFiles).

// Rebuild describes the start of a generation at the survivor Self.
type Rebuild struct {
	Self       network.Identity
	Generation membership.Generation
	Format     uint32
	Roster     membership.Roster
	Commands   [][]byte
}

// BuildRecord returns the committed entries that follow lastIndex, whose membership is previous, and the log's new metadata.
func (r Rebuild) BuildRecord(metadata raftlog.Metadata, lastIndex uint64, previous *peerpb.ReplicationMembership) (raftlog.Metadata, []*raftpb.Entry) {
	metadata.Term, metadata.Vote, metadata.Commit = max(metadata.Term, metadata.Horizon)+1, 0, lastIndex
	var entries []*raftpb.Entry
	appendEntry := func(kind raftpb.EntryType, data []byte) {
		metadata.Commit++
		entries = append(entries, &raftpb.Entry{Term: new(metadata.Term), Index: new(metadata.Commit), Type: kind.Enum(), Data: data})
	}
	next := previous
	appendChange := func(change raftpb.ConfChangeType, member *peerpb.ReplicationMember) {
		next = membership.NewSuccessor(next, change, member)
		next.GroupId, next.Generation, next.Format = r.Generation.GroupID, r.Generation.Number, r.Format
		next.IsRebuilding = !r.Roster.HasQuorumIn(next)
		appendEntry(raftpb.EntryConfChange, peerpb.MustMarshal(membership.NewConfChange(change, member, next)))
	}
	// Raft ignores the addition of a voter that it has.
	appendChange(raftpb.ConfChangeAddNode, &peerpb.ReplicationMember{RaftId: metadata.RaftID, Identity: r.Self[:]})
	for _, member := range previous.GetMembers() {
		switch identity := membership.GetIdentity(member); {
		case member.GetRaftId() == metadata.RaftID:
		case r.Roster.HasMember(identity) || identity == r.Self:
			appendChange(raftpb.ConfChangeRemoveNode, member)
		default:
			// It cannot join again, and may hold the only copy of some history.
			appendChange(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, command := range r.Commands {
		appendEntry(raftpb.EntryNormal, command)
	}
	return metadata, entries
}

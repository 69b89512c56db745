package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// noticeDelay bounds how much later a follower learns of a commit.
const noticeDelay = 2 * time.Millisecond

// commitNotices holds back the appends without entries that Raft sends after every commit. Under
// load the next append, which carries the same commit index, replaces them, and the group sends
// half as many messages. See journal/gateway-latency.md.
type commitNotices struct {
	// heldNotices has at most one message for each follower.
	heldNotices map[uint64]*raftpb.Message
	// noticeTimer runs while heldNotices is not empty.
	noticeTimer *time.Timer
}

func newCommitNotices() commitNotices {
	timer := time.NewTimer(noticeDelay)
	timer.Stop()
	return commitNotices{map[uint64]*raftpb.Message{}, timer}
}

// holdNotice reports whether it has kept appendMessage for sendHeldNotices. Raft treats one that is replaced as lost.
func (n *commitNotices) holdNotice(appendMessage *raftpb.Message) bool {
	if len(appendMessage.GetEntries()) > 0 {
		if delete(n.heldNotices, appendMessage.GetTo()); len(n.heldNotices) == 0 {
			n.noticeTimer.Stop()
		}
		return false
	}
	if len(n.heldNotices) == 0 {
		n.noticeTimer.Reset(noticeDelay)
	}
	n.heldNotices[appendMessage.GetTo()] = appendMessage
	return true
}

func (r *replica) sendHeldNotices() {
	for _, message := range r.heldNotices {
		r.sendRaftMessage(message)
	}
	clear(r.heldNotices)
}

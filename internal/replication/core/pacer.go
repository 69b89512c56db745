package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// One commit costs up to four messages for each follower and an fsync at each replica, however
// small its entries are. A busy leader therefore appends at intervals, and lets each append
// carry the commit index of the previous one. See journal/replication-pacing.md.

const (
	// AppendInterval is the most that pacing adds to a proposal, or to a follower's view of a commit.
	AppendInterval = 9 * time.Millisecond
	// After MinAppendInterval the next proposal ends the interval, so that one does not wait at all. See journal/receipt-stages.md.
	MinAppendInterval = 6 * time.Millisecond
	// busyTimeout is how long pacing lasts after proposals have overlapped. Sequential proposals
	// cannot share an append, so pacing would only slow them down.
	busyTimeout = 20 * time.Millisecond
)

// pacer is the leader's schedule of appends.
type pacer struct {
	// isCollecting is true while the leader is collecting proposals for its next append.
	isCollecting  bool
	lastOverlapAt time.Time
	// commitUpdates holds, for each follower's Raft ID, an append without entries that is not sent yet.
	commitUpdates map[uint64]*raftpb.Message
}

// recordAppend starts an interval if the leader is busy. pendingCount includes the new proposals.
func (p *pacer) recordAppend(now time.Time, pendingCount int) {
	if pendingCount > 1 {
		p.lastOverlapAt = now
	}
	p.isCollecting = now.Sub(p.lastOverlapAt) < busyTimeout
}

// tryDefer reports whether a MsgApp waits for the end of the interval.
func (p *pacer) tryDefer(message *raftpb.Message) bool {
	if !p.isCollecting || len(message.GetEntries()) > 0 {
		delete(p.commitUpdates, message.GetTo())
		return false
	}
	if p.commitUpdates == nil {
		p.commitUpdates = map[uint64]*raftpb.Message{}
	}
	p.commitUpdates[message.GetTo()] = message
	return true
}

package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// One commit costs up to four messages for each follower and an fsync at each replica, however
// small its entries are. A busy leader therefore appends at intervals, and lets each append
// carry the commit index of the previous one. See journal/replication-pacing.md.

const (
	// appendInterval is the most that pacing adds to a proposal, or to a follower's view of a commit.
	appendInterval = 3 * time.Millisecond
	// busyTimeout is how long pacing lasts after proposals have overlapped. Sequential proposals
	// cannot share an append, so pacing would only slow them down.
	busyTimeout = 20 * time.Millisecond
)

// pacer is the leader's schedule of appends.
type pacer struct {
	// intervalEnd is nil unless the leader is collecting proposals for its next append.
	intervalEnd   <-chan time.Time
	lastOverlapAt time.Time
	// commitUpdates holds, for each follower's Raft ID, an append without entries that is not sent yet.
	commitUpdates map[uint64]*raftpb.Message
}

// recordAppend starts an interval if the leader is busy. pendingCount includes the new proposals.
func (p *pacer) recordAppend(pendingCount int) {
	now := time.Now()
	if pendingCount > 1 {
		p.lastOverlapAt = now
	}
	if now.Sub(p.lastOverlapAt) < busyTimeout {
		p.intervalEnd = time.After(appendInterval)
	}
}

// tryDefer reports whether a MsgApp waits for the end of the interval.
func (p *pacer) tryDefer(message *raftpb.Message) bool {
	if p.intervalEnd == nil || len(message.GetEntries()) > 0 {
		delete(p.commitUpdates, message.GetTo())
		return false
	}
	if p.commitUpdates == nil {
		p.commitUpdates = map[uint64]*raftpb.Message{}
	}
	p.commitUpdates[message.GetTo()] = message
	return true
}

// getProposalQueue returns nil during an interval.
func (r *replica) getProposalQueue() <-chan *request {
	if r.pacer.intervalEnd != nil {
		return nil
	}
	return r.group.proposals
}

// endAppendInterval appends the collected proposals, and sends the commit updates that this has not superseded.
func (r *replica) endAppendInterval() {
	r.pacer.intervalEnd = nil
	if queue := r.group.proposals; len(queue) > 0 {
		r.proposeBatch(drainQueue(<-queue, queue))
		r.handleReady()
	}
	for _, message := range r.pacer.commitUpdates {
		r.sendRaftMessage(message)
	}
	clear(r.pacer.commitUpdates)
}

package core

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/election"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
)

// storageQueue holds Raft's storage work while a worker is busy, so the loop
// never blocks. Everything queued during one fsync shares the next.
type storageQueue struct {
	queuedAppends []*AppendBatch
	queuedApplies []*ApplyJob
	// appendStartedAt is zero while the append worker is idle.
	appendStartedAt time.Time
	// usualAppendDuration is a moving average over about appendSampleCount writes.
	usualAppendDuration time.Duration
	// applyStartedAt is zero while the apply worker is idle.
	applyStartedAt time.Time
	// metadata is what the log will hold after the queued appends.
	metadata    raftlog.Metadata
	durableTerm uint64
}

const appendSampleCount = 8

// AppendBatch is one write of the Raft log. A snapshot, if any, replaces the log first.
type AppendBatch struct {
	Metadata raftlog.Metadata
	// MustWrite is false if only the commit index changed, which may be lost.
	MustWrite bool
	// Format is the highest that the log or the state has after this batch.
	Format   uint32
	Snapshot *store.StagedSnapshot
	Entries  []*raftpb.Entry
	// responses are delivered once the batch is durable.
	responses []*raftpb.Message
}

// ApplyJob holds committed entries, or a snapshot to install.
type ApplyJob struct {
	Entries   []*raftpb.Entry
	Snapshot  *store.StagedSnapshot
	responses []*raftpb.Message
}

// pushAppend queues a MsgStorageAppend. Its responses leave only after horizon is durable.
func (q *storageQueue) pushAppend(message *raftpb.Message, horizon uint64, snapshot *store.StagedSnapshot) {
	previous := q.metadata
	if message.GetTerm() != 0 {
		q.metadata.Term, q.metadata.Vote, q.metadata.Commit = message.GetTerm(), message.GetVote(), message.GetCommit()
		previous.Commit = message.GetCommit()
	}
	q.metadata.Horizon = max(q.metadata.Horizon, horizon)
	if snapshot != nil {
		q.metadata.StateNumber = snapshot.State.GetNumber()
	}
	q.queuedAppends = append(q.queuedAppends, &AppendBatch{
		Metadata: q.metadata, MustWrite: q.metadata != previous || len(message.GetEntries()) > 0,
		Snapshot: snapshot, Entries: message.GetEntries(), responses: message.GetResponses(),
	})
}

// storeCommitIndex queues a write of the metadata, although no entry or vote needs one.
func (q *storageQueue) storeCommitIndex() {
	q.queuedAppends = append(q.queuedAppends, &AppendBatch{Metadata: q.metadata, MustWrite: true})
}

func (q *storageQueue) pushApply(job *ApplyJob) { q.queuedApplies = append(q.queuedApplies, job) }

// takeJobs returns the next job of each idle worker, or nil. format is the highest that the queued entries need.
func (q *storageQueue) takeJobs(now time.Time, format uint32) (batch *AppendBatch, job *ApplyJob) {
	if q.appendStartedAt.IsZero() && len(q.queuedAppends) > 0 {
		// A snapshot starts a batch, and merged slices must not alias Raft's.
		batch = &AppendBatch{Snapshot: q.queuedAppends[0].Snapshot, Format: format}
		count := 0
		for ; count < len(q.queuedAppends) && (count == 0 || q.queuedAppends[count].Snapshot == nil); count++ {
			batch.merge(q.queuedAppends[count])
		}
		clear(q.queuedAppends[:count])
		q.queuedAppends, q.appendStartedAt = q.queuedAppends[count:], now
	}
	if q.applyStartedAt.IsZero() && len(q.queuedApplies) > 0 {
		job, q.queuedApplies[0] = q.queuedApplies[0], nil
		q.queuedApplies, q.applyStartedAt = q.queuedApplies[1:], now
	}
	return batch, job
}

func (q *storageQueue) finishAppend(now time.Time, batch *AppendBatch) (duration time.Duration) {
	if duration = now.Sub(q.appendStartedAt); batch.MustWrite {
		q.usualAppendDuration += (duration - q.usualAppendDuration) / appendSampleCount
	}
	q.appendStartedAt, q.durableTerm = time.Time{}, batch.Metadata.Term
	if batch.Snapshot != nil {
		// Entries after the snapshot queue behind it.
		q.pushApply(&ApplyJob{Snapshot: batch.Snapshot})
	}
	return duration
}

func (q *storageQueue) finishApply() { q.applyStartedAt = time.Time{} }

func (q *storageQueue) isFull() bool { return len(q.queuedAppends) >= maxQueuedAppends }

// getDelays returns the ages of the jobs in progress.
func (q *storageQueue) getDelays(now time.Time) election.Delays {
	return election.Delays{Append: now.Sub(cmp.Or(q.appendStartedAt, now)), Apply: now.Sub(cmp.Or(q.applyStartedAt, now))}
}

// merge adds the batch that follows b.
func (b *AppendBatch) merge(next *AppendBatch) {
	b.Metadata, b.MustWrite = next.Metadata, b.MustWrite || next.MustWrite
	b.responses = append(b.responses, next.responses...)
	for len(next.Entries) > 0 && len(b.Entries) > 0 && b.Entries[len(b.Entries)-1].GetIndex() >= next.Entries[0].GetIndex() {
		b.Entries = b.Entries[:len(b.Entries)-1]
	}
	b.Entries = append(b.Entries, next.Entries...)
}

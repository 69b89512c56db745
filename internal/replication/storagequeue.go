package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
)

// storageQueue holds Raft's storage work while a worker is busy, so the loop
// never blocks. Everything queued during one fsync shares the next.
type storageQueue struct {
	// The workers receive from these. Each holds at most the one job in progress.
	appendBatches chan *appendBatch
	applyJobs     chan applyJob

	queuedAppends []*appendBatch
	queuedApplies []applyJob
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

type appendBatch struct {
	metadata raftlog.Metadata
	// mustWrite is false if only the commit index changed, which may be lost.
	mustWrite bool
	// format is the highest that the log or the state has after this batch.
	format   uint32
	snapshot *store.StagedSnapshot
	entries  []*raftpb.Entry
	// responses are delivered once the batch is durable.
	responses []*raftpb.Message
}

// applyJob is Raft's MsgStorageApply or a snapshot to install.
type applyJob struct {
	message  *raftpb.Message
	snapshot *store.StagedSnapshot
}

func newStorageQueue(metadata raftlog.Metadata) *storageQueue {
	return &storageQueue{
		appendBatches: make(chan *appendBatch, 1), applyJobs: make(chan applyJob, 1),
		metadata: metadata, durableTerm: metadata.Term,
	}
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
	q.queuedAppends = append(q.queuedAppends, &appendBatch{
		metadata: q.metadata, mustWrite: q.metadata != previous || len(message.GetEntries()) > 0,
		snapshot: snapshot, entries: message.GetEntries(), responses: message.GetResponses(),
	})
}

// storeCommitIndex queues a write of the metadata, although no entry or vote needs one.
func (q *storageQueue) storeCommitIndex() {
	q.queuedAppends = append(q.queuedAppends, &appendBatch{metadata: q.metadata, mustWrite: true})
}

func (q *storageQueue) pushApply(job applyJob) { q.queuedApplies = append(q.queuedApplies, job) }

// dispatch gives each idle worker its next job. format is the highest that the queued entries need.
func (q *storageQueue) dispatch(format uint32) {
	if q.appendStartedAt.IsZero() && len(q.queuedAppends) > 0 {
		// A snapshot starts a batch, and merged slices must not alias Raft's.
		batch := &appendBatch{snapshot: q.queuedAppends[0].snapshot, format: format}
		count := 0
		for ; count < len(q.queuedAppends) && (count == 0 || q.queuedAppends[count].snapshot == nil); count++ {
			batch.merge(q.queuedAppends[count])
		}
		clear(q.queuedAppends[:count])
		q.queuedAppends, q.appendStartedAt = q.queuedAppends[count:], time.Now()
		q.appendBatches <- batch
	}
	if q.applyStartedAt.IsZero() && len(q.queuedApplies) > 0 {
		q.applyJobs <- q.queuedApplies[0]
		q.queuedApplies[0] = applyJob{}
		q.queuedApplies, q.applyStartedAt = q.queuedApplies[1:], time.Now()
	}
}

func (q *storageQueue) finishAppend(batch *appendBatch) {
	if batch.mustWrite {
		q.usualAppendDuration += (q.getAppendDuration() - q.usualAppendDuration) / appendSampleCount
	}
	q.appendStartedAt, q.durableTerm = time.Time{}, batch.metadata.Term
}

func (q *storageQueue) finishApply() { q.applyStartedAt = time.Time{} }

func (q *storageQueue) isFull() bool { return len(q.queuedAppends) >= maxQueuedAppends }

// getAppendDuration returns how long the append in progress has taken, or 0.
func (q *storageQueue) getAppendDuration() time.Duration { return getJobAge(q.appendStartedAt) }

// getJobAge returns 0 for an idle worker.
func getJobAge(startedAt time.Time) time.Duration {
	if startedAt.IsZero() {
		return 0
	}
	return time.Since(startedAt)
}

// merge adds the batch that follows b.
func (b *appendBatch) merge(next *appendBatch) {
	b.metadata, b.mustWrite = next.metadata, b.mustWrite || next.mustWrite
	b.responses = append(b.responses, next.responses...)
	for len(next.entries) > 0 && len(b.entries) > 0 && b.entries[len(b.entries)-1].GetIndex() >= next.entries[0].GetIndex() {
		b.entries = b.entries[:len(b.entries)-1]
	}
	b.entries = append(b.entries, next.entries...)
}

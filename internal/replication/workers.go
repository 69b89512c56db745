package replication

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// storageQueues hold Raft's storage work while a worker is busy, so the loop
// never blocks. Everything queued during one fsync shares the next.
type storageQueues struct {
	queuedAppends []*appendBatch
	queuedApplies []applyJob
	// appendStartedAt is zero while the append worker is idle.
	appendStartedAt time.Time
	isApplying      bool
	// metadata is what the log will hold after the queued appends.
	metadata    raftlog.Metadata
	durableTerm uint64
	// workerFailure takes precedence over any other reason to stop the replica.
	workerFailure atomic.Pointer[error]
}

type appendBatch struct {
	metadata raftlog.Metadata
	// mustWrite is false if only the commit index changed, which may be lost.
	mustWrite bool
	// format is the highest that the log or the state has after this batch.
	format   uint32
	snapshot *stagedSnapshot
	entries  []*raftpb.Entry
	// responses are delivered once the batch is durable.
	responses []*raftpb.Message
}

// applyJob is Raft's MsgStorageApply or a snapshot to install.
type applyJob struct {
	message  *raftpb.Message
	snapshot *stagedSnapshot
}

func (r *replica) startWorker(work func() error) {
	r.workers.Go(func() {
		// ErrUnavailable only reports that the replica has stopped.
		if err := work(); err != nil && !errors.Is(err, ErrUnavailable) {
			r.workerFailure.CompareAndSwap(nil, &err)
			r.stop(err)
		}
	})
}

// watchState stops the replica if state fails before it is closed.
func (r *replica) watchState(state *stateDatabase) {
	r.startWorker(func() error {
		select {
		case <-state.failure.Done():
			if err := context.Cause(state.failure); !errors.Is(err, errReplaced) {
				return err
			}
		case <-r.ctx.Done():
		}
		return nil
	})
}

// queueAppend queues Raft's MsgStorageAppend.
func (r *replica) queueAppend(message *raftpb.Message) {
	previous := r.metadata
	if message.GetTerm() != 0 {
		r.metadata.Term, r.metadata.Vote, r.metadata.Commit = message.GetTerm(), message.GetVote(), message.GetCommit()
		previous.Commit = message.GetCommit()
	}
	for _, response := range message.GetResponses() {
		r.recordElectionMessage(response)
	}
	batch := &appendBatch{entries: message.GetEntries(), responses: message.GetResponses()}
	if !raft.IsEmptySnap(message.GetSnapshot()) {
		batch.snapshot = r.offeredSnapshot
		r.metadata.StateGeneration, r.offeredSnapshot = batch.snapshot.state.generation, nil
	}
	batch.metadata, batch.mustWrite = r.metadata, r.metadata != previous || len(batch.entries) > 0
	r.queuedAppends = append(r.queuedAppends, batch)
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

func (r *replica) dispatchStorageWork() {
	if r.appendStartedAt.IsZero() && len(r.queuedAppends) > 0 {
		// A snapshot starts a batch, and merged slices must not alias Raft's.
		batch := &appendBatch{snapshot: r.queuedAppends[0].snapshot, format: r.getRequiredFormat()}
		count := 0
		for ; count < len(r.queuedAppends) && (count == 0 || r.queuedAppends[count].snapshot == nil); count++ {
			batch.merge(r.queuedAppends[count])
		}
		clear(r.queuedAppends[:count])
		r.queuedAppends, r.appendStartedAt = r.queuedAppends[count:], time.Now()
		r.appendBatches <- batch
	}
	if !r.isApplying && len(r.queuedApplies) > 0 {
		r.applyJobs <- r.queuedApplies[0]
		r.queuedApplies[0] = applyJob{}
		r.queuedApplies, r.isApplying = r.queuedApplies[1:], true
	}
}

func (r *replica) runAppendWorker() error {
	for {
		var batch *appendBatch
		select {
		case batch = <-r.appendBatches:
		case <-r.ctx.Done():
			return nil
		}
		if err := r.group.markDirectory(batch.format); err != nil {
			return err
		}
		if batch.snapshot != nil {
			// This one record switches the log and the state database together.
			metadata, applied := batch.metadata, batch.snapshot.applied
			metadata.Commit = applied.GetIndex()
			if err := r.raftLog.Reset(metadata, raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()}); err != nil {
				return err
			}
		}
		if batch.mustWrite {
			start := time.Now()
			if err := r.raftLog.Append(batch.metadata, batch.entries); err != nil {
				return err
			}
			r.group.metrics.appendSeconds.Observe(time.Since(start).Seconds())
		}
		if err := r.runInLoop(context.Background(), func() { r.finishAppend(batch) }); err != nil {
			return err
		}
	}
}

func (r *replica) finishAppend(batch *appendBatch) {
	if batch.mustWrite {
		r.election.RecordAppend(time.Since(r.appendStartedAt))
	}
	r.appendStartedAt, r.durableTerm = time.Time{}, batch.metadata.Term
	if batch.snapshot != nil {
		// Entries after the snapshot queue behind it.
		r.queuedApplies = append(r.queuedApplies, applyJob{snapshot: batch.snapshot})
	}
	r.deliverResponses(batch.responses)
}

func (r *replica) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == r.id {
			r.stepMessage(response)
		} else {
			r.sendRaftMessage(response)
		}
	}
}

func (r *replica) runApplyWorker(applied *peerpb.ReplicationAppliedState) error {
	for {
		var job applyJob
		select {
		case job = <-r.applyJobs:
		case <-r.ctx.Done():
			return nil
		}
		var results [][]byte
		var err error
		if job.snapshot != nil {
			applied, err = job.snapshot.applied, r.installSnapshot(job.snapshot)
		} else {
			applied, results, err = r.applyAndPin(applied, job.message.GetEntries())
		}
		if err != nil {
			return err
		}
		r.group.config.Machine.Committed(applied.GetIndex())
		finished := applied
		if err := r.runInLoop(context.Background(), func() { r.finishApply(job, finished, results) }); err != nil {
			return err
		}
	}
}

func (r *replica) applyEntries(previous *peerpb.ReplicationAppliedState, entries []*raftpb.Entry) (*peerpb.ReplicationAppliedState, [][]byte, error) {
	state, last := r.group.store.state, entries[len(entries)-1]
	applied := &peerpb.ReplicationAppliedState{Index: last.GetIndex(), Term: last.GetTerm(), Membership: previous.GetMembership()}
	batch := state.db.NewIndexedBatch()
	defer batch.Close()
	results := make([][]byte, len(entries))
	for offset, entry := range entries {
		var err error
		// No entry carries the format that a group was founded with.
		mayActivate := offset == 0 && applied.GetMembership().GetVersion() == 1
		if _, next := parseMembershipChange(entry); isSuccessor(applied.GetMembership(), next) {
			applied.Membership, mayActivate = next, true
		}
		if mayActivate {
			err = r.group.activateFormat(batch, applied.GetMembership())
		}
		if err == nil && entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			results[offset], err = r.group.config.Machine.Apply(batch, entry.GetIndex(), entry.GetData())
		}
		if err != nil {
			return nil, nil, errors.Join(fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err), context.Cause(state.failure))
		}
	}
	if err := writeAppliedState(batch, applied); err != nil {
		return nil, nil, err
	}
	return applied, results, state.commitBatch(r.ctx, batch)
}

func (r *replica) finishApply(job applyJob, applied *peerpb.ReplicationAppliedState, results [][]byte) {
	r.applied, r.isApplying = applied, false
	// A caller that has its result must find it in the status too.
	r.publishStatus()
	if job.snapshot != nil {
		r.pending.abandonProposals()
		return
	}
	entries := job.message.GetEntries()
	r.pending.resolveProposals(entries, results)
	for _, entry := range entries {
		r.applyMembershipChange(entry)
	}
	r.deliverResponses(job.message.GetResponses())
}

// runMaintenance flushes the state, compacts the log and deletes obsolete files.
func (r *replica) runMaintenance() error {
	g := r.group
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	flushedAt, flushedIndex := time.Now(), uint64(0)
	for {
		select {
		case <-ticker.C:
		case <-r.ctx.Done():
			return nil
		}
		r.measureFreeSpace()
		// Read these before the flush, which then covers them.
		appliedIndex, compactionIndex, status := r.appliedIndex.Load(), r.findCompactionIndex(), g.GetStatus()
		// A leader contacts the new Raft ID only after a majority has committed it, and
		// that majority holds everything. The replacement may need the old files' space.
		mayRemoveDamaged := g.store.hasDamaged && (status.CaughtUp || r.isLowOnSpace.Load() && status.Leader != Status{}.Leader)
		if compactionIndex > flushedIndex || mayRemoveDamaged || appliedIndex > flushedIndex && time.Since(flushedAt) >= flushInterval {
			if err := g.useState((*stateDatabase).flush); err != nil && !errors.Is(err, errReplaced) {
				return err
			}
			flushedAt, flushedIndex = time.Now(), max(appliedIndex, compactionIndex)
		}
		r.raftLog.Compact(compactionIndex)
		if err := r.raftLog.Maintain(); err != nil {
			return err
		}
		if mayRemoveDamaged {
			if err := g.removeDirectories(g.getPath(), damagedPrefix); err != nil {
				return fmt.Errorf("remove damaged files: %w", err)
			}
			g.store.hasDamaged = false
			r.log.Info("removed the damaged files", "is_caught_up", status.CaughtUp)
		}
		if err := r.receiver.maintainStaging(); err != nil {
			return err
		}
		g.metrics.logBytes.Set(float64(r.raftLog.GetSize()))
	}
}

package replication

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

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
	var horizon uint64
	for _, response := range message.GetResponses() {
		if term := getSupportedTerm(response); term != 0 {
			horizon = max(horizon, term)
			r.election.RecordSupport(time.Now())
		}
	}
	var snapshot *stagedSnapshot
	if !raft.IsEmptySnap(message.GetSnapshot()) {
		snapshot, r.offeredSnapshot = r.offeredSnapshot, nil
	}
	r.storage.pushAppend(message, horizon, snapshot)
}

func (r *replica) runAppendWorker() error {
	for {
		var batch *appendBatch
		select {
		case batch = <-r.storage.appendBatches:
		case <-r.ctx.Done():
			return nil
		}
		if err := r.group.store.markDirectory(batch.format); err != nil {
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
		r.election.RecordAppend(r.storage.getAppendDuration())
	}
	r.storage.finishAppend(batch)
	if batch.snapshot != nil {
		// Entries after the snapshot queue behind it.
		r.storage.pushApply(applyJob{snapshot: batch.snapshot})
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
		case job = <-r.storage.applyJobs:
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

// applyAndPin is applyEntries, with a batch ending at each requested index.
func (r *replica) applyAndPin(
	applied *peerpb.ReplicationAppliedState, entries []*raftpb.Entry,
) (*peerpb.ReplicationAppliedState, [][]byte, error) {
	state := r.group.store.state
	count := state.pins.countUntilRequested(entries)
	if count == 0 {
		return r.applyEntries(applied, entries)
	}
	applied, results, err := r.applyEntries(applied, entries[:count])
	if err == nil {
		err = state.pinCurrent()
	}
	if err != nil || count == len(entries) {
		return applied, results, err
	}
	r.group.config.Machine.Committed(applied.GetIndex())
	applied, laterResults, err := r.applyAndPin(applied, entries[count:])
	return applied, append(results, laterResults...), err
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
	r.applied = applied
	r.storage.finishApply()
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
		// Read these before the flush, which then covers them.
		appliedIndex, compactionIndex, status := r.appliedIndex.Load(), r.findCompactionIndex(), g.GetStatus()
		// A leader contacts the new Raft ID only after a majority has committed it, and
		// that majority holds everything. The replacement may need the old files' space.
		mayRemoveDamaged := g.store.hasQuarantine && (status.CaughtUp || r.isLowOnSpace.Load() && status.Leader != Status{}.Leader)
		if compactionIndex > flushedIndex || mayRemoveDamaged || appliedIndex > flushedIndex && time.Since(flushedAt) >= flushInterval {
			if err := g.store.useState((*stateDatabase).flush); err != nil && !errors.Is(err, errReplaced) {
				return err
			}
			flushedAt, flushedIndex = time.Now(), max(appliedIndex, compactionIndex)
		}
		r.raftLog.Compact(compactionIndex)
		if err := r.raftLog.Maintain(); err != nil {
			return err
		}
		if mayRemoveDamaged {
			if err := g.store.removeDirectories(g.store.getPath(), damagedPrefix); err != nil {
				return fmt.Errorf("remove damaged files: %w", err)
			}
			g.store.hasQuarantine = false
			r.log.Info("removed the damaged files", "is_caught_up", status.CaughtUp)
		}
		if err := r.receiver.maintainStaging(status); err != nil {
			return err
		}
		g.metrics.logBytes.Set(float64(r.raftLog.GetSize()))
	}
}

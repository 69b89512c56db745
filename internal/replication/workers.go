package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// This file starts the replica's workers, gives them Raft's storage messages and takes their results.

func (r *replica) startWorkers() {
	g := r.group
	appender := &appender{
		lifecycle: r.lifecycle, store: g.store, raftLog: r.raftLog, appendSeconds: g.metrics.appendSeconds,
		batches: r.storage.appendBatches, finishBatch: r.finishAppend,
	}
	applier := &applier{
		lifecycle: r.lifecycle, group: g, log: r.log, jobs: r.storage.applyJobs, finishJob: r.finishApply, applied: r.applied,
	}
	r.watchState(g.store.GetState())
	r.startWorker(appender.run)
	r.startWorker(applier.run)
	r.startWorker(r.maintainer.run)
	r.startWorker(r.maintainer.runSpaceMonitor)
	r.startWorker(func() error { return g.repairer.RunScrubs(r.ctx) })
	r.startWorker(func() error { return g.repairer.RunRepairs(r.ctx, r.stop) })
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
	var snapshot *store.StagedSnapshot
	if !raft.IsEmptySnap(message.GetSnapshot()) {
		snapshot, r.offeredSnapshot = r.offeredSnapshot, nil
	}
	r.storage.pushAppend(message, horizon, snapshot)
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

package replication

import (
	"context"
	"log/slog"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// applier is the worker that applies committed entries and installs snapshots. It stops at its first error.
type applier struct {
	*lifecycle
	store         *store.Store
	machine       StateMachine
	witness       *witnessState
	snapshotCount prometheus.Counter
	log           *slog.Logger
	jobs          <-chan *core.ApplyJob
	// finishJob runs on the loop, with the state after the job and one result for each of its entries.
	finishJob func(job *core.ApplyJob, applied *peerpb.ReplicationAppliedState, results [][]byte)

	// applied is replaced and never modified, because the loop keeps each value that finishJob gets.
	applied *peerpb.ReplicationAppliedState
}

func (a *applier) run() error {
	for {
		var job *core.ApplyJob
		select {
		case job = <-a.jobs:
		case <-a.ctx.Done():
			return nil
		}
		var results [][]byte
		var err error
		// A reader must not see the effect of an entry that GetCommitted does not cover.
		if job.Snapshot != nil {
			a.witness.raiseToApplied(job.Snapshot.Applied)
			a.applied, err = job.Snapshot.Applied, a.installSnapshot(job.Snapshot)
		} else {
			entries := job.Entries
			last := entries[len(entries)-1]
			a.witness.raiseApplied(membership.GetGeneration(a.applied.GetMembership()), raftlog.Position{Term: last.GetTerm(), Index: last.GetIndex()})
			previousTerm := a.applied.GetTerm()
			// The witness's record must have the effect of a new term and of a close, so an early confirmation would only be repeated.
			if last.GetTerm() == previousTerm && !slices.ContainsFunc(entries, isControlEntry) {
				a.witness.applyStarted.Notify()
			}
			if a.applied, results, err = a.store.ApplyEntries(a.ctx, a.applied, entries); err == nil {
				a.witness.termStarts.RecordApplied(membership.GetGeneration(a.applied.GetMembership()), previousTerm, entries)
			}
		}
		if err != nil {
			return err
		}
		applied := a.applied
		a.witness.raiseToApplied(applied)
		a.machine.Committed(applied.GetIndex())
		if err := a.runInLoop(context.Background(), func() { a.finishJob(job, applied, results) }); err != nil {
			return err
		}
	}
}

func isControlEntry(entry *raftpb.Entry) bool {
	return len(entry.GetData()) <= transport.MaxControlCommandSize
}

// installSnapshot runs once the log names the new database.
func (a *applier) installSnapshot(staged *store.StagedSnapshot) error {
	deletePrevious := a.store.ReplaceState(staged.State)
	close(staged.Installed)
	a.watchState(staged.State)
	a.workers.Go(deletePrevious)
	a.snapshotCount.Inc()
	a.log.Info("installed snapshot", "index", staged.Applied.GetIndex())
	return a.store.LoadMachine(staged.State)
}

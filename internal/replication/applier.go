package replication

import (
	"context"
	"log/slog"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// applier is the worker that applies committed entries and installs snapshots. It stops at its first error.
type applier struct {
	*lifecycle
	group *Group
	log   *slog.Logger
	jobs  <-chan applyJob
	// finishJob runs on the loop, with the state after the job and one result for each of its entries.
	finishJob func(job applyJob, applied *peerpb.ReplicationAppliedState, results [][]byte)

	// applied is replaced and never modified, because the loop keeps each value that finishJob gets.
	applied *peerpb.ReplicationAppliedState
}

func (a *applier) run() error {
	for {
		var job applyJob
		select {
		case job = <-a.jobs:
		case <-a.ctx.Done():
			return nil
		}
		var results [][]byte
		var err error
		// A reader must not see the effect of an entry that GetCommitted does not cover.
		witnessed := &a.group.witnessed
		if job.snapshot != nil {
			witnessed.raiseToApplied(job.snapshot.Applied)
			a.applied, err = job.snapshot.Applied, a.installSnapshot(job.snapshot)
		} else {
			entries := job.message.GetEntries()
			last := entries[len(entries)-1]
			witnessed.raiseApplied(membership.GetGeneration(a.applied.GetMembership()), raftlog.Position{Term: last.GetTerm(), Index: last.GetIndex()})
			previousTerm := a.applied.GetTerm()
			if a.applied, results, err = a.group.store.ApplyEntries(a.ctx, a.applied, entries); err == nil {
				a.group.termStarts.recordApplied(membership.GetGeneration(a.applied.GetMembership()), previousTerm, entries)
			}
		}
		if err != nil {
			return err
		}
		applied := a.applied
		witnessed.raiseToApplied(applied)
		a.group.config.Machine.Committed(applied.GetIndex())
		if err := a.runInLoop(context.Background(), func() { a.finishJob(job, applied, results) }); err != nil {
			return err
		}
	}
}

// installSnapshot runs once the log names the new database.
func (a *applier) installSnapshot(staged *store.StagedSnapshot) error {
	g := a.group
	deletePrevious := g.store.ReplaceState(staged.State)
	close(staged.Installed)
	a.watchState(staged.State)
	a.workers.Go(deletePrevious)
	g.metrics.snapshots.Inc()
	a.log.Info("installed snapshot", "index", staged.Applied.GetIndex())
	return g.store.LoadMachine(staged.State)
}

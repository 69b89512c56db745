package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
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
			witnessed.raiseToApplied(job.snapshot.applied)
			a.applied, err = job.snapshot.applied, a.installSnapshot(job.snapshot)
		} else {
			entries := job.message.GetEntries()
			last := entries[len(entries)-1]
			witnessed.raiseApplied(getGeneration(a.applied.GetMembership()), raftlog.Position{Term: last.GetTerm(), Index: last.GetIndex()})
			previousTerm := a.applied.GetTerm()
			if results, err = a.applyAndPin(entries); err == nil {
				a.group.termStarts.recordApplied(getGeneration(a.applied.GetMembership()), previousTerm, entries)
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

// applyAndPin is applyEntries, with a batch ending at each requested index.
func (a *applier) applyAndPin(entries []*raftpb.Entry) ([][]byte, error) {
	state := a.group.store.state
	count := state.pins.countUntilRequested(entries)
	if count == 0 {
		return a.applyEntries(entries)
	}
	results, err := a.applyEntries(entries[:count])
	if err == nil {
		err = state.pinCurrent()
	}
	if err != nil || count == len(entries) {
		return results, err
	}
	a.group.config.Machine.Committed(a.applied.GetIndex())
	laterResults, err := a.applyAndPin(entries[count:])
	return append(results, laterResults...), err
}

func (a *applier) applyEntries(entries []*raftpb.Entry) (results [][]byte, err error) {
	a.applied, results, err = a.group.store.state.applyEntries(a.ctx, a.group.config.Machine, a.applied, entries)
	return results, err
}

func (s *stateDatabase) applyEntries(
	ctx context.Context, machine StateMachine, previous *peerpb.ReplicationAppliedState, entries []*raftpb.Entry,
) (*peerpb.ReplicationAppliedState, [][]byte, error) {
	last := entries[len(entries)-1]
	applied := &peerpb.ReplicationAppliedState{
		Index: last.GetIndex(), Term: last.GetTerm(), Membership: previous.GetMembership(),
		FenceBoundaries: listFenceBoundaries(previous, entries),
	}
	batch := s.db.NewIndexedBatch()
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
			err = activateFormat(machine, batch, applied.GetMembership())
		}
		if err == nil && entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			results[offset], err = machine.Apply(batch, entry.GetIndex(), entry.GetData())
		}
		if err != nil {
			return nil, nil, errors.Join(fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err), context.Cause(s.failure))
		}
	}
	if err := writeAppliedState(batch, applied); err != nil {
		return nil, nil, err
	}
	return applied, results, s.commitBatch(ctx, batch)
}

// installSnapshot runs once the log names the new database.
func (a *applier) installSnapshot(staged *stagedSnapshot) error {
	g := a.group
	previous := g.store.state
	g.store.state = staged.state
	g.store.setState(staged.state)
	close(staged.installed)
	a.watchState(staged.state)
	previous.fail(errReplaced)
	a.workers.Go(func() {
		// The next start removes whatever an error leaves.
		if err := errors.Join(previous.close(), g.config.Directory.FS.RemoveAll(g.store.getPath(currentName,
			getStateName(previous.generation)))); err != nil {
			a.log.Warn("delete obsolete state database", "generation", previous.generation, "error", err)
		}
	})
	g.metrics.snapshots.Inc()
	a.log.Info("installed snapshot", "index", staged.applied.GetIndex())
	return g.store.loadMachine(staged.state)
}

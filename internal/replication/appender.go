package replication

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
)

// appender is the worker that writes a replica's Raft log, so that no fsync blocks the loop.
type appender struct {
	*lifecycle
	store         *store.Store
	raftLog       *raftlog.Log
	appendSeconds prometheus.Observer
	batches       <-chan *core.AppendBatch
	// finishBatch runs on the loop once the batch is durable.
	finishBatch func(*core.AppendBatch)
	// recordTruncation is called before a write that drops entries.
	recordTruncation func()
}

func (a *appender) run() error {
	for {
		var batch *core.AppendBatch
		select {
		case batch = <-a.batches:
		case <-a.ctx.Done():
			return nil
		}
		if err := a.store.MarkDirectory(batch.Format); err != nil {
			return err
		}
		if _, last := a.raftLog.GetBounds(); batch.Snapshot != nil || len(batch.Entries) > 0 && batch.Entries[0].GetIndex() <= last.Index {
			a.recordTruncation()
		}
		if batch.Snapshot != nil {
			// This one record switches the log and the state database together.
			metadata, applied := batch.Metadata, batch.Snapshot.Applied
			metadata.Commit = applied.GetIndex()
			if err := a.raftLog.Reset(metadata, raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()}); err != nil {
				return err
			}
		}
		if batch.MustWrite {
			start := time.Now()
			if err := a.raftLog.Append(batch.Metadata, batch.Entries); err != nil {
				return err
			}
			a.appendSeconds.Observe(time.Since(start).Seconds())
		}
		if err := a.runInLoop(context.Background(), func() { a.finishBatch(batch) }); err != nil {
			return err
		}
	}
}

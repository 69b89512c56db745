package replication

import (
	"context"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
)

// maxCommandScanBytes bounds how long one read of ScanCommandsAfter occupies the replica's loop.
const maxCommandScanBytes = 256 << 10

// RetainLogAfter keeps the entries after index for ScanCommandsAfter, within the limits for a follower that is catching up.
func (g *Group) RetainLogAfter(index uint64) { g.witness.scanStartIndex.Store(&index) }

// ScanCommandsAfter visits the commands that follow start in this replica's log. They include all later ones that were applied
// before the call, and may include uncommitted ones. It fails unless start is an applied entry of generation that the log still has.
func (g *Group) ScanCommandsAfter(ctx context.Context, generation Generation, start raftlog.Position, visit func(command []byte)) error {
	applied := g.GetApplied()
	if applied.Generation != generation || applied.Committed.Index < start.Index || start.Term == 0 {
		return fmt.Errorf("the replica has not applied entry %v of generation %d", start, generation.Number)
	}
	lastIndex := max(applied.Committed.Index, g.GetCommitted().Committed.Index)
	for {
		var entries []*raftpb.Entry
		err := g.callReplica(ctx, func(r *replica) (err error) {
			_, last := r.raftLog.GetBounds()
			if !r.raftLog.HasEntry(start.Index, start.Term) || last.Index < lastIndex {
				return fmt.Errorf("the log lacks entry %v or index %d", start, lastIndex)
			}
			entries, err = r.raftLog.Entries(start.Index+1, last.Index+1, maxCommandScanBytes)
			return err
		})
		if err != nil || len(entries) == 0 {
			return err
		}
		for _, entry := range entries {
			if start = (raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}); entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
				visit(entry.GetData())
			}
		}
	}
}

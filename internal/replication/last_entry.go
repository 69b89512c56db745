package replication

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
)

// GetLastEntry returns the end of this replica's log, which need not be committed.
func (g *Group) GetLastEntry(ctx context.Context) (last raftlog.Position, err error) {
	err = g.callReplica(ctx, func(*replica) error {
		_, last = g.store.GetLog().GetBounds()
		return nil
	})
	return last, err
}

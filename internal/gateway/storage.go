package gateway

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidstore"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// settlementInterval delays nothing that a caller waits for: until then a bid set is computed from the bids.
const settlementInterval = time.Second

// openStore must precede openLog, so that the store is closed after the replica that syncs it.
func (g *gateway) openStore() (err error) {
	if g.store, err = bidstore.Open(g.runtime.Data, g.runtime.Log); err != nil {
		return err
	}
	g.runtime.OnClose(g.store.Close)
	g.runtime.Go("segment store", g.store.Run)
	g.startLeaderTask("settlement", func(ctx context.Context) (bool, error) { return g.trees.SettleNext(ctx) })
	g.startLeaderTask("migration", func(ctx context.Context) (bool, error) {
		// A copy takes space until the state database has compacted the original away.
		return g.trees.MigrateNext(ctx, !g.group.GetStatus().IsLowOnSpace)
	})
	return nil
}

// startLeaderTask makes the leader call runPass every settlementInterval, and again at once while it has more work.
func (g *gateway) startLeaderTask(name string, runPass func(context.Context) (hasMore bool, err error)) {
	g.runtime.Go(name, func(ctx context.Context) error {
		for wakeup.Sleep(ctx, settlementInterval) {
			for hasMore := true; hasMore && g.group.IsLeader(); {
				var err error
				if hasMore, err = runPass(ctx); err != nil && ctx.Err() == nil {
					g.runtime.Log.Warn("a pass has failed and will be repeated", "task", name, "error", err)
				}
			}
		}
		return nil
	})
}

// localHistory is the replication.History of a store that fetches nothing from its peers.
type localHistory struct{ *bidstore.Store }

func (localHistory) PrepareSnapshot(context.Context, pebble.Reader, []network.Identity) error {
	return nil
}
func (localHistory) IsHeldByMajority([]network.Identity) bool { return true }

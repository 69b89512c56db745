package gateway

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// settlementInterval delays nothing that a caller waits for: until then a bid set is computed from the bids.
const settlementInterval = time.Second

// openStore must precede openLog, so that the store is closed after the replica that syncs it.
func (g *gateway) openStore() (err error) {
	if g.store, err = segment.Open(segment.Config{Directory: g.runtime.Data, Period: g.runtime.Chain.Genesis.GetPeriod(), Log: g.runtime.Log}); err != nil {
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

// Verify reads a stopped gateway's segments and ID index, and reports what is damaged.
func Verify(directory *datadir.Directory) ([]datadir.Damage, error) {
	if directory.Role != network.RoleGateway {
		return nil, nil
	}
	var view segment.View
	err := replication.ViewStopped(directory, func(state pebble.Reader) (err error) {
		view, err = bidlog.ReadView(state)
		return err
	})
	// replication.Verify reports a damaged state. The segments that it still names can be checked.
	if err != nil && !datadir.IsLost(err) && !pebble.IsCorruptionError(err) {
		return nil, err
	}
	return segment.Verify(segment.Config{Directory: directory}, view)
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

// reserveSpace precedes the first store's opening, so that a gateway also starts on a full disk.
func reserveSpace(runtime *node.Runtime) {
	runtime.Data.EnableReserve("replication", "rounds", "schedule", "history", "history/bids", "history/archive", "history/ids")
	runtime.OnStart(runtime.Data.RetryWhileFull)
	runtime.Go("disk reserve", runtime.Data.KeepReserve)
}

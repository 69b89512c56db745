package formattest

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

// The fixture's newest schedule entries are only in the Raft log.
func TestRegistryNodeServesItsWholeScheduleOnceCaughtUp(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, os.RemoveAll(f.join("nodes", registryName, "data", registrysync.Subdirectory)))
		s, ctx := f.startServer(t, newEnvironment(f.StoppedAt), registryName), devnettest.NewContext(t)
		// A sleep here would give an asynchronous publication the time to finish.
		for devnettest.RequireRuntimeMetric(t, s.runtime, "tuvalo_replication_caught_up") != 1 {
			require.NoError(t, ctx.Err())
			runtime.Gosched()
		}
		require.GreaterOrEqual(t, s.runtime.GetStatus().GetLastScheduledRound(), uint64(f.Pending.Release.Round))
	})
}

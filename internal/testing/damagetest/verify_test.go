package damagetest_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

// Short epochs make the keypers create and erase files all the time.
func TestStoreVerifyPassesKilledNodes(t *testing.T) {
	a := startAuction(t, devnet.Options{EpochDuration: 2 * time.Second})
	for range 3 {
		round, err := a.connection.FindRoundAfter(a.ctx, 25)
		require.NoError(t, err)
		_, err = a.connection.GetProof(a.ctx, round)
		require.NoError(t, err)
		for _, node := range a.cluster.GetNodes() {
			node.Kill()
		}
		for _, node := range a.cluster.GetNodes() {
			require.NoError(t, devnettest.RunCommandInProcess(a.ctx, "", io.Discard, "store", "verify", node.Config.DataDirectory), node.Name)
		}
		a.startNodes(a.cluster.GetNodes()...)
	}
}

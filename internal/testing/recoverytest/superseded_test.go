package recoverytest

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A group that was rebuilt from nothing has its whole log, so the second recovery sends no snapshot.
func TestGatewayThatWasAheadKeepsItsExtraBidsAfterARebuildFromNothing(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 3), "", 1)
	r.waitForReport()
	r.restartNodes(r.gateways, r.wipeDisk)
	r.recoverGroup(r.gateways, false)
	trader, round := r.enrollNewTrader(), r.Genesis.GetDueRound(time.Now())+9000
	submitToRound := func() []byte {
		sealed, err := r.client.Seal(r.ctx, trader, round, []byte(payload))
		require.NoError(t, err)
		_, err = r.client.Submit(r.ctx, sealed)
		require.NoError(t, err)
		return sealed.Bytes()
	}
	submitToRound()
	r.waitUntilCurrent(r.gateways)
	source, ahead := r.gateways[0], r.gateways[2]
	source.Stop()
	extraBid := submitToRound()
	r.waitUntilCurrent(r.gateways[1:])
	ahead.Stop()
	r.restartNodes(r.gateways[1:2], r.wipeDisk)
	require.NoError(t, source.Start())
	stopOperator := r.startOperators(r.gateways[:1], true)
	r.waitUntilCurrent(r.gateways[:2])
	stopOperator()
	submitToRound()
	require.NoError(t, ahead.Start())
	r.checkInvariants()

	ahead.Stop()
	paths, err := filepath.Glob(filepath.Join(ahead.Config.DataDirectory, "history", "superseded-*", "*"))
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(paths, func(path string) bool {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		return bytes.Contains(data, extraBid)
	}), "none of %v holds the bid", paths)
}

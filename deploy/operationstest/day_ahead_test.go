package operationstest_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// An epoch of a second stands for an hour.
func TestDayAheadAuction(t *testing.T) {
	t.Parallel()
	const epochsAhead = 36
	ctx := devnettest.NewContext(t)
	cluster := devnettest.Start(t, devnet.Options{
		KeyperCount: 4, RegistryCount: 1, GatewayCount: 1, Period: 200 * time.Millisecond, EpochDuration: time.Second,
		Configure: func(_ string, _ network.Role, config *node.Config) { config.Registry.EpochsAhead = epochsAhead },
	})
	connection, exchange := devnettest.Connect(t, cluster)
	epochRounds := network.Round(cluster.Genesis.EpochRounds)
	var progress client.Progress
	wait.Until(t, wait.NewCheck("a schedule of 36 epochs", func() bool {
		progress, _ = connection.GetProgress(ctx)
		return progress.LastScheduledRound >= progress.TriggeredRound+epochsAhead*epochRounds
	}))
	auction := progress.TriggeredRound + epochsAhead*epochRounds
	sealed, err := connection.Seal(ctx, cluster.TraderKey, auction, []byte("day ahead"))
	require.NoError(t, err)
	_, err = connection.Submit(ctx, sealed)
	require.NoError(t, err)

	laterAuction := auction + 30*epochRounds
	_, err = connection.Seal(ctx, cluster.TraderKey, laterAuction, nil)
	require.ErrorContains(t, err, "retry at")
	refusal, _ := errors.AsType[*client.RefusalError](err)
	require.WithinDuration(t, cluster.Genesis.GetTriggerTime(laterAuction-epochsAhead*epochRounds), refusal.RetryAt, 5*time.Second)

	// The auction's key then needs a keyper that has derived its share again.
	keypers := cluster.GetNodes(network.RoleKeyper)
	keypers[0].Stop()
	require.NoError(t, os.RemoveAll(keypers[0].Config.DataDirectory))
	require.NoError(t, keypers[0].Start())
	keypers[1].Stop()

	opened, err := exchange.OpenRound(ctx, auction)
	require.NoError(t, err)
	require.Len(t, opened.Bids, 1)
	require.Equal(t, "day ahead", string(opened.Bids[0].Payload))
	wait.Until(t, func() error {
		_, err := connection.Seal(ctx, cluster.TraderKey, laterAuction, nil)
		return err
	})
}

package recoverytest

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The keyper's memory and every disk are as after a plain restart of the registry, so a recovery can trust no reservations of theirs.
func TestRecoveryMarksARoundThatWasReservedWhileTheKeypersWereCutOff(t *testing.T) {
	t.Parallel()
	checkReservationWithoutKeypers(t, registryHistory{})
}

// The backup is from a shutdown during an outage of the gateways, so it may wrongly state that no reservation has followed.
func TestRecoveryMarksARoundThatWasReservedAfterAnOutageOfTheGateways(t *testing.T) {
	t.Parallel()
	for name, startsFromOlderBackup := range map[string]bool{"restarted": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkReservationWithoutKeypers(t, registryHistory{gatewayOutage: time.Second, startsFromOlderBackup: startsFromOlderBackup})
		})
	}
}

type registryHistory struct {
	// gatewayOutage is how long the gateway is cut off before the registry's shutdown and backup.
	gatewayOutage time.Duration
	// startsFromOlderBackup makes the registry reserve the round with a disk from before gatewayOutage.
	startsFromOlderBackup bool
}

// checkReservationWithoutKeypers requires a mark for a lost bid whose round neither the keyper nor the registry's backup knows.
// Only a lifted minimum allows such a bid.
func checkReservationWithoutKeypers(t *testing.T, history registryHistory) {
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{
		KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, EpochDuration: time.Hour,
		Configure: func(_ string, role network.Role, config *node.Config) {
			config.Registry.StartWithoutKeypers = role == network.RoleRegistry
		},
	})
	cluster.StartNodes()
	connection, exchange := devnettest.Connect(t, cluster.Cluster)
	require.NoError(t, exchange.EnrollTraders(ctx, client.Trader{Identity: getIdentity(cluster.TraderKey)}))
	keyper, gateway := cluster.GetNodes(network.RoleKeyper)[0], cluster.GetNodes(network.RoleGateway)[0]
	storeBid := func(roundOffset network.Round) network.Round {
		round := cluster.Genesis.GetDueRound(time.Now()) + roundOffset
		wait.Until(t, wait.NewCheck("a receipt", func() bool {
			sealed, err := connection.Seal(ctx, cluster.TraderKey, round, []byte(payload))
			if err != nil {
				return false
			}
			verdict, _ := submitAtGateway(ctx, gateway, sealed)
			return verdict.GetReceipt() != nil
		}))
		return round
	}
	storeBid(100)

	registry, backup := cluster.GetNodes(network.RoleRegistry)[0], filepath.Join(t.TempDir(), "registry")
	olderBackup := filepath.Join(t.TempDir(), "registry")
	if history.startsFromOlderBackup {
		registry.Stop()
		require.NoError(t, copyDisk(olderBackup, registry.Config.DataDirectory))
		registry.Start()
		wait.UntilEvery(t, devnettest.ScrapeInterval, func() error {
			return devnettest.CheckMetricAtLeast(ctx, registry.Node, "tuvalo_witnessed_markets", 1)
		})
	}
	if history.gatewayOutage > 0 {
		cluster.Links.Block(func(from, _ string) bool { return from == gateway.PeerAddress })
		time.Sleep(history.gatewayOutage)
	}
	cluster.Links.Block(func(from, _ string) bool { return from == keyper.PeerAddress })
	registry.Stop()
	require.NoError(t, copyDisk(backup, registry.Config.DataDirectory))
	if history.startsFromOlderBackup {
		require.NoError(t, os.RemoveAll(registry.Config.DataDirectory))
		require.NoError(t, copyDisk(registry.Config.DataDirectory, olderBackup))
	}
	registry.Start()
	lostRound := storeBid(9000)

	devnettest.StopNodes(gateway, registry)
	require.NoError(t, os.RemoveAll(gateway.Config.DataDirectory))
	require.NoError(t, os.RemoveAll(registry.Config.DataDirectory))
	require.NoError(t, copyDisk(registry.Config.DataDirectory, backup))
	cluster.Links.Block(func(_, _ string) bool { return false })
	registry.Start()
	gateway.Start()
	var marked []*tuvalov1.IncompleteRounds
	service := tuvalov1connect.NewRecoveryServiceClient(devnettest.NewAdminClient(), gateway.AdminURL)
	wait.UntilEvery(t, 100*time.Millisecond, func() error {
		response, err := service.RecoverGroup(ctx, connect.NewRequest(&tuvalov1.RecoverGroupRequest{}))
		if err == nil {
			marked = response.Msg.GetIncompleteRounds()
		}
		return err
	})
	require.True(t, slices.ContainsFunc(marked, func(rounds *tuvalov1.IncompleteRounds) bool {
		return rounds.GetFirstRound() <= uint64(lostRound) && uint64(lostRound) <= rounds.GetLastRound()
	}), "the marks are %v, expected round %d", marked, lostRound)
}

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
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The keyper's memory and every disk are as after a plain restart of the registry, so a recovery can trust no reservations of theirs.
func TestRecoveryMarksARoundThatWasReservedWhileTheKeypersWereCutOff(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, EpochDuration: time.Hour})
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
	cluster.Links.Block(func(from, _ string) bool { return from == keyper.PeerAddress })
	registry.Stop()
	require.NoError(t, copyDisk(backup, registry.Config.DataDirectory))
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

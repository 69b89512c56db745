package recoverytest

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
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

// Two of four keypers hold a reservation, and three later confirm a receipt for its round, so one of those may be wiped.
func TestEachKeyperThatConfirmsAReceiptHoldsItsReservation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// A restarted gateway has no reservations, like any gateway that has not admitted the bid itself.
		restartsGateway bool
		requestReceipt  func(r *run, stored *bid.Sealed) error
	}{
		"new bid": {false, func(r *run, stored *bid.Sealed) error {
			sealed, err := r.client.Seal(r.ctx, r.TraderKey, stored.Round, []byte(payload))
			if err == nil {
				_, err = r.client.Submit(r.ctx, sealed)
			}
			return err
		}},
		"resent bid": {true, func(r *run, stored *bid.Sealed) error {
			_, err := r.client.Submit(r.ctx, stored)
			return err
		}},
		"lookup": {true, func(r *run, stored *bid.Sealed) error {
			_, err := r.client.LookupBid(r.ctx, r.TraderKey, stored.ID)
			return err
		}},
		"list": {true, func(r *run, stored *bid.Sealed) error {
			for _, err := range r.client.ListBids(r.ctx, r.TraderKey, client.ListOptions{FirstRound: stored.Round}) {
				return err
			}
			return errors.New("ListBids returned no receipt")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// With long rounds, the gateway rarely extends its reservations, which writes all of them again.
			options := devnet.Options{KeyperCount: 4, RegistryCount: 1, GatewayCount: 1, Period: 5 * time.Second, EpochDuration: time.Hour}
			cluster := devnettest.OpenInProcess(devnettest.NewContext(t), t, options)
			cluster.StartNodes()
			r := newRun(t, cluster.Cluster, "", 1)
			require.NoError(t, r.exchange.EnrollTraders(r.ctx, client.Trader{Identity: getIdentity(r.TraderKey)}))
			keypers, restored := cluster.GetNodes(network.RoleKeyper), cluster.GetNodes(network.RoleGateway, network.RoleRegistry)
			gateway, backup := cluster.GetNodes(network.RoleGateway)[0], t.TempDir()
			for _, member := range restored {
				member.Stop()
				require.NoError(t, copyDisk(filepath.Join(backup, member.Name), member.Config.DataDirectory))
				member.Start()
			}
			r.waitUntilCurrent(r.gateways)

			cluster.Links.Block(func(from, to string) bool { return from == gateway.PeerAddress && hasPeerAddress(keypers[:2], to) })
			stored, err := r.client.Seal(r.ctx, r.TraderKey, r.Genesis.GetDueRound(time.Now())+500, []byte(payload))
			require.NoError(t, err)
			_, err = r.client.Submit(r.ctx, stored)
			require.NoError(t, err)
			keypers[3].Stop()
			cluster.Links.Block(func(_, _ string) bool { return false })
			if test.restartsGateway {
				gateway.Stop()
				gateway.Start()
			}
			wait.UntilEvery(t, devnettest.ScrapeInterval, func() error {
				return devnettest.CheckMetricAtLeast(r.ctx, gateway.Node, "tuvalo_mesh_connected_peers", 4) // Three keypers and the registry.
			})
			require.NoError(t, test.requestReceipt(r, stored))

			devnettest.StopNodes(append(restored, keypers[2])...)
			r.wipeDisk(keypers[2].Node)
			keypers[2].Start()
			for _, member := range restored {
				r.restoreDisk(member.Node, backup)
				member.Start()
			}
			r.waitUntilCurrent(r.gateways)
			marked := r.fetchAnswers(gateway.Node, r.client).IncompleteRounds
			require.True(t, marked.Contains(stored.Round), "the marks are %v, expected round %d", marked, stored.Round)
		})
	}
}

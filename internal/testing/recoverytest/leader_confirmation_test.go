package recoverytest

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestFollowerConfirmsOnlyWhatItsLeaderDoesNot(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{KeyperCount: 1, EpochDuration: time.Hour})
	cluster.StartNodes()
	connection, exchange := devnettest.Connect(t, cluster.Cluster)
	require.NoError(t, exchange.EnrollTraders(ctx, client.Trader{Identity: getIdentity(cluster.TraderKey)}))
	gateways := cluster.GetNodes(network.RoleGateway)
	isLeader := func(gateway *devnettest.InProcessNode) bool {
		return devnettest.RequireMetric(t, gateway.Node, "tuvalo_replication_is_leader") == 1
	}
	// submitAtFollower submits one bid submissionCount times, and reports whether the follower has called the keypers for the last receipt.
	// Links between the leader and the nodes of cutRoles are blocked.
	submitAtFollower := func(lead time.Duration, submissionCount int, cutRoles ...network.Role) (hasReceipt, hasConfirmed bool) {
		leaderIndex := slices.IndexFunc(gateways, isLeader)
		sealed, err := connection.Seal(ctx, cluster.TraderKey, cluster.Genesis.GetDueRound(time.Now().Add(lead)), []byte(payload))
		if leaderIndex < 0 || err != nil {
			return false, false
		}
		leader, follower := gateways[leaderIndex], gateways[(leaderIndex+1)%len(gateways)]
		cluster.Links.Block(func(from, to string) bool {
			return from == leader.PeerAddress && len(cutRoles) > 0 && hasPeerAddress(cluster.GetNodes(cutRoles...), to)
		})
		countCalls := func() float64 {
			return devnettest.RequireMetric(t, follower.Node, "tuvalo_gateway_keyper_confirmations_total")
		}
		for range submissionCount {
			previousCount := countCalls()
			if verdict, _ := submitAtGateway(ctx, follower, sealed); verdict.GetReceipt() == nil {
				return false, false
			}
			hasConfirmed = countCalls() > previousCount
		}
		return isLeader(leader), hasConfirmed
	}
	waitForNotices := func(lead time.Duration) {
		wait.Until(t, wait.NewCheck("a receipt that the leader has confirmed", func() bool {
			hasReceipt, hasConfirmed := submitAtFollower(lead, 1)
			return hasReceipt && !hasConfirmed
		}))
	}
	requireOwnConfirmation := func(cause string, lead time.Duration, submissionCount int, cutRoles ...network.Role) {
		waitForNotices(4 * time.Second)
		wait.Until(t, wait.NewCheck("a receipt for "+cause, func() bool {
			hasReceipt, hasConfirmed := submitAtFollower(lead, submissionCount, cutRoles...)
			if lead > time.Minute {
				lead += time.Minute // The leader reserves the round of a failed attempt that was stored.
			}
			require.True(t, !hasReceipt || hasConfirmed, cause)
			return hasReceipt
		}))
	}
	requireOwnConfirmation("a duplicate", 4*time.Second, 2)
	requireOwnConfirmation("a round that the leader has not reserved", 10*time.Minute, 1)
	waitForNotices(5 * time.Minute)
	requireOwnConfirmation("a leader without keypers", 4*time.Second, 1, network.RoleKeyper)
	requireOwnConfirmation("a leader without the registry", 4*time.Second, 1, network.RoleRegistry)
}

// The witness answers probes and reservations from memory, so each gateway stores its bid while the witness's writes are blocked.
// The gateway first waits for the leader's notice, and after the timeout for its own confirmation. Neither may end in a receipt.
func TestNoReceiptPrecedesTheWriteOfEitherWitness(t *testing.T) {
	t.Parallel()
	// All files of the keyper are blocked, because its round log can also make a register durable.
	for role, pathPart := range map[network.Role]string{network.RoleRegistry: "/" + witness.Subdirectory + "/", network.RoleKeyper: "/"} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			ctx := devnettest.NewContext(t)
			cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{KeyperCount: 1, RegistryCount: 1, EpochDuration: time.Hour})
			var writeLock sync.RWMutex
			blocked := cluster.GetNodes(role)[0]
			blocked.Environment.FS = errorfs.Wrap(blocked.Environment.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(operation.Path, pathPart) {
					writeLock.RLock()
					defer writeLock.RUnlock()
				}
				return nil
			}))
			cluster.StartNodes()
			connection, exchange := devnettest.Connect(t, cluster.Cluster)
			require.NoError(t, exchange.EnrollTraders(ctx, client.Trader{Identity: getIdentity(cluster.TraderKey)}))
			gateways, round := cluster.GetNodes(network.RoleGateway), cluster.Genesis.GetDueRound(time.Now().Add(30*time.Minute))
			sealBid := func() (sealed *bid.Sealed) {
				wait.Until(t, func() (err error) {
					sealed, err = connection.Seal(ctx, cluster.TraderKey, round, []byte(payload))
					return err
				})
				return sealed
			}
			// An attempt counts only if each gateway has stored its bid, which an election can prevent.
			wait.Until(t, wait.NewCheck("stored bids without a receipt", func() bool {
				var bids []*bid.Sealed
				for _, gateway := range gateways {
					waitForNoticedReceipt(ctx, t, gateway, sealBid)
					bids = append(bids, sealBid())
				}
				var submissions sync.WaitGroup
				writeLock.Lock()
				for index, gateway := range gateways {
					submissions.Go(func() {
						verdict, _ := submitAtGateway(ctx, gateway, bids[index])
						assert.Nil(t, verdict.GetReceipt(), "%s has signed a receipt before the write of %s", gateway.Name, blocked.Name)
					})
				}
				submissions.Wait()
				writeLock.Unlock()
				return !slices.ContainsFunc(bids, func(sealed *bid.Sealed) bool {
					lookup, err := connection.LookupBid(ctx, cluster.TraderKey, sealed.ID)
					return err != nil || lookup.Receipt == nil
				})
			}))
		})
	}
}

// waitForNoticedReceipt returns once the leader has signed a receipt, or a follower has done so without a call of the keypers.
func waitForNoticedReceipt(ctx context.Context, t *testing.T, gateway *devnettest.InProcessNode, sealBid func() *bid.Sealed) {
	const callMetric = "tuvalo_gateway_keyper_confirmations_total"
	wait.Until(t, wait.NewCheck("a receipt that the leader has confirmed", func() bool {
		previousCount := devnettest.RequireMetric(t, gateway.Node, callMetric)
		verdict, _ := submitAtGateway(ctx, gateway, sealBid())
		return verdict.GetReceipt() != nil && (devnettest.RequireMetric(t, gateway.Node, callMetric) == previousCount ||
			devnettest.RequireMetric(t, gateway.Node, "tuvalo_replication_is_leader") == 1)
	}))
}

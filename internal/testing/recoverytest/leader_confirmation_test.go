package recoverytest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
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

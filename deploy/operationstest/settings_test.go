package operationstest_test

import (
	"strings"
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

func TestOneLeadersSettingDoesNotActOnTheGroup(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.Start(t, devnet.Options{
		EpochDuration: 2 * time.Second,
		Configure: func(name string, _ network.Role, config *node.Config) {
			if strings.HasSuffix(name, "-2") {
				config.Gateway.BidRetention.Duration, config.Registry.EpochsAhead = 200*time.Millisecond, 16
			}
		},
	})
	connection, exchange := devnettest.Connect(t, cluster)
	getReport := func(member *devnet.Node) (found client.NodeReport) {
		for _, report := range connection.GetStatus(ctx) {
			if report.Member.Name == member.Name {
				found = report
			}
		}
		return found
	}
	for _, role := range []network.Role{network.RoleGateway, network.RoleRegistry} {
		members := cluster.GetNodes(role)
		wait.Until(t, wait.NewCheck("the third node to lead", func() bool {
			var states []string
			for _, member := range members {
				states = append(states, getReport(member).Status.GetRaftState())
			}
			for index, member := range members[:2] {
				if states[index] == "leader" && states[1-index] == "follower" && states[2] == "follower" {
					// A stopping leader hands over to either follower.
					member.Stop()
					require.NoError(t, member.Start())
				}
			}
			return states[2] == "leader"
		}))
	}

	receipt, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, []byte("kept"))
	require.NoError(t, err)
	_, err = connection.GetRelease(ctx, receipt.Round+15)
	require.NoError(t, err)
	opened, err := exchange.OpenRound(ctx, receipt.Round)
	require.NoError(t, err)
	require.Len(t, opened.Bids, 1)
	progress, err := connection.GetProgress(ctx)
	require.NoError(t, err)
	require.Less(t, progress.LastScheduledRound, progress.TriggeredRound+network.Round(4*cluster.Genesis.EpochRounds))

	for role, expected := range map[network.Role]string{
		network.RoleGateway: "from 200ms to 168h0m0s", network.RoleRegistry: "epochs_ahead is 1 here and from 1 to 16",
	} {
		require.Contains(t, strings.Join(getReport(cluster.GetNodes(role)[0]).Status.GetWarnings(), "\n"), expected)
	}
}

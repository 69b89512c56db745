package cli_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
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

func TestBidCheckContinuesPastAnExpiredRound(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{
		KeyperCount: 1, RegistryCount: 1, GatewayCount: 1,
		Configure: func(_ string, _ network.Role, config *node.Config) {
			config.Gateway.BidRetention.Duration = time.Second
		},
	})
	cluster.StartNodes()
	connection, exchange := devnettest.Connect(t, cluster.Cluster)
	require.NoError(t, exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(cluster.TraderKey)}))
	expired, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, nil)
	require.NoError(t, err)
	wait.Until(t, wait.NewCheck("the first bid's expiry", func() bool {
		_, _, err := connection.CheckInclusion(ctx, expired.Round, expired.BidHash)
		return errors.Is(err, client.ErrExpired)
	}))
	gateway := cluster.GetNodes(network.RoleGateway)[0]
	gateway.Stop()
	gateway.Config.Gateway.BidRetention.Duration = time.Hour
	gateway.Start()
	retained, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, nil)
	require.NoError(t, err)

	var input, output bytes.Buffer
	require.NoError(t, errors.Join(json.NewEncoder(&input).Encode(expired), json.NewEncoder(&input).Encode(retained)))
	err = devnettest.RunCommandInProcess(ctx, input.String(), &output, "bid", "check", "-", "--network", cluster.Join(devnet.NetworkFileName))
	require.Contains(t, output.String(), fmt.Sprintf("bid %s is among", retained.BidID))
	require.ErrorContains(t, err, "1 of 2 bids could not be checked")
	require.ErrorContains(t, err, fmt.Sprintf("round %d: bids past their retention", expired.Round))
}

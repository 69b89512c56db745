package client_test

import (
	"context"
	"net/http"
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
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// isolateKeypers cuts the keypers off from the nodes that have one of roles.
func isolateKeypers(cluster *devnettest.InProcessCluster, roles ...network.Role) {
	rolesByAddress := map[string]network.Role{}
	for _, member := range cluster.GetNodes() {
		rolesByAddress[member.PeerAddress] = member.Role
	}
	cluster.Links.Block(func(from, to string) bool {
		toRole, isPeer := rolesByAddress[to]
		return rolesByAddress[from] == network.RoleKeyper && isPeer && slices.Contains(roles, toRole)
	})
}

// submitToNewCluster returns a round with one bid, which is not due yet.
func submitToNewCluster(ctx context.Context, t *testing.T) (*devnettest.InProcessCluster, *client.Client, *client.Exchange, network.Round) {
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{RegistryCount: 1, GatewayCount: 1, Period: time.Second, EpochDuration: time.Hour})
	cluster.StartNodes()
	connection, exchange := devnettest.Connect(t, cluster.Cluster)
	require.NoError(t, exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(cluster.TraderKey), BidsPerSecond: 100}))
	round := check(connection.FindRoundAfter(ctx, 4))
	check(connection.Submit(ctx, check(connection.Seal(ctx, cluster.TraderKey, round, []byte("1250")))))
	return cluster, connection, exchange, round
}

func TestGatewayOpensRoundsWhileCutOffFromTheKeypers(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster, _, exchange, round := submitToNewCluster(ctx, t)
	isolateKeypers(cluster, network.RoleGateway)

	// Unlike the SDK, a client of the HTTP API supplies no release.
	gatewayURL := cluster.Genesis.Roster.Gateways[0].URL
	request := connect.NewRequest(&tuvalov1.OpenRoundRequest{Round: uint64(round)})
	request.Header().Set("Authorization", "Bearer "+check(exchange.IssueToken(time.Minute)))
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	stream := check(tuvalov1connect.NewExchangeServiceClient(httpClient, gatewayURL).OpenRound(ctx, request))
	defer stream.Close()
	var payloads []string
	for stream.Receive() {
		for _, opened := range stream.Msg().GetBids() {
			payloads = append(payloads, string(opened.GetPayload()))
		}
	}
	require.NoError(t, stream.Err())
	require.Equal(t, []string{"1250"}, payloads)

	pinned := check(client.New(cluster.Genesis, client.Options{ReleaseURL: gatewayURL}))
	defer pinned.Close()
	_, err := pinned.GetRelease(ctx, round+2)
	require.NoError(t, err)
}

func TestRoundOpensIfOnlyTheClientReachesItsRelease(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster, connection, defaultExchange, round := submitToNewCluster(ctx, t)
	// The round closes only once no node reaches the keypers.
	accepting := check(client.Connect(ctx, cluster.Genesis, client.Options{AcceptUnwitnessed: true}))
	defer accepting.Close()
	exchange := check(accepting.NewExchange(cluster.ExchangeKey))
	gatewayAddress := cluster.GetNodes(network.RoleGateway)[0].PeerAddress
	cluster.Links.Block(func(from, _ string) bool { return from == gatewayAddress })
	release := check(connection.GetRelease(ctx, round))
	isolateKeypers(cluster, network.RoleGateway, network.RoleRegistry)

	opened, err := exchange.OpenRound(ctx, round)
	require.NoError(t, err)
	require.Equal(t, release, opened.Release)
	require.True(t, opened.Root.IsUnwitnessed)
	require.Len(t, opened.Bids, 1)
	require.Equal(t, "1250", string(opened.Bids[0].Payload))

	deadline, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	_, err = defaultExchange.OpenRound(deadline, round)
	knownbug.ExpectFailure(t, "by default, a released round does not open while no node reaches the keypers", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

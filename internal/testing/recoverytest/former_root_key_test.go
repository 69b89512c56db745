package recoverytest

import (
	"context"
	"crypto/ed25519"
	"net/http"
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
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// lostRotation is a network whose keyper is down, and whose registry is restored to before a rotation of the root key.
type lostRotation struct {
	*devnettest.InProcessCluster
	ctx context.Context
	// gateway has missed the rotation. It has opened round, which has one bid.
	gateway                *devnettest.InProcessNode
	round                  network.Round
	formerToken, nextToken string
}

// startWithLostRotation cuts staleCount of three gateways off during the rotation. If those are a majority, the rotation must
// fail until the second has returned. The gateways that have it stay cut off after the restore.
// With restoresGateway, the second gateway is restored too, and then reaches the first.
func startWithLostRotation(t *testing.T, staleCount int, restoresGateway bool) *lostRotation {
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 3, EpochDuration: time.Hour})
	cluster.StartNodes()
	registry, gateways := cluster.GetNodes(network.RoleRegistry)[0], cluster.GetNodes(network.RoleGateway)
	isolateNodes := func(nodes []*devnettest.InProcessNode) {
		cluster.Links.Block(func(from, _ string) bool {
			return slices.ContainsFunc(nodes, func(node *devnettest.InProcessNode) bool { return node.PeerAddress == from })
		})
	}
	connection, exchange := devnettest.Connect(t, cluster.Cluster)
	issueToken := func(key ed25519.PrivateKey) string {
		holder, err := connection.NewExchange(key)
		require.NoError(t, err)
		token, err := holder.IssueToken(time.Hour)
		require.NoError(t, err)
		return token
	}
	require.NoError(t, exchange.EnrollTraders(ctx, client.Trader{Identity: getIdentity(cluster.TraderKey)}))
	receipt, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, []byte(payload))
	require.NoError(t, err)
	l := &lostRotation{InProcessCluster: cluster, ctx: ctx, gateway: gateways[0], round: receipt.Round, formerToken: issueToken(cluster.ExchangeKey)}
	l.waitForBid(t, l.formerToken)

	backups, restored := t.TempDir(), []*devnettest.InProcessNode{registry}
	if restoresGateway {
		restored = append(restored, gateways[1])
	}
	devnettest.StopNodes(restored...)
	isolateNodes(gateways[:staleCount])
	for _, node := range restored {
		require.NoError(t, copyDisk(filepath.Join(backups, node.Name), node.Config.DataDirectory))
		node.Start()
	}
	_, next, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	// The second attempt finds the rotation committed.
	for attempt := 0; staleCount > 1 && attempt < 2; attempt++ {
		attemptContext, cancel := context.WithTimeout(ctx, 8*time.Second)
		_, err := connection.RotateRootKey(attemptContext, cluster.ExchangeKey, getIdentity(next))
		cancel()
		require.ErrorIs(t, err, client.ErrUnknownOutcome)
		wait.Until(t, wait.NewCheck("the committed rotation", func() bool { return registry.Server.Runtime.GetStatus().GetRosterVersion() == 1 }))
	}
	staleCount = min(staleCount, 1)
	isolateNodes(gateways[:staleCount])
	proposal, err := connection.RotateRootKey(ctx, cluster.ExchangeKey, getIdentity(next))
	require.NoError(t, err)
	require.True(t, proposal.Committed)
	l.nextToken = issueToken(next)

	devnettest.StopNodes(append(cluster.GetNodes(network.RoleKeyper), restored...)...)
	for _, node := range restored {
		require.NoError(t, os.RemoveAll(node.Config.DataDirectory))
		require.NoError(t, copyDisk(node.Config.DataDirectory, filepath.Join(backups, node.Name)))
	}
	// No link between the two sides may be open while the partition changes.
	isolateNodes(gateways)
	isolateNodes(gateways[staleCount+len(restored)-1:])
	for _, node := range restored {
		node.Start()
	}
	return l
}

func (l *lostRotation) openRound(token string) (bids []*tuvalov1.OpenedBid, err error) {
	request := connect.NewRequest(&tuvalov1.OpenRoundRequest{Round: uint64(l.round)})
	request.Header().Set("Authorization", "Bearer "+token)
	stream, err := tuvalov1connect.NewExchangeServiceClient(http.DefaultClient, l.gateway.URL).OpenRound(l.ctx, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for stream.Receive() {
		bids = append(bids, stream.Msg().GetBids()...)
	}
	return bids, stream.Err()
}

func (l *lostRotation) waitForBid(t *testing.T, token string) {
	var bids []*tuvalov1.OpenedBid
	wait.Until(t, func() (err error) {
		bids, err = l.openRound(token)
		return err
	})
	require.Len(t, bids, 1)
}

func TestRestoredRegistryDoesNotReviveTheFormerRootKeyAtAStaleGateway(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		staleCount      int
		restoresGateway bool
	}{"minority": {1, false}, "majority": {2, false}, "minority and a restored holder": {1, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startWithLostRotation(t, test.staleCount, test.restoresGateway)
			if test.restoresGateway {
				wait.Until(t, wait.NewCheck("a link to the restored gateway", func() bool {
					return l.gateway.Server.Runtime.Mesh.IsConnected(l.GetNodes(network.RoleGateway)[1].Server.Runtime.Mesh.GetSelf())
				}))
			}
			bids, err := l.openRound(l.formerToken)
			require.Empty(t, bids)
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err)

			// The keyper stays down, so the registry does not become current.
			l.Links.Block(func(_, _ string) bool { return false })
			l.waitForBid(t, l.nextToken)
			_, err = l.openRound(l.formerToken)
			require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), err)
		})
	}
}

func TestStoppedNonVotingGatewaysBlockNeitherARotationNorAnOpening(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{
		KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, NonVotingGatewayCount: 1, EpochDuration: time.Hour,
	})
	cluster.StartNodes()
	registry, gateways := cluster.GetNodes(network.RoleRegistry)[0], cluster.GetNodes(network.RoleGateway)
	connection, exchange := devnettest.Connect(t, cluster.Cluster)
	require.NoError(t, exchange.EnrollTraders(ctx, client.Trader{Identity: getIdentity(cluster.TraderKey)}))
	receipt, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, []byte(payload))
	require.NoError(t, err)
	_, err = exchange.OpenRound(ctx, receipt.Round)
	require.NoError(t, err)
	gateways[1].Stop()

	_, next, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	_, err = connection.RotateRootKey(ctx, cluster.ExchangeKey, getIdentity(next))
	require.NoError(t, err)

	// Without its keyper the restarted registry is not current.
	devnettest.StopNodes(cluster.GetNodes(network.RoleKeyper)[0], registry)
	registry.Start()
	exchange, err = connection.NewExchange(next)
	require.NoError(t, err)
	time.Sleep(credential.MaxStaleness) // The gateway reuses the last answer of the current registry for this long.
	opened, err := exchange.OpenRound(ctx, receipt.Round)
	require.NoError(t, err)
	require.Len(t, opened.Bids, 1)
}

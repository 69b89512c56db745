package transport_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The sender claims to be in the receiver's market, so only the receiver's roster can stop it.
func TestGatewayAcceptsNothingFromAnotherMarket(t *testing.T) {
	cluster := startCluster(t, network.RoleGateway, network.RoleGateway, network.RoleGateway)
	receiver, stranger, member := cluster.Meshes[0], cluster.Meshes[1], cluster.Meshes[2]
	onDisconnect, disconnected := watchPeer(receiver.GetSelf())
	stranger.HandleDisconnect(onDisconnect)
	peers := slices.Clone(cluster.Peers)
	peers[1].MarketID = network.Hash{1}
	receiver.SetPeers(peers)
	<-disconnected
	for _, kind := range []transport.Kind{transport.KindSnapshotChunk, transport.KindFetchHistory, transport.KindFindBids} {
		receiver.HandleCall(kind, echo)
		_, err := member.Call(t.Context(), receiver.GetSelf(), kind, nil)
		require.NoError(t, err)
		_, err = stranger.Call(t.Context(), receiver.GetSelf(), kind, nil)
		require.Error(t, err)
	}
}

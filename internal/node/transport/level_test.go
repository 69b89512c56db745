package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestKindsAboveThePeersWireLevelAreNotSent(t *testing.T) {
	meshes := startCluster(t, network.RoleGateway, network.RoleGateway).Meshes
	sender, target := meshes[0], meshes[1].GetSelf()
	meshes[1].HandleCall(transport.KindPropose, echo)
	require.Equal(t, transport.WireLevel, sender.GetWireLevel(target))
	require.Zero(t, sender.GetWireLevel(network.Identity{1}))

	sender.OverrideWireLevel(target, transport.WireLevel-1)
	require.False(t, sender.Send(target, transport.KindTestLive, nil))
	_, err := sender.Call(t.Context(), target, transport.KindTestLive, nil)
	require.ErrorIs(t, err, transport.ErrUnsupportedKind)
	_, err = sender.Call(t.Context(), target, transport.KindPropose, nil)
	require.NoError(t, err)
}

func TestUnknownKindKeepsTheConnection(t *testing.T) {
	cluster := startCluster(t, network.RoleKeyper, network.RoleGateway)
	sender, target := cluster.Meshes[0], cluster.Peers[1].Identity
	cluster.Meshes[1].HandleCall(transport.KindTestLive, echo)
	connectionCount := cluster.CountConnections(0, 1)

	require.True(t, sender.SendUnchecked(target, transport.Kind(249), []byte("from a later release")))
	// The call follows the message on the same connection.
	_, err := sender.Call(t.Context(), target, transport.KindTestLive, nil)
	require.NoError(t, err)
	require.Equal(t, connectionCount, cluster.CountConnections(0, 1))
}

func TestUrgentMessageOvertakesABlockedLane(t *testing.T) {
	meshes := startCluster(t, network.RoleGateway, network.RoleGateway).Meshes
	received := make(chan struct{})
	meshes[1].Handle(transport.KindRaftMessage, func(_ network.Identity, payload []byte) {
		if string(payload) == "heartbeat" {
			close(received)
		}
		<-received
	})
	require.True(t, meshes[0].Send(meshes[1].GetSelf(), transport.KindRaftMessage, []byte("append")))
	require.True(t, meshes[0].SendUrgent(meshes[1].GetSelf(), transport.KindRaftMessage, []byte("heartbeat")))
	<-received
}

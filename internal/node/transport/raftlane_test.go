package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestStalledRaftLaneDelaysNoControlMessageAndIsReplaced(t *testing.T) {
	t.Parallel()
	meshes := startCluster(t, network.RoleGateway, network.RoleGateway).Meshes
	sender, receiver := meshes[0], meshes[1]
	received := make(chan struct{}, 1024)
	for _, kind := range []transport.Kind{transport.KindReplicaStatus, transport.KindCommandRequest, transport.KindCompactAppend} {
		receiver.Handle(kind, func(network.Identity, []byte) { received <- struct{}{} })
	}
	receiver.Handle(transport.KindCommand, func(network.Identity, []byte) { <-t.Context().Done() })
	onConnect, reconnected := watchPeer(receiver.GetSelf())
	sender.HandleConnect(onConnect)
	require.True(t, sender.Send(receiver.GetSelf(), transport.KindCommand, nil))

	for _, kind := range []transport.Kind{transport.KindReplicaStatus, transport.KindCommandRequest} {
		require.True(t, sender.Send(receiver.GetSelf(), kind, nil))
		<-received
	}
	for kind, size := range map[transport.Kind]int{transport.KindReadIndex: 0, transport.KindPropose: transport.MaxControlCommandSize} {
		receiver.HandleCall(kind, echo)
		_, err := sender.Call(t.Context(), receiver.GetSelf(), kind, make([]byte, size))
		require.NoError(t, err)
	}

	wait.Until(t, wait.NewCheck("a stalled lane", func() bool { return receiver.IsRaftLaneStalled(sender.GetSelf()) }))
	require.False(t, sender.IsRaftLaneStalled(receiver.GetSelf()), "an idle lane is not stalled")
	<-reconnected
	require.True(t, sender.Send(receiver.GetSelf(), transport.KindCompactAppend, nil))
	<-received
}

package founding

import (
	"crypto/ed25519"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestKeyperReturnsTheGatewaysRecordsBeforeItHasDialledTheRegistryNode(t *testing.T) {
	var nodes []transporttest.Node
	for _, role := range []network.Role{network.RoleGateway, network.RoleKeyper, network.RoleRegistry} {
		_, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		nodes = append(nodes, transporttest.Node{Key: key, Role: role})
	}
	cluster := transporttest.NewCluster(t, nodes...)
	gateway, keyper, registry := cluster.Meshes[0], cluster.Meshes[1], cluster.Meshes[2]
	directory, err := datadir.Open(faultfs.NewCrashFS(1), "/data", network.Hash{1}, network.RoleKeyper, keyper.GetSelf())
	require.NoError(t, err)
	listGateways := func(...network.Role) []network.Identity { return []network.Identity{gateway.GetSelf()} }
	_, err = ServeGenerationCopies(directory, keyper, listGateways, func(network.Identity) error { return nil })
	require.NoError(t, err)
	sendRecord := transport.NewCall[durationpb.Duration](gateway, transport.KindGatewayRecordCopy, &peerpb.GenerationRecord{GroupId: 1, Index: 7})
	_, err = sendRecord(t.Context(), keyper.GetSelf())
	require.NoError(t, err)

	// The keyper's own connections to the registry node now wait for their handshake.
	silentListener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silentListener.Close()
	peers := slices.Clone(cluster.Peers)
	peers[2].Address = silentListener.Addr().String()
	keyper.SetPeers(peers[:2])
	keyper.SetPeers(peers)

	fetchCopies := transport.NewCall[peerpb.GenerationTable](registry, transport.KindFetchGenerationCopy, &peerpb.GenerationTable{})
	var answer *peerpb.GenerationTable
	wait.Until(t, func() (err error) {
		answer, err = fetchCopies(t.Context(), keyper.GetSelf())
		return err
	})
	require.False(t, keyper.IsConnected(registry.GetSelf()))
	require.Len(t, answer.GetGatewayCopies(), 1)
	require.EqualValues(t, 7, answer.GetGatewayCopies()[0].GetRecords()[network.Hash{}.String()].GetIndex())
}

package gateway_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// openSearchNetwork returns a stopped network in which an anchor needs all three registry nodes.
func openSearchNetwork(t *testing.T) (n *fixture, registries []*devnettest.InProcessNode) {
	cluster := devnettest.OpenInProcess(t.Context(), t, devnet.Options{KeyperCount: 1, RegistryCount: 3, GatewayCount: 1, Period: 500 * time.Millisecond})
	n = &fixture{InProcessCluster: cluster, t: t, ctx: devnettest.NewContext(t), gateways: cluster.GetNodes(network.RoleGateway)}
	return n, cluster.GetNodes(network.RoleRegistry)
}

// hasAnchor does not use the SDK, which would assemble the anchor from the registry.
func (n *fixture) hasAnchor(gateway *devnettest.InProcessNode, round network.Round) bool {
	service := tuvalov1connect.NewProofServiceClient(http.DefaultClient, gateway.URL)
	response := requireValue(callUntilAvailable(n, service.GetProofs, &tuvalov1.GetProofsRequest{FirstRound: uint64(round), Count: 1}))(n.t)
	return response.GetProofs()[0].GetAnchor() != nil
}

// After a partition, a gateway searches as soon as its own connection is up, which can precede the registry node's.
func TestSearchGetsCopiesFromRegistryNodesThatCannotDialTheGateway(t *testing.T) {
	t.Parallel()
	n, registries := openSearchNetwork(t)
	gateway := n.gateways[0]
	for _, holder := range registries[:2] {
		dial := holder.Environment.Dial
		holder.Environment.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address == gateway.PeerAddress {
				return nil, errors.New("the gateway is unreachable")
			}
			return dial(ctx, address)
		}
	}
	n.StartNodes()
	// This signer answers as if it had been wiped.
	registries[2].Server.Runtime.Mesh.HandleCall(transport.KindFetchCountersignatures, func(context.Context, network.Identity, []byte) ([]byte, error) {
		return proto.Marshal(&peerpb.Countersignatures{FirstKnownRound: 1 << 40})
	})
	n.client, n.exchange = devnettest.Connect(t, n.Cluster)
	wait.Until(t, wait.NewCheck("an anchor", func() bool {
		round := requireValue(n.client.GetLatestRelease(n.ctx))(t).Round
		return n.hasAnchor(gateway, round) || round > 10 && n.hasAnchor(gateway, round-5)
	}))
}

func TestFailedSearchIsRepeatedWhileTheRegistryHasTheCopies(t *testing.T) {
	t.Parallel()
	n, registries := openSearchNetwork(t)
	n.StartNodes()
	n.client, n.exchange = devnettest.Connect(t, n.Cluster)
	gateway, signer := n.gateways[0], registries[2]
	var mutex sync.Mutex
	received, isRequested := map[network.Round]map[network.Identity][]byte{}, map[uint64]bool{}
	// The gateway receives no countersignature, and the first search of each round lacks that of signer.
	for _, holder := range registries[:2] {
		holder.Server.Runtime.Mesh.Handle(transport.KindCountersignatureCopy, func(network.Identity, []byte) {})
	}
	signer.Server.Runtime.Mesh.HandleCall(transport.KindFetchCountersignatures, func(_ context.Context, _ network.Identity, payload []byte) ([]byte, error) {
		request, response := &peerpb.CountersignatureRequest{}, &peerpb.Countersignatures{FirstKnownRound: 1 << 40}
		if err := proto.Unmarshal(payload, request); err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, round := range request.GetRounds() {
			if encoded := received[network.Round(round)][signer.Identity]; encoded != nil && isRequested[round] {
				response.Countersignatures = append(response.Countersignatures, encoded)
			}
			isRequested[round] = true
		}
		return proto.Marshal(response)
	})
	signedRounds := make(chan network.Round, anchor.RecentRoundCount)
	gateway.Server.Runtime.Mesh.Handle(transport.KindCountersignature, func(from network.Identity, payload []byte) {
		signed, _ := anchor.ParseMessage[anchor.Countersignature](payload)
		mutex.Lock()
		defer mutex.Unlock()
		if received[signed.Offer.Round] == nil {
			received[signed.Offer.Round] = map[network.Identity][]byte{}
		}
		received[signed.Offer.Round][from] = append([]byte(nil), payload...)
		if len(received[signed.Offer.Round]) == len(registries) {
			signedRounds <- signed.Offer.Round
		}
	})
	// The first round could have copies from before the handlers were replaced.
	wait.Until(t, wait.NewCheck("two countersigned rounds", func() bool { return len(signedRounds) > 1 }))
	<-signedRounds
	round := <-signedRounds
	wait.Until(t, wait.NewCheck("the anchor", func() bool {
		require.Less(t, n.Genesis.GetDueRound(time.Now()), round+anchor.SavedRoundCount, "the registry's copies would be displaced")
		return n.hasAnchor(gateway, round)
	}))
}

package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/registry"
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

// fetchAnchorStatus does not use the SDK, which would ask the registry.
func (n *fixture) fetchAnchorStatus(gateway *devnettest.InProcessNode, round network.Round) tuvalov1.RoundAnchorStatus {
	service := tuvalov1connect.NewProofServiceClient(http.DefaultClient, gateway.URL)
	request := &tuvalov1.GetProofsRequest{FirstRound: uint64(round), Count: 1, IncludeAnchorStatus: true}
	served := requireValue(callUntilAvailable(n, service.GetProofs, request))(n.t).GetProofs()[0]
	require.Equal(n.t, served.GetAnchorStatus() == statusAnchored, served.GetAnchor() != nil)
	require.Equal(n.t, served.GetAnchorStatus() == statusUnanchored, served.GetDenials() != nil)
	return served.GetAnchorStatus()
}

func (n *fixture) hasAnchor(gateway *devnettest.InProcessNode, round network.Round) bool {
	return n.fetchAnchorStatus(gateway, round) == statusAnchored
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
		return proto.Marshal(&peerpb.Countersignatures{})
	})
	n.client, n.exchange = devnettest.Connect(t, n.Cluster)
	scheduledRound := requireValue(n.client.GetLatestRelease(n.ctx))(t).Round
	wait.Until(t, wait.NewCheck("an anchor", func() bool {
		round := requireValue(n.client.GetLatestRelease(n.ctx))(t).Round
		return n.hasAnchor(gateway, round) || round >= scheduledRound+5 && n.hasAnchor(gateway, round-5)
	}))
}

func TestFailedSearchIsRepeated(t *testing.T) {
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
		request, response := &peerpb.CountersignatureRequest{}, &peerpb.Countersignatures{}
		if err := proto.Unmarshal(payload, request); err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, round := range request.GetRounds() {
			if encoded := received[network.Round(round)][signer.Identity]; encoded != nil && isRequested[round] {
				response.Copies = append(response.Copies, append(signer.Identity[:], encoded...))
			}
			isRequested[round] = true
		}
		return proto.Marshal(response)
	})
	signedRounds := make(chan network.Round, 4096)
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
		require.Less(t, n.Genesis.GetDueRound(time.Now()), round+64, "the fetch was not repeated")
		return n.hasAnchor(gateway, round)
	}))
}

// The anchor was served because a registry majority had synced it, which a restarted gateway no longer knows.
func TestRestartedGatewayServesASavedAnchorBeforeItsCommit(t *testing.T) {
	t.Parallel()
	cluster := devnettest.OpenInProcess(t.Context(), t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 3})
	cluster.StartNodes()
	n := &fixture{InProcessCluster: cluster, t: t, ctx: devnettest.NewContext(t), gateways: cluster.GetNodes(network.RoleGateway)}
	n.client, n.exchange = devnettest.Connect(t, n.Cluster)
	token := requireValue(n.exchange.IssueToken(time.Hour))(t)
	requireValue(n.client.GetLatestRelease(n.ctx))(t)
	follower := n.gateways[0]
	if devnettest.RequireMetric(t, follower.Node, "tuvalo_replication_is_leader") == 1 {
		follower = n.gateways[1]
	}
	// Only follower gets the next anchors, and it cannot commit them.
	refuseCall := func(context.Context, network.Identity, []byte) ([]byte, error) { return nil, errors.New("refused") }
	n.GetNodes(network.RoleRegistry)[0].Server.Runtime.Mesh.HandleCall(transport.KindFetchCountersignatures, refuseCall)
	for _, other := range n.gateways {
		if other != follower {
			other.Server.Runtime.Mesh.Handle(transport.KindCountersignature, func(network.Identity, []byte) {})
			other.Server.Runtime.Mesh.HandleCall(transport.KindPropose, refuseCall)
		}
	}
	var round network.Round
	openAnchor := func() (*tuvalov1.Anchor, error) {
		request := connect.NewRequest(&tuvalov1.OpenRoundRequest{Round: uint64(round)})
		request.Header().Set("Authorization", "Bearer "+token)
		stream := requireValue(tuvalov1connect.NewExchangeServiceClient(http.DefaultClient, follower.URL).OpenRound(n.ctx, request))(t)
		defer stream.Close()
		if !stream.Receive() {
			return nil, stream.Err()
		}
		return stream.Msg().GetSummary().GetAnchor(), nil
	}
	service := tuvalov1connect.NewBidServiceClient(http.DefaultClient, follower.URL)
	fetchAnchor := func() (*tuvalov1.Anchor, error) {
		response, err := service.GetInclusion(n.ctx, connect.NewRequest(&tuvalov1.GetInclusionRequest{Round: uint64(round), BidHash: make([]byte, 32)}))
		if err != nil {
			return nil, err
		}
		return response.Msg.GetAnchor(), nil
	}
	wait.Until(t, wait.NewCheck("an anchor", func() bool {
		round = n.Genesis.GetDueRound(time.Now().Add(anchor.Window)) + 1
		served, _ := openAnchor()
		return served != nil
	}))

	wait.Until(t, wait.NewCheck("the saved anchor", func() bool {
		saved, _ := follower.Server.Runtime.Data.ReadFile("anchors/unstored")
		return bytes.Contains(saved, requireValue(fetchAnchor())(t).GetSignatures()[0].GetSignature())
	}))
	follower.Stop()
	follower.Start()
	for _, readAnchor := range []func() (*tuvalov1.Anchor, error){openAnchor, fetchAnchor} {
		wait.Until(t, func() error {
			served, err := readAnchor()
			if err == nil {
				require.NotNil(t, served)
			}
			return err
		})
	}
}

// The gateway has assembled no anchor, and its searches fail until later rounds have displaced the registry's latest copies.
func TestAnchorOfAWipedSignerOutlastsFailedSearches(t *testing.T) {
	t.Parallel()
	n := startAnchorNetwork(t, devnet.Options{RegistryCount: 3, GatewayCount: 1, Period: 100 * time.Millisecond})
	round := n.hideAnchor(128)
	n.waitForAnchorStatus(n.gateways[0], round, statusAnchored)
}

func TestAnchorThatNoGatewayFetchesFor4096RoundsIsKept(t *testing.T) {
	t.Parallel()
	n := startAnchorNetwork(t, devnet.Options{RegistryCount: 3, GatewayCount: 1, Period: network.MinPeriod, EpochDuration: time.Hour})
	round := n.hideAnchor(4096)
	n.waitForAnchorStatus(n.gateways[0], round, statusAnchored)
}

// withholdCountersignatures cuts the first gateway off from them. A restart of a registry node lets it fetch from that node again.
func (n *fixture) withholdCountersignatures() {
	for _, signer := range n.GetNodes(network.RoleRegistry) {
		signer.Server.Runtime.Mesh.HandleCall(transport.KindFetchCountersignatures, func(context.Context, network.Identity, []byte) ([]byte, error) {
			return nil, errors.New("refused")
		})
	}
	n.gateways[0].Server.Runtime.Mesh.Handle(transport.KindCountersignature, func(network.Identity, []byte) {})
}

// waitForCountersignedRound returns a due round that all of registries have countersigned since the call.
func (n *fixture) waitForCountersignedRound(registries []*devnettest.InProcessNode) (round network.Round) {
	firstRound := n.getUnsignedRound()
	wait.Until(n.t, wait.NewCheck("a countersigned round", func() bool {
		round = n.Genesis.GetDueRound(time.Now())
		return round >= firstRound && !slices.ContainsFunc(registries, func(signer *devnettest.InProcessNode) bool {
			request := connect.NewRequest(&tuvalov1.GetCountersignatureRequest{Round: uint64(round)})
			response, err := tuvalov1connect.NewAnchorServiceClient(http.DefaultClient, signer.URL).GetCountersignature(n.ctx, request)
			return err != nil || response.Msg.GetOffer() == nil
		})
	}))
	return round
}

// hideAnchor returns a round whose countersignatures every registry node has served to a client, and that the gateway
// could not fetch for roundCount rounds. It then restarts the registry nodes, the first one without its countersignatures.
func (n *fixture) hideAnchor(roundCount network.Round) (round network.Round) {
	registries := n.GetNodes(network.RoleRegistry)
	n.withholdCountersignatures()
	round = n.waitForCountersignedRound(registries)
	time.Sleep(time.Until(n.Genesis.GetTriggerTime(round + roundCount)))
	require.Equal(n.t, statusUndecided, n.fetchAnchorStatus(n.gateways[0], round))
	devnettest.StopNodes(registries...)
	require.NoError(n.t, os.RemoveAll(filepath.Join(registries[0].Config.DataDirectory, registry.AnchorSubdirectory)))
	for _, signer := range registries {
		signer.Start()
	}
	return round
}

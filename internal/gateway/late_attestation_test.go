package gateway_test

import (
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestLateAttestationWithholdsNoProofWhileTheRegistryIsDown(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0)
	keyper := n.GetNodes(network.RoleKeyper)[0]
	n.Links.Block(func(from, to string) bool {
		isDestination := func(member *devnettest.InProcessNode) bool { return member.PeerAddress == to }
		return from == keyper.PeerAddress && slices.ContainsFunc(n.gateways, isDestination)
	})
	service := tuvalov1connect.NewProofServiceClient(http.DefaultClient, n.gateways[0].URL)
	request := &tuvalov1.GetProofsRequest{
		FirstRound: uint64(n.getCurrentRound()) + 2, Count: 1, IncludeLaterAttestations: true, OmitBidSets: true,
	}
	expected := requireValue(callUntilAvailable(n, service.GetProofs, request))(t).GetProofs()[0]
	require.Empty(t, expected.GetLaterAttestations())
	// An attestation needs the registry's clocks.
	n.waitForStatus(keyper, "a later release", func(status *tuvalov1.NodeStatus) bool { return status.GetReleasedRound() > request.GetFirstRound()+5 })

	devnettest.StopNodes(n.GetNodes(network.RoleRegistry)...)
	n.Links.Block(func(string, string) bool { return false })
	var actual *tuvalov1.Proof
	wait.Until(t, wait.NewCheck("the late attestation", func() bool {
		actual = requireValue(service.GetProofs(n.ctx, connect.NewRequest(request)))(t).Msg.GetProofs()[0]
		return len(actual.GetLaterAttestations()) > 0
	}))
	actual.LaterAttestations = nil
	require.True(t, proto.Equal(expected, actual))
}

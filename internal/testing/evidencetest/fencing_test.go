package evidencetest

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestOffersOfAnOlderGenerationAreNotCountersigned(t *testing.T) {
	t.Parallel()
	ctx, cluster := devnettest.NewContext(t), devnettest.Start(t, devnet.Options{RegistryCount: 1, GatewayCount: 1})
	connection, _ := connectAfterFirstProof(t, cluster)
	gateway := startLyingGateway(t, cluster.GetNodes(network.RoleGateway)[0])
	errUnanchored := errors.New("the round is unanchored")
	anchorNextSet := func() error {
		set := proof.BidSet{Round: cluster.Genesis.GetDueRound(time.Now().Add(time.Second)), BidCount: 1}
		gateway.offerBidSet(set)
		_, err := connection.GetRelease(ctx, set.Round)
		require.NoError(t, err)
		if fetched, err := connection.FetchAnchor(ctx, set.Round); fetched != nil || err != nil {
			return err
		}
		return errUnanchored
	}
	callRegistry := func(kind transport.Kind, request proto.Message) {
		call := transport.NewCall[peerpb.GenerationResponse](gateway.Mesh, kind, request)
		_, err := call(ctx, cluster.Genesis.Roster.Registries[0].Identity)
		require.NoError(t, err)
	}
	wait.Until(t, anchorNextSet)

	callRegistry(transport.KindGenerationClaim, &peerpb.GenerationRecord{MaxFormat: replication.CurrentFormat, Number: 1, GroupId: 1})
	require.ErrorIs(t, anchorNextSet(), errUnanchored)
	gateway.generationNumber = 1
	require.ErrorIs(t, anchorNextSet(), errUnanchored, "the gateway has not announced the generation")

	callRegistry(transport.KindGeneration, &peerpb.GenerationRequest{ReplicaNumber: 1, ReplicaGroupId: 1})
	wait.Until(t, anchorNextSet)
}

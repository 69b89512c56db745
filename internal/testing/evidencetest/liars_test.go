package evidencetest

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/registry"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness/witnesstest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// lyingGateway offers any bid set to the devnet's registry nodes.
type lyingGateway struct {
	*node.Runtime
	generationNumber uint64
}

// startLyingGateway replaces the process of gateway.
func startLyingGateway(t *testing.T, gateway *devnet.Node) *lyingGateway {
	gateway.Stop()
	setup := func(runtime *node.Runtime) error {
		_, err := registrysync.New(registrysync.NewConfig(runtime))
		return err
	}
	return &lyingGateway{Runtime: devnettest.RequireServer(t, network.RoleGateway, gateway.Config, node.NewEnvironment(), setup).Runtime}
}

func (g *lyingGateway) offerBidSet(set proof.BidSet) {
	offer := anchor.EncodeMessage(proof.SignBidSet(set, g.Keys.Identity, g.Chain.ID, 0))
	for _, member := range g.Chain.Genesis.Roster.Registries {
		g.Mesh.Send(member.Identity, transport.KindPositionedBidSet, witnesstest.PrependFirstPosition(g.generationNumber, offer))
	}
}

func TestLyingGatewayGetsOneSetAnchoredAndNoneAfterTheKey(t *testing.T) {
	t.Parallel()
	ctx, cluster := devnettest.NewContext(t), devnettest.Start(t, devnet.Options{GatewayCount: 1})
	connection, _ := connectAfterFirstProof(t, cluster)
	offerBidSet := startLyingGateway(t, cluster.GetNodes(network.RoleGateway)[0]).offerBidSet
	// anchorNextSet offers two sets for a coming round. Its result also shows that all earlier offers were handled.
	anchorNextSet := func() (first proof.BidSet) {
		wait.Until(t, func() error {
			first = proof.BidSet{Round: cluster.Genesis.GetDueRound(time.Now().Add(time.Second)), BidCount: 1}
			offerBidSet(first)
			offerBidSet(proof.BidSet{Round: first.Round, BidCount: 2})
			fetched, err := connection.FetchAnchor(ctx, first.Round)
			if fetched == nil {
				return errors.Join(err, errors.New("the round is unanchored"))
			}
			require.Equal(t, first, fetched.BidSet)
			return nil
		})
		return first
	}
	requireNoAnchor := func(set proof.BidSet) {
		anchorNextSet()
		fetched, err := connection.FetchAnchor(ctx, set.Round)
		require.NoError(t, err)
		require.Nil(t, fetched)
	}

	// The restarted nodes have forgotten the first set, and get offers of a second one until its key is out.
	second := anchorNextSet()
	second.BidCount++
	for _, member := range cluster.GetNodes(network.RoleRegistry) {
		member.Kill()
		require.NoError(t, os.RemoveAll(filepath.Join(member.Config.DataDirectory, registry.AnchorSubdirectory)))
		require.NoError(t, member.Start())
	}
	unoffered := proof.BidSet{Round: second.Round + 10}
	wait.Until(t, wait.NewCheck("the trigger times", func() bool {
		offerBidSet(second)
		return cluster.Genesis.GetDueRound(time.Now()) >= unoffered.Round
	}))
	_, err := connection.GetRelease(ctx, unoffered.Round)
	require.NoError(t, err)
	offerBidSet(unoffered)
	requireNoAnchor(second)
	requireNoAnchor(unoffered)
}

// The survivor has closed a round without bids, and the lost gateway has had another set of that round anchored.
func TestRecoveryMarksAClosedRoundWhoseAnchorIsOfOtherBids(t *testing.T) {
	t.Parallel()
	const margin = 4 * time.Second
	ctx, cluster := devnettest.NewContext(t), devnettest.Start(t, devnet.Options{GatewayCount: 2, EpochDuration: time.Hour})
	connection, exchange := devnettest.Connect(t, cluster)
	survivor, lost := cluster.GetNodes(network.RoleGateway)[0], cluster.GetNodes(network.RoleGateway)[1]
	wait.Until(t, func() error { return exchange.SetCutoffMargin(ctx, margin) })
	var round network.Round
	wait.Until(t, wait.NewCheck("a close under the new margin", func() bool {
		value, _ := devnettest.FetchMetric(ctx, survivor, "tuvalo_gateway_closed_round")
		round = network.Round(value)
		return round > cluster.Genesis.GetDueRound(time.Now().Add(margin-time.Second))
	}))
	survivor.Stop()
	t.Run("the other set", func(t *testing.T) {
		lost.Kill()
		offerBidSet := startLyingGateway(t, lost).offerBidSet
		wait.Until(t, wait.NewCheck("the trigger time", func() bool {
			offerBidSet(proof.ComputeBidSet(round-1, nil))
			offerBidSet(proof.BidSet{Round: round, BidCount: 1})
			return cluster.Genesis.GetDueRound(time.Now()) >= round
		}))
	})
	anchored, err := connection.FetchAnchor(ctx, round)
	require.NoError(t, err)
	require.NotNil(t, anchored)
	require.EqualValues(t, 1, anchored.BidCount)

	require.NoError(t, os.RemoveAll(lost.Config.DataDirectory))
	require.NoError(t, errors.Join(lost.Start(), survivor.Start()))
	wait.UntilEvery(t, 100*time.Millisecond, func() error {
		return devnettest.RunCommandInProcess(ctx, "", io.Discard, "admin", "recover", "--admin", survivor.AdminURL)
	})
	_, err = exchange.OpenRound(ctx, round)
	require.ErrorIs(t, err, client.ErrIncomplete)
	opened, err := exchange.OpenRound(ctx, round-1)
	require.NoError(t, err)
	require.NotNil(t, opened.Anchor)
}

// An anchor needs all three registry nodes of the round's epoch, one of which is removed.
func TestRemovedRegistryNodeCountersignsItsEpochs(t *testing.T) {
	t.Parallel()
	ctx, cluster := devnettest.NewContext(t), devnettest.Start(t, devnet.Options{GatewayCount: 1})
	connection, _ := connectAfterFirstProof(t, cluster)
	successor, err := cluster.AddNode(network.RoleRegistry, "registry-new", false)
	require.NoError(t, err)
	require.NoError(t, successor.Start())
	removed := []string{cluster.GetNodes(network.RoleRegistry)[0].Name}
	next, err := descriptor.DeriveRoster(connection.GetChain(), removed, []descriptor.Descriptor{successor.Descriptor}, 0)
	require.NoError(t, err)
	for _, keyper := range cluster.GetNodes(network.RoleKeyper)[:cluster.Genesis.Roster.Threshold] {
		keys, err := keystore.Load(keyper.Config.KeyDirectory)
		require.NoError(t, err)
		_, err = connection.ApproveRoster(ctx, keys.Identity, next)
		require.NoError(t, err)
	}
	// The removed node's clock samples from before the change expire meanwhile.
	waitForDueRounds(t, cluster, 20)
	opened := openAnchoredRound(t, cluster)
	require.EqualValues(t, 1, opened.BidSet.RosterVersion)
	require.Len(t, opened.Anchor.Signatures, 3)
}

package formattest

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/founding"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// format3ArchiveName is a devnet with what format 2 lacked: a named market whose gateways were recovered into a
// later generation, the registry's records of that, and the keyper's founding record of the market.
const (
	format3ArchiveName = "format3.tar.gz"
	// format3FixtureName is the only directory whose archives were written in format 3.
	format3FixtureName = "v4"
	marketName         = "closing"
	// marketMargin exceeds the limit of format 2.
	marketMargin = 1500 * time.Millisecond
)

// The first gateway survived, and the second was wiped.
var marketGatewayNames = []string{"closing-gateway-0", "closing-gateway-1"}

// format3Record is the record of format3ArchiveName.
type format3Record struct {
	StoppedAt time.Time      `json:"stopped_at"`
	Calls     []recordedCall `json:"calls"`
	// Opened precedes the recovery.
	Opened recordedRound `json:"opened"`
	// MarkedRound is incomplete, and has one bid from before the recovery and one from after it.
	MarkedRound   network.Round    `json:"marked_round"`
	MarkedRoot    network.Hash     `json:"marked_root"`
	RevokedTrader network.Identity `json:"revoked_trader"`
}

func forEachFormat3Fixture(t *testing.T, check func(*testing.T, *fixture, format3Record)) {
	forEachArchive(t, format3ArchiveName, func(t *testing.T, f *fixture) {
		var recorded format3Record
		readJSON(t, f.join(recordFileName), &recorded)
		check(t, f, recorded)
	})
}

func TestStoresAndEvidenceOfAMarketVerifyOffline(t *testing.T) {
	forEachArchive(t, format3ArchiveName, func(t *testing.T, f *fixture) {
		for _, name := range append([]string{registryName, keyperNames[0]}, marketGatewayNames...) {
			runCommand(t, "", "store", "verify", "--config", f.join("nodes", name, "config.toml"))
		}
		genesis, err := network.LoadGenesis(f.join(devnet.NetworkFileName))
		require.NoError(t, err)
		runCommand(t, "", "round", "audit", f.join(exportFileName), "--receipt", f.join(receiptFileName),
			"--market", network.NewChain(genesis).SelectMarket(marketName).MarketID.String(), "--network", f.join(devnet.NetworkFileName))
	})
}

func TestRecoveredMarketKeepsItsBidsAndMarks(t *testing.T) {
	forEachFormat3Fixture(t, func(t *testing.T, f *fixture, recorded format3Record) {
		// The registry's records would hide a generation that the gateways cannot read.
		require.NoError(t, os.RemoveAll(f.join("nodes", registryName, "data", witness.Subdirectory)))
		env := newEnvironment(recorded.StoppedAt)
		f.startServer(t, env, registryName)
		for _, s := range []*server{f.startServer(t, env, marketGatewayNames[0]), f.startServer(t, env, marketGatewayNames[1])} {
			s.checkCalls(t, recorded.Calls)
			s.checkPlaintexts(t, recorded.Opened)
			require.EqualValues(t, marketMargin.Milliseconds(), s.runtime.GetStatus().GetCutoffMarginMs())

			bids := tuvalov1connect.NewBidServiceClient(s.public.Client(), s.public.URL)
			request := connect.NewRequest(&tuvalov1.GetBidRootRequest{Round: uint64(recorded.MarkedRound)})
			_, err := bids.GetBidRoot(t.Context(), request)
			require.ErrorContains(t, err, "incomplete")
			request.Header().Set(tuvalov1.AcceptIncompleteHeader, "true")
			response, err := bids.GetBidRoot(t.Context(), request)
			require.NoError(t, err)
			require.True(t, response.Msg.GetRoot().GetMayBeIncomplete())
			require.Equal(t, recorded.MarkedRoot[:], response.Msg.GetRoot().GetRoot())

			rejoinCount, _ := devnettest.FindRuntimeMetric(s.runtime, "tuvalo_replication_rejoins_total")
			require.Zero(t, rejoinCount, s.name)
		}
	})
}

// startGatewayMesh runs only the mesh of a gateway of the market, which therefore teaches its peers nothing.
func (f *fixture) startGatewayMesh(t *testing.T, env node.Environment) *transport.Mesh {
	role, config := f.loadNode(t, marketGatewayNames[0])
	return f.startNode(t, env, marketGatewayNames[0], role, config, func(*node.Runtime) error { return nil }).runtime.Mesh
}

// fetchGeneration returns what the registry node holds of the market.
func (f *fixture) fetchGeneration(t *testing.T, recorded format3Record) *peerpb.GenerationResponse {
	env := newEnvironment(recorded.StoppedAt)
	registry := f.startServer(t, env, registryName).runtime.Self
	// An empty claim changes nothing, and is answered with all that the node holds.
	sendClaim := transport.NewCall[peerpb.GenerationResponse](f.startGatewayMesh(t, env), transport.KindGenerationClaim, &peerpb.GenerationRecord{})
	var response *peerpb.GenerationResponse
	wait.Until(t, func() (err error) {
		response, err = sendClaim(devnettest.NewContext(t), registry)
		return err
	})
	return response
}

func TestRegistryNodeKeepsTheGenerationAndTheRevocations(t *testing.T) {
	forEachFormat3Fixture(t, func(t *testing.T, f *fixture, recorded format3Record) {
		response := f.fetchGeneration(t, recorded)
		generation := response.GetRecord()
		require.NotZero(t, generation.GetNumber())
		require.NotZero(t, generation.GetIndex())
		require.Len(t, generation.GetSynced(), len(marketGatewayNames))
		require.NotEmpty(t, generation.GetStarts())
		require.Greater(t, generation.GetClosedRound(), uint64(recorded.Opened.Release.Round))
		revocations := response.GetRevocations()
		if path.Base(t.Name()) == format3FixtureName {
			require.Len(t, revocations, 1)
		} else {
			// Format 4 adds a span of revisions, which has no subject and must include the revocation.
			require.Len(t, revocations, 2)
			require.Empty(t, revocations[1].GetSubject())
			require.Less(t, revocations[1].GetPreviousRevision(), revocations[0].GetRevision())
			require.GreaterOrEqual(t, revocations[1].GetRevision(), revocations[0].GetRevision())
		}
		require.Equal(t, recorded.RevokedTrader[:], revocations[0].GetSubject())
	})
}

func TestKeyperRefusesToFoundTheMarketAgain(t *testing.T) {
	forEachFormat3Fixture(t, func(t *testing.T, f *fixture, recorded format3Record) {
		env := newEnvironment(recorded.StoppedAt)
		keypers, mesh := []network.Identity{f.startServer(t, env, keyperNames[0]).runtime.Self}, f.startGatewayMesh(t, env)
		wait.Until(t, wait.NewCheck("a refusal of the claim", func() bool {
			consentCount, refusalCount := founding.SendClaim(t.Context(), mesh, network.RoleGateway, keypers, 1)
			require.Zero(t, consentCount)
			return refusalCount == 1
		}))
	})
}

// TestGenerateFormat3 writes format3ArchiveName.
func TestGenerateFormat3(t *testing.T) {
	g := newGenerator(t, format3ArchiveName, devnet.Options{
		KeyperCount: 1, RegistryCount: 1, GatewayCount: 2, Markets: []string{marketName},
		Period: 500 * time.Millisecond, EpochDuration: time.Minute,
	})
	g.client, g.exchange = devnettest.ConnectMarket(t, g.cluster, marketName)
	wait.Until(t, func() error { return g.exchange.SetCutoffMargin(g.ctx, marketMargin) })
	recorded := format3Record{RevokedTrader: g.recordTraders()}
	g.openBids("before the recovery")
	recorded.Opened, recorded.MarkedRound = g.Opened[0], g.Opened[0].Release.Round+60
	g.recordMarketEvidence()
	g.submitBids(recorded.MarkedRound, "pending during the recovery")
	g.recoverMarket()
	g.submitBids(recorded.MarkedRound, "after the recovery")
	recorded.MarkedRoot = g.openMarkedRound(recorded.MarkedRound)

	for _, member := range g.cluster.GetNodes() {
		member.Kill()
	}
	for _, gateway := range g.cluster.GetGateways("") {
		require.NoError(t, os.RemoveAll(g.cluster.Join("nodes", gateway.Name)))
	}
	var err error
	recorded.StoppedAt, recorded.Calls = time.Now().UTC(), g.Calls
	g.files[recordFileName], err = json.MarshalIndent(recorded, "", " ")
	require.NoError(t, err)
	g.writeArchive(g.packDirectory(g.cluster.Directory))
}

func (g *generator) recordMarketEvidence() {
	receipt, err := devnettest.SubmitBid(g.ctx, g.client, g.cluster.TraderKey, []byte("exported"))
	require.NoError(g.t, err)
	g.files[receiptFileName], err = json.Marshal(receipt)
	require.NoError(g.t, err)
	g.runClientCommand("", "round", "export", fmt.Sprint(receipt.Round), "--market", marketName,
		"--key", g.cluster.Join(devnet.ExchangeKeyFileName), "-o", g.cluster.Join(exportFileName))
}

func (g *generator) recoverMarket() {
	survivor, wiped := g.getNode(marketGatewayNames[0]), g.getNode(marketGatewayNames[1])
	wiped.Kill()
	require.NoError(g.t, os.RemoveAll(wiped.Config.DataDirectory))
	require.NoError(g.t, wiped.Start())
	wait.Until(g.t, func() error {
		return devnettest.RunCommandInProcess(g.ctx, "", io.Discard, "admin", "recover", "--admin", survivor.AdminURL)
	})
}

// openMarkedRound returns the root that the SDK has verified.
func (g *generator) openMarkedRound(round network.Round) network.Hash {
	connection, err := client.New(g.cluster.Genesis, client.Options{Market: marketName, AcceptIncomplete: true})
	require.NoError(g.t, err)
	defer connection.Close()
	exchange, err := connection.NewExchange(g.cluster.ExchangeKey)
	require.NoError(g.t, err)
	opened, err := exchange.OpenRound(g.ctx, round)
	require.NoError(g.t, err)
	require.True(g.t, opened.Root.MayBeIncomplete)
	require.Len(g.t, opened.Bids, 2)
	return opened.Root.Root
}

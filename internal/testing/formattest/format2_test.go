package formattest

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/keyper"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultnode"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// format2ArchiveName is a devnet with what format 1 lacked: an anchored round and its evidence files, a replaced
// root key, a revoked credential, and a board on which badDealerName cheated absentKeyperName.
const (
	format2ArchiveName = "format2.tar.gz"
	checkFileName      = "check.json"
	exportFileName     = "round.jsonl"
	badDealerName      = "keyper-0"
	absentKeyperName   = "keyper-2"
)

// format2Record is the record of format2ArchiveName.
type format2Record struct {
	StoppedAt    time.Time      `json:"stopped_at"`
	Calls        []recordedCall `json:"calls"`
	ValidToken   string         `json:"valid_token"`
	RevokedToken string         `json:"revoked_token"`
}

func forEachFormat2Fixture(t *testing.T, check func(*testing.T, *fixture, format2Record)) {
	forEachArchive(t, format2ArchiveName, func(t *testing.T, f *fixture) {
		var recorded format2Record
		readJSON(t, f.join(recordFileName), &recorded)
		check(t, f, recorded)
	})
}

func TestEvidenceFilesVerifyOffline(t *testing.T) {
	forEachArchive(t, format2ArchiveName, func(t *testing.T, f *fixture) {
		networkFlag := "--network=" + f.join(devnet.NetworkFileName)
		runCommand(t, "", "verify", f.join(receiptFileName), f.join(checkFileName), f.join(exportFileName),
			"--rosters", f.join(rosterFileName), networkFlag)
		runCommand(t, "", "round", "audit", f.join(exportFileName), "--receipt", f.join(receiptFileName), networkFlag)
	})
}

func TestGatewayKeepsAnchorsRevocationsAndTheNewRootKey(t *testing.T) {
	forEachFormat2Fixture(t, func(t *testing.T, f *fixture, recorded format2Record) {
		s := f.startAlone(t, recorded.StoppedAt, gatewayName)
		s.checkCalls(t, recorded.Calls)
		listTraders := func(token string) error {
			request := connect.NewRequest(&tuvalov1.ListTradersRequest{})
			request.Header().Set("Authorization", "Bearer "+token)
			_, err := tuvalov1connect.NewExchangeServiceClient(s.public.Client(), s.public.URL).ListTraders(t.Context(), request)
			return err
		}
		wait.Until(t, func() error { return listTraders(recorded.ValidToken) })
		require.ErrorContains(t, listTraders(recorded.RevokedToken), "revoked")
		require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(listTraders(s.token)), "a token of the former root key")
	})
}

func TestAbsentKeyperRecoversItsShareFromAStoredCoverageProof(t *testing.T) {
	forEachFormat2Fixture(t, func(t *testing.T, f *fixture, recorded format2Record) {
		env := newEnvironment(recorded.StoppedAt)
		f.startServer(t, env, registryName)
		keyper := f.startServer(t, env, absentKeyperName)
		wait.Until(t, wait.NewCheck("a recovered share", func() bool {
			return devnettest.RequireRuntimeMetric(t, keyper.runtime, "tuvalo_dkg_shares_recovered_total") > 0
		}))
	})
}

// TestGenerateFormat2 writes format2ArchiveName.
func TestGenerateFormat2(t *testing.T) {
	g := newGenerator(t, format2ArchiveName, devnet.Options{
		KeyperCount: 3, Threshold: 2, RegistryCount: 1, GatewayCount: 1, Period: 500 * time.Millisecond, EpochDuration: 10 * time.Second,
	})
	g.getNode(absentKeyperName).Stop()
	g.getNode(badDealerName).Stop()
	var recorded format2Record
	// The subtest bounds the bad dealer's lifetime.
	require.True(t, t.Run("with a bad dealer", func(t *testing.T) {
		defer func(parent *testing.T) { g.t = parent }(g.t)
		g.t = t
		g.startBadDealer()
		progress, err := g.client.GetProgress(g.ctx)
		require.NoError(t, err)
		_, err = g.client.GetRelease(g.ctx, progress.LastScheduledRound+network.Round(g.cluster.Genesis.EpochRounds/2))
		require.NoError(t, err)
		// The bad dealer knows only the genesis roster, so the root key is replaced after its DKG.
		recorded.ValidToken, recorded.RevokedToken = g.issueTokens()
		g.recordEvidence()
		g.files[rosterFileName] = g.runClientCommand("", "committee", "export")
	}))
	for _, member := range g.cluster.GetNodes() {
		member.Stop()
	}
	var err error
	recorded.StoppedAt, recorded.Calls = time.Now().UTC(), g.Calls
	g.files[recordFileName], err = json.MarshalIndent(recorded, "", " ")
	require.NoError(t, err)
	for _, name := range keyperNames[:2] {
		require.NoError(t, os.RemoveAll(g.cluster.Join("nodes", name)))
	}
	g.writeArchive(g.packDirectory(g.cluster.Directory))
}

func (g *generator) startBadDealer() {
	f := &fixture{directory: g.cluster.Directory, chain: g.client.GetChain()}
	role, config := f.loadNode(g.t, badDealerName)
	f.startNode(g.t, node.NewEnvironment(), badDealerName, role, config, func(runtime *node.Runtime) error {
		err := keyper.Setup(runtime)
		if err == nil {
			faultnode.AddBadDealer(runtime, func() bool { return true })
		}
		return err
	})
}

const newRootKeyFileName = "new-exchange.key"

// issueTokens replaces the root key, issues two credentials with the new one and revokes the second.
func (g *generator) issueTokens() (validToken, revokedToken string) {
	rootKey, err := keyfile.Generate(g.cluster.Join(newRootKeyFileName))
	require.NoError(g.t, err)
	_, err = g.client.RotateRootKey(g.ctx, g.cluster.ExchangeKey, network.GetIdentity(rootKey))
	require.NoError(g.t, err)
	issueToken := func(name string, isRevoked bool) string {
		issued, err := client.IssueCredential(g.cluster.Genesis, rootKey, name, 24*time.Hour, client.ScopeManageTraders)
		require.NoError(g.t, err)
		exchange, err := g.client.NewExchangeWithCredential(issued)
		require.NoError(g.t, err)
		token, err := exchange.IssueToken(time.Hour)
		require.NoError(g.t, err)
		if isRevoked {
			grant, err := issued.ReadGrant()
			require.NoError(g.t, err)
			wait.Until(g.t, func() error { return exchange.RevokeCredential(g.ctx, grant.ID) })
		}
		return token
	}
	return issueToken("valid", false), issueToken("second", true)
}

// recordEvidence saves the evidence files of an anchored round, and records its proof.
func (g *generator) recordEvidence() {
	receiptJSON := g.runClientCommand("anchored", "bid", "submit", "--key", g.cluster.Join(devnet.TraderKeyFileName), "--round", "+6", "--json")
	require.NoError(g.t, os.WriteFile(g.cluster.Join(receiptFileName), receiptJSON, 0o600))
	var receipt proof.Receipt
	require.NoError(g.t, json.Unmarshal(receiptJSON, &receipt))
	g.files[checkFileName] = g.runClientCommand("", "bid", "check", g.cluster.Join(receiptFileName), "--json")
	verified, err := g.client.GetProof(g.ctx, receipt.Round)
	require.NoError(g.t, err)
	require.NotNil(g.t, verified.Proof.Anchor, "the round is unanchored; generate the fixture on an idle machine")
	g.addCall(gatewayRole, tuvalov1connect.ProofServiceGetProofsProcedure,
		&tuvalov1.GetProofsRequest{FirstRound: uint64(receipt.Round), Count: 1},
		&tuvalov1.GetProofsResponse{Proofs: []*tuvalov1.Proof{convert.EncodeProof(verified.Proof)}})
	g.runClientCommand("", "round", "export", fmt.Sprint(receipt.Round),
		"--key", g.cluster.Join(newRootKeyFileName), "-o", g.cluster.Join(exportFileName))
}

package formattest

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

var outputDirectory = flag.String("output-directory", "", "write new fixtures to this directory")

var (
	releaseRoles = []network.Role{network.RoleKeyper, network.RoleGateway}
	gatewayRole  = []network.Role{network.RoleGateway}
)

// generator drives a real devnet. It records only values that the SDK has verified, or that it sent itself.
type generator struct {
	record
	t        *testing.T
	ctx      context.Context
	cluster  *devnet.Cluster
	client   *client.Client
	exchange *client.Exchange
	// files are added to the archive.
	files      map[string][]byte
	outputPath string
}

func newGenerator(t *testing.T, name string, options devnet.Options) *generator {
	if *outputDirectory == "" {
		t.Skip("needs -output-directory")
	}
	require.NoError(t, os.MkdirAll(*outputDirectory, 0o755))
	g := &generator{t: t, ctx: devnettest.NewContext(t), files: map[string][]byte{}, outputPath: filepath.Join(*outputDirectory, name)}
	if _, err := os.Stat(g.outputPath); err == nil {
		t.Fatalf("%s exists, and a fixture is never rewritten", g.outputPath)
	}
	g.cluster = devnettest.Start(t, options)
	g.client, g.exchange = devnettest.Connect(t, g.cluster)
	return g
}

// TestGenerate writes a fixture. See "Format fixtures" in docs/design/testing.md.
func TestGenerate(t *testing.T) {
	g := newGenerator(t, archiveName, devnet.Options{
		KeyperCount: 3, Threshold: 3, RegistryCount: 1, GatewayCount: 1, Period: 100 * time.Millisecond, EpochDuration: 10 * time.Second,
		Configure: func(_ string, role network.Role, config *node.Config) {
			if role == network.RoleGateway {
				config.Gateway.BidRetention.Duration = time.Second
			}
		},
	})

	expiredRound := g.expireBid()
	g.changeRoster()
	g.openBids("first epoch", string(bytes.Repeat([]byte{0, 0xff}, 600)))
	entry, err := g.client.GetScheduleEntry(g.ctx, expiredRound)
	require.NoError(t, err)
	_, err = g.client.GetRelease(g.ctx, entry.Assignment.LastRound+10)
	require.NoError(t, err)
	g.openBids("second epoch")
	g.recordProposal()

	// A clean stop flushes the state databases. What follows is only in the Raft logs.
	g.restartNode(registryName)
	g.restartNode(gatewayName)
	g.recordTraders()
	g.openBids("after the flush")
	g.recordHistory()
	pendingEntry, err := g.client.GetScheduleEntry(g.ctx, g.Pending.Release.Round)
	require.NoError(t, err)
	g.killNetwork()
	g.deleteKeyShares(pendingEntry.Assignment.Epoch)

	// The network goes on from the archived state, which gives the releases that a later version must match.
	snapshot := g.packDirectory(g.cluster.Directory)
	require.NoError(t, g.cluster.StartNodes(g.ctx))
	for _, release := range []*network.Release{&g.NearRelease, &g.Pending.Release} {
		*release, err = g.client.GetRelease(g.ctx, release.Round)
		require.NoError(t, err)
	}
	g.recordStores(extractFixture(t, snapshot))
	g.files[recordFileName], err = json.MarshalIndent(g.record, "", " ")
	require.NoError(t, err)
	g.writeArchive(snapshot)
}

// writeArchive stores snapshot with g.files, and without the manifest and the nodes' logs.
func (g *generator) writeArchive(snapshot []byte) {
	t, output := g.t, extractFixture(g.t, snapshot)
	for name, data := range g.files {
		require.NoError(t, os.WriteFile(output.join(name), data, 0o600))
	}
	require.NoError(t, os.Remove(output.join(devnet.ManifestFileName)))
	for _, node := range g.cluster.GetNodes() {
		require.NoError(t, os.RemoveAll(output.join("nodes", node.Name, "node.log")))
	}
	require.NoError(t, os.WriteFile(g.outputPath, g.packDirectory(output.directory), 0o644))
}

func (g *generator) addCall(roles []network.Role, procedure string, request, response proto.Message) {
	encodedRequest, err := protojson.Marshal(request)
	require.NoError(g.t, err)
	encodedResponse, err := protojson.Marshal(response)
	require.NoError(g.t, err)
	g.Calls = append(g.Calls, recordedCall{roles, procedure, encodedRequest, encodedResponse})
}

func (g *generator) getNode(name string) *devnet.Node {
	nodes := g.cluster.GetNodes()
	return nodes[slices.IndexFunc(nodes, func(node *devnet.Node) bool { return node.Name == name })]
}

func (g *generator) restartNode(name string) {
	g.getNode(name).Stop()
	require.NoError(g.t, g.getNode(name).Start())
}

func (g *generator) runClientCommand(input string, arguments ...string) []byte {
	return runCommand(g.t, input, append(arguments, "--network", g.cluster.Join(devnet.NetworkFileName))...)
}

// expireBid saves a receipt, waits until its bid is deleted, and then lengthens the retention.
func (g *generator) expireBid() network.Round {
	g.files[receiptFileName] = g.runClientCommand("expired", "bid", "submit", "--key", g.cluster.Join(devnet.TraderKeyFileName), "--round", "+15", "--json")
	var receipt proof.Receipt
	require.NoError(g.t, json.Unmarshal(g.files[receiptFileName], &receipt))
	wait.Until(g.t, func() error {
		if lookup, err := g.client.LookupBid(g.ctx, g.cluster.TraderKey, receipt.BidID); err != nil || lookup.ExpiredRound < receipt.Round {
			return fmt.Errorf("round %d has not expired: %v", receipt.Round, err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
	path := g.cluster.Join("nodes", gatewayName, "config.toml")
	text, err := os.ReadFile(path)
	require.NoError(g.t, err)
	require.NoError(g.t, os.WriteFile(path, bytes.Replace(text, []byte("'1s'"), []byte("'24h'"), 1), 0o644))
	g.restartNode(gatewayName)
	root := proof.NewBidTree([]network.Hash{receipt.BidHash}).ComputeRoot(receipt.Round)
	g.addRootCall(root)
	return receipt.Round
}

func (g *generator) addRootCall(root proof.BidRoot) {
	g.addCall(gatewayRole, tuvalov1connect.BidServiceGetBidRootProcedure, &tuvalov1.GetBidRootRequest{Round: uint64(root.Round)},
		&tuvalov1.GetBidRootResponse{Root: &tuvalov1.BidRoot{Round: uint64(root.Round), BidCount: root.BidCount, Root: root.Root[:]}})
}

func (g *generator) newRoster() *network.Roster {
	current := g.client.GetChain().GetLatestRoster()
	next := *current
	next.Version, next.Previous = current.Version+1, current.ComputeHash()
	return &next
}

// changeRoster renames the gateway, which needs only the exchange's approval.
func (g *generator) changeRoster() {
	next := g.newRoster()
	next.Gateways = slices.Clone(next.Gateways)
	next.Gateways[0].Name = "renamed-gateway"
	g.approveRoster(g.cluster.ExchangeKey, next)
}

// approveRoster commits next, the first change, with the one approval of key.
func (g *generator) approveRoster(key ed25519.PrivateKey, next *network.Roster) {
	proposal, err := g.client.ApproveRoster(g.ctx, key, next)
	require.NoError(g.t, err)
	g.addCall(network.Roles[:], tuvalov1connect.ScheduleServiceGetRosterChangesProcedure, &tuvalov1.GetRosterChangesRequest{},
		&tuvalov1.GetRosterChangesResponse{Changes: []*tuvalov1.RosterChange{convert.EncodeRosterChange(proposal.RosterChange)}})
	g.files[rosterFileName] = g.runClientCommand("", "committee", "export")
}

// recordProposal leaves a roster with one of three approvals.
func (g *generator) recordProposal() {
	keys, err := keystore.Load(g.getNode(keyperNames[0]).Config.KeyDirectory)
	require.NoError(g.t, err)
	next := g.newRoster()
	next.Threshold = 2
	proposal, err := g.client.ApproveRoster(g.ctx, keys.Identity, next)
	require.NoError(g.t, err)
	g.addCall([]network.Role{network.RoleRegistry}, tuvalov1connect.RosterServiceListRosterProposalsProcedure, &tuvalov1.ListRosterProposalsRequest{},
		&tuvalov1.ListRosterProposalsResponse{RosterVersion: 1, Proposals: []*tuvalov1.RosterProposal{{Change: convert.EncodeRosterChange(proposal.RosterChange)}}})
}

// recordTraders enrolls two traders, and returns the one that it then revokes.
func (g *generator) recordTraders() network.Identity {
	var identities [2]network.Identity
	for index := range identities {
		identities[index] = network.GetIdentity(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(index)}, ed25519.SeedSize)))
	}
	require.NoError(g.t, g.exchange.EnrollTraders(g.ctx, client.Trader{Identity: identities[0], BidsPerSecond: 7}, client.Trader{Identity: identities[1]}))
	require.NoError(g.t, g.exchange.RevokeTraders(g.ctx, identities[1]))
	traders, err := g.exchange.ListTraders(g.ctx)
	require.NoError(g.t, err)
	g.addCall(gatewayRole, tuvalov1connect.ExchangeServiceListTradersProcedure, &tuvalov1.ListTradersRequest{},
		&tuvalov1.ListTradersResponse{Traders: convert.Map(traders, func(trader client.Trader) *tuvalov1.Trader {
			return &tuvalov1.Trader{Identity: trader.Identity[:], BidsPerSecond: trader.BidsPerSecond}
		})})
	return identities[1]
}

// submitBids stores the payloads in round, in order, and records their receipts.
func (g *generator) submitBids(round network.Round, payloads ...string) recordedRound {
	result := recordedRound{Release: network.Release{Round: round}}
	for _, payload := range payloads {
		sealed, err := g.client.Seal(g.ctx, g.cluster.TraderKey, round, []byte(payload))
		require.NoError(g.t, err)
		receipt, err := g.client.Submit(g.ctx, sealed)
		require.NoError(g.t, err)
		signature := network.Sign(g.cluster.TraderKey, bid.ComputeLookupDigest(g.client.GetChain().MarketID, receipt.Trader, receipt.BidID))
		expected := convert.EncodeReceipt(*receipt)
		if len(g.cluster.Genesis.Roster.Gateways) > 1 {
			expected.Gateway, expected.Signature = nil, nil // Each gateway signs its own receipts.
		}
		g.addCall(gatewayRole, tuvalov1connect.BidServiceLookupBidProcedure,
			&tuvalov1.LookupBidRequest{Trader: receipt.Trader[:], BidId: receipt.BidID[:], Signature: signature[:]},
			&tuvalov1.LookupBidResponse{Receipt: expected})
		result.Payloads = append(result.Payloads, []byte(payload))
	}
	return result
}

func (g *generator) openBids(payloads ...string) {
	round, err := g.client.FindRoundAfter(g.ctx, 15)
	require.NoError(g.t, err)
	result := g.submitBids(round, payloads...)
	opened, err := g.exchange.OpenRound(g.ctx, round)
	require.NoError(g.t, err)
	result.Release = opened.Release
	g.Opened = append(g.Opened, result)
	g.addRootCall(opened.Root)
}

// recordHistory records the schedule, and the releases and proofs up to the last opened round. It submits the pending bid.
func (g *generator) recordHistory() {
	progress, err := g.client.GetProgress(g.ctx)
	require.NoError(g.t, err)
	g.Pending = g.submitBids(progress.LastScheduledRound, "pending")
	for round := progress.FirstScheduledRound; round <= progress.LastScheduledRound; {
		entry, err := g.client.GetScheduleEntry(g.ctx, round)
		require.NoError(g.t, err)
		g.addCall(network.Roles[:], tuvalov1connect.ScheduleServiceGetAssignmentProcedure, &tuvalov1.GetAssignmentRequest{Round: uint64(round)},
			&tuvalov1.GetAssignmentResponse{Assignment: convert.EncodeAssignment(entry.Assignment), Epoch: convert.EncodeEpoch(entry.Epoch.EndorsedEpoch)})
		round = entry.Assignment.LastRound + 1
	}
	last := g.Opened[len(g.Opened)-1].Release.Round
	for round := progress.FirstScheduledRound; round <= last; round++ {
		verified, err := g.client.GetProof(g.ctx, round)
		require.NoError(g.t, err)
		g.addCall(releaseRoles, tuvalov1connect.RoundServiceGetRoundProcedure, &tuvalov1.GetRoundRequest{Selector: &tuvalov1.GetRoundRequest_Round{Round: uint64(round)}},
			&tuvalov1.GetRoundResponse{Release: convert.EncodeRelease(verified.Proof.Release)})
		g.addCall(gatewayRole, tuvalov1connect.ProofServiceGetProofsProcedure, &tuvalov1.GetProofsRequest{FirstRound: uint64(round), Count: 1},
			&tuvalov1.GetProofsResponse{Proofs: []*tuvalov1.Proof{convert.EncodeProof(verified.Proof)}})
	}
	g.files[proofFileName] = g.runClientCommand("", "proof", "export", fmt.Sprint(progress.FirstScheduledRound), fmt.Sprint(last))
}

// killNetwork leaves two seconds of rounds unfinished, so that their shares are logged, and kills every node.
func (g *generator) killNetwork() {
	g.getNode(keyperNames[2]).Kill()
	wait.Until(g.t, func() error {
		reports := g.client.GetStatus(g.ctx)
		status := reports[slices.IndexFunc(reports, func(report client.NodeReport) bool { return report.Member.Name == keyperNames[0] })].Status
		if status.GetTriggeredRound() < status.GetReleasedRound()+20 {
			return fmt.Errorf("too few rounds are unfinished: %v", status)
		}
		g.NearRelease.Round = network.Round(status.GetReleasedRound() + 3)
		return nil
	})
	for _, node := range g.cluster.GetNodes() {
		node.Kill()
	}
	g.StoppedAt = time.Now().UTC()
}

// deleteKeyShares makes the keypers compute the key shares of epoch from their stored secret shares.
func (g *generator) deleteKeyShares(epoch network.Epoch) {
	paths, err := filepath.Glob(g.cluster.Join("nodes", "*", "data", "key-shares", fmt.Sprintf("*-%d-*.log", epoch)))
	require.NoError(g.t, err)
	for _, path := range paths {
		require.NoError(g.t, os.Remove(path))
	}
}

// recordStores records what no call shows.
func (g *generator) recordStores(f *fixture) {
	g.ShareLogs, g.AppliedIndexes = map[string][]string{}, map[string]float64{}
	for _, name := range keyperNames[:2] {
		if g.ShareLogs[name] = f.readShareLog(g.t, name); len(g.ShareLogs[name]) == 0 {
			g.t.Fatalf("the share log of %s is empty", name)
		}
	}
	for _, name := range []string{registryName, gatewayName} {
		if g.AppliedIndexes[name] = f.startServer(g.t, newEnvironment(g.StoppedAt), name).initialAppliedIndex; g.AppliedIndexes[name] == 0 {
			g.t.Fatalf("the state database of %s is empty", name)
		}
	}
}

func (g *generator) packDirectory(directory string) []byte {
	var archive bytes.Buffer
	compressor := gzip.NewWriter(&archive)
	writer := tar.NewWriter(compressor)
	require.NoError(g.t, writer.AddFS(os.DirFS(directory)))
	require.NoError(g.t, writer.Close())
	require.NoError(g.t, compressor.Close())
	return archive.Bytes()
}

package operationstest_test

import (
	"context"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

var testsKnownBugs = flag.Bool("known-bugs", false, "run the expected failures that wait for a timeout")

// stallTimeout ends a command that an open bug blocks without limit. A slow machine cannot hide such a bug.
const stallTimeout = 15 * time.Second

func selectKnownBug(t *testing.T) {
	if !*testsKnownBugs {
		t.Skip("needs -known-bugs; run make test-known-bugs")
	}
	t.Parallel()
}

// startDevnet is foundNetwork with epochs of an hour, so that the schedule outlasts an outage of the keypers.
func startDevnet(t *testing.T, registryCount, gatewayCount int) (*deployment, map[network.Role][]*operatedNode) {
	cluster := devnettest.Start(t, devnet.Options{KeyperCount: 4, RegistryCount: registryCount, GatewayCount: gatewayCount, Period: 250 * time.Millisecond})
	nodes := map[network.Role][]*operatedNode{}
	for _, member := range cluster.GetNodes() {
		nodes[member.Role] = append(nodes[member.Role], &operatedNode{member, filepath.Dir(member.Config.DataDirectory)})
	}
	return &deployment{TB: t, ctx: devnettest.NewContext(t), directory: cluster.Directory, supervisor: cluster}, nodes
}

func stopNodes(nodes ...*operatedNode) {
	for _, member := range nodes {
		member.Stop()
	}
}

// tryStalledCommand kills the command after stallTimeout.
func (d *deployment) tryStalledCommand(input, format string, values ...any) error {
	bounded := *d
	var cancel context.CancelFunc
	bounded.ctx, cancel = context.WithTimeout(d.ctx, stallTimeout)
	defer cancel()
	_, err := bounded.tryCommand(input, fmt.Sprintf(format, values...)+" --network network.json")
	return err
}

func expectError(t *testing.T, description string, err error) {
	t.Helper()
	knownbug.ExpectFailure(t, description, func(t require.TestingT) { require.NoError(t, err) })
}

// createNearAuction creates an auction that opens in 14 s. On a slow machine its change deadline can pass before the creation.
func (d *deployment) createNearAuction(name string) proof.Auction {
	var output []byte
	wait.Until(d, func() (err error) {
		output, err = d.tryCommand("", fmt.Sprintf("auction create %s --close +56 --key exchange.key --json %s", name, networkFlags))
		return err
	})
	return decodeLines[proof.Auction](d, output)[0]
}

// Two of four keypers are the minimum for receipts.
func TestKnownBugAuctionTakesBidsInAKeyperOutageAfterARollingRestartOfTheRegistry(t *testing.T) {
	selectKnownBug(t)
	d, nodes := startDevnet(t, 3, 1)
	keypers := nodes[network.RoleKeyper]
	d.changeAuction("create tender --close +100000")
	const submit = "bid submit --auction tender --key trader.key"
	d.runCommand("%s %s", submit, networkFlags)
	stopNodes(keypers[:2]...)
	for _, registry := range nodes[network.RoleRegistry][:2] {
		registry.Stop()
		d.startNodes(registry)
		d.submitBid("a round's bid")
	}

	expectError(t, "a restarted registry node needs a threshold of the keypers for an auction's bid", d.tryStalledCommand("", submit))
	d.startNodes(keypers[0])
	d.runCommand("%s %s", submit, networkFlags)
}

func TestKnownBugReleasedRoundOpensInAKeyperOutageAfterRestartsOfBothGroups(t *testing.T) {
	selectKnownBug(t)
	d, nodes := startDevnet(t, 3, 1)
	keypers := nodes[network.RoleKeyper]
	round := d.submitBid("released")
	d.requireBid(round, "released", "")
	stopNodes(keypers[:2]...)
	restarted := slices.Concat(nodes[network.RoleRegistry][:2], nodes[network.RoleGateway])
	stopNodes(restarted...)
	d.startNodes(restarted...)

	expectError(t, "a restarted gateway needs a threshold of the keypers once a registry majority has restarted",
		d.tryStalledCommand("", "round open %d --key exchange.key", round))
	d.startNodes(keypers[0])
	d.requireBid(round, "released", "")
}

func TestKnownBugArchiverRunsWithTheKeyperMinimumLifted(t *testing.T) {
	selectKnownBug(t)
	d, nodes := startDevnet(t, 1, 1)
	keypers, registries := nodes[network.RoleKeyper], nodes[network.RoleRegistry]
	round := d.submitBid("released")
	d.runCommand("round export %d --output before.jsonl --key exchange.key %s", round, networkFlags)
	stopNodes(slices.Concat(keypers[:3], registries)...)
	d.startNodes(registries...)
	devnettest.SetKeyperMinimum(t, d.supervisor, "lift")
	d.runCommand("round export %d --output after.jsonl --key exchange.key %s", round, networkFlags)

	archive := fmt.Sprintf("archive run --store file://%s --from %d --count 1 --key exchange.key", d.join("archive"), round)
	expectError(t, "the archiver needs a threshold of the keypers to list the auctions", d.tryStalledCommand("", "%s", archive))
	d.startNodes(keypers[:3]...)
	d.runCommand("%s --network network.json", archive)
}

// Only the removed keyper had a share of the earlier auction's key, so its release cannot be computed again.
func TestKnownBugAuctionOpensAfterTheReleaseOfAnEarlierOneIsLost(t *testing.T) {
	selectKnownBug(t)
	d := newDeployment(t)
	nodes := d.foundNetwork(singleNodes)
	removed, gateway := nodes[network.RoleKeyper], nodes[network.RoleGateway][0]
	d.createNearAuction("earlier")
	d.runCommand("auction open earlier --key exchange.key %s", networkFlags)
	added := d.createNode(network.RoleKeyper, "acme", "")
	d.startNodes(added)
	d.changeRoster(formatReplacement(removed, []*operatedNode{added}), listKeyDirectories(removed...)...)
	d.waitForReadiness("the node is retired", removed...)
	stopNodes(removed...)
	d.wipeNodes(added, gateway)
	// The restart drops any release that the registry has relayed.
	stopNodes(nodes[network.RoleRegistry]...)
	d.startNodes(nodes[network.RoleRegistry][0], added, gateway)
	d.waitForStatus(`needs_recovery .* the gateway group was founded before`)
	wait.Until(t, func() error {
		_, err := d.tryCommand("", "admin recover --admin "+gateway.AdminURL)
		return err
	})

	d.runCommand("round get %d %s", d.createNearAuction("later").OpeningRound, networkFlags)
	expectError(t, "the keypers wait for good for the earlier auction's release",
		d.tryStalledCommand("", "auction open later --accept-incomplete --key exchange.key"))
}

func TestKnownBugRemovedKeyperSignsTheAuctionKeyThatItHasMissed(t *testing.T) {
	selectKnownBug(t)
	d := newDeployment(t)
	nodes := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 4, network.RoleGateway: 1})
	removed, remaining, gateway := nodes[network.RoleKeyper][:1], nodes[network.RoleKeyper][1:], nodes[network.RoleGateway][0]
	d.changeAuction("create first --close +100000")
	d.waitForReadiness("ok", removed...)
	stopNodes(removed...)
	d.createNearAuction("missed")
	d.runCommand("auction open missed --key exchange.key %s", networkFlags)
	added := d.createNode(network.RoleKeyper, "acme", "")
	d.startNodes(added)
	d.changeRoster(formatReplacement(removed, []*operatedNode{added}), listKeyDirectories(remaining...)...)
	wait.Until(t, wait.NewCheck("the takeover", func() bool { return d.fetchTakeoverStatus().InEffect }))
	newEpoch := d.fetchGauge(nodes[network.RoleRegistry][0], "tuvalo_dkg_epoch")
	for _, member := range slices.Concat(nodes[network.RoleRegistry], remaining, []*operatedNode{gateway, added}) {
		wait.Until(t, wait.NewCheck("the erasure of every old epoch", func() bool { return d.fetchGauge(member, "tuvalo_erased_epoch") >= newEpoch }))
	}
	// Five seconds are longer than the disconnection that follows an erasure.
	d.runCommand("round get +20 %s", networkFlags)
	d.startNodes(removed...)
	d.waitForReadiness("the node is retired", removed...)

	httpClient := node.NewPublicClient(node.NewEnvironment().Dial)
	defer httpClient.CloseIdleConnections()
	response, err := tuvalov1connect.NewAuctionProofServiceClient(httpClient, "https://"+gateway.Config.PublicListen).GetAuctionProof(
		d.ctx, connect.NewRequest(&tuvalov1.GetAuctionProofRequest{LockNumber: 1}))
	require.NoError(t, err)
	require.Len(t, response.Msg.GetProof().GetAttestations(), len(remaining))
	knownbug.ExpectFailure(t, "a removed keyper hands over only its attestations of rounds", func(t require.TestingT) {
		require.NotEmpty(t, response.Msg.GetProof().GetLaterAttestations())
	})
}

// The only auction has been cancelled. The old keyper's copy of the auction log stalls, so that the takeover precedes the handover.
func TestKnownBugAuctionsContinueAfterTheOldCommitteeIsLostDuringAHandover(t *testing.T) {
	selectKnownBug(t)
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: 250 * time.Millisecond, EpochDuration: 2 * time.Second})
	d := &deployment{TB: t, ctx: ctx, directory: cluster.Directory}
	removed, disk := cluster.GetNodes(network.RoleKeyper)[0], faultfs.NewCrashFS(1)
	removed.Environment.FS = disk
	cluster.StartNodes()
	d.changeAuction("create earlier --close +100000 --cancellable")
	d.changeAuction("cancel earlier")
	stall, endStall := context.WithCancel(ctx)
	defer endStall()
	disk.SetHook(func(operation errorfs.Op) error {
		if faultfs.IsSync(operation) && filepath.Base(filepath.Dir(operation.Path)) == auctionlog.Subdirectory {
			<-stall.Done()
		}
		return nil
	})
	added := cluster.AddNode(network.RoleKeyper)
	added.Start()
	d.changeRoster(fmt.Sprintf("--remove %s --add %s", removed.Name, added.DescriptorFile), removed.Config.KeyDirectory)
	wait.Until(t, wait.NewCheck("the takeover", func() bool { return d.fetchTakeoverStatus().InEffect }))
	cluster.Links.Block(func(from, _ string) bool { return from == removed.PeerAddress })
	endStall()
	d.runCommand("round get +2 %s", networkFlags)

	const create = "auction create %s --close +100000 --key exchange.key"
	expectError(t, "only the old committee can continue the auction log", d.tryStalledCommand("", create, "later"))
	cluster.Links.Block(func(string, string) bool { return false })
	wait.Until(t, func() error { return d.tryStalledCommand("", create, "last") })
}

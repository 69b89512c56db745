package operationstest_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (d *deployment) requireKeyLost(command string) {
	d.Helper()
	_, err := d.tryCommand("", command+" "+networkFlags)
	require.ErrorContains(d, err, "auction key lost")
}

// handoverRecordCount counts the first sharing, the creation and the lock of one auction, and the new committee's sharing.
const handoverRecordCount = 4

// loseEarlierRelease returns once the auction "later" is due. Only the removed keyper had a share of the earlier auction's key,
// so its release cannot be computed again. The release is lost once the auction log has recordCount records.
func (d *deployment) loseEarlierRelease(nodes map[network.Role][]*operatedNode, recordCount int, recoveryFlags string) {
	removed, gateway := nodes[network.RoleKeyper], nodes[network.RoleGateway][0]
	d.createNearAuction("earlier")
	d.runCommand("auction open earlier --key exchange.key %s", networkFlags)
	added := d.createNode(network.RoleKeyper, "acme", "")
	d.startNodes(added)
	d.changeRoster(formatReplacement(removed, []*operatedNode{added}), listKeyDirectories(removed...)...)
	d.waitForReadiness("the node is retired", removed...)
	wait.Until(d, wait.NewCheck("the auction log's records", func() bool {
		return d.fetchGauge(nodes[network.RoleRegistry][0], "tuvalo_auction_log_index") >= recordCount
	}))
	stopNodes(removed...)
	// The restart drops any release that the registry has relayed.
	stopNodes(nodes[network.RoleRegistry]...)
	d.startNodes(nodes[network.RoleRegistry]...)
	d.runCommand("round get %d %s", d.submitBid("after the restart"), networkFlags)
	d.wipeNodes(added, gateway)
	d.startNodes(added, gateway)
	d.waitForStatus(`needs_recovery .* the gateway group was founded before`)
	wait.Until(d, func() error {
		_, err := d.tryCommand("", "admin recover --admin "+gateway.AdminURL+" "+recoveryFlags)
		return err
	})

	d.runCommand("round get %d %s", d.createNearAuction("later").OpeningRound, networkFlags)
}

func TestAuctionKeyIsReleasedAfterTheReleaseOfAnEarlierOneIsLost(t *testing.T) {
	selectKnownBug(t)
	d := newDeployment(t)
	d.loseEarlierRelease(d.foundNetwork(singleNodes), handoverRecordCount+1, "") // The further record is the erasure.
	d.runCommand("auction open later --accept-incomplete --key exchange.key %s", networkFlags)
	d.requireKeyLost("auction open earlier --accept-incomplete --key exchange.key")
	d.requireKeyLost("auction get earlier")
}

// The leader cannot tell whether the absent node is upgraded, so it records no erasure.
func TestKnownBugLostReleaseBeforeTheFirstErasureStopsLaterAuctions(t *testing.T) {
	selectKnownBug(t)
	d := newDeployment(t)
	nodes := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 3, network.RoleKeyper: 1, network.RoleGateway: 1})
	stopNodes(nodes[network.RoleRegistry]...)
	nodes[network.RoleRegistry] = nodes[network.RoleRegistry][:2]
	d.startNodes(nodes[network.RoleRegistry]...)
	d.loseEarlierRelease(nodes, handoverRecordCount, "--ignore-unreachable")
	// Any other error repeats the command, because a slow machine can kill it before its warning.
	var openErr error
	wait.Until(t, func() error {
		openErr = d.tryStalledCommand("", "auction open later --accept-incomplete --key exchange.key")
		if message := fmt.Sprint(openErr); strings.HasPrefix(message, "signal: killed") && strings.Contains(message, `waiting_for="the keypers' signature" auction=later`) {
			return nil
		}
		return openErr
	})
	expectError(t, "a release that is lost before the auction log's first erasure stops later auctions", openErr)
}

func TestRemovedKeyperSignsTheAuctionKeyThatItHasMissed(t *testing.T) {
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

	httpClient := d.newPublicClient()
	defer httpClient.CloseIdleConnections()
	response, err := tuvalov1connect.NewAuctionProofServiceClient(httpClient, "https://"+gateway.Config.PublicListen).GetAuctionProof(
		d.ctx, connect.NewRequest(&tuvalov1.GetAuctionProofRequest{LockNumber: 1}))
	require.NoError(t, err)
	require.Len(t, response.Msg.GetProof().GetAttestations(), len(remaining))
	require.Len(t, response.Msg.GetProof().GetLaterAttestations(), 1)
}

// stalledHandover is a network whose only keyper has been replaced. The old keyper's copy of the auction log stalls, so the handover cannot finish.
type stalledHandover struct {
	*deployment
	cluster        *devnettest.InProcessCluster
	removed, added *devnettest.InProcessNode
	endStall       func()
}

// startStalledHandover returns after the takeover of the rounds. The auction "pending" has the old keyper's key.
// With blocksRegisters the two keypers never connect, so the new one cannot copy the registers either.
func startStalledHandover(t *testing.T, epochDuration time.Duration, blocksRegisters bool) *stalledHandover {
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: 250 * time.Millisecond, EpochDuration: epochDuration})
	h := &stalledHandover{deployment: &deployment{TB: t, ctx: ctx, directory: cluster.Directory}, cluster: cluster, removed: cluster.GetNodes(network.RoleKeyper)[0]}
	disk := faultfs.NewCrashFS(1)
	h.removed.Environment.FS = disk
	cluster.StartNodes()
	h.runCommand("trader enroll %s --key exchange.key %s", network.GetIdentity(cluster.TraderKey), networkFlags)
	h.changeAuction("create pending --close +100000 --cancellable")
	stall, endStall := context.WithCancel(ctx)
	t.Cleanup(endStall)
	disk.SetHook(func(operation errorfs.Op) error {
		if faultfs.IsSync(operation) && filepath.Base(filepath.Dir(operation.Path)) == auctionlog.Subdirectory {
			<-stall.Done()
		}
		return nil
	})
	h.added, h.endStall = cluster.AddNode(network.RoleKeyper), endStall
	keypers := []string{h.added.PeerAddress, h.removed.PeerAddress}
	cluster.Links.Block(func(from, to string) bool {
		return blocksRegisters && slices.Contains(keypers, from) && slices.Contains(keypers, to)
	})
	h.added.Start()
	h.changeRoster(fmt.Sprintf("--remove %s --add %s", h.removed.Name, h.added.DescriptorFile), h.removed.Config.KeyDirectory)
	wait.Until(t, wait.NewCheck("the takeover", func() bool { return h.fetchTakeoverStatus().InEffect }))
	return h
}

func (h *stalledHandover) readGauge(member *devnettest.InProcessNode, name string) float64 {
	return devnettest.RequireRuntimeMetric(h, member.Server.Runtime, name)
}

// hasCopiedRegisters looks for the local value that the new keyper stores after the copy.
func (h *stalledHandover) hasCopiedRegisters() bool {
	paths, err := filepath.Glob(filepath.Join(h.added.Config.DataDirectory, quorum.Subdirectory, "*"))
	require.NoError(h, err)
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path) // The keyper may have replaced the file.
		return bytes.Contains(content, []byte("handover"))
	})
}

func (h *stalledHandover) loseRemovedKeyper() {
	h.cluster.Links.Block(func(from, to string) bool { return from == h.removed.PeerAddress || to == h.removed.PeerAddress })
	h.endStall()
	h.removed.Stop()
}

func (h *stalledHandover) approveTakeover() {
	h.added.Stop()
	h.added.Config.Keyper.TakeOverAuctions = 1
	h.added.Start()
}

func TestKnownBugTakeoverNeedsTheRegistersOfTheLostCommittee(t *testing.T) {
	selectKnownBug(t)
	h := startStalledHandover(t, 2*time.Second, true)
	h.loseRemovedKeyper()
	h.approveTakeover()
	h.waitForStatus(`read the auction proposal: read the previous committee`)
	expectError(t, "a takeover of the auctions stalls if the replaced committee is lost before its registers are copied",
		h.tryStalledCommand("", "auction create later --close +100000 --key exchange.key"))
}

func TestNewCommitteeGivesUpTheAuctionKeysOfALostOneOnlyWithItsOperatorsApproval(t *testing.T) {
	selectKnownBug(t)
	h := startStalledHandover(t, 2*time.Second, false)
	wait.Until(t, wait.NewCheck("the copy of the registers", h.hasCopiedRegisters))
	h.loseRemovedKeyper()
	h.runCommand("round get +2 %s", networkFlags)
	require.Error(t, h.tryStalledCommand("", "auction create refused --close +100000 --key exchange.key"))
	h.waitForStatus(`auctions need 1 keypers of the replaced roster version 0`)

	h.approveTakeover()
	h.createNearAuction("later")
	h.requireKeyLost("auction open pending --key exchange.key")
	h.requireKeyLost("auction get pending")
	_, err := h.tryCommand("", "bid submit --auction pending --key trader.key "+networkFlags)
	require.ErrorContains(t, err, "the auction's key is lost")
	h.runCommand("auction open later --key exchange.key %s", networkFlags)
	h.changeAuction("cancel pending")
}

func TestHourlyKeysGoOnDuringAStalledHandoverOfTheAuctionKeys(t *testing.T) {
	selectKnownBug(t)
	h := startStalledHandover(t, 500*time.Millisecond, false)
	registry := h.cluster.GetNodes(network.RoleRegistry)[0]
	lastEpoch := h.readGauge(registry, "tuvalo_dkg_epoch") + schedule.MaxBoardCount
	wait.Until(t, wait.NewCheck("more epochs than the registry has boards", func() bool { return h.readGauge(registry, "tuvalo_dkg_epoch") > lastEpoch }))
	// Five seconds are longer than the disconnection that follows an erasure.
	h.runCommand("round get +20 %s", networkFlags)
	require.Zero(t, h.readGauge(h.removed, "tuvalo_node_retired"))

	h.endStall()
	wait.Until(t, wait.NewCheck("the old keyper's retirement", func() bool { return h.readGauge(h.removed, "tuvalo_node_retired") == 1 }))
	h.removed.Stop()
	h.runCommand("bid submit --auction pending --key trader.key %s", networkFlags)
	h.changeAuction("cancel pending")
}

// The gateway is cut off during the release, and the keyper from then on. The gateway also lacks the release of an earlier lock.
func TestClientSuppliesAnAuctionKeyToAGatewayThatIsCutOff(t *testing.T) {
	selectKnownBug(t)
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: 250 * time.Millisecond, EpochDuration: time.Hour})
	d, keyper := &deployment{TB: t, ctx: ctx, directory: cluster.Directory}, cluster.GetNodes(network.RoleKeyper)[0]
	cluster.StartNodes()
	for _, name := range []string{"earlier", "later"} {
		d.createAuctionInTime(name, "--close +8 --open +64")
	}
	connection, _ := devnettest.Connect(t, cluster.Cluster)
	later, err := connection.GetAuction(ctx, "later")
	require.NoError(t, err)
	later, err = later.WaitLock(ctx)
	require.NoError(t, err)
	gateway := cluster.GetNodes(network.RoleGateway)[0]
	cluster.Links.Block(func(from, to string) bool {
		return from == gateway.PeerAddress || from == keyper.PeerAddress && to == gateway.PeerAddress
	})
	d.runCommand("round get %d %s", later.OpeningRound+4, networkFlags)
	cluster.Links.Block(func(from, to string) bool { return from == keyper.PeerAddress || to == keyper.PeerAddress })
	d.runCommand("auction open later --key exchange.key %s", networkFlags)
}

// The gateway's outage keeps the removed keyper from retiring, because no gateway has its last attestations.
func TestKnownBugEmptyAuctionLogNeedsALostReplacedCommittee(t *testing.T) {
	selectKnownBug(t)
	d := newDeployment(t)
	nodes := d.foundNetwork(singleNodes)
	removed, registry, gateway := nodes[network.RoleKeyper], nodes[network.RoleRegistry], nodes[network.RoleGateway]
	added := d.createNode(network.RoleKeyper, "acme", "")
	d.changeRoster(formatReplacement(removed, []*operatedNode{added}), listKeyDirectories(removed...)...)
	stopNodes(gateway...)
	d.runCommand("round get +2 %s", networkFlags)
	d.startNodes(added)
	wait.Until(t, wait.NewCheck("the takeover", func() bool { return d.fetchTakeoverStatus().InEffect }))
	d.runCommand("round get +6 %s", networkFlags)
	stopNodes(removed...)
	stopNodes(registry...)
	d.startNodes(slices.Concat(registry, gateway)...)
	d.runCommand("round get +2 %s", networkFlags)

	expectError(t, "an empty auction log cannot be listed without a replaced committee that has not retired", d.tryStalledCommand("", "auction list"))
}

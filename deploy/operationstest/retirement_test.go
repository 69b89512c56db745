package operationstest_test

import (
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Only the old keypers can attest their rounds, and their operators delete them once they are retired.
func TestGatewayOutageDuringATakeoverLosesNoProof(t *testing.T) {
	d := newDeployment(t)
	founders := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 4, network.RoleGateway: 1})
	oldKeypers, gateway := founders[network.RoleKeyper][1:], founders[network.RoleGateway][0]
	var newKeypers []*operatedNode
	for _, name := range []string{"acme", "bolt", "core"} {
		newKeypers = append(newKeypers, d.createNode(network.RoleKeyper, name, ""))
	}
	d.changeRoster(formatReplacement(oldKeypers, newKeypers), listKeyDirectories(oldKeypers...)...)
	waitForRound := func(offset string) roundLine {
		return decodeLines[roundLine](d, d.runCommand("round get %s --json %s", offset, networkFlags))[0]
	}

	gateway.Stop()
	unarchived := waitForRound("+2")
	d.startNodes(newKeypers...)
	wait.Until(d, func() error {
		waitForRound("+1")
		if !d.fetchTakeoverStatus().InEffect {
			return errors.New("the new keypers are not in effect")
		}
		return nil
	})
	// Six seconds are longer than an erasure and the disconnection that follows it.
	waitForRound("+24")

	d.startNodes(gateway)
	d.waitForReadiness("the node is retired", oldKeypers...)
	for _, old := range oldKeypers {
		old.Stop()
	}
	d.runCommand("proof export %d --output proof.json %s", unarchived.Round, networkFlags)
	d.runCommand("proof verify proof.json --network network.json")
}

func (d *deployment) fetchGauge(node *operatedNode, name string) int {
	return int(devnettest.RequireMetric(d, node.Node, name))
}

// By the time it returns, no node accepts its peer connections.
func TestKeyperThatWasDownDuringItsRemovalErasesItsSharesAndRetires(t *testing.T) {
	d := newDeployment(t)
	d.removeAbsentKeyper(d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 4, network.RoleGateway: 1}))
}

func TestProofVersion2BatchesOnlyNewRoundsAndIsHandedOver(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	founders := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 4, network.RoleGateway: 1})
	gateway, keyDirectories := founders[network.RoleGateway][0], listKeyDirectories(founders[network.RoleKeyper][1:]...)
	waitForRound := func() uint64 {
		return decodeLines[roundLine](d, d.runCommand("round get +2 --json %s", networkFlags))[0].Round
	}
	selectVersion := func(version string) (laterRound uint64) {
		d.changeRoster("--proof-version "+version, keyDirectories...)
		wait.Until(d, wait.NewCheck("the takeover", func() bool { return d.fetchTakeoverStatus().InEffect }))
		return waitForRound()
	}
	oldRound := waitForRound()
	oldAttestations := d.fetchProof(gateway, oldRound).GetAttestations()
	require.Empty(t, oldAttestations[0].GetBatch())

	// An epoch may start or end with a batch of one round.
	newRound := selectVersion("2")
	require.NotEmpty(t, append(d.fetchProof(gateway, newRound).GetAttestations()[0].GetBatch(), d.fetchProof(gateway, newRound+2).GetAttestations()[0].GetBatch()...))
	d.removeAbsentKeyper(founders)
	lastRound := selectVersion("1")
	require.Empty(t, d.fetchProof(gateway, lastRound).GetAttestations()[0].GetBatch())

	for index, actual := range d.fetchProof(gateway, oldRound).GetAttestations() {
		require.True(t, proto.Equal(oldAttestations[index], actual))
	}
	d.runCommand("proof export %d %d --all-signers --output proof.json %s", oldRound, lastRound, networkFlags)
	d.runCommand("proof verify proof.json --network network.json")
}

func (d *deployment) newPublicClient() *http.Client {
	genesis, err := network.LoadGenesis(d.join("network.json"))
	require.NoError(d, err)
	return node.NewPublicClient(genesis.ComputeID(), node.NewEnvironment().Dial)
}

func (d *deployment) fetchProof(gateway *operatedNode, round uint64) *tuvalov1.Proof {
	httpClient := d.newPublicClient()
	defer httpClient.CloseIdleConnections()
	response, err := tuvalov1connect.NewProofServiceClient(httpClient, "https://"+gateway.Config.PublicListen).GetProofs(
		d.Context(), connect.NewRequest(&tuvalov1.GetProofsRequest{FirstRound: round, IncludeLaterAttestations: true}))
	require.NoError(d, err)
	return response.Msg.GetProofs()[0]
}

// removeAbsentKeyper replaces the first keyper while it is down, and starts it again after the erasure of its last epoch.
func (d *deployment) removeAbsentKeyper(founders map[network.Role][]*operatedNode) {
	removed, remaining := founders[network.RoleKeyper][0], founders[network.RoleKeyper][1:]
	listShareFiles := func() []string {
		paths, err := filepath.Glob(removed.join("data/secret-shares/*.share"))
		require.NoError(d, err)
		return paths
	}
	removed.Kill()
	require.NotEmpty(d, listShareFiles())
	missedRound := decodeLines[roundLine](d, d.runCommand("round get +2 --json %s", networkFlags))[0].Round

	added := d.createNode(network.RoleKeyper, "acme", "")
	d.startNodes(added)
	d.changeRoster(formatReplacement([]*operatedNode{removed}, []*operatedNode{added}), listKeyDirectories(remaining...)...)
	lastOldEpoch := d.fetchGauge(founders[network.RoleRegistry][0], "tuvalo_dkg_epoch")
	for _, node := range slices.Concat(founders[network.RoleRegistry], founders[network.RoleGateway], remaining) {
		wait.Until(d, wait.NewCheck("the erasure of the old committee's last epoch", func() bool {
			return d.fetchGauge(node, "tuvalo_erased_epoch") >= lastOldEpoch
		}))
	}
	// Five seconds are longer than the disconnection that follows an erasure.
	d.runCommand("round get +20 %s", networkFlags)

	d.startNodes(removed)
	d.waitForReadiness("the node is retired", removed)
	require.Len(d, d.fetchProof(founders[network.RoleGateway][0], missedRound).GetLaterAttestations(), 1, "the removed keyper has attested its missed round")
	wait.Until(d, wait.NewCheck("no secret share file", func() bool { return len(listShareFiles()) == 0 }))
}

// retireOnlyKeyper founds a network and replaces its keyper. It returns a round that only the removed one can attest.
func (d *deployment) retireOnlyKeyper() (removed, gateway *operatedNode, round uint64) {
	founders := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 1})
	removed, gateway = founders[network.RoleKeyper][0], founders[network.RoleGateway][0]
	round = decodeLines[roundLine](d, d.runCommand("round get +2 --json %s", networkFlags))[0].Round
	added := d.createNode(network.RoleKeyper, "acme", "")
	d.startNodes(added)
	d.changeRoster(formatReplacement([]*operatedNode{removed}, []*operatedNode{added}), listKeyDirectories(removed)...)
	d.waitForReadiness("the node is retired", removed)
	return removed, gateway, round
}

// The gateways lack all attestations of a retired committee, as they do if they are away for longer than its erasure waits.
func TestRetiredCommitteeSuppliesTheProofsThatTheGatewaysLack(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	removed, gateway, round := d.retireOnlyKeyper()

	removed.Stop()
	d.wipeNodes(gateway)
	d.startNodes(removed)
	d.waitForReadiness("the default market has not confirmed", removed)
	d.startNodes(gateway)
	d.waitForStatus(`needs_recovery .* the gateway group was founded before`)
	d.recoverGroup(gateway, "")
	d.waitForReadiness("the node is retired", removed)
	removed.Stop()
	d.runCommand("proof export %d --output proof.json %s", round, networkFlags)
	d.runCommand("proof verify proof.json --network network.json")
}

// The keyper has had its confirmation before the gateway loses the attestations.
func TestRetiredKeyperThatStillRunsSuppliesLostProofs(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	removed, gateway, round := d.retireOnlyKeyper()
	d.wipeNodes(gateway)
	d.startNodes(gateway)
	d.waitForStatus(`needs_recovery .* the gateway group was founded before`)
	d.recoverGroup(gateway, "")
	d.runCommand("proof export %d --output proof.json %s", round, networkFlags)
	d.runCommand("proof verify proof.json --network network.json")
	d.waitForReadiness("the node is retired", removed)
}

func TestCommitteeStatusLooksBeyondTheLatestRelease(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	nodes := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 1})
	keypers, added := nodes[network.RoleKeyper], []*operatedNode{d.createNode(network.RoleKeyper, "acme", "")}
	d.runCommand("admin keyper-minimum lift --admin %s", nodes[network.RoleRegistry][0].AdminURL)
	d.runCommand("round get +1 %s", networkFlags)
	d.changeRoster(formatReplacement(keypers, added), listKeyDirectories(keypers...)...)
	// Without releases the status cannot change before it is read.
	keypers[0].Stop()
	d.changeRoster(formatReplacement(added, keypers), listKeyDirectories(added...)...)
	require.False(t, d.fetchTakeoverStatus().InEffect, "an epoch of the intermediate committee may still be scheduled")
	d.startNodes(keypers...)
	wait.Until(d, wait.NewCheck("the takeover", func() bool { return d.fetchTakeoverStatus().InEffect }))
}

package operationstest_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// At the end no key of the genesis is in use, and one of its URLs still answers.
func TestEveryNodeIsReplacedAndRestartedUnderLoad(t *testing.T) {
	d := newDeployment(t)
	renewedExpiry := time.Now().Add(48 * time.Hour)
	renewed, renewedKey := d.issueCertificate(renewedExpiry)
	require.NoError(d, os.WriteFile(d.join("trusted.crt"), slices.Concat(d.certificate, renewed), 0o600))
	founders := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 3, network.RoleKeyper: 4, network.RoleGateway: 3})
	oldKeypers := founders[network.RoleKeyper]
	keyperApprovals := listKeyDirectories(oldKeypers[:3]...)
	finishLoad := d.startLoad()

	nodes := []*operatedNode{d.createNode(network.RoleGateway, "capacity", "--non-voting")}
	d.startNodes(nodes...)
	d.changeRoster(formatReplacement(nil, nodes), "exchange.key")
	d.waitForReadiness("ok", nodes...)

	for role, approvals := range map[network.Role][]string{network.RoleGateway: {"exchange.key"}, network.RoleRegistry: keyperApprovals} {
		for index, old := range founders[role] {
			var reusedAddresses string
			if role == network.RoleGateway && index == 0 {
				// This one's machine and key are lost. Its successor takes over its addresses.
				old.Kill()
				reusedAddresses = fmt.Sprintf("--peer-address %s --url https://%s", old.PeerAddress, old.Config.PublicListen)
			}
			successor := d.createNode(role, old.Name, reusedAddresses)
			d.startNodes(successor)
			d.changeRoster(formatReplacement([]*operatedNode{old}, []*operatedNode{successor}), approvals...)
			d.waitForVote(successor)
			d.waitForMetric(successor, "tuvalo_replica_removed 0")
			if old.IsRunning() {
				d.waitForMetric(old, "tuvalo_replica_removed 1")
			}
			old.Stop()
			nodes = append(nodes, successor)
		}
	}

	// One operator rotates its keys, and the other three hand over to new operators.
	var newKeypers []*operatedNode
	for _, name := range []string{oldKeypers[0].Name, "acme", "bolt", "core"} {
		newKeypers = append(newKeypers, d.createNode(network.RoleKeyper, name, ""))
	}
	d.changeRoster(formatReplacement(oldKeypers, newKeypers), keyperApprovals...)
	d.checkTakeover(newKeypers)
	d.waitForReadiness("the node is retired", oldKeypers...)
	for _, old := range oldKeypers {
		old.Stop()
	}
	nodes = append(nodes, newKeypers...)
	d.checkRequestedDKG(nodes[slices.IndexFunc(nodes, func(node *operatedNode) bool { return node.Role == network.RoleRegistry })])

	// A rolling restart renews the certificate. One node of each role also loses its disk.
	d.runCommand("committee export --output rosters.json %s", networkFlags)
	d.certificate, d.certificateKey = renewed, renewedKey
	wiped := map[network.Role]bool{}
	for _, node := range slices.Backward(nodes) {
		node.Stop()
		if !wiped[node.Role] {
			wiped[node.Role] = true
			require.NoError(d, os.RemoveAll(node.join("data")))
			config := bytes.Replace(d.readFile(node.join("config.toml")), []byte(`# roster_file = "`), []byte(`roster_file = "../`), 1)
			require.NoError(d, os.WriteFile(node.join("config.toml"), config, 0o600))
		}
		d.startNodes(node)
		d.waitForVote(node)
		if metrics, err := devnettest.FetchAdminPage(d.Context(), node.Node, "/metrics"); !strings.Contains(metrics, fmt.Sprintf("expiry_timestamp_seconds %g\n", float64(renewedExpiry.Unix()))) {
			t.Errorf("%s does not report the renewed certificate's expiry (error: %v)", node.Name, err)
		}
	}
	finishLoad()
	require.NoError(d, os.WriteFile(d.join("trusted.crt"), renewed, 0o600))
	if status := d.runCommand("status --json %s", networkFlags); bytes.Contains(status, []byte("unreachable")) {
		t.Errorf("a node does not serve the renewed certificate: %s", status)
	}
}

// waitForVote waits until node is ready and, if it has a Raft vote, uses it.
func (d *deployment) waitForVote(node *operatedNode) {
	d.Helper()
	d.waitForReadiness("ok", node)
	if node.Role == network.RoleKeyper || bytes.Contains(d.readFile(node.join("descriptor.json")), []byte("non_voting")) {
		return
	}
	d.waitForMetric(node, fmt.Sprintf("tuvalo_replication_voting{group=%q} 1", node.Role))
}

func (d *deployment) waitForMetric(node *operatedNode, sample string) {
	d.Helper()
	wait.Until(d, func() error { return devnettest.CheckAdminText(d.Context(), node.Node, "/metrics", "\n"+sample+"\n") })
}

type takeoverStatus struct {
	InEffect  bool   `json:"in_effect"`
	Round     uint64 `json:"takeover_round"`
	Scheduled bool   `json:"takeover_scheduled"`
}

func (d *deployment) fetchTakeoverStatus() takeoverStatus {
	return decodeLines[takeoverStatus](d, d.runCommand("committee status --json %s", networkFlags))[0]
}

// checkTakeover starts a committed roster's keypers, and compares each round
// that "committee status" announces for them with the proofs' signers.
func (d *deployment) checkTakeover(newKeypers []*operatedNode) {
	initial := d.fetchTakeoverStatus()
	if initial.InEffect || initial.Scheduled {
		d.Fatalf("status is %+v before the new keypers have started", initial)
	}
	d.startNodes(newKeypers...)
	announced := map[takeoverStatus]bool{initial: true}
	wait.Until(d, func() error {
		current := d.fetchTakeoverStatus()
		if current.InEffect {
			return nil
		}
		announced[current] = true
		time.Sleep(200 * time.Millisecond) // Sets the rate.
		return fmt.Errorf("the new keypers are not in effect: %+v", current)
	})
	hasOldSigner := func(round uint64) bool {
		d.runCommand("proof export %d --output takeover-%[1]d.json %s", round, networkFlags)
		opening := decodeLines[struct{ Signers []string }](d, d.runCommand("proof verify takeover-%d.json --json --network network.json", round))[0]
		return slices.Contains(opening.Signers, "keyper1") || slices.Contains(opening.Signers, "keyper2")
	}
	for status := range announced {
		if !hasOldSigner(status.Round-1) || (status.Scheduled && hasOldSigner(status.Round)) {
			d.Errorf("the signers around round %d contradict the announcement %+v", status.Round, status)
		}
	}
}

// checkRequestedDKG checks that the printed round is a lower bound and that the new key arrives.
func (d *deployment) checkRequestedDKG(registry *operatedNode) {
	request := decodeLines[struct {
		roundLine
		FirstRound uint64 `json:"first_round"`
	}](d, d.runCommand("admin request-dkg --admin %s --timeout 2m --json", registry.AdminURL))[0]
	releases := decodeLines[roundLine](d, d.runCommand("round watch --from %d --count 2 --json --network network.json", request.FirstRound-1))
	if releases[0].Epoch >= request.Epoch || !releases[1].TriggerTime.Equal(request.TriggerTime) {
		d.Errorf("the request's answer %+v contradicts the releases %+v", request, releases)
	}
	wait.Until(d, func() error {
		if epoch := decodeLines[roundLine](d, d.runCommand("round get +1 --json %s", networkFlags))[0].Epoch; epoch < request.Epoch {
			return fmt.Errorf("epoch is %d, expected at least %d", epoch, request.Epoch)
		}
		return nil
	})
}

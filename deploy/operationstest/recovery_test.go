package operationstest_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/segmenttest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type recoveryReport struct {
	SurvivingEntryCount uint64 `json:"surviving_entry_count"`
	LastScheduledRound  uint64 `json:"last_scheduled_round"`
	IncompleteRounds    []struct {
		First uint64 `json:"first_round"`
		Last  uint64 `json:"last_round"`
	} `json:"incomplete_rounds"`
}

// wipeNodes kills all of nodes before it deletes any data, so that none can rejoin from another.
func (d *deployment) wipeNodes(nodes ...*operatedNode) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		require.NoError(d, os.RemoveAll(node.join("data")))
	}
}

// submitBid returns the round of an acknowledged bid.
func (d *deployment) submitBid(payload string) uint64 {
	var receipt []byte
	wait.Until(d, func() (err error) {
		receipt, err = d.tryCommand(payload, "bid submit --round +6 --key trader.key --json "+networkFlags)
		return err
	})
	return decodeLines[roundLine](d, receipt)[0].Round
}

func (d *deployment) requireBid(round uint64, payload, flags string) {
	d.Helper()
	output := d.runCommand("round open %d --key exchange.key --json %s %s", round, flags, networkFlags)
	require.Contains(d, string(output), hex.EncodeToString([]byte(payload)))
}

func (d *deployment) requireFailure(expected, format string, values ...any) {
	d.Helper()
	_, err := d.tryCommand("", fmt.Sprintf(format, values...))
	require.ErrorContains(d, err, expected)
}

// waitForStatus waits until the output of "status" matches pattern.
func (d *deployment) waitForStatus(pattern string) {
	d.Helper()
	wait.Until(d, func() error {
		// The command fails while no node listens yet.
		if output, err := d.tryCommand("", "status --network network.json"); err != nil {
			return err
		} else if !regexp.MustCompile(pattern).Match(output) {
			return fmt.Errorf("status does not match %q:\n%s", pattern, output)
		}
		return nil
	})
}

func (d *deployment) recoverGroup(node *operatedNode, flags string) recoveryReport {
	d.Helper()
	return decodeLines[recoveryReport](d, d.runCommand("admin recover --json --admin %s %s", node.AdminURL, flags))[0]
}

// The third gateway is only down, and returns after the recovery with a bid that the others lack.
func TestRecoverGatewaysFromMinority(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	gateways := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 3})[network.RoleGateway]
	survivor, wiped, absent := gateways[0], gateways[1], gateways[2]
	d.requireFailure("needs no recovery", "admin recover --admin %s", survivor.AdminURL)
	settledRound := d.submitBid("settled")
	d.runCommand("proof export %d --output before.json %s", settledRound, networkFlags)
	d.runCommand("round get %d %s", settledRound+6, networkFlags)
	pendingRound := d.submitBid("pending")
	d.runCommand("round get +1 %s", networkFlags)
	survivor.Stop()
	lostRound := d.submitBid("lost")
	d.requireBid(lostRound, "lost", "")
	absent.Stop()
	d.wipeNodes(wiped)

	d.startNodes(survivor)
	d.waitForStatus(`gateway0 .* not_ready`)
	wait.Until(t, wait.NewCheck("a refusal without a running majority", func() bool {
		_, err := d.tryCommand("", "admin recover --ignore-unreachable --admin "+survivor.AdminURL)
		require.Error(t, err)
		return strings.Contains(err.Error(), "start gateway1, gateway2")
	}))
	d.startNodes(wiped)
	wait.Until(t, wait.NewCheck("a refusal at the empty gateway", func() bool {
		_, err := d.tryCommand("", "admin recover --ignore-unreachable --admin "+wiped.AdminURL)
		require.Error(t, err)
		return strings.Contains(err.Error(), "gateway0 has a newer replica")
	}))
	d.requireFailure("no answer from gateway2", "admin recover --admin %s", survivor.AdminURL)
	report := d.recoverGroup(survivor, "--ignore-unreachable")
	require.Len(t, report.IncompleteRounds, 1)
	first, last := report.IncompleteRounds[0].First, report.IncompleteRounds[0].Last
	require.True(t, settledRound < first && first <= lostRound && lostRound <= last, "%+v", report)
	d.waitForStatus(fmt.Sprintf("rounds %d to %d may lack", first, last))

	checkRounds := func() {
		d.requireBid(settledRound, "settled", "")
		d.requireBid(pendingRound, "pending", "--accept-incomplete")
		d.requireFailure("may be incomplete", "round open %d --key exchange.key %s", lostRound, networkFlags)
		d.requireFailure("may be incomplete", "bid inclusion %d %064x %s", lostRound, 1, networkFlags)
		line := d.runCommand(
			"round stream --from %d --count 1 --accept-incomplete --key exchange.key --json --network network.json",
			lostRound,
		)
		require.Contains(t, string(line), `"may_be_incomplete":true`)
		require.NotContains(t, string(line), hex.EncodeToString([]byte("lost")))
		d.runCommand("proof export %d %d --output after.json %s", settledRound, lostRound, networkFlags)
	}
	checkRounds()
	d.runCommand("round get %d %s", last, networkFlags)
	newRound := d.submitBid("new")
	d.requireBid(newRound, "new", "")

	// A second loss leaves only the returned gateway, which must not serve its own version of any round.
	d.startNodes(absent)
	d.waitForVote(absent)
	d.waitForCompleteHistories(len(gateways))
	d.wipeNodes(survivor, wiped)
	d.startNodes(survivor, wiped)
	d.waitForStatus(`needs_recovery .* gateway0, gateway1 lost their data; run "tuvalo admin recover" at gateway2`)
	d.recoverGroup(absent, "")
	checkRounds()
	d.requireBid(newRound, "new", "")
}

func TestWipedGatewaysDoNotStartAgain(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	gateways := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 2})[network.RoleGateway]
	round := d.submitBid("settled")
	d.requireBid(round, "settled", "")
	d.wipeNodes(gateways...)
	d.startNodes(gateways...)
	d.requireFailure("timeout", "round open %d --key exchange.key --network network.json --timeout 4s", round)
	d.waitForStatus(`needs_recovery .* the gateway group was founded before`)

	require.Zero(t, d.recoverGroup(gateways[1], "").SurvivingEntryCount)
	d.requireFailure("may be incomplete", "round open %d --key exchange.key %s", round, networkFlags)
	d.runCommand("proof export %d --output proof.json %s", round, networkFlags)
	d.runCommand("trader enroll %s --key exchange.key %s", d.runCommand("key show trader.key"), networkFlags)
	d.requireBid(d.submitBid("new"), "new", "--accept-incomplete")
}

func TestRecoverRegistry(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	nodes := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 3, network.RoleKeyper: 1, network.RoleGateway: 1})
	registries, keyper := nodes[network.RoleRegistry], nodes[network.RoleKeyper][0]
	// The keyper and the gateway refuse an assignment or a roster that contradicts their copies.
	// A bid beyond the restored schedule, in a new epoch, therefore opens only if there is none.
	checkContinuation := func(lastScheduledRound uint64) {
		d.Helper()
		epoch := decodeLines[roundLine](d, d.runCommand("round get %d --json %s", lastScheduledRound, networkFlags))[0].Epoch
		wait.Until(t, wait.NewCheck("the erasure of the last restored epoch", func() bool {
			_, err := os.Stat(keyper.join(fmt.Sprintf("data/secret-shares/%d.share", epoch)))
			return os.IsNotExist(err)
		}))
		d.requireBid(d.submitBid("later"), "later", "")
		added := d.createNode(network.RoleGateway, fmt.Sprint("added", epoch), "--non-voting")
		d.changeRoster(formatReplacement(nil, []*operatedNode{added}), "exchange.key")
		d.changeRoster("--remove "+added.Name, "exchange.key")
	}
	getLastScheduledRound := func() uint64 {
		return decodeLines[recoveryReport](d, d.runCommand("status --json --network network.json"))[0].LastScheduledRound
	}

	// The survivor has missed epochs and rosters.
	registries[0].Stop()
	checkContinuation(getLastScheduledRound())
	d.wipeNodes(registries[1:]...)
	d.startNodes(registries...)
	d.waitForStatus(`needs_recovery .* registry1, registry2 lost their data; run "tuvalo admin recover" at registry0`)
	checkContinuation(d.recoverGroup(registries[0], "").LastScheduledRound)

	// Nothing survives.
	d.wipeNodes(registries...)
	d.startNodes(registries...)
	d.waitForStatus(`needs_recovery .* the registry group was founded before`)
	published := getLastScheduledRound()
	nodes[network.RoleGateway][0].Stop()
	d.requireFailure("no answer from gateway0", "admin recover --admin %s", registries[1].AdminURL)
	d.startNodes(nodes[network.RoleGateway]...)
	report := d.recoverGroup(registries[1], "--ignore-unreachable")
	require.GreaterOrEqual(t, report.LastScheduledRound, published)
	checkContinuation(report.LastScheduledRound)
}

func TestRegistryRestoredFromBackupContradictsNoAssignment(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	registry := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 1})[network.RoleRegistry][0]
	restoreBackup := d.backUpNodes(registry)
	d.runCommand("round get +20 %s", networkFlags)
	restoreBackup()
	d.runCommand("round get +32 %s", networkFlags)
	require.Contains(t, registry.ReadLogTail(1000), "the schedule is restored")
}

// The survivors were still backfilling: each lacks a round that the other holds, and both lack a third.
func TestRecoveredGatewaysHoldTheUnionOfTheSurvivingHistory(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	gateways := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 4})[network.RoleGateway]
	var rounds []uint64
	for index := range 3 {
		rounds = append(rounds, d.submitBid(fmt.Sprint("bid ", index)))
		d.runCommand("round get +1 %s", networkFlags)
	}
	d.runCommand("round get %d %s", rounds[2]+10, networkFlags)
	gateways[1].Stop()
	d.runCommand("round open +2 --key exchange.key %s", networkFlags)
	d.wipeNodes(gateways[2:]...)
	gateways[0].Stop()
	removeHistory := func(gateway *operatedNode, names ...string) {
		for _, name := range append(names, "inventory", "ids") {
			require.NoError(t, os.RemoveAll(gateway.join("data/history/"+name)))
		}
	}
	for index, survivor := range gateways[:2] {
		removeHistory(survivor)
		d.deleteRounds(survivor, rounds[index], rounds[2])
	}
	recoverWithout := func(lostRound uint64, refusal string) {
		d.startNodes(gateways...)
		d.waitForStatus(`run "tuvalo admin recover" at gateway0`)
		d.requireFailure(refusal, "admin recover --admin %s", gateways[0].AdminURL)
		d.waitForStatus(`run "tuvalo admin recover --discard-lost-rounds" at gateway0`)
		d.recoverGroup(gateways[0], "--discard-lost-rounds")
		d.requireFailure("may be incomplete", "round open %d --key exchange.key %s", lostRound, networkFlags)
		require.Empty(t, d.runCommand("round open %d --key exchange.key --accept-incomplete %s", lostRound, networkFlags))
		d.runCommand("proof export %d --output proof-%[1]d.json %s", lostRound, networkFlags)
		newRound := d.submitBid("new")
		d.runCommand("round get %d %s", newRound+8, networkFlags) // The round is settled by then.
		d.requireBid(newRound, "new", "--accept-incomplete")
		d.waitForCompleteHistories(len(gateways))
	}
	recoverWithout(rounds[2], fmt.Sprintf("1 rounds between %[1]d and %[1]d", rounds[2]))
	d.requireBid(rounds[0], "bid 0", "")
	d.requireBid(rounds[1], "bid 1", "")

	// The only survivor lacks the archive, which has the proofs and says what each round holds.
	d.wipeNodes(gateways[1:]...)
	gateways[0].Stop()
	d.runCommand("store verify %s/data", filepath.Base(gateways[0].directory))
	removeHistory(gateways[0], "archive")
	recoverWithout(rounds[0], "--discard-lost-rounds")
}

// Each gateway was wiped while the other was still backfilling, so the group has a leader but no complete ID index.
func TestWorkingGroupDiscardsARoundThatNoGatewayHolds(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	counts := map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 2}
	gateways := d.foundNetwork(counts)[network.RoleGateway]
	lostRound := d.submitBid("lost")
	d.runCommand("round get +1 %s", networkFlags)
	keptRound := d.submitBid("kept")
	d.runCommand("round get %d %s", keptRound+10, networkFlags)
	d.requireFailure("nothing was changed", "admin recover --discard-lost-rounds --admin %s", gateways[0].AdminURL)
	for _, gateway := range gateways {
		gateway.Stop()
		d.deleteRounds(gateway, lostRound)
		for _, name := range []string{"inventory", "ids"} {
			require.NoError(t, os.RemoveAll(gateway.join("data/history/"+name)))
		}
	}
	d.startNodes(gateways...)
	d.requireBid(keptRound, "kept", "")

	report := d.recoverGroup(gateways[0], "--discard-lost-rounds")
	require.Equal(t, fmt.Sprintf("[{%d %[1]d}]", lostRound), fmt.Sprint(report.IncompleteRounds))
	d.requireFailure("may be incomplete", "round open %d --key exchange.key %s", lostRound, networkFlags)
	d.requireBid(d.submitBid("new"), "new", "")
	d.requireBid(keptRound, "kept", "")
	d.waitForCompleteHistories(len(gateways))
}

func TestRestoreKeepsTheMarkOfALaterDiscard(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	gateway := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 1})[network.RoleGateway][0]
	discardedRound := d.submitBid("discarded")
	d.runCommand("round get +1 %s", networkFlags)
	keptRound := d.submitBid("kept")
	d.runCommand("round get %d %s", keptRound+10, networkFlags)
	restoreBackups := d.backUpNodes(gateway)
	gateway.Stop()
	d.deleteRounds(gateway, discardedRound)
	d.startNodes(gateway)
	d.requireBid(keptRound, "kept", "")
	d.recoverGroup(gateway, "--discard-lost-rounds")
	d.requireFailure("may be incomplete", "round open %d --key exchange.key %s", discardedRound, networkFlags)

	restoreBackups()
	d.requireFailure("may be incomplete", "round open %d --key exchange.key %s", discardedRound, networkFlags)
	d.requireBid(discardedRound, "discarded", "--accept-incomplete")
	d.requireBid(keptRound, "kept", "")
}

func (d *deployment) waitForCompleteHistories(gatewayCount int) {
	d.Helper()
	wait.Until(d, wait.NewCheck("complete histories", func() bool {
		return strings.Count(
			string(d.runCommand("status --json --network network.json")),
			`"history_complete":true`,
		) == gatewayCount
	}))
}

func TestGatewaysRestoredFromBackupsMarkWhatTheyLack(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	gateways := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 2})[network.RoleGateway]
	keptRound := d.submitBid("kept")
	d.runCommand("round open %d --key exchange.key %s", keptRound+2, networkFlags)
	restoreBackups := d.backUpNodes(gateways...)
	lostRound := d.submitBid("lost")
	d.runCommand("round get %d %s", lostRound+20, networkFlags)
	restoreBackups()
	d.requireFailure("may be incomplete", "round open %d --key exchange.key %s", lostRound, networkFlags)
	d.requireBid(keptRound, "kept", "")
	d.requireBid(d.submitBid("new"), "new", "--accept-incomplete")
	d.waitForCompleteHistories(len(gateways))
}

// backUpNodes restarts nodes to copy their data. The result restarts them from those copies.
func (d *deployment) backUpNodes(nodes ...*operatedNode) (restoreBackups func()) {
	for _, node := range nodes {
		node.Stop()
		require.NoError(d, os.CopyFS(node.join("backup"), os.DirFS(node.join("data"))))
	}
	d.startNodes(nodes...)
	return func() {
		d.wipeNodes(nodes...)
		for _, node := range nodes {
			require.NoError(d, os.Rename(node.join("backup"), node.join("data")))
		}
		d.startNodes(nodes...)
	}
}

func (d *deployment) deleteRounds(gateway *operatedNode, rounds ...uint64) {
	for _, round := range rounds {
		require.NoError(d, segmenttest.DeleteRound(vfs.Default, gateway.join("data"), network.Round(round)))
	}
}

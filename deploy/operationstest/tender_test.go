package operationstest_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// changeAuction runs a subcommand of "auction" as the exchange, and returns the auction's new state.
func (d *deployment) changeAuction(format string, values ...any) proof.Auction {
	d.Helper()
	return decodeLines[proof.Auction](d, d.runCommand("auction %s --key exchange.key --json %s", fmt.Sprintf(format, values...), networkFlags))[0]
}

// The tender is halted during the faults, so that their duration does not matter. An epoch lasts 2 s.
func TestTenderSurvivesANewCommitteeLostDisksAndAnOutageAcrossItsOpening(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	nodes := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 3, network.RoleKeyper: 4, network.RoleGateway: 1})
	registries, oldKeypers := nodes[network.RoleRegistry], nodes[network.RoleKeyper]
	genesis, err := network.LoadGenesis(d.join("network.json"))
	require.NoError(t, err)
	getDueRound := func() network.Round { return genesis.GetDueRound(time.Now()) }
	var payloads []string
	var receipts []byte
	submitBid := func(name, payload string) {
		t.Helper()
		receipt, err := d.tryCommand(payload, fmt.Sprintf("bid submit --auction %s --key trader.key --json %s", name, networkFlags))
		if require.NoError(t, err); name == "tender" {
			payloads, receipts = append(payloads, hex.EncodeToString([]byte(payload))), append(receipts, receipt...)
		}
	}

	d.changeAuction("create dropped --close +100000 --cancellable")
	submitBid("dropped", "never read")
	tender := d.changeAuction("create tender --close +80 --open +120 --latest +100000")
	submitBid("tender", "first")
	tender = d.changeAuction("postpone tender --close %d", tender.GetClosingRound()+8)
	submitBid("tender", "after the postponement")
	d.changeAuction("halt tender")
	d.requireFailure("against the terms", "auction cancel tender --key exchange.key %s", networkFlags)
	d.changeAuction("cancel dropped")

	var newKeypers []*operatedNode
	for index := range oldKeypers {
		newKeypers = append(newKeypers, d.createNode(network.RoleKeyper, fmt.Sprint("successor", index), ""))
	}
	d.startNodes(newKeypers...)
	d.changeRoster(formatReplacement(oldKeypers, newKeypers), listKeyDirectories(oldKeypers[:3]...)...)
	d.waitForReadiness("the node is retired", oldKeypers...)
	d.wipeNodes(oldKeypers...)

	d.wipeNodes(registries...)
	d.startNodes(registries...)
	d.waitForStatus(`needs_recovery .* the registry group was founded before`)
	d.recoverGroup(registries[0], "--ignore-unreachable")
	// The opening needs both wiped keypers, whose shares only another keyper's copy of the board can supply.
	for _, keyper := range newKeypers[:2] {
		d.wipeNodes(keyper)
		d.startNodes(keyper)
		d.waitForReadiness("ok", keyper)
	}

	closingRound := max(tender.GetClosingRound()+1, getDueRound()+40)
	tender = d.changeAuction("resume tender --close %d --open %d", closingRound, max(tender.OpeningRound, closingRound+40))
	submitBid("tender", "after the faults")
	stopped := slices.Concat(registries, newKeypers[1:])
	for _, node := range stopped {
		node.Kill()
	}
	wait.Until(t, wait.NewCheck("the opening time", func() bool { return getDueRound() > tender.OpeningRound }))
	d.startNodes(stopped[:len(stopped)-1]...)

	type openedBid struct{ Payload string }
	var opened []string
	for _, line := range decodeLines[openedBid](d, d.runCommand("auction open tender --key exchange.key --json %s", networkFlags)) {
		opened = append(opened, line.Payload)
	}
	require.Equal(t, payloads, opened)
	require.NoError(t, os.WriteFile(d.join("receipts.json"), receipts, 0o600))
	d.runCommand("auction export tender --output tender.export --key exchange.key %s", networkFlags)
	d.runCommand("auction audit tender.export --receipt receipts.json --network network.json")

	d.requireFailure("cancelled", "auction open dropped --key exchange.key %s", networkFlags)
	require.NoError(t, os.WriteFile(d.join("dropped.json"), d.runCommand("auction get dropped --json %s", networkFlags), 0o600))
	require.Contains(t, string(d.runCommand("verify dropped.json --network network.json")), "cancelled")
}

// The close follows the recovery, so the anchor matches a set that has lost an acknowledged bid.
func TestAnchoredAuctionShowsThatARecoveryMayHaveLostBids(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	gateways := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 3})[network.RoleGateway]
	survivor, wiped := gateways[0], gateways[1:]
	d.runCommand("cutoff set 2s --key exchange.key %s", networkFlags)
	d.changeAuction("create tender --close +60")
	survivor.Stop()
	_, err := d.tryCommand("lost", "bid submit --auction tender --key trader.key "+networkFlags)
	require.NoError(t, err)
	d.wipeNodes(wiped...)
	d.startNodes(gateways...)
	d.waitForStatus(`needs_recovery`)
	d.recoverGroup(survivor, "")

	// The set is anchored, unless a slow machine has recovered after the close.
	for _, command := range []string{"open tender --json", "export tender"} {
		_, err = d.tryCommand("", "auction "+command+" --key exchange.key "+networkFlags)
		require.ErrorContains(t, err, "--accept-incomplete")
	}
	output, err := d.newCommand("auction open tender --accept-incomplete --key exchange.key " + networkFlags).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `auction tender MAY LACK acknowledged bids(?s:.*)auction tender has 0 bids`, string(output))
	d.runCommand("auction export tender --accept-incomplete --output tender.export --key exchange.key %s", networkFlags)
	require.Contains(t, string(d.runCommand("auction audit tender.export --json --network network.json")), `"may_be_incomplete":true`)
	require.Contains(t, string(d.runCommand("auction audit tender.export --network network.json")), "MAY LACK acknowledged bids")
}

func TestFirstAuctionNamesWhyItHasNoKey(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	keypers := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 2, network.RoleGateway: 1})[network.RoleKeyper]
	// The registry reads the empty log from the keypers once. After that, only the DKG needs them.
	d.runCommand("auction list %s", networkFlags)
	keypers[0].Kill()
	// A malformed creation does not ask for the key.
	d.requireFailure("the name must match", "auction create a/b --close +1000 --key exchange.key --network network.json --timeout 20s")
	// The timeout is below that of one attempt of the SDK. A slow machine can need more than one run.
	wait.Until(t, wait.NewCheck("the cause", func() bool {
		_, err := d.tryCommand("", "auction create tender --close +1000 --key exchange.key --network network.json --timeout 8s")
		require.Error(t, err)
		return strings.Contains(err.Error(), "have not made a long-term key")
	}))
}

package operationstest_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"slices"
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

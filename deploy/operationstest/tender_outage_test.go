package operationstest_test

import (
	"testing"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Two of four keypers are the minimum for receipts.
func TestAuctionTakesBidsInAKeyperOutageThroughRestartsAndRosterChanges(t *testing.T) {
	t.Parallel()
	d, nodes := startDevnet(t, 3, 2)
	keypers, registries := nodes[network.RoleKeyper], nodes[network.RoleRegistry]
	d.changeAuction("create tender --close +100000")
	submitBid := func() {
		t.Helper()
		d.runCommand("bid submit --auction tender --key trader.key %s", networkFlags)
	}
	submitBid()
	d.waitForReadiness("ok", registries...)
	stopNodes(keypers[:2]...)
	for _, registry := range registries {
		registry.Stop()
		d.startNodes(registry)
		d.waitForReadiness("ok", registry)
		submitBid()
	}
	d.changeRoster("--remove "+nodes[network.RoleGateway][1].Name, "exchange.key")
	submitBid()
	d.changeRoster("--remove "+registries[0].Name, keypers[0].Config.KeyDirectory, keypers[1].Config.KeyDirectory, keypers[2].Config.KeyDirectory)
	submitBid()
}

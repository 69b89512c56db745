package operationstest_test

import (
	"slices"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestArchiverRunsWithTheKeyperMinimumLifted(t *testing.T) {
	t.Parallel()
	d, nodes := startDevnet(t, 1, 1)
	keypers, registries := nodes[network.RoleKeyper], nodes[network.RoleRegistry]
	round := d.submitBid("released")
	d.runCommand("round export %d --output before.jsonl --key exchange.key %s", round, networkFlags)
	stopNodes(slices.Concat(keypers[:3], registries)...)
	d.startNodes(registries...)
	devnettest.SetKeyperMinimum(t, d.supervisor, "lift")
	d.runCommand("round export %d --output after.jsonl --key exchange.key %s", round, networkFlags)

	d.runCommand("archive run --store file://%s --from %d --count 1 --key exchange.key --network network.json", d.join("archive"), round)
}

package operationstest_test

import (
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRoundOfAnUnfinishedBatchGetsItsProofWithoutAThresholdOfKeypers(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	founders := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 4, network.RoleGateway: 1})
	keypers := founders[network.RoleKeyper]
	d.changeRoster("--proof-version 2", listKeyDirectories(keypers[1:]...)...)
	wait.Until(d, wait.NewCheck("the takeover", func() bool { return d.fetchTakeoverStatus().InEffect }))

	// Every remaining keyper is needed for the proof, and one of them fails in the middle of a batch.
	keypers[0].Kill()
	const batchSize = 8
	round := decodeLines[roundLine](d, d.runCommand("round get +2 --json %s", networkFlags))[0].Round
	round += batchSize - round%batchSize + 1
	d.runCommand("proof export %d --output previous.json %s", round-1, networkFlags)
	d.runCommand("round get %d %s", round+1, networkFlags)
	wait.Until(d, wait.NewCheck("a prefix of each keyper at the gateway", func() bool {
		return d.fetchGauge(founders[network.RoleGateway][0], "tuvalo_gateway_queued_attestations") >= 3
	}))
	keypers[1].Kill()
	d.runCommand("proof export %d --output proof.json %s", round, networkFlags)
	d.runCommand("proof verify proof.json --network network.json")
}

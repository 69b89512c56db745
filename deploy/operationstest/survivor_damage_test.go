package operationstest_test

import (
	"fmt"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The other survivor sets its unsettled rounds aside when it joins the new generation.
func TestRecoveryRepairsAnOpenRoundFromTheOtherSurvivor(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	gateways := d.foundNetwork(countNodes(1, 4))[network.RoleGateway]
	round := d.submitBid("kept")
	d.runCommand("round get +1 %s", networkFlags)
	d.wipeNodes(gateways[2:]...)
	for _, survivor := range gateways[:2] {
		survivor.Stop() // This writes the round's segment.
	}
	d.startNodes(gateways...)
	target := d.findRecoveryTarget(gateways)
	d.flipBit(target.join(fmt.Sprintf("data/history/bids/%012d", round)))
	d.recoverGroup(target, "")
	d.requireBid(round, "kept", "--accept-incomplete")
}

package operationstest_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/segmenttest"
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
	require.NoError(t, segmenttest.FindRound(vfs.Default, target.join("data"), network.Round(round)).FlipBit(12))
	d.recoverGroup(target, "")
	d.requireBid(round, "kept", "--accept-incomplete")
}

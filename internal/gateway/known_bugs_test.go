package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRoundIsDecidedAfterAPlainRestartOfBothGroups(t *testing.T) {
	t.Parallel()
	n := startAnchorNetwork(t, devnet.Options{RegistryCount: 1, GatewayCount: 1, EpochDuration: time.Hour})
	n.openAnchoredRound()
	members := slices.Concat(n.gateways, n.GetNodes(network.RoleRegistry))
	devnettest.StopNodes(members...)
	round := n.getUnsignedRound()
	wait.Until(t, wait.NewCheck("the trigger time", func() bool { return n.Genesis.GetDueRound(time.Now()) > round }))
	for _, member := range members {
		member.Start()
	}
	n.openAnchoredRound()
	err := wait.Poll(3*time.Second, wait.NewCheck("a final anchor status", func() bool { return n.fetchAnchorStatus(n.gateways[0], round) != statusUndecided }))
	knownbug.ExpectFailure(t, "the nodes cannot tell a restart from a restore, so the outage's rounds stay undecided", func(t require.TestingT) { require.NoError(t, err) })
}

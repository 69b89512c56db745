package operationstest_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRefusedDiscardMarksNoRoundInALaterRecovery(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	nodes := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 3, network.RoleKeyper: 1, network.RoleGateway: 3})
	survivor, absent := nodes[network.RoleGateway][0], nodes[network.RoleRegistry][2]
	round := d.submitBid("intact")
	d.runCommand("round get %d %s", round+10, networkFlags)
	waitForAdvice := func() {
		wait.Until(t, wait.NewCheck("the advice to recover", func() bool {
			problem, _ := devnettest.FetchAdminPage(t.Context(), survivor.Node, "/readyz")
			return strings.Contains(problem, "admin recover")
		}))
	}
	survivor.Stop()
	d.wipeNodes(nodes[network.RoleGateway][1:]...)
	require.NoError(t, os.CopyFS(survivor.join("backup"), os.DirFS(survivor.join("data"))))
	d.deleteRounds(survivor, round)
	// A recovery asks every registry node for the revocations, unless its majority has all of them.
	for _, registry := range nodes[network.RoleRegistry] {
		registry.Stop()
	}
	d.startNodes(append(nodes[network.RoleGateway], nodes[network.RoleRegistry][:2]...)...)
	waitForAdvice()
	d.requireFailure("nothing was changed", "admin recover --admin %s --discard-lost-rounds", survivor.AdminURL)

	d.wipeNodes(survivor)
	require.NoError(t, os.Rename(survivor.join("backup"), survivor.join("data")))
	d.startNodes(absent, survivor)
	waitForAdvice()
	d.recoverGroup(survivor, "")
	d.requireBid(round, "intact", "")
}

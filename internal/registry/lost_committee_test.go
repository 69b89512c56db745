package registry_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The replaced keypers are lost after their last round, and before their last epoch is erased.
func TestRecoveredRegistryNeedsNoCommitteeThatWasReplacedBeforeItsLoss(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	old, successors, registry, gateway := c.keypers, c.addNodes(network.RoleKeyper, 4), c.registries[0], c.gateways[0]
	c.holdErasure()
	c.startAll()
	startNodes(successors...)
	c.waitForSecondEpoch()
	c.changeRoster(registry, successors, c.registries)
	c.WaitUntil("the new committee has an epoch", func() bool { return gateway.getLastEntry().Epoch.Roster.Version == 1 })
	round := gateway.getLastEntry().Assignment.FirstRound
	for _, n := range successors {
		c.WaitUntil(n.Name+" has a confirmed round of its own", func() bool {
			return n.follower.GetConfirmedMark().LastRound >= round && n.getTriggeredRound() >= round
		})
	}
	stopNodes(old...)
	wipeNodes(registry)
	lastRound := gateway.getLastEntry().Assignment.LastRound
	startNodes(registry)
	c.WaitUntil("the registry asks for a recovery", func() bool { return registry.runtime.GetStatus().GetNeedsRecovery() })
	ctx := devnettest.NewContext(t)
	wait.UntilEvery(t, 100*time.Millisecond, func() error {
		return devnettest.RunCommandInProcess(ctx, "", io.Discard, "admin", "recover", "--admin", registry.AdminURL, "--ignore-unreachable")
	})

	c.WaitUntil("a later round is confirmed", func() bool { return gateway.follower.GetConfirmedMark().LastRound > lastRound })
	const missingBoard = "has not stored the board of epoch"
	c.WaitUntil("a warning in place of the problem", func() bool { return registry.hasWarning(missingBoard) && !registry.hasProblem(missingBoard) })
	require.Equal(t, 1, registry.countServedRosterChanges())
}

func (n *testNode) hasWarning(text string) bool {
	return strings.Contains(strings.Join(n.runtime.GetStatus().GetWarnings(), "\n"), text)
}

package registry_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// approveAddressWithout stops absent, and returns a function that restores the registry to before two approvals.
func (c *fixture) approveAddressWithout(absent []*testNode) (restoreBackup func()) {
	c.startAll()
	c.waitForSecondEpoch()
	restoreBackup = c.backUpRegistry()
	c.waitUntilReady(c.registries...)
	roster := c.buildRoster(c.keypers, c.registries)
	roster.Keypers[0].URL = c.addNodes(network.RoleKeyper, 1)[0].URL
	stopNodes(absent...)
	for _, keyper := range c.keypers[:2] {
		require.NoError(c.t, c.proposeRoster(keyper, roster))
	}
	return restoreBackup
}

func (n *testNode) holdsTwoApprovals() bool {
	copies := n.follower.ListProposalCopies()
	return len(copies) == 1 && len(copies[0].Change.Approvals) == 2
}

func TestRestoredRegistryTakesAddressApprovalsFromTheGateways(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	restoreBackup := c.approveAddressWithout(c.keypers)
	c.WaitUntil("the gateway holds the approvals", c.gateways[0].holdsTwoApprovals)
	stopNodes(c.registries...)
	restoreBackup()
	startNodes(c.registries...)
	client := c.registries[0].newRosterClient()
	c.WaitUntil("the registry lists the proposal", func() bool {
		listed, err := client.ListRosterProposals(t.Context(), connect.NewRequest(&tuvalov1.ListRosterProposalsRequest{}))
		return err == nil && len(listed.Msg.GetProposals()) == 1
	})
	startNodes(c.keypers...)
	require.Equal(t, []int{2}, c.listApprovalCounts(c.registries[0]))
}

func TestRestoredRegistryKeepsAddressApprovalsThatNoOtherNodeGot(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	restoreBackup := c.approveAddressWithout(slices.Concat(c.keypers, c.gateways))
	stopNodes(c.registries...)
	restoreBackup()
	c.startAll()
	counts := c.listApprovalCounts(c.registries[0])
	knownbug.ExpectFailure(t, "a restore loses the approvals of an address change that were given without the keypers and the gateways", func(t require.TestingT) {
		require.Equal(t, []int{2}, counts)
	})
}

func TestReturningKeypersGetTheAddressApprovalsOfTheirOutage(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	c.approveAddressWithout(c.keypers)
	startNodes(c.keypers[:2]...)
	for _, keyper := range c.keypers[:2] {
		c.WaitUntil(keyper.Name+" holds the approvals", keyper.holdsTwoApprovals)
	}
}

package registry_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (n *testNode) checkRosterIsCurrent(version uint64) (err error) {
	n.callScheduleService(func(client tuvalov1connect.ScheduleServiceClient) {
		request := &tuvalov1.GetRosterChangesRequest{AfterVersion: version, RequireCurrent: true}
		_, err = client.GetRosterChanges(n.fixture.t.Context(), connect.NewRequest(request))
	})
	return err
}

func (c *fixture) waitForOutOfRange(n *testNode, round network.Round) {
	c.t.Helper()
	c.WaitUntil(n.Name+" answers out_of_range", func() bool {
		_, err := n.fetchAssignment(round)
		return connect.CodeOf(err) == connect.CodeOutOfRange
	})
}

func TestRestoredRegistryDeniesNothingUntilItHasReadTheKeypers(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	registry, gateway := c.registries[0], c.gateways[0]
	c.startAll()
	before := c.waitForSecondEpoch()
	restoreBackup := c.backUpRegistry()
	served := c.waitForServedAssignment(gateway, c.requestEpochAfter(before).Assignment.FirstRound)
	roster := c.buildRoster(c.keypers, c.registries)
	roster.Keypers[0].Name += "-renamed"
	for _, n := range c.keypers[:3] {
		require.NoError(t, c.proposeRoster(n, roster))
	}
	stopNodes(c.nodes...)
	restoreBackup()
	wipeNodes(gateway)
	startNodes(registry, gateway)

	c.checkTriggersAndProbes(gateway)
	for _, n := range []*testNode{registry, gateway} {
		_, err := n.fetchAssignment(served.FirstRound)
		assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "%s: %v", n.Name, err)
		assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(n.checkRosterIsCurrent(0)), n.Name)
	}
	require.ErrorIs(t, gateway.follower.SyncSchedule(t.Context()), registrysync.ErrRegistryNotCurrent)

	startNodes(c.keypers...)
	require.Equal(t, served, c.waitForServedAssignment(gateway, served.FirstRound))
	c.waitForOutOfRange(gateway, served.LastRound+10*hourRounds)
	require.NoError(t, gateway.checkRosterIsCurrent(1))
}

// The registry may have confirmed fewer but longer assignments in place of the node's, so equal counts prove nothing.
func TestNodeWithUnconfirmedAssignmentsDeniesNoRound(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	gateway := c.gateways[0]
	c.startAll()
	round := c.waitForSecondEpoch().Assignment.LastRound + hourRounds
	c.waitForOutOfRange(gateway, round)
	stopNodes(c.keypers...)
	c.waitForExtensions(gateway)
	c.requireUnconfirmed(gateway, round)
}

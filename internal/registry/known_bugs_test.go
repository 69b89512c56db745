package registry_test

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (n *testNode) fetchRosterHashes() (hashes []string) {
	n.callScheduleService(func(client tuvalov1connect.ScheduleServiceClient) {
		response, err := client.GetRosterChanges(n.fixture.t.Context(), connect.NewRequest(&tuvalov1.GetRosterChangesRequest{}))
		require.NoError(n.fixture.t, err)
		for _, change := range response.Msg.GetChanges() {
			roster := new(convert.Reader).ReadRoster(change.GetRoster())
			hashes = append(hashes, roster.ComputeHash().String())
		}
	})
	return hashes
}

func TestAddressChangeAfterARestoreDoesNotContradictAConfirmedRoster(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	registry, gateway := c.registries[0], c.gateways[0]
	c.startAll()
	c.waitForSecondEpoch()
	restoreBackup := c.backUpRegistry()
	first, second := c.buildRoster(c.keypers, c.registries), c.buildRoster(c.keypers, c.registries)
	newURL := c.addNodes(network.RoleKeyper, 1)[0].URL
	first.Keypers[0].URL, second.Keypers[1].URL = newURL, newURL
	approveRoster := func(roster network.Roster) error {
		return errors.Join(convert.Map(c.keypers[:3], func(n *testNode) error { return c.proposeRoster(n, roster) })...)
	}
	require.NoError(t, approveRoster(first))
	c.WaitUntil("the first roster is confirmed", func() bool { return gateway.follower.GetConfirmedMark().RosterVersion == 1 })
	expected := gateway.fetchRosterHashes()
	require.Len(t, expected, 1)

	stopNodes(c.nodes...)
	restoreBackup()
	startNodes(registry)
	c.waitForLeaderRounds(1)
	if err := approveRoster(second); err == nil {
		c.WaitUntil("the registry serves the acknowledged roster", func() bool { return registry.countServedRosterChanges() == 1 })
	} else {
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err)
	}
	actual := registry.fetchRosterHashes()
	knownbug.ExpectFailure(t, "a restored registry serves another roster with the version of a confirmed one", func(t require.TestingT) {
		require.Subset(t, expected, actual)
	})
}

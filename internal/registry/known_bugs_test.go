package registry_test

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// startFollowerWithEntries runs only the follower of n, with entries as its confirmed schedule.
func (n *testNode) startFollowerWithEntries(entries ...*peerpb.ScheduleEntry) {
	n.Setup = func(runtime *node.Runtime) (err error) {
		n.runtime = runtime
		if n.follower, err = registrysync.New(registrysync.NewConfig(runtime)); err != nil {
			return err
		}
		err = n.follower.Import(&peerpb.ScheduleUpdate{Entries: entries})
		n.follower.MarkConfirmed(n.follower.GetHead())
		return err
	}
	startNodes(n)
}

// The registry signed assignment 1 for epoch 2, was restored, and then signed assignment 1 for epoch 1 and assignment 2 for epoch 3.
func TestLyingPeerCannotMakeANodeServeALostAssignment(t *testing.T) {
	t.Parallel()
	for name, initialIndexes := range map[string][]int{"in a gap": {0, 2}, "after the head": {0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFixture(t, 1, 4, 10)
			registry, gateway, liar, round := c.registries[0], c.gateways[0], c.keypers[0], getFirstRound(1)
			confirmed := []*peerpb.ScheduleEntry{c.signEntry(0, getFirstRound(0)), c.signEntryOfEpoch(1, round, 1), c.signEntry(2, getFirstRound(2))}
			liar.startFollowerWithEntries(confirmed[0], c.signEntryOfEpoch(1, round, 2), confirmed[2])
			gateway.startFollowerWithEntries(convert.Map(initialIndexes, func(index int) *peerpb.ScheduleEntry { return confirmed[index] })...)
			c.waitForEntryFile(gateway, 2)
			registry.startFollowerWithEntries(confirmed...)

			expected, actual := c.waitForServedAssignment(registry, round), c.waitForServedAssignment(gateway, round)
			require.EqualValues(t, 1, expected.Epoch)
			knownbug.ExpectFailure(t, "the confirmed mark covers a lost assignment that a lying peer supplied", func(t require.TestingT) {
				require.Equal(t, expected.Epoch, actual.Epoch)
			})
		})
	}
}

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

package registry_test

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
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
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(approveRoster(second)))
	require.Empty(t, registry.fetchRosterHashes())

	startNodes(c.keypers...)
	c.waitUntilReady(registry)
	c.WaitUntil("the registry serves a roster", func() bool { return registry.countServedRosterChanges() == 1 })
	require.Equal(t, expected, registry.fetchRosterHashes())
}

func TestRestartedRegistryReadsTheKeypersAtTheirProposedAddresses(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, hourRounds)
	c.startAll()
	c.waitForSecondEpoch()
	c.waitUntilReady(c.registries...)
	stopNodes(c.nodes...)
	roster := c.buildRoster(c.keypers, c.registries)
	for index, moved := range c.addNodes(network.RoleKeyper, len(c.keypers)) {
		moved.Config.KeyDirectory, moved.Environment.FS = c.keypers[index].Config.KeyDirectory, c.keypers[index].Environment.FS
		roster.Keypers[index].PeerAddress = moved.PeerAddress
		startNodes(moved)
	}
	startNodes(c.registries...)
	c.waitForLeaderRounds(1)
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(c.proposeRoster(c.gateways[0], roster)))
	require.NoError(t, c.proposeRoster(c.keypers[0], roster))

	stopNodes(c.registries...)
	startNodes(c.registries...)
	hash := roster.ComputeHash()
	for index, n := range c.registries[1:] {
		client := n.newRosterClient()
		c.WaitUntil(n.Name+" lists the approvals", func() bool {
			listed, err := client.ListRosterProposals(t.Context(), connect.NewRequest(&tuvalov1.ListRosterProposalsRequest{}))
			return err == nil && len(listed.Msg.GetProposals()) == 1 && len(listed.Msg.GetProposals()[0].GetChange().GetApprovals()) == index+1
		})
		request := &tuvalov1.ApproveRosterRequest{RosterHash: hash[:], Approval: c.signRoster(c.keypers[index+1].keys, &roster)}
		c.WaitUntil("the approval is acknowledged", func() bool {
			_, err := client.ApproveRoster(t.Context(), connect.NewRequest(request))
			return err == nil
		})
	}
	require.Equal(t, []string{hash.String()}, c.registries[2].fetchRosterHashes())
	c.waitUntilReady(c.registries...)
}

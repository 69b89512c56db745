package registry_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (c *fixture) signRoster(keys *keystore.Keys, roster *network.Roster) *tuvalov1.RosterApproval {
	identity, signature := network.GetIdentity(keys.Identity), network.Sign(keys.Identity, network.ComputeApprovalDigest(c.Genesis.ComputeID(), roster))
	return &tuvalov1.RosterApproval{Signer: identity[:], Signature: signature[:]}
}

func (c *fixture) buildRoster(keypers, registries []*testNode) network.Roster {
	current := c.gateways[0].follower.GetChain().GetLatestRoster()
	return network.Roster{
		Version: current.Version + 1, Previous: current.ComputeHash(), Threshold: current.Threshold,
		Keypers: listMembers(keypers), Registries: listMembers(registries), Gateways: current.Gateways,
	}
}

func (c *fixture) sendApproval(keyper *testNode, roster *network.Roster, via *testNode) error {
	request := &tuvalov1.ProposeRosterRequest{Roster: convert.EncodeRoster(*roster), Approval: c.signRoster(keyper.keys, roster)}
	_, err := via.newRosterClient().ProposeRoster(c.t.Context(), connect.NewRequest(request))
	return err
}

// approveRoster sends the approval of keyper to via. Once the roster has committed and has removed via
// from the Raft group, that node has no leader to ask. The approval then goes to listed, as a client's does.
func (c *fixture) approveRoster(keyper *testNode, roster *network.Roster, via, listed *testNode) {
	c.t.Helper()
	c.WaitUntil("the approval is accepted", func() bool {
		if _, isListed := roster.FindMember(network.RoleRegistry, via.Identity); !isListed && via.hasLeftGroup(roster) {
			via = listed
		}
		err := c.sendApproval(keyper, roster, via)
		if connect.CodeOf(err) != connect.CodeUnavailable {
			require.NoError(c.t, err)
		}
		return err == nil
	})
}

func (n *testNode) hasLeftGroup(roster *network.Roster) bool {
	status := n.runtime.GetStatus()
	return status.GetRosterVersion() == roster.Version && slices.Contains(status.GetProblems(), "the replication group has no leader")
}

// changeRoster commits a roster through the registry node via, with the approvals of the current keypers.
func (c *fixture) changeRoster(via *testNode, keypers, registries []*testNode) {
	c.t.Helper()
	roster := c.buildRoster(keypers, registries)
	for _, n := range c.keypers {
		c.approveRoster(n, &roster, via, registries[0])
	}
	c.WaitUntil("the roster is followed", func() bool { return c.gateways[0].follower.GetChain().GetLatestRoster().Version == roster.Version })
	c.keypers = keypers
}

func TestRosterServiceRefusesBadRequestsAndThenCommitsAGoodOne(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	c.startAll()
	c.waitForEpochAfter(0)
	client, stranger := c.registries[0].newRosterClient(), c.addNodes(network.RoleKeyper, 1)[0]
	roster := c.buildRoster(append(slices.Clone(c.keypers[1:]), stranger), c.registries)
	propose := func(keys *keystore.Keys, roster network.Roster) error {
		_, err := client.ProposeRoster(t.Context(), connect.NewRequest(&tuvalov1.ProposeRosterRequest{Roster: convert.EncodeRoster(roster), Approval: c.signRoster(keys, &roster)}))
		return err
	}
	hash := roster.ComputeHash()
	approve := func(keys *keystore.Keys) (*connect.Response[tuvalov1.ApproveRosterResponse], error) {
		return client.ApproveRoster(t.Context(), connect.NewRequest(&tuvalov1.ApproveRosterRequest{RosterHash: hash[:], Approval: c.signRoster(keys, &roster)}))
	}
	invalid := roster
	invalid.Threshold = 5
	_, unknownErr := approve(c.keypers[0].keys)
	_, emptyErr := client.ProposeRoster(t.Context(), connect.NewRequest(&tuvalov1.ProposeRosterRequest{}))
	codes := convert.Map([]error{propose(stranger.keys, roster), propose(c.keypers[0].keys, invalid), unknownErr, emptyErr}, connect.CodeOf)
	if expected := []connect.Code{connect.CodePermissionDenied, connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeInvalidArgument}; !slices.Equal(codes, expected) {
		t.Fatalf("codes %v, expected %v", codes, expected)
	}

	require.NoError(t, propose(c.keypers[0].keys, roster))
	list, err := client.ListRosterProposals(t.Context(), connect.NewRequest(&tuvalov1.ListRosterProposalsRequest{}))
	require.NoError(t, err)
	if proposals := list.Msg.GetProposals(); len(proposals) != 1 || proposals[0].GetRequiredKeyperCount() != 3 || len(proposals[0].GetChange().GetApprovals()) != 1 {
		t.Fatalf("pending proposals: %v", proposals)
	}
	for index, n := range c.keypers {
		response, err := approve(n.keys)
		require.NoError(t, err)
		if committed := response.Msg.GetProposal().GetCommitted(); committed != (index >= 2) {
			t.Fatalf("committed is %t after %d approvals, threshold 3", committed, index+1)
		}
	}
}

func TestMostlyNewCommitteeTakesOverAndTheOldOneIsDropped(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	c.holdErasure()
	c.startAll()
	old, added := c.keypers, c.addNodes(network.RoleKeyper, 3)
	c.holdErasure()
	startNodes(added...)
	c.waitForEpochAfter(0)
	c.changeRoster(c.registries[1], append(added, old[0]), c.registries)
	c.WaitUntil("the new committee has an epoch", func() bool { return c.gateways[0].getLastEntry().Epoch.Roster.Version == 1 })
	c.waitForShares(c.gateways[0].getLastEntry(), c.keypers...)

	removed := old[1]
	c.WaitUntil("the old member is a peer of the new ones", func() bool { return added[0].runtime.Mesh.IsConnected(removed.Identity) })
	// The old committee's votes may erase its earlier epochs, but not its last one.
	for _, n := range old {
		n.durableLimit.Store(math.MaxUint64)
	}
	c.WaitUntil("one share is left", func() bool { return len(removed.listStoredShares()) <= 1 })
	c.waitForEpochAfter(c.gateways[0].getLastEntry().Assignment.Epoch + 4)
	if shares := removed.listStoredShares(); len(shares) != 1 {
		t.Fatalf("the old member has the shares of epochs %v before the new committee holds the history, expected one", shares)
	}
	c.setDurableLimit(math.MaxUint64)
	c.WaitUntil("the old member has erased its shares", func() bool { return len(removed.listStoredShares()) == 0 })
	for _, n := range slices.Concat(c.registries, c.keypers, c.gateways) {
		c.WaitUntil("the old member is dropped", func() bool { return !removed.runtime.Mesh.IsConnected(n.Identity) })
	}
}

func TestRegistryMajorityIsReplacedWhileAKeyperIsAway(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	c.startAll()
	c.waitForEpochAfter(0)
	away, registries := c.keypers[0], slices.Clone(c.registries)
	stopNodes(away)
	for index := range registries {
		removed, added := registries[index], c.addNodes(network.RoleRegistry, 1)[0]
		registries[index] = added
		startNodes(added)
		c.changeRoster(removed, c.keypers, registries)
		c.WaitUntil("the new node votes", func() bool {
			return slices.Contains([]string{"leader", "follower"}, added.runtime.GetStatus().GetRaftState())
		})
		stopNodes(removed)
		c.checkTriggersAndProbes(c.gateways[0])
	}
	c.holdErasure()
	startNodes(away)
	c.checkTriggersAndProbes(away)
	c.waitForShares(c.waitForEpochAfter(c.gateways[0].getLastEntry().Assignment.Epoch), away)
}

// A threshold of approvals commits the roster, so a further one can reach a node that has left the Raft group.
func TestApprovalThatARemovedNodeCannotServeSucceedsAtAListedOne(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, hourRounds)
	c.startAll()
	c.waitForEpochAfter(0)
	removed, kept, added := c.registries[2], c.registries[0], c.addNodes(network.RoleRegistry, 1)[0]
	startNodes(added)
	roster := c.buildRoster(c.keypers, []*testNode{kept, c.registries[1], added})
	for _, n := range c.keypers[:roster.Threshold] {
		c.approveRoster(n, &roster, kept, kept)
	}
	late := c.keypers[roster.Threshold]
	c.WaitUntil("the removed node is unavailable", func() bool {
		return removed.hasLeftGroup(&roster) && connect.CodeOf(c.sendApproval(late, &roster, removed)) == connect.CodeUnavailable
	})
	c.approveRoster(late, &roster, removed, kept)
}

func TestRegistryNodesChangeAgainOnlyOnceTheOldMajorityKnows(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, hourRounds)
	c.startAll()
	c.waitForEpochAfter(0)
	via, kept, removed := c.registries[0], c.registries[1], c.registries[2]
	added := c.addNodes(network.RoleRegistry, 2)
	stopNodes(removed)
	startNodes(added[0])
	c.changeRoster(via, c.keypers, []*testNode{via, kept, added[0]})
	changedAt := time.Now()

	// The removed node might be cut off, and tick until its samples expire.
	c.changeRoster(via, c.keypers, []*testNode{via, added[1], added[0]})
	require.Greater(t, time.Since(changedAt), trigger.SampleLifetime)
}

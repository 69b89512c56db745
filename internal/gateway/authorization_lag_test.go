package gateway_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
)

func TestLaggingGatewayServesNoRevokedCredential(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	member := n.gateways[3] // It has no vote, so it never leads.
	member.Stop()
	disk := requireValue(faultfs.NewFS(member.Config.DataDirectory))(t)
	member.Environment.FS = disk
	member.Start()

	networkID, round := n.client.GetChain().ID, n.storeBid([]byte("secret")).Round
	issued := requireValue(credential.Issue(n.ExchangeKey, networkID, networkID, "reader", time.Hour, credential.ScopeReadBids))(t)
	token := issued.AttachGrant(requireValue(credential.IssueToken(issued.Key, networkID, time.Hour))(t))
	openRound := func() error {
		_, err := n.openRound(member, round, token)
		return err
	}
	wait.Until(t, openRound)

	disk.SetSyncDelay(5 * time.Second)
	defer disk.SetSyncDelay(0)
	require.NoError(t, n.exchange.RevokeCredential(n.ctx, requireValue(issued.ReadGrant())(t).ID))
	n.waitForProblem(member, "behind the leader's", true)
	// On a slow machine, the replica may have applied the revocation by now.
	require.Contains(t, []connect.Code{connect.CodeUnavailable, connect.CodeUnauthenticated}, connect.CodeOf(openRound()))

	disk.SetSyncDelay(0)
	wait.Until(t, wait.NewCheck("the revocation", func() bool { return connect.CodeOf(openRound()) == connect.CodeUnauthenticated }))
}

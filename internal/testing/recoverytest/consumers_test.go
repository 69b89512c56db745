package recoverytest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const consumerRetention = time.Second

func startConsumerRun(t *testing.T, gatewayCount int) *run {
	return newRun(t, devnettest.Start(t, devnet.Options{
		KeyperCount: 1, RegistryCount: 1, GatewayCount: gatewayCount, EpochDuration: time.Hour,
		Configure: func(_ string, _ network.Role, config *node.Config) {
			config.Gateway.BidRetention.Duration = consumerRetention
		},
	}), "", 1)
}

func (r *run) storeUnreadBid() *proof.Receipt {
	wait.Until(r, func() error { return r.recordBid(r.ctx, 40) })
	r.waitUntilCurrent(r.gateways)
	return r.receipts[len(r.receipts)-1]
}

func (r *run) addConsumer(name string, first network.Round) {
	_, err := r.exchange.AddConsumer(r.ctx, name, first)
	require.NoError(r, err)
}

// requireRetainedUntilRemoval follows a recovery, and takes the steps of the recovery guide.
func (r *run) requireRetainedUntilRemoval(unread *proof.Receipt) {
	requireRetained := func() {
		// Three times the retention, after the round and after the recovery.
		last := max(unread.Round, r.Genesis.GetDueRound(time.Now())) + network.Round(3*consumerRetention/r.Genesis.GetPeriod())
		wait.Until(r, func() error { return r.checkMetric(r.gateways[0], "tuvalo_gateway_closed_round", int(last)) })
		lookup, err := r.client.LookupBid(r.ctx, r.TraderKey, unread.BidID)
		require.NoError(r, err)
		require.NotNil(r, lookup.Receipt, "round %d has expired unread", unread.Round)
	}
	requireRetained()
	status, err := devnettest.RunCommand(devnettest.NewCommand(r.ctx, "status", "--network", r.Join(devnet.NetworkFileName)), "")
	require.NoError(r, err)
	require.Contains(r, string(status), "tuvalo consumer remove recovery")

	r.addConsumer("replacement", unread.Round)
	require.NoError(r, r.exchange.RemoveConsumer(r.ctx, "recovery"))
	require.NoError(r, r.exchange.RemoveConsumer(r.ctx, "replacement"))
	wait.UntilEvery(r, 50*time.Millisecond, wait.NewCheck("the bid's expiry", func() bool {
		lookup, err := r.client.LookupBid(r.ctx, r.TraderKey, unread.BidID)
		return err == nil && lookup.Receipt == nil
	}))
}

// With the registry restored too, only the keypers know that the market has had a consumer.
func TestRestoreKeepsTheRoundsOfAConsumerThatWasAddedAfterTheBackup(t *testing.T) {
	t.Parallel()
	r := startConsumerRun(t, 1)
	unread := r.storeUnreadBid()
	nodes := append(r.GetNodes(network.RoleRegistry), r.gateways...)
	backup := r.copyRunningNodes(nodes)
	r.addConsumer("settlement", unread.Round)
	r.restartNodes(nodes, func(node *devnet.Node) { r.restoreDisk(node, backup) })
	r.waitUntilCurrent(r.gateways)
	r.requireRetainedUntilRemoval(unread)
}

// The survivor has the consumer at a later position than the wiped majority had.
func TestRecoveryKeepsTheRoundsOfAConsumerThatWasMovedBack(t *testing.T) {
	t.Parallel()
	r := startConsumerRun(t, 3)
	r.addConsumer("setup", 0)
	unread := r.storeUnreadBid()
	r.addConsumer("settlement", unread.Round+1)
	r.waitUntilCurrent(r.gateways)
	r.gateways[0].Kill()
	require.NoError(t, r.exchange.RemoveConsumer(r.ctx, "settlement"))
	r.addConsumer("settlement", unread.Round)
	r.restartNodes(r.gateways[1:], r.wipeDisk)
	require.NoError(t, r.gateways[0].Start())
	r.recoverGroup(r.gateways, false)
	require.NoError(t, r.exchange.RemoveConsumer(r.ctx, "setup"))
	r.requireRetainedUntilRemoval(unread)
}

// A gateway that does not answer would leave the outcome of a removal unknown.
func TestRemovalOfAnotherOwnersConsumerIsRefusedBesideASilentGateway(t *testing.T) {
	t.Parallel()
	r := startConsumerRun(t, 3)
	r.addConsumer("settlement", 0)
	reader, err := r.client.IssueCredential(r.ctx, r.ExchangeKey, "reader", time.Hour, client.ScopeReadBids)
	require.NoError(t, err)
	pauseAndWait(t, r.gateways[0])
	defer func() { require.NoError(t, r.gateways[0].Resume()) }()
	// Each client tries the gateways in its own order.
	for range 6 {
		connection, err := client.New(r.Genesis, client.Options{})
		require.NoError(t, err)
		defer connection.Close()
		delegate, err := connection.NewExchangeWithCredential(reader)
		require.NoError(t, err)
		err = delegate.RemoveConsumer(r.ctx, "settlement")
		require.ErrorContains(t, err, "permission_denied")
		require.NotErrorIs(t, err, client.ErrUnknownOutcome)
	}
}

package markettest

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// startLoad submits bids to the default market and opens each one's round, until the returned function is called.
func startLoad(t *testing.T, cluster *devnet.Cluster) (finishLoad func()) {
	ctx := devnettest.NewContext(t)
	connection, exchange := devnettest.Connect(t, cluster)
	var traders errgroup.Group
	var isFinished atomic.Bool
	for range 8 {
		traders.Go(func() error {
			for !isFinished.Load() {
				receipt, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, []byte("load"))
				if err != nil {
					return err
				}
				opened, err := exchange.OpenRound(ctx, receipt.Round)
				if err != nil {
					return err
				}
				if !slices.ContainsFunc(opened.Bids, func(bid client.OpenedBid) bool { return bid.Hash == receipt.BidHash }) {
					return fmt.Errorf("round %d lacks the acknowledged bid %s", receipt.Round, receipt.BidID)
				}
			}
			return nil
		})
	}
	return func() {
		isFinished.Store(true)
		require.NoError(t, traders.Wait())
	}
}

// addGateways starts gateways that no roster lists yet, and returns the arguments of "market create".
func addGateways(t *testing.T, cluster *devnet.Cluster, names ...string) (arguments string) {
	arguments = "closing --key exchange.key --json"
	for _, name := range names {
		gateway, err := cluster.AddGateway("closing", name)
		require.NoError(t, err)
		require.NoError(t, gateway.Start())
		arguments += " nodes/" + name + "/descriptor.json"
	}
	return arguments
}

func approveCreation(t *testing.T, cluster *devnet.Cluster, proposalJSON string) {
	var proposal struct {
		Hash string `json:"roster_hash"`
	}
	require.NoError(t, json.Unmarshal([]byte(proposalJSON), &proposal))
	for index := range cluster.Genesis.Roster.Threshold {
		require.NotContains(t, requireSuccess(t, cluster, "market list"), "closing")
		output := requireSuccess(t, cluster, "committee approve %s --key nodes/keyper-%d/keys", proposal.Hash, index)
		require.Contains(t, output, "create market closing")
	}
	wait.Until(t, func() error {
		_, err := runCommand(t, cluster, "", "trader enroll %s --market closing --key exchange.key", network.GetIdentity(cluster.TraderKey))
		return err
	})
}

func TestMarketIsCreatedUsedAndRetiredUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{
		Age: 365 * 24 * time.Hour,
		Configure: func(name string, _ network.Role, config *node.Config) {
			if len(name) == 1 {
				config.Gateway.BidRetention.Duration = 10 * time.Second
			}
		},
	})
	ctx := devnettest.NewContext(t)
	defer startLoad(t, cluster)()

	arguments := addGateways(t, cluster, "a", "b", "c")
	requireFailure(t, cluster, "needs confirmation", "market create %s", arguments)
	requireFailure(t, cluster, "only a gateway", "market create %s nodes/keyper-0/descriptor.json", arguments)
	var proposal string
	wait.Until(t, func() (err error) { // The registry may still be raising its format.
		proposal, err = runCommand(t, cluster, "Yes\r\n", "market create %s", arguments)
		return err
	})
	approveCreation(t, cluster, proposal)
	requireFailure(t, cluster, "exists", "market create %s", arguments)

	// The registry countersigns only in a round's last second, so this anchor needs a repeated offer.
	first, exchange := devnettest.ConnectMarket(t, cluster, "closing")
	wait.Until(t, func() error { return exchange.SetCutoffMargin(ctx, 3*time.Second) })
	receipt, _ := runAuction(t, cluster, "closing")
	requireSuccess(t, cluster, "credential issue settlement --scope read-bids --market closing --key exchange.key -o first.pem")
	requireSuccess(t, cluster, "round export %d --market closing --key first.pem -o first.jsonl", receipt.Round)

	// The market's members change like those of the default market. Without "a" and "b", a majority needs "d".
	addGateways(t, cluster, "d")
	requireSuccess(t, cluster, "committee propose --market closing --remove a --add nodes/d/descriptor.json --key exchange.key")
	wait.Until(t, func() error {
		if page := devnettest.RequireMetricsPage(t, cluster.GetGateways("closing")[0]); isVoting(page) {
			return errors.New(`"a" still votes`)
		}
		return nil
	})
	cluster.GetGateways("closing")[0].Stop()
	cluster.GetGateways("closing")[1].Stop()

	sealed, err := first.Seal(ctx, cluster.TraderKey, receipt.Round+5000, nil)
	require.NoError(t, err)
	last, err := devnettest.SubmitBid(ctx, first, cluster.TraderKey, []byte("last"))
	require.NoError(t, err)
	requireFailure(t, cluster, "--discard-bids needs --remove", "market retire closing --discard-bids --key exchange.key")
	requireFailure(t, cluster, "still admits bids", "market retire closing --remove --key exchange.key")
	require.Contains(t, requireSuccess(t, cluster, "market retire closing --key exchange.key"), "stop admission")
	requireFailure(t, cluster, "cannot be removed yet", "market retire closing --remove --key exchange.key")
	requireFailure(t, cluster, "already retiring", "market retire closing --key exchange.key")
	opened, err := exchange.OpenRound(ctx, last.Round)
	require.NoError(t, err)
	require.Len(t, opened.Bids, 1)
	// A slow machine causes a hedge, whose unanswered copy leaves the outcome unknown. Only a new bid can then get the plain refusal.
	for {
		if _, err = first.Submit(ctx, sealed); !errors.As(err, new(*client.UnknownOutcomeError)) {
			break
		}
		require.ErrorContains(t, err, "another refused: market retiring")
		sealed, err = first.Seal(ctx, cluster.TraderKey, sealed.Round, nil)
		require.NoError(t, err)
	}
	require.ErrorIs(t, err, client.ErrMarketRetiring)
	wait.Until(t, func() error {
		_, err := runCommand(t, cluster, "", "market retire closing --remove --key exchange.key")
		return err
	})
	require.Greater(t, time.Since(cluster.Genesis.GetTriggerTime(last.Round)), 10*time.Second, "the retention was cut short")
	for _, gateway := range cluster.GetGateways("closing") {
		gateway.Stop()
	}

	_, err = exchange.OpenRound(ctx, last.Round+5000)
	require.ErrorIs(t, err, client.ErrMarketRetired)

	// Nothing of the retired market is valid in a new one of the same name.
	approveCreation(t, cluster, requireSuccess(t, cluster, "market create %s", addGateways(t, cluster, "e")))
	second, _ := devnettest.ConnectMarket(t, cluster, "closing")
	_, err = second.Submit(ctx, sealed)
	require.ErrorIs(t, err, client.ErrBadSignature)
	requireFailure(t, cluster, "another market", "round open %d --market closing --key first.pem", receipt.Round)
	receipt, _ = runAuction(t, cluster, "closing")
	requireSuccess(t, cluster, "round export %d --market closing --key exchange.key -o second.jsonl", receipt.Round)
	firstID := first.GetChain().MarketID
	require.Contains(t, requireSuccess(t, cluster, "market list --retired"), firstID.String()+"  retired")
	requireSuccess(t, cluster, "verify first.jsonl --market %s", firstID)
	requireFailure(t, cluster, "expected market", "verify second.jsonl --market %s", firstID)
	for _, command := range []string{"verify", "round audit"} {
		requireSuccess(t, cluster, "%s second.jsonl --market closing", command)
		requireFailure(t, cluster, "unknown market", "%s first.jsonl --market closing", command)
	}
	requireSuccess(t, cluster, "committee export -o rosters.json")
	requireSuccess(t, cluster, "verify second.jsonl --market closing --rosters rosters.json")
	requireFailure(t, cluster, "unknown market", "verify first.jsonl --market closing --rosters rosters.json")
}

func isVoting(metricsPage string) bool {
	return strings.Contains(metricsPage, `tuvalo_replication_voting{group="gateway",market="closing"} 1`)
}

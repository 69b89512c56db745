package markettest

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestMarketsAreSeparate(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{Markets: []string{"bonds", "closing"}, GatewayCount: 2, OpenerCount: 1})
	ctx := devnettest.NewContext(t)
	bonds, _ := devnettest.ConnectMarket(t, cluster, "bonds")
	receipt, opened := runAuction(t, cluster, "bonds")
	round := receipt.Round
	saveJSON(t, cluster.Join("receipt.json"), receipt)
	requireSuccess(t, cluster, "credential issue settlement --scope read-bids --market bonds --key exchange.key -o bonds.pem")
	requireSuccess(t, cluster, "round export %d --market bonds --key bonds.pem --openers openers.json -o round.jsonl", round)
	requireSuccess(t, cluster, "proof export %d --market bonds -o proofs.json", round)
	require.NotContains(t, requireSuccess(t, cluster, "verify receipt.json round.jsonl proofs.json --market bonds"), "NOT")
	requireSuccess(t, cluster, "round audit round.jsonl --market %s", bonds.GetChain().MarketID)
	requireSuccess(t, cluster, "bid check receipt.json --market bonds")
	fetched, err := bonds.FetchAnchor(ctx, round)
	require.NoError(t, err)
	require.Equal(t, opened.Anchor.BidSet, fetched.BidSet)

	for _, other := range []string{"default", "closing"} {
		t.Run(other+" refuses what belongs to bonds", func(t *testing.T) {
			connection, exchange := devnettest.ConnectMarket(t, cluster, other)
			sealed, err := bonds.Seal(ctx, cluster.TraderKey, round+5000, []byte("misdirected"))
			require.NoError(t, err)
			_, err = connection.Submit(ctx, sealed)
			require.ErrorIs(t, err, client.ErrBadSignature)

			sameRound, err := exchange.OpenRound(ctx, round)
			require.NoError(t, err)
			require.Empty(t, sameRound.Bids)
			require.Equal(t, opened.Release, sameRound.Release)

			requireFailure(t, cluster, "another market", "round open %d --market %s --key bonds.pem", round, other)
			for _, command := range []string{
				"verify receipt.json", "verify round.jsonl", "verify proofs.json",
				"round audit round.jsonl", "proof verify proofs.json", "bid check receipt.json",
			} {
				requireFailure(t, cluster, "expected market", "%s --market %s", command, other)
			}
		})
	}

	t.Run("an unknown market is named", func(t *testing.T) {
		requireFailure(t, cluster, `unknown market "Bonds"`, "cutoff get --market Bonds")
		requireFailure(t, cluster, `unknown market "bond"`, "verify receipt.json --market bond")
	})

	t.Run("a recovery reaches only the intended market", func(t *testing.T) {
		url := cluster.GetGateways("bonds")[0].AdminURL
		requireFailure(t, cluster, `gateway of market "closing"`, "admin recover --admin %s --market closing", url)
		requireFailure(t, cluster, `no gateway named "gateway-0"`, "admin declare-lost gateway-0 --admin %s --market bonds", url)
	})

	t.Run("traders and the margin belong to one market", func(t *testing.T) {
		closing, exchange := devnettest.ConnectMarket(t, cluster, "closing")
		require.NoError(t, exchange.SetCutoffMargin(ctx, time.Second))
		margin, err := bonds.GetCutoffMargin(ctx)
		require.NoError(t, err)
		require.Equal(t, network.DefaultCutoffMargin, margin)
		runAuction(t, cluster, "closing")

		require.NoError(t, exchange.RevokeTraders(ctx, network.GetIdentity(cluster.TraderKey)))
		_, err = devnettest.SubmitBid(ctx, closing, cluster.TraderKey, nil)
		require.ErrorIs(t, err, client.ErrNotEnrolled)
	})

	t.Run("the manifest and the metrics name the market", func(t *testing.T) {
		manifest, err := os.ReadFile(cluster.Join(devnet.ManifestFileName))
		require.NoError(t, err)
		require.Contains(t, string(manifest), `"market": "bonds"`)
		require.Contains(t, devnettest.RequireMetricsPage(t, cluster.GetGateways("bonds")[0]), `tuvalo_gateway_closed_round{market="bonds"}`)
	})

	t.Run("a named market opens while the default one is down", func(t *testing.T) {
		for _, gateway := range append(cluster.GetGateways(""), cluster.GetGateways("bonds")...) {
			gateway.Kill()
		}
		for _, gateway := range cluster.GetGateways("bonds") {
			require.NoError(t, gateway.Start())
		}
		runAuction(t, cluster, "bonds")
	})
}

package nodesim

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// The SDK answers a repeated postponement without a new version, which the checker would report as a lost change.
func TestPostponementThatRepeatsTheLastOneIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latestRound = 100
		fixture := networktest.New(t, networktest.Options{GenesisTime: time.Now()})
		connection, err := client.New(fixture.Genesis, client.Options{})
		require.NoError(t, err)
		// Each command fails at once and contacts no node, but is printed as an event.
		connection.Close()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		exchange, err := connection.NewExchange(fixture.ExchangeKey)
		require.NoError(t, err)

		listEvents := func(lastAction string) string {
			var events strings.Builder
			current := &client.Auction{Auction: &proof.Auction{Changes: []proof.AuctionChange{{Action: lastAction, ClosingRound: latestRound, OpeningRound: latestRound}}}}
			current.Status, current.OpeningRound, current.Terms.LatestRound = proof.AuctionScheduled, latestRound, latestRound
			current.ClosingRounds = append(current.ClosingRounds, latestRound)
			for seed := range uint64(20) {
				run := &auctionRun{
					simulation: &simulation{Options: Options{Output: &events}, cluster: &cluster{genesis: fixture.Genesis}},
					random:     rand.New(rand.NewPCG(seed, 0)), exchange: exchange, record: &checker.Auction{Name: "tender"},
				}
				run.changeAuction(ctx, current)
			}
			return events.String()
		}
		require.Contains(t, listEvents("create"), "postpone of tender")
		events := listEvents("postpone")
		require.Contains(t, events, "cancel of tender")
		require.NotContains(t, events, "postpone of tender")
	})
}

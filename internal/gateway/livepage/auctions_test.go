package livepage

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func (g *testGateway) View(read func(*auction.State))    { read(g.auctions) }
func (g *testGateway) WaitCurrent(context.Context) error { return g.probeRegistry() }

func TestPageListsAndLooksUpTheAuctionsOfItsMarket(t *testing.T) {
	g := newTestGateway(t)
	log := auctiontest.New(t, g.Network)
	g.auctions = &log.State
	for index := range listedAuctions {
		log.CommitCommands(2, log.NewCreate(fmt.Sprint("old-", index), 400, 500))
	}
	tender := log.NewCreate("tender", 100, 200)
	tender.Terms.BeforeClose, tender.Terms.AfterClose = auction.MayPostpone|auction.MayCancel, 0
	foreign := log.NewCreate("foreign", 100, 200)
	foreign.MarketID = g.CreateMarket("second", g.NewNode(network.RoleGateway, 9))
	log.CommitCommands(2, log.NewCreate("first", 20, 20), log.NewCreate("second", 21, 21), tender, foreign)
	log.CommitCommands(3, log.NewChange("tender", auction.ActionPostpone, 150, 250), log.NewChange("old-7", auction.ActionCancel, 0, 0))
	haltedCreate := log.NewCreate("halted", 21, 21)
	haltedCreate.Terms.LatestRound = 21
	log.CommitCommands(3, haltedCreate)
	log.CommitCommands(3, log.NewChange("halted", auction.ActionHalt, 0, 0))
	log.CommitLocks(11)
	fetch := func(path string, answer any) int {
		response := httptest.NewRecorder()
		g.mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), answer))
		return response.Code
	}

	var state snapshot
	fetch("/live/state.json", &state)
	rows := convert.Map(state.Auctions, func(row auctionState) string { return row.Name + " " + row.Status })
	require.Len(t, rows, listedAuctions)
	require.Equal(t, []string{"halted locked", "tender scheduled", "second locked", "first opened", "old-7 cancelled"}, rows[:5])
	require.Equal(t, []bool{true, false, false}, convert.Map(state.Auctions[:3], func(row auctionState) bool { return row.IsHalted }))

	var found auctionState
	require.Equal(t, http.StatusOK, fetch("/live/auction?name=tender", &found))
	require.Equal(t, []string{"postpone", "cancel"}, found.BeforeClose)
	require.Empty(t, found.AfterClose)
	require.Len(t, found.ClosingTimes, 2)
	require.True(t, found.OpeningTime.Equal(g.Genesis.GetTriggerTime(250)) && found.EarliestTime.Equal(g.Genesis.GetTriggerTime(200)))
	require.Equal(t, http.StatusBadRequest, fetch("/live/auction?name=foreign", new(any)))
	for name, expected := range map[string]string{"tender": statePending, "old-6": stateMissing, "old-7": stateCancelled} {
		current := log.FindAuction(name)
		receipt := proof.Receipt{Round: current.GetClosingRound(), Epoch: network.Epoch(current.Number), AuctionIdentity: current.Identity}
		receipt.Sign(g.Gateways[0].Key, current.Identity, 0)
		saved, err := json.Marshal(receipt)
		require.NoError(t, err)
		response := httptest.NewRecorder()
		g.mux.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/live/receipt", bytes.NewReader(saved)))
		require.Regexp(t, fmt.Sprintf(`"auction":%q.*"state":%q`, name, expected), response.Body.String())
	}
	g.isRegistryDown = true
	require.Equal(t, http.StatusServiceUnavailable, fetch("/live/auction?name=absent", new(any)))
}

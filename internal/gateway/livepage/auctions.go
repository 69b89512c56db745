package livepage

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	listedAuctions = 8
	// maxScannedAuctions bounds the walk through the auctions of other markets.
	maxScannedAuctions = auction.MaxPendingCount
)

// Auctions is the part of auctionlog.Log that the page reads.
type Auctions interface {
	View(func(*auction.State))
	WaitCurrent(context.Context) error
}

type auctionState struct {
	Name     string       `json:"name"`
	Identity network.Hash `json:"identity"`
	// Status is an auction.Status, or stateOpened.
	Status   string `json:"status"`
	IsHalted bool   `json:"halted"`
	// IsClosed means that the cutoff of the last closing round has passed.
	IsClosed     bool        `json:"closed"`
	Version      uint64      `json:"version"`
	ClosingTimes []time.Time `json:"closing_times"`
	OpeningTime  time.Time   `json:"opening_time"`
	EarliestTime time.Time   `json:"earliest_time"`
	LatestTime   time.Time   `json:"latest_time"`
	BeforeClose  []string    `json:"allowed_before_close"`
	AfterClose   []string    `json:"allowed_after_close"`
}

func listActions(permissions auction.Permissions) []string {
	actions := []string{}
	for _, action := range []auction.Action{auction.ActionPostpone, auction.ActionHalt, auction.ActionCancel} {
		if permissions.Allows(action) {
			actions = append(actions, action.String())
		}
	}
	return actions
}

func (s *server) describeAuction(current *auction.Auction, status *tuvalov1.NodeStatus) auctionState {
	getTime, terms := s.Schedule.GetChain().Genesis.GetTriggerTime, current.Terms
	state := auctionState{
		Name: current.Name, Identity: current.Identity, Status: string(current.Status), IsHalted: current.IsHalted, Version: current.Version,
		ClosingTimes: convert.Map(current.ClosingRounds, getTime), OpeningTime: getTime(current.GetOpeningRound()),
		EarliestTime: getTime(terms.EarliestRound), LatestTime: getTime(terms.LatestRound),
		BeforeClose: listActions(terms.BeforeClose), AfterClose: listActions(terms.AfterClose),
		IsClosed: uint64(current.GetClosingRound()) <= max(status.GetCutoffRound(), status.GetTriggeredRound()),
	}
	if current.Lock != nil && s.HasLockRelease(network.Round(current.Lock.Number)) {
		state.Status = stateOpened
	}
	return state
}

// listNewestAuctions returns the market's last auctions, the newest first.
func (s *server) listNewestAuctions(marketID network.Hash, status *tuvalov1.NodeStatus) []auctionState {
	var newest []*auction.Auction
	s.Auctions.View(func(state *auction.State) {
		last := state.GetLastNumber()
		for number := last; number > 0 && last-number < maxScannedAuctions && len(newest) < listedAuctions; number-- {
			if current := state.GetAuction(number); current.MarketID == marketID {
				newest = append(newest, current)
			}
		}
	})
	return convert.Map(newest, func(current *auction.Auction) auctionState { return s.describeAuction(current, status) })
}

// lookUpAuction takes the name from the query, because a path cannot hold every text.
func (s *server) lookUpAuction(ctx context.Context, request *http.Request) ([]byte, error) {
	name, marketID := request.FormValue("name"), s.Schedule.GetChain().MarketID
	found, err := s.findAuction(ctx, name, func(state *auction.State) *auction.Auction { return state.FindAuction(marketID, name) })
	if err != nil {
		return nil, err
	}
	return json.Marshal(s.describeAuction(found, s.GetStatus()))
}

// findAuction denies an auction only by a current log. description is what find looks for.
func (s *server) findAuction(ctx context.Context, description string, find func(*auction.State) *auction.Auction) (found *auction.Auction, err error) {
	if s.Auctions.WaitCurrent(ctx) != nil {
		return nil, fmt.Errorf("auctions cannot be looked up yet: %s", s.explainDelay())
	}
	chain := s.Schedule.GetChain()
	if s.Auctions.View(func(state *auction.State) { found = find(state) }); found == nil || found.MarketID != chain.MarketID {
		return nil, requestError{fmt.Errorf("%s has no auction %.80q", describeMarket(chain), description)}
	}
	return found, nil
}

package nodesim

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// progressTimeout bounds each task that the healed network must complete.
const progressTimeout = time.Minute

// useMarket calls use with a new client of the gateways, whose context ends progressTimeout after the healing at the earliest.
func (s *simulation) useMarket(gateways *group, use func(context.Context, *client.Client, *client.Exchange) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), max(time.Until(s.healsAt), 0)+progressTimeout)
	defer cancel()
	options := client.Options{Market: gateways.market, Dial: s.cluster.clientHost.DialContext, AcceptIncomplete: s.plan.mayRecover()}
	connection, err := client.Connect(ctx, s.cluster.genesis, options)
	if err != nil {
		return err
	}
	defer connection.Close()
	exchange, err := connection.NewExchange(s.cluster.exchangeKey)
	if err != nil {
		return err
	}
	return use(ctx, connection, exchange)
}

// checkProgress demands what no promise has a deadline for: each healed market enrols a trader, acknowledges a bid and opens it.
func (s *simulation) checkProgress() {
	for _, gateways := range s.cluster.markets {
		if err := s.useMarket(gateways, runAuction); err != nil {
			s.reportViolation("no_progress", "the healed %s: %v", gateways.name, err)
		}
	}
}

func runAuction(ctx context.Context, connection *client.Client, exchange *client.Exchange) error {
	const payload = "after the healing"
	_, trader, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	if err := exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(trader)}); err != nil {
		return fmt.Errorf("enrol a trader: %w", err)
	}
	receipt, err := devnettest.SubmitBid(ctx, connection, trader, []byte(payload))
	if err != nil {
		return fmt.Errorf("submit a bid: %w", err)
	}
	opened, err := exchange.OpenRound(ctx, receipt.Round)
	if err != nil {
		return fmt.Errorf("open round %d: %w", receipt.Round, err)
	}
	if !slices.ContainsFunc(opened.Bids, func(bid client.OpenedBid) bool { return bid.ID == receipt.BidID && string(bid.Payload) == payload }) {
		return fmt.Errorf("round %d lacks the acknowledged bid %s", receipt.Round, receipt.BidID)
	}
	return nil
}

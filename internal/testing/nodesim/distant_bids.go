package nodesim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
)

// submitDistantBid bids in a round that may open only after the run. In the end, the bid must be stored or its round marked.
func (s *simulation) submitDistantBid(random *rand.Rand) {
	time.Sleep(drawDuration(random, time.Second, lastStepOffset))
	gateways := drawElement(random, s.cluster.markets...)
	leadTime := s.plan.scenario.Network.EpochDuration.Duration * 9 / 10
	s.requireProgress(s.useMarket(gateways, func(ctx context.Context, connection *client.Client, exchange *client.Exchange) error {
		trader, receipt, err := gateways.bidAsNewTrader(ctx, connection, exchange, leadTime)
		if err != nil {
			return err
		}
		s.printEvent("the %s have acknowledged a bid for round %d", gateways.name, receipt.Round)
		s.addFinalCheck(gateways, func(ctx context.Context, connection *client.Client) error {
			if slices.Contains(gateways.listMembers()[0].listMarkedRounds(), receipt.Round) {
				return nil
			}
			lookup, err := connection.LookupBid(ctx, trader, receipt.BidID)
			if err == nil && lookup.Receipt == nil && receipt.Round > s.cluster.genesis.GetDueRound(time.Now()) {
				s.reportViolation("lost_bid", "the %s lack the acknowledged bid for the future round %d, which is not marked", gateways.name, receipt.Round)
			}
			return err
		})
		return nil
	}))
}

// checkMarksAgree also covers the future rounds, which the checker does not see.
func (g *group) checkMarksAgree() error {
	members := g.listMembers()
	for _, member := range members[1:] {
		if expected, actual := members[0].listMarkedRounds(), member.listMarkedRounds(); !slices.Equal(expected, actual) {
			return fmt.Errorf("%s lists %d incomplete rounds, and %s %d others", members[0].Name, len(expected), member.Name, len(actual))
		}
	}
	return nil
}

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
	options := client.Options{
		Market: gateways.market, RosterChanges: s.chain.GetChangesAfter(0), Dial: s.cluster.clientHost.DialContext, AcceptIncomplete: s.plan.mayRecover(),
	}
	connection, err := client.Connect(ctx, s.cluster.genesis, options)
	if err != nil {
		return err
	}
	defer connection.Close()
	exchange, err := connection.NewExchange(s.cluster.exchangeKey)
	if err != nil {
		return err
	}
	if err := use(ctx, connection, exchange); err != nil {
		return fmt.Errorf("client of the %s: %w", gateways.name, err)
	}
	return nil
}

func (s *simulation) addFinalCheck(gateways *group, check func(context.Context, *client.Client) error) {
	s.finalChecks = append(s.finalChecks, func() error {
		return s.useMarket(gateways, func(ctx context.Context, connection *client.Client, _ *client.Exchange) error {
			return check(ctx, connection)
		})
	})
}

// requireProgress reports the error of a task that had until progressTimeout after the healing.
func (s *simulation) requireProgress(err error) {
	if err != nil {
		s.reportViolation("no_progress", "%q", err)
	}
}

// checkProgress demands what no promise has a deadline for: the registry extends the schedule
// and still has every committed roster, and each market enrols a trader, acknowledges a bid and opens it.
func (s *simulation) checkProgress() {
	ctx, cancel := context.WithTimeout(context.Background(), progressTimeout)
	defer cancel()
	s.requireProgress(retryUntilDone(ctx, s.checkRegistry))
	for _, gateways := range s.cluster.markets {
		s.requireProgress(s.useMarket(gateways, runAuction))
		s.requireProgress(retryUntilDone(ctx, gateways.checkMarksAgree))
	}
	for _, runCheck := range s.finalChecks {
		s.requireProgress(runCheck())
	}
}

func (s *simulation) checkRegistry() error {
	horizon := uint64(s.cluster.genesis.GetDueRound(time.Now())) + s.cluster.genesis.EpochRounds
	version := s.chain.GetLatestRoster().Version
	for _, member := range s.cluster.registry.listMembers() {
		if status := member.getStatus(); status.GetLastScheduledRound() < horizon || status.GetRosterVersion() < version {
			return fmt.Errorf("%s has roster %d and a schedule through round %d, expected roster %d and round %d",
				member.Name, status.GetRosterVersion(), status.GetLastScheduledRound(), version, horizon)
		}
	}
	return nil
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

package devnet

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	pollInterval  = 100 * time.Millisecond
	statusTimeout = 5 * time.Second
	// readyTimeout is far above the time of a DKG of 256 keypers on two cores.
	readyTimeout = 10 * time.Minute
)

// NewClient is NewMarketClient for the default market.
func (c *Cluster) NewClient() (*client.Client, error) { return c.NewMarketClient("") }

// NewMarketClient returns a client of one market of the devnet. The caller closes it.
func (c *Cluster) NewMarketClient(market string) (*client.Client, error) {
	return client.New(c.Genesis, client.Options{Market: market, Openers: c.ListOpeners()})
}

// waitUntilReady waits until every member is ready and the devnet's trader is enrolled.
func (c *Cluster) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	connection, err := c.NewClient()
	if err != nil {
		return err
	}
	defer connection.Close()
	for {
		for _, node := range c.listProcesses() {
			if !node.IsRunning() {
				return fmt.Errorf("%s exited during start-up (%s); %s ends with:\n%s", node.Name, node.process.Load().state, node.LogFile, node.ReadLogTail(5))
			}
		}
		problem := errors.Join(findProblem(ctx, connection), c.checkOpeners(ctx))
		if problem == nil {
			break
		}
		if !wakeup.Sleep(ctx, pollInterval) {
			return fmt.Errorf("wait for the devnet: %w (%w)", context.Cause(ctx), problem)
		}
	}
	var markets errgroup.Group
	for _, market := range connection.GetChain().GetLatestRoster().ListMarkets() {
		markets.Go(func() error { return c.configureMarket(ctx, market.Name) })
	}
	return markets.Wait()
}

// configureMarket sets the market's margin and enrols the devnet's trader.
func (c *Cluster) configureMarket(ctx context.Context, market string) error {
	connection, err := client.Connect(ctx, c.Genesis, client.Options{Market: market})
	if err != nil {
		return err
	}
	defer connection.Close()
	exchange, err := connection.NewExchange(c.ExchangeKey)
	if err == nil && c.options.CutoffMargin != nil {
		err = exchange.SetCutoffMargin(ctx, *c.options.CutoffMargin)
	}
	if err != nil {
		return err
	}
	return exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(c.TraderKey), BidsPerSecond: traderBidsPerSecond})
}

// findProblem returns the first reason why a bid might not be accepted and opened.
func findProblem(ctx context.Context, connection *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	for _, report := range connection.GetStatus(ctx) {
		problem, status := report.Err, report.Status
		switch {
		case problem != nil:
		case len(status.GetProblems()) > 0:
			problem = errors.New(strings.Join(status.GetProblems(), "; "))
		case report.Role == network.RoleGateway && status.GetLastScheduledRound() <= status.GetTriggeredRound():
			problem = errors.New("no future round is scheduled")
		case status.GetTriggeredRound()+1 < status.GetFirstScheduledRound():
			problem = errors.New("the next round precedes the schedule")
		}
		if problem != nil {
			return fmt.Errorf("%s: %w", report.Member.Name, problem)
		}
	}
	return nil
}

// traderBidsPerSecond lets the devnet's one trader generate load.
const traderBidsPerSecond = 50_000

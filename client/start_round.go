package client

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// FindRoundDueAfter returns the first round of the network that became due after localTime, an earlier reading of the local clock.
// It waits until the nodes answer, and corrects localTime by their time. So a program that starts during an outage or
// before the first round, and passes the time of its start, skips none of the rounds for which it has waited.
func (c *Client) FindRoundDueAfter(ctx context.Context, localTime time.Time) (network.Round, error) {
	first, networkTime, err := c.convertLocalTime(ctx, localTime)
	if err != nil {
		return 0, err
	}
	return max(c.genesis.GetDueRound(networkTime)+1, first), nil
}

// FindRoundOpenedAfter is FindRoundDueAfter, but starts with the rounds that an outage had left overdue at localTime.
// Only proofs record when a round opened, so it also waits for the default market's gateways.
func (c *Client) FindRoundOpenedAfter(ctx context.Context, localTime time.Time) (network.Round, error) {
	low, networkTime, err := c.convertLocalTime(ctx, localTime)
	if err != nil {
		return 0, err
	}
	// Rounds open in order, and those below low had opened. The steps back from high double, so that old proofs are rarely read.
	high := max(c.genesis.GetDueRound(networkTime)+1, low)
	for step := network.Round(1); low < high; step *= 2 {
		step = min(step, (high-low+1)/2)
		round := high - step
		proofs, _, err := c.fetchProofs(ctx, proof.Range{First: round, Last: round}, false)
		switch {
		case err != nil:
			return 0, err
		case proofs[0].Opening.OpenedAt.After(networkTime):
			high = round
		default:
			low = round + 1
		}
	}
	return low, nil
}

// convertLocalTime returns the first scheduled round, and a lower bound of the nodes' time at localTime.
func (c *Client) convertLocalTime(ctx context.Context, localTime time.Time) (network.Round, time.Time, error) {
	progress, err := c.waitConclusiveProgress(ctx, 0, false)
	if err != nil {
		return 0, time.Time{}, err
	}
	observation := c.triggers.latest.Load()
	networkTime := localTime.Add(observation.clockOffset)
	if observation.isOffsetApproximate {
		networkTime = networkTime.Add(-c.genesis.GetPeriod())
	}
	return progress.FirstScheduledRound, networkTime, nil
}

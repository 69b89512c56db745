package client

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// FindRoundDueAfter returns the first round of the network that became due after localTime, an earlier reading of the local clock.
// It waits until the nodes answer, and corrects localTime by their time. So a program that starts during an outage or
// before the first round, and passes the time of its start, skips none of the rounds for which it has waited.
func (c *Client) FindRoundDueAfter(ctx context.Context, localTime time.Time) (network.Round, error) {
	progress, err := c.waitConclusiveProgress(ctx, 0, false)
	if err != nil {
		return 0, err
	}
	observation := c.triggers.latest.Load()
	networkTime := localTime.Add(observation.clockOffset)
	if observation.isOffsetApproximate {
		networkTime = networkTime.Add(-c.genesis.GetPeriod())
	}
	return max(c.genesis.GetDueRound(networkTime)+1, progress.FirstScheduledRound), nil
}

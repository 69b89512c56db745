package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/network"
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

// FindRoundOpenedAfter is FindRoundDueAfter, but starts with the rounds that the market could not yet open at localTime, for example
// in an outage. It waits for the market's gateways. Their log counts time in rounds, so the result may be a few rounds earlier.
func (c *Client) FindRoundOpenedAfter(ctx context.Context, localTime time.Time) (network.Round, error) {
	first, networkTime, err := c.convertLocalTime(ctx, localTime)
	if err != nil {
		return 0, err
	}
	request := &tuvalov1.GetFirstUnopenedRoundRequest{Time: timestamppb.New(networkTime)}
	plan := callPlan{listNodes: c.nodes.listGateways, refusalCount: math.MaxInt}
	unopened, err := callNodes(ctx, c, plan, func(ctx context.Context, gateway *endpoint) (network.Round, error) {
		response, err := gateway.bids.GetFirstUnopenedRound(ctx, connect.NewRequest(request))
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			return 0, connect.NewWireError(connect.CodeUnimplemented, errors.New("it needs an upgrade for this call; until then, start at a round number"))
		} else if err != nil {
			return 0, err
		}
		return network.Round(response.Msg.GetRound()), nil
	})
	if err != nil {
		return 0, fmt.Errorf("get the market's first unopened round: %w", err)
	}
	return max(min(unopened, c.genesis.GetDueRound(networkTime)+1), first), nil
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

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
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
	plan := callPlan{listNodes: c.nodes.listGateways, refusalCount: math.MaxInt}
	unopened, err := callNodes(ctx, c, plan, func(ctx context.Context, gateway *endpoint) (network.Round, error) {
		return fetchFirstUnopenedRound(ctx, gateway, networkTime)
	})
	if err != nil {
		return 0, fmt.Errorf("get the market's first unopened round: %w", err)
	}
	return max(min(unopened, c.genesis.GetDueRound(networkTime)+1), first), nil
}

func fetchFirstUnopenedRound(ctx context.Context, gateway *endpoint, networkTime time.Time) (network.Round, error) {
	response, err := gateway.bids.GetFirstUnopenedRound(ctx, connect.NewRequest(&tuvalov1.GetFirstUnopenedRoundRequest{Time: timestamppb.New(networkTime)}))
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return 0, connect.NewWireError(connect.CodeUnimplemented, errors.New("it needs an upgrade for this call; until then, start at a round number"))
	} else if err != nil {
		return 0, err
	}
	return network.Round(response.Msg.GetRound()), nil
}

// FindRoundReleasedAfter is FindRoundDueAfter, but starts with the rounds that were overdue at localTime. It needs no gateway.
// It asks every node, and takes the median of their word, because any may lie or have been down. The result may be a few rounds earlier.
// If only nodes of the fifth version answer, which cannot tell, the result is that of FindRoundDueAfter.
func (c *Client) FindRoundReleasedAfter(ctx context.Context, localTime time.Time) (network.Round, error) {
	first, networkTime, err := c.convertLocalTime(ctx, localTime)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limitWait := sync.OnceFunc(func() { time.AfterFunc(maxHedgeWait, cancel) })
	nodes := c.listReleaseNodes(c.genesis.GetDueRound(networkTime))
	rounds, failures := make([]network.Round, len(nodes)), make([]error, len(nodes))
	isUnimplemented := func(err error) bool { return connect.CodeOf(err) == connect.CodeUnimplemented }
	var calls sync.WaitGroup
	for index := range nodes {
		calls.Go(func() {
			plan := callPlan{listNodes: func() []*endpoint { return nodes[index : index+1] }}
			rounds[index], failures[index] = callNodes(ctx, c, plan, func(ctx context.Context, node *endpoint) (network.Round, error) {
				return fetchFirstUnreleasedRound(ctx, node, networkTime)
			})
			if rounds[index] > 0 || isUnimplemented(failures[index]) {
				limitWait()
			}
		})
	}
	calls.Wait()
	start := c.genesis.GetDueRound(networkTime) + 1
	if rounds = slices.DeleteFunc(rounds, func(round network.Round) bool { return round == 0 }); len(rounds) > 0 {
		slices.Sort(rounds)
		start = min(start, rounds[(len(rounds)-1)/2])
	} else if !slices.ContainsFunc(failures, isUnimplemented) {
		return 0, fmt.Errorf("get the first unreleased round: %w", cmp.Or(append(failures, ErrInvalidAnswer)...))
	}
	return max(start, first), nil
}

// fetchFirstUnreleasedRound takes a gateway's first unopened round, which is not later.
func fetchFirstUnreleasedRound(ctx context.Context, node *endpoint, networkTime time.Time) (network.Round, error) {
	request := &tuvalov1.GetFirstUnreleasedRoundRequest{TimeMs: uint64(max(networkTime.UnixMilli(), 0))}
	response, err := node.rounds.GetFirstUnreleasedRound(ctx, connect.NewRequest(request))
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return fetchFirstUnopenedRound(ctx, node, networkTime)
	} else if err != nil {
		return 0, err
	}
	return network.Round(response.Msg.GetRound()), nil
}

// convertLocalTime returns the first scheduled round, and a lower bound of the nodes' time at localTime.
func (c *Client) convertLocalTime(ctx context.Context, localTime time.Time) (network.Round, time.Time, error) {
	progress, err := c.waitConclusiveProgress(ctx, 0, false)
	if err != nil {
		return 0, time.Time{}, err
	}
	observation := c.triggers.latest.Load()
	networkTime := observation.convertEarlierTime(localTime, observation.receivedAt.Sub(localTime))
	if observation.isOffsetApproximate {
		networkTime = networkTime.Add(-c.genesis.GetPeriod())
	}
	return progress.FirstScheduledRound, networkTime, nil
}

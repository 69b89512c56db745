package client

import (
	"context"
	"fmt"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// GetCutoffMargin asks a gateway how long before its trigger time a round stops taking bids.
func (c *Client) GetCutoffMargin(ctx context.Context) (time.Duration, error) {
	margin, err := callNodes(ctx, c, callPlan{listNodes: c.nodes.listGateways}, func(ctx context.Context, gateway *endpoint) (time.Duration, error) {
		status, err := gateway.fetchStatus(ctx, c.GetChain().ID)
		// An unready follower may have an old margin. The leader's is current whatever else fails, such as the keypers.
		if len(status.GetProblems()) > 0 && status.GetRaftState() != "leader" {
			err = fmt.Errorf("not ready: %s", status.GetProblems()[0])
		}
		return time.Duration(status.GetCutoffMarginMs()) * time.Millisecond, err
	})
	if err != nil {
		return 0, fmt.Errorf("get the cutoff margin: %w", err)
	}
	return margin, nil
}

// SetCutoffMargin sets how long before its trigger time a round closes, from the next round on.
// The round's bid set is anchored in that time, so 0 turns anchors off.
func (e *Exchange) SetCutoffMargin(ctx context.Context, margin time.Duration) error {
	if err := network.CheckCutoffMargin(margin); err != nil {
		return err
	}
	// The first call, with revision 0, only reads the setting.
	call := callNodes[*tuvalov1.SetCutoffMarginResponse]
	for revision := uint64(0); ; call = callForChange {
		request := &tuvalov1.SetCutoffMarginRequest{MarginMs: uint32(margin.Milliseconds()), Revision: revision}
		current, err := callExchange(ctx, e, call, request, tuvalov1connect.ExchangeServiceClient.SetCutoffMargin)
		if err != nil {
			return fmt.Errorf("set the cutoff margin: %w", err)
		}
		// An unchanged margin takes a revision too, or the delayed copy of an earlier, failed call could still apply.
		if revision > 0 && current.GetMarginMs() == request.GetMarginMs() {
			return nil
		}
		revision = current.GetRevision() + 1
	}
}

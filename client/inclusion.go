package client

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// CheckInclusion waits until round has closed and returns a verified proof that
// the bid with bidHash is, or is not, in it. A receipt together with a proof of
// absence is evidence that a gateway broke its promise.
//
// The proof has the round's anchor, if there is one, and proof.VerifyEvidence checks its JSON offline.
func (c *Client) CheckInclusion(ctx context.Context, round network.Round, bidHash network.Hash) (included bool, inclusion *proof.Inclusion, err error) {
	entry, err := c.waitScheduleEntry(ctx, round)
	if err != nil {
		return false, nil, err
	}
	type answer struct {
		included  bool
		inclusion proof.Inclusion
	}
	plan := callPlan{listNodes: c.nodes.listGateways, dueAt: c.genesis.GetTriggerTime(round)}
	result, err := callNodes(ctx, c, plan, func(ctx context.Context, gateway *endpoint) (result answer, err error) {
		response, err := gateway.bids.GetInclusion(ctx, connect.NewRequest(&tuvalov1.GetInclusionRequest{Round: uint64(round), BidHash: bidHash[:]}))
		if err != nil {
			return result, err
		}
		if result.inclusion, err = decodeAnswer((*convert.Reader).ReadInclusion, response.Msg); err != nil {
			return result, err
		}
		if result.inclusion.Root.MayBeIncomplete && !c.options.AcceptIncomplete {
			return result, markInvalid(ErrIncomplete) // A correct gateway refuses the request instead.
		}
		served := result.inclusion.Anchor
		result.inclusion.Anchor = nil
		err = c.verifyGatewayAnswer(ctx, gateway, result.inclusion.Root.Gateway, func(chain *network.Chain) (err error) {
			result.included, err = result.inclusion.Verify(chain, round, bidHash)
			return err
		})
		if err == nil {
			result.inclusion.Anchor, result.inclusion.LostAnchor, err = c.reconcileAnchor(ctx, entry, result.inclusion.Root, served)
		}
		return result, err
	})
	if err != nil {
		return false, nil, fmt.Errorf("check inclusion in round %d: %w", round, markExpired(err))
	}
	result.inclusion.BidHash, result.inclusion.Schedule = bidHash, proof.NewScheduleRecords(c.GetChain(), entry)
	return result.included, &result.inclusion, nil
}

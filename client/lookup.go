package client

import (
	"context"
	"crypto/ed25519"
	"fmt"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// Lookup is what the gateways know about one bid ID of a trader.
type Lookup struct {
	// Receipt is nil if no such bid is stored.
	Receipt *proof.Receipt `json:"receipt"`
	// LaterReceipts are those of other bids with the ID, by ascending round. An ID can be used again while no gateway has a copy of its round.
	LaterReceipts []*proof.Receipt `json:"later_receipts,omitempty"`
	// A bid without a receipt was never stored, and never will be, if its round
	// is above ExpiredRound and not above ClosedRound.
	ClosedRound  network.Round `json:"closed_round"`
	ExpiredRound network.Round `json:"expired_round"`
}

// LookupBid asks for the outcome of a submission, typically after an UnknownOutcomeError.
func (c *Client) LookupBid(ctx context.Context, trader ed25519.PrivateKey, id bid.ID) (Lookup, error) {
	return c.selectRounds().lookUpBid(ctx, trader, id)
}

func (c bidScope) lookUpBid(ctx context.Context, trader ed25519.PrivateKey, id bid.ID) (Lookup, error) {
	if err := checkKey(trader); err != nil {
		return Lookup{}, err
	}
	identity := network.GetIdentity(trader)
	signature := network.Sign(trader, bid.ComputeLookupDigest(c.getBidChain().MarketID, identity, id))
	request := &tuvalov1.LookupBidRequest{
		Auction: c.getAuctionName(), Trader: identity[:], BidId: id[:], Signature: signature[:], IncludeReceivedAt: true, IncludeLaterReceipts: true,
	}
	lookup, err := callNodes(ctx, c.Client, callPlan{listNodes: c.nodes.listGateways}, func(ctx context.Context, gateway *endpoint) (Lookup, error) {
		response, err := gateway.bids.LookupBid(ctx, connect.NewRequest(request))
		if err == nil {
			err = c.checkAnsweredAuction(response.Msg.GetAuctionIdentity())
		}
		if err != nil {
			return Lookup{}, err
		}
		lookup := Lookup{ClosedRound: network.Round(response.Msg.GetClosedRound()), ExpiredRound: network.Round(response.Msg.GetExpiredRound())}
		if response.Msg.GetReceipt() == nil {
			return lookup, nil
		}
		var receipts []*proof.Receipt
		for _, message := range append([]*tuvalov1.Receipt{response.Msg.GetReceipt()}, response.Msg.GetLaterReceipts()...) {
			receipt, err := c.verifyReceipt(ctx, gateway, new(proof.ReceiptVerifier), message, identity, id)
			if err != nil {
				return Lookup{}, err
			} else if len(receipts) > 0 && receipt.Round <= receipts[len(receipts)-1].Round {
				return Lookup{}, markInvalid(fmt.Errorf("the receipt of round %d follows one of round %d", receipt.Round, receipts[len(receipts)-1].Round))
			}
			receipts = append(receipts, receipt)
		}
		if lookup.Receipt = receipts[0]; len(receipts) > 1 {
			lookup.LaterReceipts = receipts[1:]
		}
		return lookup, nil
	})
	if err != nil {
		return Lookup{}, fmt.Errorf("look up bid %s: %w", id, err)
	}
	return lookup, nil
}

// VerifyReceipt checks a saved receipt, as proof.ParseReceipt reads it. It contacts the network only if the
// receipt refers to a roster version that the client has not seen.
func (c *Client) VerifyReceipt(ctx context.Context, receipt *proof.Receipt) error {
	if receipt.RosterVersion > c.GetChain().GetLatestRoster().Version {
		if _, err := c.UpdateChain(ctx); err != nil {
			return err
		}
	}
	return receipt.Verify(c.GetChain())
}

package client

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// bidScope is a client for either the bids of its market's rounds, or those of one auction's closing rounds.
// The calls are the same. A request names the auction, and each signature has its identity instead of the market ID.
type bidScope struct {
	*Client
	// auction is nil for rounds.
	auction *proof.Auction
}

func (c *Client) selectRounds() bidScope { return bidScope{Client: c} }

// fetchScope returns the scope that sealed is for.
func (c *Client) fetchScope(ctx context.Context, sealed *bid.Sealed) (bidScope, error) {
	if !sealed.IsAuction() {
		return c.selectRounds(), nil
	}
	return c.fetchAuctionScope(ctx, uint64(sealed.Epoch))
}

func (c *Client) fetchAuctionScope(ctx context.Context, number uint64) (bidScope, error) {
	findCached := func() (*Auction, bool) {
		known, _ := c.auctions.getAuction(number)
		return known, known != nil
	}
	if known, found := findCached(); found {
		return known.getScope(), nil
	}
	found, err := c.auctions.getQuery(number).fetchResult(ctx, time.Now(), findCached, func(ctx context.Context) (*Auction, error) {
		return c.FindAuction(ctx, number)
	})
	if err != nil {
		return bidScope{}, err
	}
	return found.getScope(), nil
}

// getAuctionName returns the field auction of a request.
func (c bidScope) getAuctionName() string {
	if c.auction == nil {
		return ""
	}
	return c.auction.Name
}

// getAuctionIdentity returns zero for rounds.
func (c bidScope) getAuctionIdentity() network.Hash {
	if c.auction == nil {
		return network.Hash{}
	}
	return c.auction.Identity
}

func (c bidScope) getAuctionTarget(closingRound network.Round) bid.Target {
	return bid.NewAuctionTarget(c.GetChain().ID, c.auction.Number, c.auction.Identity, c.auction.PublicKey, closingRound)
}

// checkAnsweredAuction refuses the answer of a gateway that does not know auctions, which is about the round of that number.
func (c bidScope) checkAnsweredAuction(identity []byte) error {
	if c.auction != nil && !bytes.Equal(identity, c.auction.Identity[:]) {
		return markInvalid(fmt.Errorf("the answer is not about auction %q", c.auction.Name))
	}
	return nil
}

// selectBids returns the view of chain against which roots, bid sets, anchors and denials verify.
func (c bidScope) selectBids(chain *network.Chain) *network.Chain {
	if c.auction == nil {
		return chain
	}
	return chain.SelectAuction(c.auction.Identity)
}

func (c bidScope) getBidChain() *network.Chain { return c.selectBids(c.GetChain()) }

// verifyBidAnswer is verifyGatewayAnswer with the view of selectBids.
func (c bidScope) verifyBidAnswer(ctx context.Context, gateway *endpoint, signer network.Identity, verify func(*network.Chain) error) error {
	return c.verifyGatewayAnswer(ctx, gateway, signer, func(chain *network.Chain) error { return verify(c.selectBids(chain)) })
}

// checkMark refuses a closing round that may lack bids, also if it has an anchor, which may follow the loss.
// The gateways refuse a marked round themselves.
func (c bidScope) checkMark(root proof.BidRoot) error {
	if c.auction != nil && root.MayBeIncomplete && !c.options.AcceptIncomplete {
		return fmt.Errorf("%w: after a recovery of the gateways, closing round %d of auction %q may lack acknowledged bids; "+
			"to read it anyway, pass --accept-incomplete or set Options.AcceptIncomplete", ErrIncomplete, root.Round, c.auction.Name)
	}
	return nil
}

package gateway

import (
	"context"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/opening"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// exchangeService is served only behind requireToken.
type exchangeService struct{ *gateway }

// stripeRequest is an OpenRoundRequest or a StreamBidKeysRequest.
type stripeRequest interface {
	GetRound() uint64
	GetStripe() uint32
	GetStripeCount() uint32
}

// serveStripe validates request, and calls serve with its stripe.
func (s exchangeService) serveStripe(request stripeRequest, serve func(opening.Stripe) error) error {
	return s.serveRound(request.GetRound(), func(round network.Round) error {
		stripe := opening.Stripe{Round: round, Index: request.GetStripe(), Count: max(request.GetStripeCount(), 1)}
		if stripe.Index >= stripe.Count {
			return newArgumentError("stripe is %d, expected less than stripe_count %d", stripe.Index, stripe.Count)
		}
		return serve(stripe)
	})
}

// serveRound validates the number of a round, calls serve with it, and measures the call.
func (g *gateway) serveRound(number uint64, serve func(network.Round) error) error {
	round, err := g.checkRound(number)
	if err != nil {
		return err
	}
	triggerAtStart, _ := g.follower.GetTrigger()
	if err := serve(round); err != nil {
		return convertError(err)
	}
	if latest, receivedAt := g.follower.GetTrigger(); triggerAtStart.GetRound() < round && latest.GetRound() >= round {
		// The local wall clock may be wrong, so the trigger'g arrival stands for its time.
		laterRounds := time.Duration(latest.GetRound()-round) * g.runtime.Chain.Genesis.GetPeriod()
		g.metrics.openSeconds.Observe((time.Since(receivedAt) + laterRounds).Seconds())
	}
	return nil
}

func (g *gateway) encodeSignedBidSet(set proof.BidSet) (*tuvalov1.SignedBidSet, error) {
	rosterVersion, err := g.findRosterVersion()
	if err != nil {
		return nil, err
	}
	return convert.EncodeSignedBidSet(proof.SignBidSet(set, g.runtime.Keys.Identity, g.runtime.MarketID, rosterVersion)), nil
}

// encodeEvidence returns the signed root of set, and what is known about its anchor.
func (g *gateway) encodeEvidence(ctx context.Context, set proof.BidSet) (*tuvalov1.BidRoot, anchor.Decision, error) {
	root := set.GetRoot()
	if err := g.signRoot(&root); err != nil {
		return nil, anchor.Decision{}, err
	}
	decision, err := g.anchors.FindDecision(ctx, set)
	return convert.EncodeBidRoot(root), decision, err
}

func (g *gateway) signSummary(ctx context.Context, summary opening.Summary) (*tuvalov1.RoundSummary, error) {
	root, decision, err := g.encodeEvidence(ctx, summary.BidSet)
	if err != nil {
		return nil, err
	}
	bidSet, err := g.encodeSignedBidSet(summary.BidSet)
	return &tuvalov1.RoundSummary{
		Release: convert.EncodeRelease(summary.Release), Root: root, StripeBidCount: summary.BidCount,
		BidSet: bidSet, Anchor: convert.EncodeAnchor(decision.Anchor),
		AnchorStatus: convert.EncodeAnchorStatus(decision.GetStatusOf(summary.BidSet.GetRoot())), Denials: convert.Map(decision.Denials, convert.EncodeVote),
	}, err
}

func (s exchangeService) OpenRound(ctx context.Context, request *connect.Request[tuvalov1.OpenRoundRequest], stream *connect.ServerStream[tuvalov1.OpenRoundResponse]) error {
	node.ExpectLargeResponses(ctx)
	return s.serveStripe(request.Msg, func(stripe opening.Stripe) error {
		summary, err := s.opener.OpenStripe(ctx, stripe, func(bids []opening.Bid) error {
			return sendBids(ctx, s.gateway, stripe.Round, stream, &tuvalov1.OpenRoundResponse{Bids: encodeOpenedBids(bids)})
		})
		if err != nil {
			return err
		}
		signed, err := s.signSummary(ctx, summary)
		if err != nil {
			return err
		}
		return sendWithTimeout(ctx, stream, &tuvalov1.OpenRoundResponse{Summary: signed})
	})
}

func (s exchangeService) StreamBidKeys(ctx context.Context, request *connect.Request[tuvalov1.StreamBidKeysRequest], stream *connect.ServerStream[tuvalov1.StreamBidKeysResponse]) error {
	node.ExpectLargeResponses(ctx)
	return s.serveStripe(request.Msg, func(stripe opening.Stripe) error {
		return s.opener.StreamKeys(ctx, stripe, func(message opening.KeyMessage) (err error) {
			response := &tuvalov1.StreamBidKeysResponse{SealedBids: message.SealedBids, Indexes: message.Indexes, Keys: message.Keys}
			if message.Summary != nil {
				if response.Summary, err = s.signSummary(ctx, *message.Summary); err != nil {
					return err
				}
			}
			return sendBids(ctx, s.gateway, stripe.Round, stream, response)
		})
	})
}

func (s exchangeService) GetBidKeys(ctx context.Context, request *connect.Request[tuvalov1.GetBidKeysRequest]) (*connect.Response[tuvalov1.GetBidKeysResponse], error) {
	indexes := request.Msg.GetIndexes()
	if len(indexes) > keypool.MaxRequestKeys {
		return nil, newArgumentError("request has %d indexes, expected at most %d", len(indexes), keypool.MaxRequestKeys)
	}
	for i := 1; i < len(indexes); i++ {
		if indexes[i] <= indexes[i-1] {
			return nil, newArgumentError("index %d follows %d, expected strictly ascending indexes", indexes[i], indexes[i-1])
		}
	}
	var keys []byte
	err := s.serveRound(request.Msg.GetRound(), func(round network.Round) (err error) {
		keys, err = s.opener.DeriveKeys(ctx, round, indexes, request.Msg.GetSequence())
		return err
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tuvalov1.GetBidKeysResponse{Keys: keys}), nil
}

func encodeOpenedBids(bids []opening.Bid) []*tuvalov1.OpenedBid {
	messages := make([]*tuvalov1.OpenedBid, len(bids))
	for i := range bids {
		opened := &bids[i]
		messages[i] = &tuvalov1.OpenedBid{
			Index: opened.Index, Trader: opened.Trader[:], BidId: opened.ID[:], BidHash: opened.Hash[:], Invalid: opened.Invalid, Payload: opened.Payload,
		}
	}
	return messages
}

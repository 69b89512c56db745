package api

import (
	"context"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/opening"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// stripeService is the part of ExchangeService that computes bid keys at the gateway. It is served only behind requireToken.
type stripeService struct {
	rounds    roundChecker
	opener    *opening.Service
	signer    *signer
	responses responseLimits
}

// stripeRequest is an OpenRoundRequest or a StreamBidKeysRequest.
type stripeRequest interface {
	GetRound() uint64
	GetStripe() uint32
	GetStripeCount() uint32
}

// serveStripe validates request, and calls serve with its stripe.
func (s *stripeService) serveStripe(request stripeRequest, serve func(opening.Stripe) error) error {
	return s.rounds.serveRound(request.GetRound(), func(round network.Round) error {
		stripe := opening.Stripe{Round: round, Index: request.GetStripe(), Count: max(request.GetStripeCount(), 1)}
		if stripe.Index >= stripe.Count {
			return newArgumentError("stripe is %d, expected less than stripe_count %d", stripe.Index, stripe.Count)
		}
		return serve(stripe)
	})
}

func (s *stripeService) OpenRound(ctx context.Context, request *connect.Request[tuvalov1.OpenRoundRequest], stream *connect.ServerStream[tuvalov1.OpenRoundResponse]) error {
	node.ExpectLargeResponses(ctx)
	return s.serveStripe(request.Msg, func(stripe opening.Stripe) error {
		summary, err := s.opener.OpenStripe(ctx, stripe, func(bids []opening.Bid) error {
			return sendBids(ctx, s.responses, stripe.Round, stream, &tuvalov1.OpenRoundResponse{Bids: encodeOpenedBids(bids)})
		})
		if err != nil {
			return err
		}
		signed, err := s.signer.signSummary(ctx, summary)
		if err != nil {
			return err
		}
		return sendWithTimeout(ctx, stream, &tuvalov1.OpenRoundResponse{Summary: signed})
	})
}

func (s *stripeService) StreamBidKeys(ctx context.Context, request *connect.Request[tuvalov1.StreamBidKeysRequest], stream *connect.ServerStream[tuvalov1.StreamBidKeysResponse]) error {
	node.ExpectLargeResponses(ctx)
	return s.serveStripe(request.Msg, func(stripe opening.Stripe) error {
		return s.opener.StreamKeys(ctx, stripe, func(message opening.KeyMessage) (err error) {
			response := &tuvalov1.StreamBidKeysResponse{SealedBids: message.SealedBids, Indexes: message.Indexes, Keys: message.Keys}
			if message.Summary != nil {
				if response.Summary, err = s.signer.signSummary(ctx, *message.Summary); err != nil {
					return err
				}
			}
			return sendBids(ctx, s.responses, stripe.Round, stream, response)
		})
	})
}

func (s *stripeService) GetBidKeys(ctx context.Context, request *connect.Request[tuvalov1.GetBidKeysRequest]) (*connect.Response[tuvalov1.GetBidKeysResponse], error) {
	indexes := request.Msg.GetIndexes()
	if err := checkIndexes(indexes); err != nil {
		return nil, err
	}
	var keys []byte
	err := s.rounds.serveRound(request.Msg.GetRound(), func(round network.Round) (err error) {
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
			ReceivedAt: convert.EncodeReceiptTime(opened.ReceivedAt),
		}
	}
	return messages
}

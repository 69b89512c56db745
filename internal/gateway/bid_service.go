package gateway

import (
	"context"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/admission"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// Limits of one SubmitBids request.
const (
	maxRequestBids     = 1024
	maxRequestBidBytes = 4 << 20
)

type bidService struct{ *gateway }

func (s bidService) SubmitBids(ctx context.Context, request *connect.Request[tuvalov1.SubmitBidsRequest]) (*connect.Response[tuvalov1.SubmitBidsResponse], error) {
	bids, size := request.Msg.GetBids(), 0
	for _, data := range bids {
		size += len(data)
	}
	if len(bids) > maxRequestBids || size > maxRequestBidBytes {
		return nil, newArgumentError("request has %d bids and %d bytes, expected at most %d and %d", len(bids), size, maxRequestBids, maxRequestBidBytes)
	}
	s.metrics.waitingBids.Add(float64(len(bids)))
	defer s.metrics.waitingBids.Sub(float64(len(bids)))
	response, err := callReplicated(ctx, func(ctx context.Context) (*tuvalov1.SubmitBidsResponse, error) { return s.submitBids(ctx, bids) })
	if err != nil {
		s.metrics.failedSubmissions.WithLabelValues(connect.CodeOf(err).String()).Inc()
	}
	return response, err
}

func (s bidService) submitBids(ctx context.Context, bids [][]byte) (*tuvalov1.SubmitBidsResponse, error) {
	start := time.Now()
	rosterVersion, err := s.findRosterVersion()
	if err != nil {
		return nil, err
	}
	outcomes, err := s.admitter.SubmitBids(ctx, bids)
	if err != nil {
		return nil, err
	}
	verdicts := make([]*tuvalov1.Verdict, len(outcomes))
	var stored []int
	for i := range outcomes {
		refusal := outcomes[i].Refusal
		if refusal == nil {
			stored = append(stored, i)
			continue
		}
		s.metrics.refusals.WithLabelValues(string(refusal.Reason)).Inc()
		verdicts[i] = &tuvalov1.Verdict{Outcome: &tuvalov1.Verdict_Refusal{Refusal: encodeRefusal(refusal)}}
	}
	admission.ForEachChunk(stored, func(indexes []int) {
		for _, i := range indexes {
			sealed := outcomes[i].Sealed
			receipt := proof.Receipt{Round: sealed.Round, Epoch: sealed.Epoch, Trader: sealed.Trader, BidID: sealed.ID, BidHash: outcomes[i].Hash}
			verdicts[i] = &tuvalov1.Verdict{Outcome: &tuvalov1.Verdict_Receipt{Receipt: s.signReceipt(receipt, rosterVersion)}}
		}
	})
	elapsed := time.Since(start).Seconds()
	for range stored {
		s.metrics.acknowledgeSeconds.Observe(elapsed)
	}
	return &tuvalov1.SubmitBidsResponse{Verdicts: verdicts}, nil
}

func encodeRefusal(refusal *admission.Refusal) *tuvalov1.Refusal {
	return &tuvalov1.Refusal{
		Reason:             tuvalov1.RefusalReason(tuvalov1.RefusalReason_value["REFUSAL_REASON_"+strings.ToUpper(string(refusal.Reason))]),
		Message:            refusal.Message,
		LastScheduledRound: uint64(refusal.LastScheduledRound),
	}
}

func (g *gateway) signReceipt(receipt proof.Receipt, rosterVersion uint64) *tuvalov1.Receipt {
	receipt.Sign(g.runtime.Keys.Identity, g.runtime.Chain.ID, rosterVersion)
	return convert.EncodeReceipt(receipt)
}

func (g *gateway) signRoot(root *proof.BidRoot) error {
	rosterVersion, err := g.findRosterVersion()
	if err == nil {
		root.MayBeIncomplete = g.log.GetIncompleteRounds().Contains(root.Round)
		root.Sign(g.runtime.Keys.Identity, g.runtime.Chain.ID, rosterVersion)
	}
	return err
}

func (s bidService) LookupBid(ctx context.Context, request *connect.Request[tuvalov1.LookupBidRequest]) (*connect.Response[tuvalov1.LookupBidResponse], error) {
	var reader convert.Reader
	trader := convert.ReadFixed[network.Identity](&reader, "trader", request.Msg.GetTrader())
	id := convert.ReadFixed[bid.ID](&reader, "bid_id", request.Msg.GetBidId())
	signature := convert.ReadFixed[network.Signature](&reader, "signature", request.Msg.GetSignature())
	if reader.Err != nil {
		return nil, newArgumentError("%w", reader.Err)
	}
	if !trader.Verify(bid.ComputeLookupDigest(s.runtime.Chain.ID, trader, id), signature) {
		return nil, connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("signature is not that of trader %s on the lookup of bid %s", trader, id))
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.LookupBidResponse, error) {
		rosterVersion, err := s.findRosterVersion()
		if err != nil {
			return nil, err
		}
		lookup, err := s.log.LookupBid(ctx, trader, id)
		if err != nil {
			return nil, err
		}
		// A bid that is absent from an incomplete round may have been stored once, as for an expired round.
		forgotten := max(lookup.ExpiredThrough, min(lookup.ClosedThrough, s.log.GetIncompleteRounds().GetHighest()))
		response := &tuvalov1.LookupBidResponse{ClosedRound: uint64(lookup.ClosedThrough), ExpiredRound: uint64(forgotten)}
		if record := lookup.Record; lookup.Found {
			response.Receipt = s.signReceipt(proof.Receipt{Round: record.Round, Epoch: record.Epoch, Trader: trader, BidID: id, BidHash: record.Hash}, rosterVersion)
		}
		return response, nil
	})
}

func (s bidService) GetInclusion(ctx context.Context, request *connect.Request[tuvalov1.GetInclusionRequest]) (*connect.Response[tuvalov1.GetInclusionResponse], error) {
	var reader convert.Reader
	bidHash := convert.ReadFixed[network.Hash](&reader, "bid_hash", request.Msg.GetBidHash())
	if reader.Err != nil {
		return nil, newArgumentError("%w", reader.Err)
	}
	round, err := s.checkRound(request.Msg.GetRound())
	if err != nil {
		return nil, err
	}
	inclusion, err := s.trees.WaitInclusion(ctx, round, bidHash)
	if err == nil {
		err = s.signRoot(&inclusion.Root)
	}
	if err != nil {
		return nil, convertError(err)
	}
	return connect.NewResponse(convert.EncodeInclusion(inclusion)), nil
}

func (s bidService) GetBidRoot(ctx context.Context, request *connect.Request[tuvalov1.GetBidRootRequest]) (*connect.Response[tuvalov1.GetBidRootResponse], error) {
	round, err := s.checkRound(request.Msg.GetRound())
	if err != nil {
		return nil, err
	}
	root, err := s.trees.WaitPublicRoot(ctx, round)
	if err == nil {
		err = s.signRoot(&root)
	}
	if err != nil {
		return nil, convertError(err)
	}
	return connect.NewResponse(&tuvalov1.GetBidRootResponse{Root: convert.EncodeBidRoot(root)}), nil
}

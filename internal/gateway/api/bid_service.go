package api

import (
	"context"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/anchoring"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// bidService answers the traders' questions about bids and bid sets. It needs no credential.
type bidService struct {
	marketID         network.Hash
	rounds           roundChecker
	barrier          *consistency.Barrier
	signer           *signer
	log              *bidlog.Log
	trees            *bidtree.Cache
	anchors          *anchoring.Service
	getReplicaStatus func() replication.Status
	// These map the network.Identity of an enrolled trader to its *rate.Limiter.
	sessionWriteLimiters, sessionStepLimiters sync.Map
}

func (s *bidService) LookupBid(ctx context.Context, request *connect.Request[tuvalov1.LookupBidRequest]) (*connect.Response[tuvalov1.LookupBidResponse], error) {
	var reader convert.Reader
	trader := convert.ReadFixed[network.Identity](&reader, "trader", request.Msg.GetTrader())
	id := convert.ReadFixed[bid.ID](&reader, "bid_id", request.Msg.GetBidId())
	signature := convert.ReadFixed[network.Signature](&reader, "signature", request.Msg.GetSignature())
	if reader.Err != nil {
		return nil, newArgumentError("%w", reader.Err)
	}
	scope, err := s.findLookupScope(ctx, request.Msg.GetAuction())
	if err != nil {
		return nil, err
	}
	if !trader.Verify(bid.ComputeLookupDigest(scope.signingID, trader, id), signature) {
		return nil, connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("signature is not that of trader %s on the lookup of bid %s", trader, id))
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.LookupBidResponse, error) {
		rosterVersion, err := s.signer.findRosterVersion()
		if err != nil {
			return nil, err
		}
		var lookup bidlog.Lookup
		var records []bidlog.Record
		err = s.barrier.ConfirmReceipts(ctx, func() (_ []network.Round, err error) {
			records = nil
			if lookup, err = scope.lookupBid(ctx, trader, id); lookup.Found {
				records = append([]bidlog.Record{lookup.Record}, lookup.LaterRecords...)
			}
			return convert.Map(records, func(record bidlog.Record) network.Round { return scope.getSetKey(record.Round) }), err
		})
		if err != nil {
			return nil, err
		} else if len(records) > 1 && !request.Msg.GetIncludeLaterReceipts() {
			return nil, fmt.Errorf("rounds %d and %d both have a bid with ID %s; set include_later_receipts, or submit a bid again for its receipt", records[0].Round, records[1].Round, id)
		}
		// A bid that is absent from an incomplete round may have been stored once, as for an expired round.
		closedMarks := scope.selectRounds(s.barrier.GetIncompleteRounds()).Intersect(roundset.New(1, lookup.ClosedThrough))
		forgotten := max(lookup.ExpiredThrough, closedMarks.GetHighest())
		response := &tuvalov1.LookupBidResponse{
			ClosedRound: uint64(lookup.ClosedThrough), ExpiredRound: uint64(forgotten), AuctionIdentity: bidSetName{auction: scope.auction}.getIdentity(),
		}
		for _, record := range records {
			receipt := proof.Receipt{Round: record.Round, Epoch: record.Epoch, Trader: trader, BidID: id, BidHash: record.Hash}
			if request.Msg.GetIncludeReceivedAt() {
				receipt.ReceivedAt = record.ReceivedAt
			}
			if signed := s.signer.signReceipt(receipt, scope.signingID, rosterVersion); response.Receipt == nil {
				response.Receipt = signed
			} else {
				response.LaterReceipts = append(response.LaterReceipts, signed)
			}
		}
		return response, nil
	})
}

func (s *bidService) GetInclusion(ctx context.Context, request *connect.Request[tuvalov1.GetInclusionRequest]) (*connect.Response[tuvalov1.GetInclusionResponse], error) {
	var reader convert.Reader
	bidHash := convert.ReadFixed[network.Hash](&reader, "bid_hash", request.Msg.GetBidHash())
	if reader.Err != nil {
		return nil, newArgumentError("%w", reader.Err)
	}
	set, err := s.rounds.checkSet(ctx, request.Msg.GetAuction(), request.Msg.GetRound())
	if err != nil {
		return nil, err
	}
	// The wait for the close would last as long as the catch-up, while other gateways can answer.
	if status := s.getReplicaStatus(); !status.CaughtUp {
		return nil, convertError(fmt.Errorf("this gateway has not caught up: %s", status.Waiting))
	}
	if err := s.barrier.WaitClosed(ctx, set.key); err != nil {
		return nil, convertError(err)
	}
	inclusion, err := s.trees.WaitInclusion(ctx, set.key, bidHash)
	if err == nil {
		err = s.signer.signRoot(ctx, &inclusion.Root)
	}
	if err != nil {
		return nil, convertError(err)
	}
	decisions, err := s.anchors.WaitDecisions(ctx, set.key, 1)
	if err != nil {
		return nil, convertError(err)
	}
	decision := decisions[0].GetSignedForm()
	if inclusion.Anchor = decision.Anchor; request.Msg.GetIncludeAnchorStatus() {
		inclusion.AnchorStatus, inclusion.Denials = decision.GetStatusOf(inclusion.Root), decision.Denials
	}
	response := convert.EncodeInclusion(inclusion)
	response.BidHash, response.AuctionIdentity = bidHash[:], set.getIdentity()
	return connect.NewResponse(response), nil
}

func (s *bidService) GetBidRoot(ctx context.Context, request *connect.Request[tuvalov1.GetBidRootRequest]) (*connect.Response[tuvalov1.GetBidRootResponse], error) {
	set, err := s.rounds.checkSet(ctx, request.Msg.GetAuction(), request.Msg.GetRound())
	if err != nil {
		return nil, err
	}
	root, err := s.signer.waitSignedRoot(ctx, set.key)
	if err != nil {
		return nil, convertError(err)
	}
	return connect.NewResponse(&tuvalov1.GetBidRootResponse{Root: convert.EncodeBidRoot(root), AuctionIdentity: set.getIdentity()}), nil
}

// maxResponseHashes keeps an anonymous caller's response near 64 KiB.
const maxResponseHashes = 2048

func (s *bidService) GetBidHashes(ctx context.Context, request *connect.Request[tuvalov1.GetBidHashesRequest]) (*connect.Response[tuvalov1.GetBidHashesResponse], error) {
	set, err := s.rounds.checkSet(ctx, request.Msg.GetAuction(), request.Msg.GetRound())
	if err != nil {
		return nil, err
	}
	if err := s.barrier.WaitClosed(ctx, set.key); err != nil {
		return nil, convertError(err)
	}
	hashes, err := s.trees.WaitHashes(ctx, set.key, request.Msg.GetFirstIndex(), maxResponseHashes)
	if err != nil {
		return nil, convertError(err)
	}
	return connect.NewResponse(&tuvalov1.GetBidHashesResponse{
		BidHashes: convert.Map(hashes, func(hash network.Hash) []byte { return hash[:] }), AuctionIdentity: set.getIdentity(),
	}), nil
}

func (s *bidService) GetFirstUnopenedRound(ctx context.Context, request *connect.Request[tuvalov1.GetFirstUnopenedRoundRequest],
) (*connect.Response[tuvalov1.GetFirstUnopenedRoundResponse], error) {
	if err := request.Msg.GetTime().CheckValid(); err != nil {
		return nil, newArgumentError("time: %w", err)
	}
	follower := s.rounds.follower
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.GetFirstUnopenedRoundResponse, error) {
		cutoffRound := follower.GetChain().Genesis.GetDueRound(request.Msg.GetTime().AsTime().Add(s.log.GetProgress().Cutoff.Margin))
		first, err := s.log.FindFirstUnopenedRound(ctx, cutoffRound)
		if first == 1 {
			// The first opening of a market covers all rounds from before its creation.
			first += follower.GetErasure().LastRound
		}
		return &tuvalov1.GetFirstUnopenedRoundResponse{Round: uint64(first)}, err
	})
}

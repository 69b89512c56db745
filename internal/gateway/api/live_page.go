package api

import (
	"context"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// publicHistory gives the live page the calls of the public API, so that it can show nothing else.
type publicHistory struct {
	bids   *bidService
	proofs *proofService
}

func (h publicHistory) WaitProof(ctx context.Context, round network.Round) (*proof.Proof, error) {
	request := &tuvalov1.GetProofsRequest{FirstRound: uint64(round), IncludeLaterAttestations: true, IncludeAnchorStatus: true}
	response, err := h.proofs.GetProofs(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return new(new(convert.Reader).ReadProof(response.Msg.GetProofs()[0])), nil
}

func (h publicHistory) WaitRoot(ctx context.Context, round network.Round) (proof.BidRoot, error) {
	response, err := h.bids.GetBidRoot(ctx, connect.NewRequest(&tuvalov1.GetBidRootRequest{Round: uint64(round)}))
	if err == nil {
		err = h.bids.barrier.WaitWitnessed(ctx, round)
	}
	if err != nil {
		return proof.BidRoot{}, err
	}
	return new(convert.Reader).ReadBidRoot(response.Msg.GetRoot()), nil
}

func (h publicHistory) WaitInclusion(ctx context.Context, auctionName string, round network.Round, bidHash network.Hash) (proof.Inclusion, error) {
	request := &tuvalov1.GetInclusionRequest{Auction: auctionName, Round: uint64(round), BidHash: bidHash[:], IncludeAnchorStatus: true}
	response, err := h.bids.GetInclusion(ctx, connect.NewRequest(request))
	if err == nil {
		err = h.bids.barrier.WaitWitnessed(ctx, round)
	}
	if err != nil {
		return proof.Inclusion{}, err
	}
	return new(convert.Reader).ReadInclusion(response.Msg), nil
}

// FindBid is LookupBid for a viewer, who shows a receipt instead of the trader's signature.
func (h publicHistory) FindBid(ctx context.Context, auctionName string, receipt *proof.Receipt) (isStored, mayBeIncomplete bool, err error) {
	scope, err := h.bids.findLookupScope(ctx, auctionName)
	if err != nil {
		return false, false, err
	}
	err = h.bids.barrier.ConfirmDecision(ctx, func() (err error) {
		var lookup bidlog.Lookup
		if auctionName != "" {
			lookup, err = scope.lookupBid(ctx, receipt.Trader, receipt.BidID)
		} else {
			lookup, err = h.bids.log.LookupName(ctx, segment.BidName{Trader: receipt.Trader, ID: receipt.BidID, PreferredRound: receipt.Round})
		}
		isStored = lookup.Found && lookup.Record.Hash == receipt.BidHash
		return err
	})
	return isStored, h.bids.barrier.GetIncompleteRounds().Contains(scope.getSetKey(receipt.Round)), err
}

func explainRefusals(status replication.Status) string {
	switch {
	case status.Leader == network.Identity{}:
		return "the gateways have not agreed on a leader"
	case status.IsLowOnSpace:
		return "the gateways' disks are nearly full"
	}
	return ""
}

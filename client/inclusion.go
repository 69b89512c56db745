package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// CheckInclusion waits until round has closed and returns a verified proof that
// the bid with bidHash is, or is not, in it. A receipt together with a proof of
// absence is evidence that a gateway broke its promise. A proof of absence has all bid hashes
// of the round, 32 bytes for each bid, which the caller must not modify.
//
// The proof has the round's AnchorStatus and any anchor, and proof.VerifyEvidence checks its JSON offline.
func (c *Client) CheckInclusion(ctx context.Context, round network.Round, bidHash network.Hash) (included bool, inclusion *proof.Inclusion, err error) {
	return c.selectRounds().checkInclusion(ctx, round, bidHash)
}

func (c bidScope) checkInclusion(ctx context.Context, round network.Round, bidHash network.Hash) (included bool, inclusion *proof.Inclusion, err error) {
	included, inclusion, err = c.fetchInclusion(ctx, round, bidHash, c.options.AcceptIncomplete || c.auction != nil)
	if err == nil {
		err = c.checkMark(inclusion.Root)
	}
	if err == nil && !included {
		err = c.completeAbsence(ctx, inclusion)
	}
	if err != nil {
		return false, nil, err
	}
	return included, inclusion, nil
}

func (c bidScope) fetchInclusion(ctx context.Context, round network.Round, bidHash network.Hash, acceptsIncomplete bool) (bool, *proof.Inclusion, error) {
	entry, err := c.waitScheduleEntry(ctx, round)
	if err != nil {
		return false, nil, err
	}
	type answer struct {
		included  bool
		inclusion proof.Inclusion
	}
	plan := callPlan{listNodes: c.nodes.listGateways, dueAt: c.genesis.GetTriggerTime(round)}
	result, err := callNodes(ctx, c.Client, plan, func(ctx context.Context, gateway *endpoint) (result answer, err error) {
		request := connect.NewRequest(&tuvalov1.GetInclusionRequest{Auction: c.getAuctionName(), Round: uint64(round), BidHash: bidHash[:], IncludeAnchorStatus: true})
		if acceptsIncomplete {
			request.Header().Set(tuvalov1.AcceptIncompleteHeader, "true")
		}
		response, err := gateway.bids.GetInclusion(ctx, request)
		if err != nil {
			return result, err
		}
		if result.inclusion, err = decodeAnswer((*convert.Reader).ReadInclusion, response.Msg); err != nil {
			return result, err
		}
		if result.inclusion.Root.MayBeIncomplete && !acceptsIncomplete {
			return result, markInvalid(ErrIncomplete) // A correct gateway refuses the request instead.
		}
		decision := anchor.Decision{Anchor: result.inclusion.Anchor, Denials: result.inclusion.Denials}
		result.inclusion.Anchor, result.inclusion.Denials, result.inclusion.AuctionIdentity = nil, nil, c.getAuctionIdentity()
		err = c.verifyGatewayAnswer(ctx, gateway, result.inclusion.Root.Gateway, func(chain *network.Chain) (err error) {
			result.included, err = result.inclusion.Verify(chain, round, bidHash)
			return proof.AssumeSortedLeaves(err)
		})
		if err == nil {
			decision, result.inclusion.LostAnchor, err = c.reconcileAnchor(ctx, entry, result.inclusion.Root, decision)
		}
		result.inclusion.Anchor, result.inclusion.AnchorStatus, result.inclusion.Denials = decision.Anchor, decision.GetStatus(), c.filterDenials(decision.Denials)
		return result, err
	})
	if err != nil {
		return false, nil, fmt.Errorf("check inclusion in round %d: %w", round, markExpired(err))
	}
	result.inclusion.BidHash, result.inclusion.Schedule = bidHash, proof.NewScheduleRecords(c.GetChain(), entry)
	return result.included, &result.inclusion, nil
}

// AddBidHashes adds all bid hashes of its round to a result of CheckInclusion, which has them
// only for an absence. They show that the leaves are sorted. That takes 32 bytes of transfer per bid.
func (c *Client) AddBidHashes(ctx context.Context, inclusion *proof.Inclusion) error {
	return c.selectRounds().addBidHashes(ctx, inclusion)
}

func (c bidScope) addBidHashes(ctx context.Context, inclusion *proof.Inclusion) error {
	if inclusion.AuctionIdentity != c.getAuctionIdentity() {
		return errors.New("get bid hashes: the inclusion proof is about an auction")
	}
	root := inclusion.Root
	// A gateway keeps its progress across attempts, because a large round may take longer than one.
	var fetched sync.Map
	hashes, err := callNodes(ctx, c.Client, callPlan{listNodes: c.bulkNodes.listGateways, extraDelay: maxHedgeWait}, func(ctx context.Context, gateway *endpoint) ([]network.Hash, error) {
		previous, _ := fetched.LoadAndDelete(gateway)
		hashes, _ := previous.([]network.Hash)
		for uint64(len(hashes)) < min(root.BidCount, maxRoundBids) {
			request := &tuvalov1.GetBidHashesRequest{Auction: c.getAuctionName(), Round: uint64(root.Round), FirstIndex: uint64(len(hashes))}
			response, err := gateway.bids.GetBidHashes(ctx, connect.NewRequest(request))
			if err != nil {
				fetched.Store(gateway, hashes)
				return nil, err
			}
			var reader convert.Reader
			page := convert.Map(response.Msg.GetBidHashes(), func(hash []byte) network.Hash { return convert.ReadFixed[network.Hash](&reader, "bid hash", hash) })
			if hashes = append(hashes, page...); reader.Err != nil || len(page) == 0 {
				break
			}
		}
		return hashes, markInvalid(root.CheckLeaves(hashes))
	})
	if err != nil {
		return fmt.Errorf("get the bid hashes of round %d: %w", root.Round, markExpired(err))
	}
	inclusion.BidHashes = hashes
	return nil
}

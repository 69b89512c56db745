package api

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlist"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// listService is the part of BidService that gives a trader the receipts of its own bids.
type listService struct {
	genesis *network.Genesis
	lister  *bidlist.Lister
	barrier *consistency.Barrier
	signer  *signer
}

func (s *listService) ListBids(ctx context.Context, request *connect.Request[tuvalov1.ListBidsRequest]) (*connect.Response[tuvalov1.ListBidsResponse], error) {
	var reader convert.Reader
	trader := convert.ReadFixed[network.Identity](&reader, "trader", request.Msg.GetTrader())
	signature := convert.ReadFixed[network.Signature](&reader, "signature", request.Msg.GetSignature())
	start := bidlist.Cursor{Round: network.Round(request.Msg.GetFirstRound()), Index: request.Msg.GetFirstIndex()}
	if err := errors.Join(reader.Err, s.genesis.CheckRound(start.Round)); err != nil {
		return nil, newArgumentError("%w", err)
	}
	if !trader.Verify(bid.ComputeListDigest(s.signer.marketID, trader, start.Round, start.Index), signature) {
		return nil, connect.NewError(connect.CodeUnauthenticated,
			fmt.Errorf("signature is not that of trader %s on the list from index %d of round %d", trader, start.Index, start.Round))
	}
	includesOpen := !request.Msg.GetWaitForClose()
	if !includesOpen {
		if err := s.barrier.WaitClosed(ctx, start.Round); err != nil {
			return nil, convertError(err)
		}
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.ListBidsResponse, error) {
		rosterVersion, err := s.signer.findRosterVersion()
		if err != nil {
			return nil, err
		}
		var page bidlist.Page
		err = s.barrier.ConfirmReceipts(ctx, func() (_ []network.Round, err error) {
			page, err = s.lister.ReadPage(ctx, trader, start, bidlist.Selection{IncludesOpen: includesOpen, IncludesAuctions: request.Msg.GetIncludeAuctions()})
			return page.SetKeys, err
		})
		if err != nil {
			return nil, err
		}
		auctionIndexes, err := s.signPage(page, rosterVersion)
		var gaps []*tuvalov1.AuctionGap
		if err == nil && request.Msg.GetIncludeAuctions() {
			gaps, err = s.listAuctionGaps(ctx, start, page, includesOpen)
		}
		if err != nil {
			return nil, err
		}
		return &tuvalov1.ListBidsResponse{
			IncludesAuctions: request.Msg.GetIncludeAuctions(), AuctionReceiptIndexes: auctionIndexes, AuctionGaps: gaps,
			Receipts: convert.Map(page.Receipts, convert.EncodeReceipt), NextRound: uint64(page.Next.Round), NextIndex: page.Next.Index,
			IsLastPage: page.IsLast && includesOpen, ExpiredRound: uint64(page.ExpiredThrough),
			IncompleteRounds: convert.Map(page.IncompleteRounds, func(marked roundset.Range) *tuvalov1.IncompleteRounds {
				return &tuvalov1.IncompleteRounds{FirstRound: uint64(marked.First), LastRound: uint64(marked.Last)}
			}),
		}, nil
	})
}

// signPage makes one signature for each run of receipts that belong to the rounds, or to one auction.
func (s *listService) signPage(page bidlist.Page, rosterVersion uint64) (auctionIndexes []uint32, _ error) {
	first := 0
	for index, key := range page.SetKeys {
		if setkey.IsAuction(key) {
			auctionIndexes = append(auctionIndexes, uint32(index))
		}
		if end := index + 1; end == len(page.SetKeys) || setkey.GetNumber(page.SetKeys[end]) != setkey.GetNumber(key) {
			signingID, err := s.signer.auctions.FindSigningID(key)
			if err != nil {
				return nil, err
			}
			s.signer.signReceipts(page.Receipts[first:end], signingID, rosterVersion, true)
			first = end
		}
	}
	return auctionIndexes, nil
}

func (s *listService) listAuctionGaps(ctx context.Context, start bidlist.Cursor, page bidlist.Page, includesOpen bool) (gaps []*tuvalov1.AuctionGap, _ error) {
	addGap := func(key network.Round, isExpired bool) {
		gaps = append(gaps, &tuvalov1.AuctionGap{AuctionNumber: uint64(setkey.GetNumber(key)), ClosingRound: uint64(setkey.GetRound(key)), IsExpired: isExpired})
	}
	for _, key := range page.ExpiredSets {
		addGap(key, true)
	}
	rounds := roundset.New(start.Round, page.Next.Round-1)
	if page.IsLast && includesOpen {
		rounds = roundset.New(start.Round, setkey.MaxRound)
	}
	// A mark may cover every key that an auction could have, so only the auction log shows which sets exist.
	marked := setkey.SelectAuctions(s.barrier.GetIncompleteRounds()).Intersect(setkey.AddAuctions(rounds))
	if len(marked) == 0 {
		return gaps, nil
	} else if err := s.signer.auctions.WaitCurrent(ctx); err != nil {
		return nil, err
	}
	for key := range s.signer.auctions.ListSets(rounds).Intersect(marked).All() {
		addGap(key, false)
	}
	return gaps, nil
}

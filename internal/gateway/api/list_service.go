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
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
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
			page, err = s.lister.ReadPage(ctx, trader, start, includesOpen)
			return convert.Map(page.Receipts, func(receipt proof.Receipt) network.Round { return receipt.Round }), err
		})
		if err != nil {
			return nil, err
		}
		s.signer.signReceipts(page.Receipts, s.signer.marketID, rosterVersion, true)
		return &tuvalov1.ListBidsResponse{
			Receipts: convert.Map(page.Receipts, convert.EncodeReceipt), NextRound: uint64(page.Next.Round), NextIndex: page.Next.Index,
			IsLastPage: page.IsLast && includesOpen, ExpiredRound: uint64(page.ExpiredThrough),
			IncompleteRounds: convert.Map(page.IncompleteRounds, func(marked roundset.Range) *tuvalov1.IncompleteRounds {
				return &tuvalov1.IncompleteRounds{FirstRound: uint64(marked.First), LastRound: uint64(marked.Last)}
			}),
		}, nil
	})
}

package main

import (
	"context"
	"crypto/ed25519"
	"errors"

	"connectrpc.com/connect"

	pb "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	rpc "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// listBids reads all pages of a trader's bids from one gateway. A gap is its first round, its last round, and its auction's number or 0.
func (m *market) listBids(gateway network.Member, key ed25519.PrivateKey, first uint64) {
	ctx, cancel := newTimeout(15)
	defer cancel()
	identity, start := network.GetIdentity(key), getTime()
	fields := event{"market": m.name, "node": gateway.Name, "trader": abbreviate(identity[:]), "round": first}
	hashes, times, gaps := []string{}, map[string]int64{}, [][3]uint64{}
	for round, index := first, uint64(0); ; {
		signature := network.Sign(key, bid.ComputeListDigest(m.sdk.GetChain().MarketID, identity, network.Round(round), index))
		response, err := rpc.NewBidServiceClient(httpClient, gateway.URL).ListBids(ctx,
			connect.NewRequest(&pb.ListBidsRequest{Trader: identity[:], FirstRound: round, FirstIndex: index, Signature: signature[:], IncludeAuctions: true}))
		if err != nil {
			writeEvent("list", start, fields, err)
			return
		}
		for _, receipt := range response.Msg.Receipts {
			hashes, times[abbreviate(receipt.BidHash)] = append(hashes, abbreviate(receipt.BidHash)), receipt.ReceivedAt.AsTime().UnixMicro()
		}
		for _, marked := range response.Msg.IncompleteRounds {
			gaps = append(gaps, [3]uint64{marked.FirstRound, marked.LastRound, 0})
		}
		for _, gap := range response.Msg.AuctionGaps {
			gaps = append(gaps, [3]uint64{gap.ClosingRound, gap.ClosingRound, gap.AuctionNumber})
		}
		fields["expired"] = response.Msg.ExpiredRound
		if round, index = response.Msg.NextRound, response.Msg.NextIndex; response.Msg.IsLastPage {
			break
		}
	}
	fields["hashes"], fields["times"], fields["gaps"] = hashes, times, gaps
	writeEvent("list", start, fields, nil)
}

func (m *market) followBids(ctx context.Context, key ed25519.PrivateKey) {
	identity := network.GetIdentity(key)
	for receipt, err := range m.sdk.ListBids(ctx, key, client.ListOptions{FirstRound: network.Round(firstRound), Follow: true}) {
		fields := event{"market": m.name, "trader": abbreviate(identity[:])}
		if gap, isGap := errors.AsType[*client.ListGapError](err); isGap {
			fields["gap"], err = [3]uint64{uint64(gap.FirstRound), uint64(gap.LastRound), gap.AuctionNumber}, nil
		} else if err == nil {
			fields["hash"], fields["round"], fields["times"] = abbreviate(receipt.BidHash[:]), receipt.Round, describeTime(receipt)
		} else if ctx.Err() != nil {
			return
		}
		writeEvent("follow", getTime(), fields, err)
	}
}

package main

import (
	cryptorand "crypto/rand"
	"math/rand/v2"

	"connectrpc.com/connect"

	pb "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	rpc "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (load *auctionLoad) pickBid() *sealedBid {
	load.mutex.Lock()
	defer load.mutex.Unlock()
	if len(load.bids) == 0 {
		return nil
	}
	return load.bids[len(load.bids)-1-rand.IntN(min(len(load.bids), pickItem([]int{3, 1000})))]
}

func (m *market) submitAuctionBids(load *auctionLoad) {
	current, key := load.current.Load(), m.stableTraders[rand.IntN(6)]
	closing := current.GetClosingRound()
	if rand.IntN(4) == 0 {
		closing = pickItem(current.ClosingRounds)
	}
	chain := m.sdk.GetChain()
	target, err := current.GetTarget(chain.ID, closing)
	exitOnError(err)
	sealer, err := bid.NewMarketSealer(target, current.Identity)
	exitOnError(err)
	id, payload := bid.NewID(), make([]byte, 1+rand.IntN(100))
	cryptorand.Read(payload)
	old := load.pickBid()
	if old != nil && rand.IntN(10) == 0 {
		id, key = old.ID, old.key
	}
	sealed, err := sealer.Encapsulate(key).Seal(id, payload)
	exitOnError(err)
	hash := sealed.ComputeHash()
	bids := []*sealedBid{{Sealed: sealed, name: abbreviate(hash[:]), key: key, auctionIdentity: current.Identity}}
	writeEvent("auction_bid", getTime(), event{"market": m.name, "auction": load.name, "hash": bids[0].name, "round": closing,
		"trader": abbreviate(sealed.Trader[:]), "id": id.String(), "payload": digestParts(payload)}, nil)
	load.mutex.Lock()
	load.bids = append(load.bids, bids[0])
	load.mutex.Unlock()
	if old != nil && rand.IntN(3) == 0 {
		bids = append(bids, old)
	}
	if rand.IntN(5) == 0 {
		go m.submitBids(pickItem(m.listGateways()), bids, 5)
	}
	for attempt := 0; attempt < 3 && !m.submitBids(pickItem(m.listGateways()), bids, pickItem([]float64{0.05, 1, 10})); attempt++ {
	}
}

func (m *market) lookupAuctionBid(gateway network.Member, load *auctionLoad) {
	sealed := load.pickBid()
	if sealed == nil {
		return
	}
	signature := network.Sign(sealed.key, bid.ComputeLookupDigest(sealed.auctionIdentity, sealed.Trader, sealed.ID))
	ctx, cancel := newTimeout(10)
	defer cancel()
	start := getTime()
	response, err := rpc.NewBidServiceClient(httpClient, gateway.URL).LookupBid(ctx,
		connect.NewRequest(&pb.LookupBidRequest{Auction: load.name, Trader: sealed.Trader[:], BidId: sealed.ID[:], Signature: signature[:], IncludeReceivedAt: true}))
	fields := event{"market": m.name, "auction": load.name, "node": gateway.Name, "hash": sealed.name}
	if err == nil {
		fields["found"], fields["closed"], fields["expired"] = abbreviate(response.Msg.Receipt.GetBidHash()), response.Msg.ClosedRound, response.Msg.ExpiredRound
		if receipt := response.Msg.Receipt; receipt != nil {
			fields["times"] = map[string]int64{abbreviate(receipt.BidHash): receipt.ReceivedAt.AsTime().UnixMicro()}
		}
	}
	writeEvent("auction_lookup", start, fields, err)
}

func (m *market) readAuctionInclusion(gateway network.Member, load *auctionLoad) {
	if sealed := load.pickBid(); sealed != nil {
		m.readAuctionSet(gateway, load, sealed.Round, sealed.ComputeHash())
	}
}

func (m *market) readAuctionSet(gateway network.Member, load *auctionLoad, round network.Round, hash network.Hash) bool {
	ctx, cancel := newTimeout(8)
	defer cancel()
	start := getTime()
	response, err := rpc.NewBidServiceClient(httpClient, gateway.URL).GetInclusion(ctx,
		newRequest(&pb.GetInclusionRequest{Auction: load.name, Round: uint64(round), BidHash: hash[:], IncludeAnchorStatus: true}, "", true))
	fields := event{"market": m.name, "auction": load.name, "node": gateway.Name, "round": round}
	if err == nil {
		fields["root"], fields["marked"], fields["status"] = abbreviate(response.Msg.Root.Root), response.Msg.Root.MayBeIncomplete, describeStatus(response.Msg.AnchorStatus)
	}
	writeEvent("auction_set", start, fields, err)
	return err == nil || connect.CodeOf(err) == connect.CodeFailedPrecondition
}

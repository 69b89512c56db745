package main

import (
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"

	"connectrpc.com/connect"

	pb "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	rpc "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

type sealedBid struct {
	*bid.Sealed
	name string
	key  ed25519.PrivateKey
	// auctionIdentity is zero for the bid of a round.
	auctionIdentity network.Hash
}

func (m *market) getSealer(round uint64) *bid.Sealer {
	m.mutex.Lock()
	sealer := m.sealers[round]
	m.mutex.Unlock()
	if sealer != nil {
		return sealer
	}
	entry := m.getEntry(round)
	if entry == nil {
		return nil
	}
	sealer, err := bid.NewMarketSealer(bid.NewTarget(m.sdk.GetChain().ID, entry.Epoch, network.Round(round)), m.sdk.GetChain().MarketID)
	exitOnError(err)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sealers[round] = sealer
	return sealer
}

// largePayloadPercent is the share of the payloads that have up to bid.MaxPayloadSize bytes.
const largePayloadPercent = 2

func (m *market) sealBids(key ed25519.PrivateKey, round uint64, count int, reusedID *bid.ID) (bids []*sealedBid) {
	sealer := m.getSealer(round)
	if sealer == nil {
		return nil
	}
	encapsulation := sealer.Encapsulate(key)
	for range count {
		size := 1 + rand.IntN(200)
		if rand.IntN(100) < largePayloadPercent {
			size = rand.IntN(bid.MaxPayloadSize + 1)
		}
		payload, id := make([]byte, size), bid.NewID()
		cryptorand.Read(payload)
		if reusedID != nil {
			id = *reusedID
		} else if rand.IntN(4) == 0 {
			cryptorand.Read(id[:])
		}
		sealed, err := encapsulation.Seal(id, payload)
		exitOnError(err)
		hash := sealed.ComputeHash()
		bids = append(bids, &sealedBid{Sealed: sealed, name: abbreviate(hash[:]), key: key})
		writeEvent("bid", getTime(), event{"market": m.name, "hash": abbreviate(hash[:]), "round": round,
			"trader": abbreviate(sealed.Trader[:]), "id": id.String(), "payload": digestParts(payload)}, nil)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.bids = append(m.bids, bids...)
	return bids
}

func (m *market) pickBid() *sealedBid {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.bids) == 0 {
		return nil
	}
	return m.bids[len(m.bids)-1-rand.IntN(min(len(m.bids), pickItem([]int{20, 300, 3000, 20000, 1 << 30})))]
}

func (m *market) pickTrader() ed25519.PrivateKey {
	if rand.IntN(6) == 0 {
		return pickItem(m.churnTraders)
	}
	return m.stableTraders[rand.IntN(1+rand.IntN(len(m.stableTraders)))]
}

func (m *market) submitBids(gateway network.Member, bids []*sealedBid, timeout float64) (isAnswered bool) {
	if len(bids) == 0 || bids[0] == nil {
		return true
	}
	message, names := &pb.SubmitBidsRequest{AcceptReceiptPaths: rand.IntN(4) > 0, IncludeReceivedAt: true}, []string{}
	for _, sealed := range bids {
		message.Bids, names = append(message.Bids, sealed.Bytes()), append(names, sealed.name)
	}
	ctx, cancel := newTimeout(timeout)
	defer cancel()
	start := getTime()
	response, err := rpc.NewBidServiceClient(httpClient, gateway.URL).SubmitBids(ctx, connect.NewRequest(message))
	fields := event{"market": m.name, "node": gateway.Name, "bids": names, "end": getTime()}
	if failure, isFailure := errors.AsType[*connect.Error](err); isFailure {
		fields["nothing_stored"] = failure.Meta().Get("Tuvalo-Nothing-Stored") == "true"
	}
	if err == nil {
		var verdicts []string
		times := map[string]int64{}
		var verifier proof.ReceiptVerifier
		for index, verdict := range response.Msg.Verdicts {
			if refusal := verdict.GetRefusal(); refusal != nil {
				verdicts = append(verdicts, refusal.Reason.String()[len("REFUSAL_REASON_"):])
				fields["message"] = refusal.Message
				continue
			}
			var reader convert.Reader
			receipt, sealed := reader.ReadReceipt(verdict.GetReceipt()), bids[index]
			receipt.AuctionIdentity, times[sealed.name] = sealed.auctionIdentity, int64(receipt.ReceivedAt)
			if reader.Err != nil || verifier.VerifyReceipt(m.getChain(receipt.RosterVersion), &receipt) != nil || receipt.BidHash != sealed.ComputeHash() ||
				receipt.Round != sealed.Round || receipt.BidID != sealed.ID || receipt.Trader != sealed.Trader || receipt.Epoch != sealed.Epoch {
				verdicts = append(verdicts, "INVALID_RECEIPT")
			} else {
				verdicts = append(verdicts, "ACK")
			}
		}
		fields["verdicts"], fields["incomplete_rounds"], fields["times"] = verdicts, response.Msg.IncompleteRounds, times
	}
	if bids[0].IsAuction() {
		writeEvent("auction_submit", start, fields, err)
	} else {
		writeEvent("submit", start, fields, err)
	}
	return err == nil
}

func (m *market) submitRandomRequest() {
	timeout, gateway := pickItem([]float64{0.05, 0.5, 3, 3, 10, 25}), pickItem(m.listGateways())
	var bids []*sealedBid
	for range 1 + rand.IntN(3) {
		bids = append(bids, m.sealBids(m.pickTrader(), pickTargetRound(), pickItem([]int{1, 1, 1, 2, 3, 5, 20}), nil)...)
	}
	if len(bids) == 0 {
		return
	}
	switch rand.IntN(10) {
	case 0: // The same bytes at two gateways concurrently.
		go m.submitBids(pickItem(m.listGateways()), bids, timeout)
	case 1: // A concurrent bid with the same ID.
		other := m.sealBids(bids[0].key, pickTargetRound(), 1, &bids[0].ID)
		go m.submitBids(pickItem(m.listGateways()), other, timeout)
	case 2: // A later bid with an old ID.
		old := m.pickBid()
		bids = m.sealBids(old.key, pickTargetRound(), 1, &old.ID)
	case 3, 4: // Resubmissions.
		bids = nil
		for range 1 + rand.IntN(8) {
			bids = append(bids, m.pickBid())
		}
		go m.submitBids(pickItem(m.listGateways()), bids[:1], timeout)
	}
	for attempt := 0; attempt < 3 && !m.submitBids(gateway, bids, timeout) && rand.IntN(3) > 0; attempt++ {
		gateway = pickItem(m.listGateways())
	}
	if len(bids) > 0 && rand.IntN(4) == 0 {
		m.lookupBid(pickItem(m.listGateways()), pickItem(bids))
	}
}

func (m *market) submitWithSDK() {
	for _, sealed := range m.sealBids(m.pickTrader(), pickTargetRound()+1, 1, nil) {
		ctx, cancel := newTimeout(pickItem([]float64{0.3, 2, 10}))
		start := getTime()
		receipt, err := m.sdk.Submit(ctx, sealed.Sealed)
		cancel()
		writeEvent("sdk_submit", start, event{"market": m.name, "hash": sealed.name, "outcome": describeOutcome(err), "times": describeTime(receipt)}, err)
	}
}

func (m *market) lookupBid(gateway network.Member, sealed *sealedBid) bool {
	if sealed == nil {
		return true
	}
	signature := network.Sign(sealed.key, bid.ComputeLookupDigest(m.sdk.GetChain().MarketID, sealed.Trader, sealed.ID))
	ctx, cancel := newTimeout(10)
	defer cancel()
	start := getTime()
	response, err := rpc.NewBidServiceClient(httpClient, gateway.URL).LookupBid(ctx,
		connect.NewRequest(&pb.LookupBidRequest{Trader: sealed.Trader[:], BidId: sealed.ID[:], Signature: signature[:], IncludeReceivedAt: true}))
	fields := event{"market": m.name, "node": gateway.Name, "hash": sealed.name}
	if err == nil {
		fields["found"] = abbreviate(response.Msg.Receipt.GetBidHash())
		if receipt := response.Msg.Receipt; receipt != nil {
			fields["times"] = map[string]int64{abbreviate(receipt.BidHash): receipt.ReceivedAt.AsTime().UnixMicro()}
		}
		fields["closed"], fields["expired"] = response.Msg.ClosedRound, response.Msg.ExpiredRound
	}
	writeEvent("lookup", start, fields, err)
	return err == nil
}

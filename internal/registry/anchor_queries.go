package registry

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/registry/anchorstore"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// readTimeout bounds the wait for another read of a segment, and inquiryTimeout that for
	// a silent registry node. Together they are shorter than a gateway's timeout of 1 s.
	readTimeout    = 250 * time.Millisecond
	inquiryTimeout = 600 * time.Millisecond
	// denialTimeout is how long after the latest trigger a client's call waits for the sync of that round's denial.
	// The release takes about as long as that sync, so without it an opening would often find the round undecided.
	denialTimeout = 50 * time.Millisecond
)

// anchorQueries answers what clients, gateways and other registry nodes ask about closed rounds.
type anchorQueries struct{ *anchorSigner }

func registerAnchorQueries(signer *anchorSigner) {
	q := anchorQueries{signer}
	q.runtime.Mesh.HandleCall(transport.KindFetchCountersignatures, q.serveFetch)
	q.runtime.Mesh.HandleCall(transport.KindInquiry, q.serveInquiry)
	q.runtime.Public.Handle(tuvalov1connect.NewAnchorServiceHandler(q, node.HandlerOptions))
}

func (q anchorQueries) readEntries(ctx context.Context, marketID network.Hash, numbers ...uint64) ([]anchorstore.Entry, error) {
	if len(numbers) > anchor.MaxRequestRoundCount {
		return nil, fmt.Errorf("request has %d rounds, expected at most %d", len(numbers), anchor.MaxRequestRoundCount)
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return q.store.Read(ctx, marketID, convert.Map(numbers, func(number uint64) network.Round { return network.Round(number) })...), nil
}

// serveFetch gives a gateway the copies and the node's denials. It also starts the denial of the rounds that an inquiry
// permits, and of the auctions' sets that the node has not signed. The gateway gets those with its next call, after their sync.
func (q anchorQueries) serveFetch(ctx context.Context, from network.Identity, payload []byte) ([]byte, error) {
	request := &peerpb.CountersignatureRequest{}
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	marketID, isMarketKnown := q.follower.GetChain().FindGatewayMarket(from)
	finished := q.getFinishedRounds()
	entries, err := q.readEntries(ctx, marketID, request.GetRounds()...)
	if err != nil {
		return nil, err
	}
	response, inquiry := &peerpb.Countersignatures{}, &peerpb.InquiryRequest{MarketId: marketID[:]}
	var unsignedSets []network.Round
	for index, entry := range entries {
		key := network.Round(request.GetRounds()[index])
		response.Copies = append(response.Copies, convert.Map(entry.Copies, anchor.EncodeMessage)...)
		_, isSigned := entry.FindCopy(q.runtime.Self)
		switch signingID, err := q.findSigningID(marketID, key); {
		case err != nil:
		case entry.IsDenied:
			response.Denials = append(response.Denials, anchor.EncodeMessage(anchor.SignDenial(q.runtime.Keys.Identity, signingID, key)))
		case isSigned || setkey.GetRound(key) > finished.Last:
		case q.mayDenyAuctionSet(key, finished, entry):
			unsignedSets = append(unsignedSets, key)
		default:
			inquiry.Rounds = append(inquiry.Rounds, uint64(key))
		}
	}
	if isMarketKnown && !q.isFenced(from) {
		if q.denyRounds(marketID, roundset.CollectRounds(unsignedSets)); len(inquiry.GetRounds()) > 0 {
			q.denyRounds(marketID, q.findDeniableRounds(ctx, from, inquiry, request))
		}
	}
	return proto.Marshal(response)
}

// mayDenyAuctionSet needs no inquiry if only this process can have signed the set, and its store has lost nothing.
// finished must have been read before entry.
func (q anchorQueries) mayDenyAuctionSet(key network.Round, finished roundset.Range, entry anchorstore.Entry) bool {
	_, isSigned := entry.FindCopy(q.runtime.Self)
	round := setkey.GetRound(key)
	return setkey.IsAuction(key) && round >= finished.First && round <= finished.Last && entry.IsRecorded && !isSigned && !entry.IsDenied
}

// findDeniableRounds runs an anchor.Inquiry for each round of request, which gateway has asked about.
func (q anchorQueries) findDeniableRounds(ctx context.Context, gateway network.Identity, request *peerpb.InquiryRequest, fetch *peerpb.CountersignatureRequest,
) roundset.Set {
	ctx, cancel := context.WithTimeout(ctx, inquiryTimeout)
	defer cancel()
	inquiries := map[int]anchor.Inquiry{}
	var members []network.Identity
	for index, key := range request.GetRounds() {
		round := setkey.GetRound(network.Round(key))
		entry, err := q.follower.FetchEntry(ctx, round)
		if err != nil {
			continue
		}
		recordLead := func(leadsMs map[uint64]uint32) bool {
			leadMs, hasLead := leadsMs[key]
			return hasLead && q.recordCloseLead(gateway, round, time.Duration(leadMs)*time.Millisecond)
		}
		inquiries[index] = anchor.Inquiry{
			Roster: entry.Epoch.Roster, Answers: map[network.Identity]anchor.InquiryAnswer{},
			IsClosedTooLate: recordLead(fetch.GetCloseLeadsMs()) || recordLead(fetch.GetCloseMarginsMs()),
		}
		for _, member := range entry.Epoch.Roster.Registries {
			if !slices.Contains(members, member.Identity) {
				members = append(members, member.Identity)
			}
		}
	}
	callPeer := transport.NewCall[peerpb.InquiryResponse](q.runtime.Mesh, transport.KindInquiry, request)
	for result := range transport.CallAll(ctx, members, func(ctx context.Context, member network.Identity) (*peerpb.InquiryResponse, error) {
		if member == q.runtime.Self {
			return q.answerInquiry(ctx, member, request)
		}
		return callPeer(ctx, member)
	}) {
		for index, answer := range result.Value.GetAnswers() {
			if inquiry, found := inquiries[index]; found && result.Err == nil {
				inquiry.Answers[result.Peer] = anchor.InquiryAnswer{HasCopy: answer.GetHasCopy(), IsRecorded: answer.GetIsRecorded(), WasRunning: answer.GetWasRunning()}
			}
		}
	}
	var deniable []network.Round
	for index, inquiry := range inquiries {
		if inquiry.PermitsDenial() {
			deniable = append(deniable, network.Round(request.GetRounds()[index]))
		}
	}
	return roundset.CollectRounds(deniable)
}

func (q anchorQueries) serveInquiry(ctx context.Context, from network.Identity, payload []byte) ([]byte, error) {
	request := &peerpb.InquiryRequest{}
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	response, err := q.answerInquiry(ctx, from, request)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(response)
}

func (q anchorQueries) answerInquiry(ctx context.Context, inquirer network.Identity, request *peerpb.InquiryRequest) (*peerpb.InquiryResponse, error) {
	var reader convert.Reader
	marketID := convert.ReadFixed[network.Hash](&reader, "market_id", request.GetMarketId())
	if reader.Err != nil {
		return nil, reader.Err
	}
	finished, response := q.getFinishedRounds(), &peerpb.InquiryResponse{}
	entries, err := q.readEntries(ctx, marketID, request.GetRounds()...)
	for index, entry := range entries {
		_, hasCopy := entry.FindCopy(inquirer)
		round := setkey.GetRound(network.Round(request.GetRounds()[index]))
		wasRunning := round >= finished.First && round <= finished.Last
		response.Answers = append(response.Answers, &peerpb.InquiryAnswer{HasCopy: hasCopy, IsRecorded: entry.IsRecorded, WasRunning: wasRunning})
	}
	return response, err
}

func (q anchorQueries) GetCountersignature(ctx context.Context, request *connect.Request[tuvalov1.GetCountersignatureRequest],
) (*connect.Response[tuvalov1.GetCountersignatureResponse], error) {
	marketID, round := q.runtime.Chain.ID, network.Round(request.Msg.GetRound())
	if encoded := request.Msg.GetMarketId(); len(encoded) > 0 {
		var reader convert.Reader
		if marketID = convert.ReadFixed[network.Hash](&reader, "market_id", encoded); reader.Err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, reader.Err)
		}
	}
	response := &tuvalov1.GetCountersignatureResponse{}
	signingID := marketID
	marketID, key := q.findSet(signingID, round)
	if round > setkey.MaxRound || !setkey.IsAuction(key) && !q.isRecent(round) {
		return connect.NewResponse(response), nil
	}
	entry := q.waitForEntry(ctx, marketID, key)
	signed, isSigned := entry.FindCopy(q.runtime.Self)
	switch {
	case entry.IsDenied:
		denial := anchor.SignDenial(q.runtime.Keys.Identity, signingID, round)
		response.Denial = denial.Signature[:]
	case isSigned && q.waitUntilReplicated(ctx, marketID, signed):
		signed.Offer.Round = round
		response.Offer, response.Signature = convert.EncodeSignedBidSet(signed.Offer), signed.Signature[:]
	case slices.Contains(entry.Copies, anchor.Copy{Signer: q.runtime.Self, Countersignature: signed}):
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("no registry majority has synced the countersignature of round %d yet", round))
	}
	return connect.NewResponse(response), nil
}

// findSet returns the market and the key of the set that a client names by a market ID or by an auction's identity.
func (q anchorQueries) findSet(signingID network.Hash, round network.Round) (marketID network.Hash, key network.Round) {
	marketID, key = signingID, round
	q.auctions.View(func(state *auction.State) {
		if found := state.FindIdentity(signingID); found != nil && slices.Contains(found.ClosingRounds, round) {
			marketID, key = found.MarketID, setkey.Make(found.Number, round)
		}
	})
	return marketID, key
}

// waitForEntry waits while the denial of round may be on its way to the disk.
func (q anchorQueries) waitForEntry(ctx context.Context, marketID network.Hash, round network.Round) anchorstore.Entry {
	for calledAt := time.Now(); ; {
		synced, finished := q.synced.GetChannel(), q.getFinishedRounds()
		entries, _ := q.readEntries(ctx, marketID, uint64(round)) // Only too many rounds fail it.
		if q.mayDenyAuctionSet(round, finished, entries[0]) {
			// Gateways that never ask must not leave the set undecided.
			q.denyRounds(marketID, roundset.New(round, round))
			if timeout := time.Until(calledAt.Add(copyTimeout)); timeout > 0 && wakeup.Wait(ctx, synced, min(timeout, denialTimeout)) {
				continue
			}
		}
		_, isSigned := entries[0].FindCopy(q.runtime.Self)
		latest, receivedAt := q.follower.GetTrigger()
		timeout := time.Until(receivedAt.Add(denialTimeout))
		if isSigned || entries[0].IsDenied || round != latest.GetRound() || timeout <= 0 || !wakeup.Wait(ctx, synced, timeout) {
			return entries[0]
		}
	}
}

// waitUntilReplicated also starts the replication of a countersignature that an earlier process has made.
func (q anchorQueries) waitUntilReplicated(ctx context.Context, marketID network.Hash, signed anchor.Countersignature) bool {
	if q.replicator.needsReplication(marketID, signed) {
		entry, err := q.follower.GetEntry(setkey.GetRound(signed.Offer.Round))
		if err != nil {
			return false
		}
		q.replicate(marketID, entry.Epoch.Roster, signed)
	}
	return q.replicator.waitUntilReplicated(ctx, marketID, signed)
}

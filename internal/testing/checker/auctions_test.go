package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// createAuctions returns a correct auction that is postponed from round 50 to 60 and opens with one bid, and one that is cancelled.
func createAuctions(h *History, log *auctiontest.Log) []*Auction {
	getTime := h.GetTriggerTime
	newAuction := func(name string) *Auction {
		definition := log.NewCreate(name, 50, 50).Definition
		return &Auction{
			Name: name, PublicKey: definition.PublicKey, EarliestRound: 50, LatestRound: definition.Terms.LatestRound, BeforeClose: 7, AfterClose: 7,
			Changes: []AuctionChange{{Version: 1, OpeningRound: 50, SentAt: getTime(2), AnsweredAt: getTime(3), Outcome: OutcomeAcknowledged}},
			Views:   []AuctionView{{SentAt: getTime(1), AnsweredAt: getTime(2)}, {SentAt: getTime(4), Version: 1, Status: "scheduled", OpeningRound: 50}},
		}
	}
	opened, cancelled := newAuction("opened"), newAuction("cancelled")
	cancelled.Changes = append(cancelled.Changes, AuctionChange{Version: 2, SentAt: getTime(5), AnsweredAt: getTime(6), Outcome: OutcomeAcknowledged})
	cancelled.Views = append(cancelled.Views, AuctionView{SentAt: getTime(7), Version: 2, Status: StatusCancelled, OpeningRound: 50})
	opened.Changes = append(opened.Changes,
		AuctionChange{Version: 2, OpeningRound: 60, SentAt: getTime(5), AnsweredAt: getTime(6), Outcome: OutcomeAcknowledged},
		AuctionChange{Version: 3, SentAt: getTime(55), AnsweredAt: getTime(56), Outcome: OutcomeRefused})
	opened.Views = append(opened.Views, AuctionView{SentAt: getTime(50), AnsweredAt: getTime(51), Version: 2, Status: StatusLocked, OpeningRound: 60})

	definition := log.NewCreate("opened", 50, 50).Definition
	message := threshold.HashAll(threshold.NewAuctionPreimage(definition.ComputeIdentity(h.NetworkID)))[0]
	key := AuctionKey{ReceivedAt: getTime(61), Release: network.Release{Round: 1, Key: log.Key.Sign(message).Bytes()}, Threshold: 3}
	for index, keyper := range log.Keypers {
		key.Keypers = append(key.Keypers, keyper.Member.Identity)
		key.Attestations = append(key.Attestations,
			network.Attest(keyper.Key, network.KeyperIndex(index), auction.ComputeAttestationID(h.NetworkID), &key.Release, uint64(getTime(60))/1e6))
	}
	opened.Keys = []AuctionKey{key}
	opened.Bids = []Bid{{ID: [16]byte{1}, Round: 50, Outcome: OutcomeAcknowledged}, {ID: [16]byte{2}, Round: 50, Outcome: OutcomeTooLate}}
	opened.Opening = &AuctionOpening{Bids: []OpenedBid{{ID: [16]byte{1}}}}
	return []*Auction{opened, cancelled}
}

func TestEachAuctionCheckFindsItsMutation(t *testing.T) {
	log := auctiontest.New(t, networktest.New(t, networktest.Options{}))
	for _, test := range []struct {
		expected string
		mutation func(h *History, opened, cancelled *Auction)
	}{
		{"", func(*History, *Auction, *Auction) {}},
		{"invalid_auction_key", func(_ *History, opened, _ *Auction) { opened.AfterClose = 0 }},
		{"early_auction_key", func(h *History, opened, _ *Auction) {
			opened.Changes, opened.Keys[0].ReceivedAt = nil, h.GetTriggerTime(50)-1
		}},
		{"early_auction_key", func(h *History, opened, _ *Auction) { opened.Keys[0].ReceivedAt = h.GetTriggerTime(60) - 1 }},
		{"lost_auction_change", func(h *History, opened, _ *Auction) { opened.Views[1].SentAt = h.GetTriggerTime(7) }},
		{"lost_auction_change", func(h *History, opened, _ *Auction) { opened.Views[0].SentAt = h.GetTriggerTime(4) }},
		{"lost_auction_change", func(_ *History, opened, _ *Auction) { opened.Views[2].OpeningRound = 59 }},
		{"lost_auction_change", func(_ *History, _, cancelled *Auction) { cancelled.Views[2].Status = "halted" }},
		{"cancelled_auction_opened", func(_ *History, opened, _ *Auction) { opened.Changes[2].Outcome = OutcomeAcknowledged }},
		{"cancelled_auction_opened", func(_ *History, _, cancelled *Auction) { cancelled.Views[1].Status = StatusLocked }},
		{"late_auction_change", func(h *History, _, cancelled *Auction) { cancelled.Changes[1].SentAt = h.GetTriggerTime(40) + 1 }},
		{"refused_change_applied", func(_ *History, _, cancelled *Auction) { cancelled.Changes[1].Outcome = OutcomeRefused }},
		{"missing_auction_opening", func(_ *History, opened, _ *Auction) { opened.Keys = nil }},
		{"missing_auction_opening", func(_ *History, opened, _ *Auction) { opened.Opening = nil }},
		{"missing_auction_opening", func(_ *History, opened, _ *Auction) { opened.Views = opened.Views[:2] }},
		{"auction_outside_terms", func(_ *History, opened, _ *Auction) { opened.Views[2].OpeningRound = opened.LatestRound + 1 }},
		{"late_auction_opening", func(h *History, opened, _ *Auction) { opened.Opening.ReceivedAt = h.GetTriggerTime(67) }},
		{"late_auction_proof", func(h *History, opened, _ *Auction) { opened.Keys[0].ReceivedAt = h.GetTriggerTime(67) }},
		{"", func(h *History, opened, _ *Auction) {
			h.GatewayOutages, opened.Keys[0].ReceivedAt = []Outage{{Start: h.GetTriggerTime(61), End: h.GetTriggerTime(80)}}, h.GetTriggerTime(85)
		}},
		{"", func(h *History, opened, _ *Auction) {
			h.ProofOutages, opened.Keys[0].ReceivedAt = []Outage{{Start: h.GetTriggerTime(61), End: h.GetTriggerTime(80)}}, h.GetTriggerTime(85)
		}},
		{"late_auction_opening", func(h *History, opened, _ *Auction) {
			h.ProofOutages, opened.Opening.ReceivedAt = []Outage{{Start: h.GetTriggerTime(61), End: h.GetTriggerTime(80)}}, h.GetTriggerTime(67)
		}},
		{"lost_auction_bid", func(_ *History, opened, _ *Auction) {
			opened.Opening = &AuctionOpening{MarkedRounds: []network.Round{50}}
		}},
		{"lost_auction_bid", func(_ *History, opened, _ *Auction) { opened.Opening.Bids[0].PayloadHash[0]++ }},
		{"phantom_auction_bid", func(_ *History, opened, _ *Auction) { opened.Opening.Bids[0].ID = opened.Bids[1].ID }},
		{"invalid_auction_proof", func(_ *History, opened, _ *Auction) { opened.Keys[0].Attestations = opened.Keys[0].Attestations[:2] }},
		{"invalid_auction_proof", func(_ *History, opened, _ *Auction) { opened.Keys[0].Attestations[3].HeldAtMillis++ }},
		{"late_auction_opening", func(h *History, opened, _ *Auction) {
			opened.Views[2].AnsweredAt, opened.Opening.ReceivedAt = h.GetTriggerTime(66), h.GetTriggerTime(67)
		}},
		{"", func(h *History, opened, _ *Auction) {
			h.LeaderOutages, opened.Opening.ReceivedAt = []Outage{{Start: h.GetTriggerTime(49), End: h.GetTriggerTime(62)}}, h.GetTriggerTime(67)
		}},
		{"late_auction_opening", func(h *History, opened, _ *Auction) {
			h.LeaderOutages, opened.Opening.ReceivedAt = []Outage{{Start: h.GetTriggerTime(52), End: h.GetTriggerTime(62)}}, h.GetTriggerTime(67)
		}},
		{"suspended_auction_bid", func(h *History, opened, _ *Auction) {
			opened.Changes[1].IsHalt, opened.Bids[0].SentAt = true, h.GetTriggerTime(7)
		}},
		{"suspended_auction_bid", func(h *History, opened, _ *Auction) {
			opened.Changes[1].IsHalt, opened.Bids[0].SentAt, opened.Bids[0].Outcome = true, h.GetTriggerTime(7), OutcomeUnknown
		}},
		{"suspended_auction_bid", func(h *History, _, cancelled *Auction) {
			cancelled.Bids = []Bid{{SentAt: h.GetTriggerTime(7), Outcome: OutcomeAcknowledged}}
		}},
		{"", func(h *History, opened, _ *Auction) {
			opened.Changes[1].IsHalt, opened.Bids[0].SentAt = true, h.GetTriggerTime(5)
		}},
		{"", func(h *History, opened, _ *Auction) {
			opened.Changes[1].IsHalt, opened.Changes[2].Outcome = true, OutcomeUnknown
			opened.Bids[0].SentAt, opened.Bids[0].AnsweredAt = h.GetTriggerTime(7), h.GetTriggerTime(56)
		}},
		{"", func(_ *History, opened, _ *Auction) { opened.Keys[0].IsFinal = true }},
		{"missing_auction_attestation", func(_ *History, opened, _ *Auction) {
			opened.Keys[0].IsFinal, opened.Keys[0].Attestations = true, opened.Keys[0].Attestations[:3]
		}},
		{"", func(h *History, opened, _ *Auction) {
			h.Recoveries = []Recovery{{StartedAt: h.GetTriggerTime(20), LeaderAt: h.GetTriggerTime(21)}}
			opened.Opening = &AuctionOpening{ReceivedAt: h.GetTriggerTime(61), MarkedRounds: []network.Round{50}}
		}},
		{"lost_auction_bid", func(h *History, opened, _ *Auction) {
			h.Recoveries, opened.Bids[0].AnsweredAt = []Recovery{{StartedAt: h.GetTriggerTime(20), LeaderAt: h.GetTriggerTime(21)}}, h.GetTriggerTime(22)
			opened.Opening = &AuctionOpening{ReceivedAt: h.GetTriggerTime(61), MarkedRounds: []network.Round{50}}
		}},
		{"unnecessary_auction_mark", func(h *History, opened, _ *Auction) {
			h.Recoveries, opened.Opening.MarkedRounds = []Recovery{{StartedAt: h.GetTriggerTime(20), LeaderAt: h.GetTriggerTime(21)}}, []network.Round{50}
			h.Bids = nil
			opened.Bids[0].SentAt, opened.Bids[1].SentAt = h.GetTriggerTime(22), h.GetTriggerTime(22)
		}},
		{"invalid_auction_evidence", func(_ *History, _, cancelled *Auction) { cancelled.EvidenceError = "invalid signature" }},
	} {
		history := createHistory(log.Network)
		auctions := createAuctions(history, log)
		test.mutation(history, auctions[0], auctions[1])
		violations := CheckAuctions(history, history, auctions)
		if test.expected == "" {
			require.Empty(t, violations)
		} else {
			require.True(t, slices.ContainsFunc(violations, func(v Violation) bool { return v.Check == test.expected }), "expected %s, found %v", test.expected, violations)
		}
	}
}

package checker

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// The indexes of the follow-ups of createFollowUpHistory.
const (
	storedResubmission = iota
	storedConflict
	storedLookup
	storedInclusion
	absentResubmission
	absentLookup
	absentInclusion
)

var gatewayKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// createInclusion answers for bidHash from a round whose bid hashes start with the given bytes.
func createInclusion(history *History, bidHash network.Hash, firstBytes ...byte) *proof.Inclusion {
	var hashes []network.Hash
	for _, first := range firstBytes {
		hashes = append(hashes, network.Hash{first})
	}
	tree := proof.NewBidTree(hashes)
	inclusion := &proof.Inclusion{Root: tree.ComputeRoot(1), Leaves: tree.Prove(bidHash)}
	inclusion.Root.Sign(gatewayKey, history.NetworkID, 1)
	return inclusion
}

// createFollowUpHistory adds correct answers about an acknowledged bid and about
// an absent bid with an unknown outcome. Round 1 has the bid hashes 2, 4 and 6.
func createFollowUpHistory(fixture *networktest.Network) *History {
	history := createHistory(fixture)
	history.Openings[0].Bids = append(history.Openings[0].Bids, OpenedBid{Trader: network.Identity{8}}, OpenedBid{Trader: network.Identity{9}})
	stored, absent := history.Bids[0], history.Bids[0]
	absent.ID[1], absent.Outcome = 1, OutcomeUnknown
	receipt := proof.Receipt{Round: 1, Epoch: 1, Trader: stored.Trader, BidID: stored.ID, BidHash: network.Hash{2}}
	receipt.Sign(gatewayKey, history.NetworkID, 1)
	history.FollowUps = []FollowUp{
		storedResubmission: {Kind: FollowUpResubmission, Receipt: new(receipt)},
		storedConflict:     {Kind: FollowUpConflict, Refusal: RefusalConflict},
		storedLookup:       {Kind: FollowUpLookup, Receipt: new(receipt)},
		storedInclusion:    {Kind: FollowUpInclusion, Inclusion: createInclusion(history, network.Hash{2}, 2, 4, 6)},
		absentResubmission: {Kind: FollowUpResubmission, Refusal: RefusalTooLate},
		absentLookup:       {Kind: FollowUpLookup, ClosedRound: 1},
		absentInclusion:    {Kind: FollowUpInclusion, Inclusion: createInclusion(history, network.Hash{3}, 2, 4, 6)},
	}
	for index := range history.FollowUps {
		followUp := &history.FollowUps[index]
		followUp.Gateway, followUp.AnsweredAt = network.GetIdentity(gatewayKey), history.GetTriggerTime(3)
		followUp.Bid, followUp.BidHash = stored, network.Hash{2}
		if index >= absentResubmission {
			followUp.Bid, followUp.BidHash = absent, network.Hash{3}
		}
	}
	return history
}

func TestCorrectFollowUpsPass(t *testing.T) {
	history := createFollowUpHistory(networktest.New(t, networktest.Options{}))
	expired := history.FollowUps[storedLookup]
	expired.Receipt, expired.Expired = nil, true
	history.FollowUps, history.BidRetention = append(history.FollowUps, expired), expired.AnsweredAt.Sub(history.GetTriggerTime(1))
	if violations := Check(history); len(violations) > 0 {
		t.Fatal(violations)
	}
}

func TestDiskSpaceRefusalNeedsFullDisksAndAnUnacknowledgedBid(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	for name, test := range map[string]struct {
		index   int
		refusal string
		// The disks are full for two seconds from startOffset after the answer.
		startOffset time.Duration
		expected    []string
	}{
		"full disks":       {absentResubmission, RefusalDiskSpace, -time.Second, nil},
		"not yet full":     {absentResubmission, RefusalDiskSpace, time.Second, []string{"wrong_refusal"}},
		"no longer full":   {absentResubmission, RefusalDiskSpace, -2*time.Second - maxFreeSpaceDelay, []string{"wrong_refusal"}},
		"another limit":    {absentResubmission, "REFUSAL_REASON_RATE_LIMITED", -time.Second, []string{"wrong_refusal"}},
		"acknowledged bid": {storedResubmission, RefusalDiskSpace, -time.Second, []string{"not_idempotent"}},
		"conflict":         {storedConflict, RefusalDiskSpace, -time.Second, []string{"conflict_not_refused"}},
	} {
		history := createFollowUpHistory(fixture)
		followUp := &history.FollowUps[test.index]
		followUp.Receipt, followUp.Refusal = nil, test.refusal
		start := followUp.AnsweredAt.Add(test.startOffset)
		history.FullDisks = []Outage{{Start: start, End: start.Add(2 * time.Second)}}
		var checks []string
		for _, violation := range Check(history) {
			checks = append(checks, violation.Check)
		}
		if !slices.Equal(checks, test.expected) {
			t.Errorf("%s: violations are %v, expected %v", name, checks, test.expected)
		}
	}
}

func TestEachFollowUpCheckFindsItsMutation(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	for index, test := range []struct {
		expected string
		index    int
		mutation func(h *History, f *FollowUp)
	}{
		{"not_idempotent", storedResubmission, func(_ *History, f *FollowUp) { f.Receipt, f.Refusal = nil, RefusalTooLate }},
		{"wrong_refusal", storedResubmission, func(_ *History, f *FollowUp) {
			f.Receipt, f.Refusal, f.Bid.Outcome = nil, RefusalTooLate, OutcomeUnknown
		}},
		{"wrong_refusal", absentResubmission, func(_ *History, f *FollowUp) { f.Refusal = RefusalConflict }},
		{"wrong_refusal", absentResubmission, func(_ *History, f *FollowUp) { f.Refusal = RefusalIncompleteRoundClosed }},
		{"wrong_refusal", absentLookup, func(_ *History, f *FollowUp) { f.Refusal = "internal" }},
		{"conflict_not_refused", storedConflict, func(_ *History, f *FollowUp) { f.Refusal = "" }},
		{"conflict_not_refused", storedConflict, func(_ *History, f *FollowUp) { f.Refusal = RefusalTooLate }},
		{"invalid_receipt", storedLookup, func(_ *History, f *FollowUp) { f.Receipt.Signature[0]++ }},
		{"invalid_receipt", storedLookup, func(_ *History, f *FollowUp) { f.BidHash[9]++ }},
		{"invalid_receipt", storedLookup, func(_ *History, f *FollowUp) { f.Gateway[0]++ }},
		{"lost_bid", absentLookup, func(h *History, f *FollowUp) { f.Receipt = h.FollowUps[storedLookup].Receipt }},
		{"wrong_lookup", storedLookup, func(_ *History, f *FollowUp) { f.Receipt = nil }},
		{"wrong_lookup", storedLookup, func(_ *History, f *FollowUp) { f.Receipt, f.ClosedRound, f.Bid.Outcome = nil, 1, OutcomeUnknown }},
		{"wrong_inclusion", storedInclusion, func(h *History, f *FollowUp) { f.Inclusion = createInclusion(h, f.BidHash, 1, 4, 6) }},
		{"wrong_inclusion", storedInclusion, func(_ *History, f *FollowUp) { f.Inclusion.Leaves[0].Path[0][0]++ }},
		{"wrong_inclusion", storedInclusion, func(_ *History, f *FollowUp) { f.Inclusion.Root.Signature[0]++ }},
		{"wrong_inclusion", absentInclusion, func(h *History, f *FollowUp) { f.Inclusion = createInclusion(h, f.BidHash, 2, 3, 6) }},
		{"wrong_inclusion", absentInclusion, func(_ *History, f *FollowUp) { f.Inclusion.Leaves = f.Inclusion.Leaves[:1] }},
		{"root_changed", absentInclusion, func(h *History, f *FollowUp) { f.Inclusion = createInclusion(h, f.BidHash, 2, 4, 7) }},
		{"root_changed", storedInclusion, func(h *History, _ *FollowUp) { h.Openings[0].Bids = h.Openings[0].Bids[:2] }},
		{"early_expiry", storedLookup, func(_ *History, f *FollowUp) { f.Expired = true }},
		{"early_expiry", storedLookup, func(h *History, f *FollowUp) { f.Expired, h.BidRetention = true, time.Hour }},
	} {
		history := createFollowUpHistory(fixture)
		test.mutation(history, &history.FollowUps[test.index])
		violations := Check(history)
		if !slices.ContainsFunc(violations, func(violation Violation) bool { return violation.Check == test.expected }) {
			t.Errorf("case %d: violations are %v, expected %s", index, violations, test.expected)
		}
	}
}

package checker

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func signMarkedRoot(h *History, key ed25519.PrivateKey, round network.Round, hashes ...network.Hash) *proof.BidRoot {
	root := proof.NewBidTree(hashes).ComputeRoot(round)
	root.MayBeIncomplete = true
	root.Sign(key, h.NetworkID, 0)
	return &root
}

// createRecoveryHistory returns a correct run whose gateways are lost between rounds 2 and 3. Both are marked and lose their bid,
// round 2 after it had opened. Its proof, which only a lost gateway held, is collected again from other signers.
func createRecoveryHistory(fixture *networktest.Network) *History {
	h := createHistory(fixture)
	lostAt := h.GetTriggerTime(3).Add(-100 * time.Millisecond)
	recovery := Recovery{LostAt: lostAt, StartedAt: lostAt.Add(5 * time.Second), LeaderAt: lostAt.Add(6 * time.Second), LostNames: []string{"lost"}}
	h.Gateways, h.Recoveries = []network.Identity{network.GetIdentity(gatewayKey)}, []Recovery{recovery}
	end := recovery.LeaderAt.Add(time.Minute)
	h.Openings[2].ReceivedAt, h.Openings[2].Bids, h.Openings[2].Root = recovery.LeaderAt.Add(OpeningDeadline), nil, signMarkedRoot(h, gatewayKey, 3)
	h.Openings = append(h.Openings, Opening{Release: h.Openings[1].Release, ReceivedAt: end, Root: signMarkedRoot(h, gatewayKey, 2)})
	for index := range h.Proofs {
		h.Proofs[index].Node, h.Proofs[index].SentAt, h.Proofs[index].ReceivedAt = "survivor", end, end
	}
	h.Proofs[1].IncompleteRoot, h.Proofs[2].IncompleteRoot = h.Openings[3].Root, h.Openings[2].Root
	h.Proofs = append(h.Proofs, Proof{
		Node: "lost", Release: h.Proofs[1].Release, Attestations: slices.Concat(h.Proofs[1].Attestations[1:], h.Proofs[1].Later), SentAt: lostAt - 2, ReceivedAt: lostAt - 1,
	})
	h.FollowUps = []FollowUp{
		{Kind: FollowUpLookup, Bid: h.Bids[2], AnsweredAt: end, Expired: true},
		{Kind: FollowUpResubmission, Bid: h.Bids[2], AnsweredAt: end, Refusal: RefusalIncompleteRoundClosed},
	}
	return h
}

func markRounds(h *History, first, last network.Round) {
	for round := first; round <= last; round++ {
		h.Recoveries[0].MarkedRounds = append(h.Recoveries[0].MarkedRounds, round)
	}
}

// markRoundsAtBid also adds a bid for round 70 that is sent delay after the loss.
func markRoundsAtBid(h *History, delay time.Duration, first, last network.Round) {
	h.Bids = append(h.Bids, Bid{Round: 70, SentAt: h.Recoveries[0].LostAt.Add(delay)})
	markRounds(h, first, last)
}

// addClose adds a lookup at node, just before the loss, that shows closedRound.
func addClose(h *History, node string, closedRound network.Round) {
	h.FollowUps = append(h.FollowUps, FollowUp{
		Kind: FollowUpLookup, Bid: Bid{Round: 70}, Node: node, AnsweredAt: h.Recoveries[0].LostAt - 1, ClosedRound: closedRound,
	})
}

func listChecks(histories ...*History) (checks []string) {
	for _, violation := range Check(histories...) {
		checks = append(checks, violation.Check)
	}
	slices.Sort(checks)
	return slices.Compact(checks)
}

func TestEachRecoveryRuleFindsItsMutation(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{Registries: 5})
	addAnchor := func(h *History, target *Proof) {
		for _, node := range fixture.Registries {
			h.Assignments[0].Registries = append(h.Assignments[0].Registries, node.Member.Identity)
		}
		set := proof.ComputeBidSet(target.Release.Round, []network.Hash{{}})
		target.Anchor = &proof.Anchor{BidSet: set, Signatures: networktest.SignVotes(fixture.Registries, 5, set.ComputeAnchorDigest(h.NetworkID))}
	}
	for name, test := range map[string]struct {
		expected []string
		mutation func(h *History)
	}{
		"none": {nil, func(*History) {}},

		"a loss in an unmarked round":           {[]string{"lost_bid"}, func(h *History) { h.Openings[0].Bids = nil }},
		"a loss in an opening without its mark": {[]string{"lost_bid"}, func(h *History) { h.Openings[2].Root = nil }},
		"a mark outside the signature": {[]string{"invalid_mark", "lost_bid"}, func(h *History) {
			root := proof.NewBidTree(nil).ComputeRoot(3)
			root.Sign(gatewayKey, h.NetworkID, 0)
			root.MayBeIncomplete, h.Openings[2].Root = true, &root
		}},
		"a stranger's mark":              {[]string{"invalid_mark", "lost_bid"}, func(h *History) { h.Openings[2].Root = signMarkedRoot(h, fixture.ExchangeKey, 3) }},
		"another round's mark":           {[]string{"invalid_mark", "lost_bid"}, func(h *History) { h.Openings[2].Root = h.Openings[3].Root }},
		"a mark of other bids":           {[]string{"invalid_mark", "lost_bid"}, func(h *History) { h.Openings[2].Root = signMarkedRoot(h, gatewayKey, 3, network.Hash{}) }},
		"a mark before the recovery":     {[]string{"invalid_mark"}, func(h *History) { h.Proofs[3].IncompleteRoot = h.Openings[3].Root }},
		"a final proof without the mark": {[]string{"lost_mark"}, func(h *History) { h.Proofs[2].IncompleteRoot = nil }},
		"a lost bid that the new group has acknowledged": {[]string{"lost_bid"}, func(h *History) {
			h.Bids[2].AnsweredAt, h.FollowUps = h.Recoveries[0].StartedAt, nil
		}},
		"a lost bid with a receipt of the new group": {[]string{"lost_bid"}, func(h *History) {
			followUp := &h.FollowUps[1]
			followUp.Refusal, followUp.Gateway, followUp.Receipt = "", h.Gateways[0], &proof.Receipt{Round: 3, Epoch: 1, Trader: followUp.Bid.Trader, BidID: followUp.Bid.ID}
			followUp.Receipt.Sign(gatewayKey, h.NetworkID, 0)
		}},
		"a bid that is refused for a mark that its round lacks": {[]string{"wrong_refusal"}, func(h *History) {
			h.Bids = append(h.Bids, Bid{Round: 1, Outcome: OutcomeTooLate, IsRefusedAsMarked: true, AnsweredAt: h.FollowUps[1].AnsweredAt})
		}},
		"a resubmission that is refused for a mark that its round lacks": {[]string{"wrong_refusal"}, func(h *History) {
			h.FollowUps[1].Bid = Bid{Round: 1, Outcome: OutcomeTooLate}
		}},
		"a change without a mark": {[]string{"opening_changed"}, func(h *History) { h.Openings[3].Root = nil }},
		"a change within a generation": {[]string{"opening_changed"}, func(h *History) {
			h.Openings = append(h.Openings, Opening{
				Release: h.Openings[3].Release, ReceivedAt: h.Openings[3].ReceivedAt, Bids: h.Openings[1].Bids, Root: signMarkedRoot(h, gatewayKey, 2, network.Hash{}),
			})
		}},
		"a bid that the recovery has added": {[]string{"phantom_bid"}, func(h *History) {
			h.Openings[3].Bids, h.Openings[3].Root = []OpenedBid{{Trader: h.Bids[0].Trader}}, signMarkedRoot(h, gatewayKey, 2, network.Hash{})
		}},
		"a lookup that doubts an unmarked round": {[]string{"early_expiry"}, func(h *History) { h.FollowUps[0].Bid = h.Bids[0] }},
		"a lookup that doubts a round above the marks": {[]string{"early_expiry"}, func(h *History) {
			h.FollowUps[0].Bid.Round, h.FollowUps[0].Bid.Outcome = 900, OutcomeUnknown
		}},
		"a lookup that doubts an opened bid": {[]string{"early_expiry"}, func(h *History) {
			h.Bids[0].Outcome = OutcomeUnknown
			h.FollowUps[0].Bid = h.Bids[0]
		}},
		"a final refusal of a lost bid":      {[]string{"wrong_refusal"}, func(h *History) { h.FollowUps[1].Refusal = RefusalTooLate }},
		"a refused bid of an unmarked round": {[]string{"not_idempotent"}, func(h *History) { h.FollowUps[1].Bid = h.Bids[0] }},
		"a lost anchor of a marked round":    {nil, func(h *History) { addAnchor(h, &h.Proofs[3]) }},
		"a lost anchor of an unmarked round": {[]string{"lost_anchor"}, func(h *History) {
			h.Proofs = append(h.Proofs, h.Proofs[0])
			addAnchor(h, &h.Proofs[4])
		}},
		"an anchor that a second recovery restores": {nil, func(h *History) {
			end := h.Proofs[1].ReceivedAt
			h.Recoveries = append(h.Recoveries, Recovery{LostAt: end + 1, StartedAt: end + 2, LostNames: []string{"lost"}})
			addAnchor(h, &h.Proofs[3])
			h.Proofs[1].Anchor, h.Proofs[1].ReceivedAt = h.Proofs[3].Anchor, end+3
		}},
		"a marked round with the anchor of other bids": {[]string{"anchor_mismatch"}, func(h *History) { addAnchor(h, &h.Proofs[2]) }},

		"a mark of every round":                 {[]string{"unnecessary_mark"}, func(h *History) { markRounds(h, 1, 100) }},
		"marks until 30 s after the loss":       {nil, func(h *History) { markRounds(h, 1, 32) }},
		"a mark over 30 s after the loss":       {[]string{"unnecessary_mark"}, func(h *History) { markRounds(h, 33, 33) }},
		"marks around a distant bid":            {nil, func(h *History) { markRoundsAtBid(h, 0, 56, 99) }},
		"a mark long before a distant bid":      {[]string{"unnecessary_mark"}, func(h *History) { markRoundsAtBid(h, 0, 55, 70) }},
		"a mark long after a distant bid":       {[]string{"unnecessary_mark"}, func(h *History) { markRoundsAtBid(h, 0, 70, 100) }},
		"a mark for a bid of the new group":     {[]string{"unnecessary_mark"}, func(h *History) { markRoundsAtBid(h, time.Minute, 70, 70) }},
		"a mark long before a survivor's close": {[]string{"lost_bid", "unnecessary_mark"}, func(h *History) { addClose(h, "survivor", 5) }},
		"a mark just before a survivor's close": {[]string{"lost_bid"}, func(h *History) { addClose(h, "survivor", 4) }},
		"a loss at a survivor's close":          {[]string{"lost_bid"}, func(h *History) { addClose(h, "survivor", 2) }},
		"a loss after a survivor's close":       {nil, func(h *History) { addClose(h, "survivor", 1) }},
		"a mark long before a lost close":       {nil, func(h *History) { addClose(h, "lost", 8) }},

		"a changed proof that a survivor held": {[]string{"proof_changed"}, func(h *History) {
			h.Proofs = append(h.Proofs, h.Proofs[3])
			h.Proofs[4].Node = "survivor"
		}},
		"a proof that changes after the recovery": {[]string{"proof_changed"}, func(h *History) {
			h.Proofs[3].SentAt, h.Proofs[3].ReceivedAt = h.Recoveries[0].LeaderAt, h.Recoveries[0].LeaderAt
		}},
		"a proof that changes before the loss": {[]string{"proof_changed"}, func(h *History) {
			h.Proofs = append(h.Proofs, h.Proofs[3])
			h.Proofs[4].Attestations = h.Proofs[1].Attestations
		}},

		"an opening over 3 s after the first leader": {[]string{"late_opening"}, func(h *History) { h.Openings[2].ReceivedAt += Instant(time.Millisecond) }},
		"a recovery without a leader":                {[]string{"late_opening"}, func(h *History) { h.Recoveries[0].LeaderAt = 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			history := createRecoveryHistory(fixture)
			test.mutation(history)
			require.Equal(t, test.expected, listChecks(history))
		})
	}
}

func TestOnlyTheDefaultMarketsRecoveryChangesAProof(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	recovered, named := createRecoveryHistory(fixture), createHistory(fixture)
	named.Market, named.Proofs = "close", slices.Clone(recovered.Proofs)
	for index := range named.Proofs {
		named.Proofs[index].IncompleteRoot = nil
	}
	require.Empty(t, listChecks(recovered, named))
	named.Recoveries = recovered.Recoveries
	require.Equal(t, []string{"proof_changed"}, listChecks(createHistory(fixture), named))
}

func TestOpeningBelongsToTheGenerationOfItsPlaintext(t *testing.T) {
	h := createRecoveryHistory(networktest.New(t, networktest.Options{Registries: 5}))
	recovery := h.Recoveries[0]
	h.Openings[1].PlaintextAt, h.Openings[1].ReceivedAt = recovery.LostAt, recovery.StartedAt+1
	require.Empty(t, listChecks(h))
	h.Openings[1].PlaintextAt = recovery.StartedAt
	require.Contains(t, listChecks(h), "opening_changed")
}

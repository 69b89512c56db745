package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// createHistory returns a correct run of rounds 1 to 3, each with one bid.
func createHistory(fixture *networktest.Network) *History {
	epoch := fixture.GetEpoch(1)
	history := &History{Genesis: *fixture.Genesis, NetworkID: fixture.Chain.ID, FirstRound: 1, LastRound: 3, Streams: []Stream{{Name: "watch", Timely: true}}}
	assignment := Assignment{FirstRound: 1, LastRound: 100, Epoch: 1, PublicKey: epoch.Verified.Record.PublicKey, Threshold: 3}
	for _, keyper := range epoch.Keypers {
		assignment.Keypers = append(assignment.Keypers, keyper.Member.Identity)
	}
	history.Assignments = []Assignment{assignment}
	for round := network.Round(1); round <= 3; round++ {
		release, due := epoch.ComputeRelease(round), history.GetTriggerTime(round)
		seenAt := due.Add(20 * time.Millisecond)
		bid := Bid{Trader: network.Identity{1}, ID: [16]byte{byte(round)}, Round: round, PayloadHash: network.Hash{byte(round)},
			SentAt: due.Add(-time.Second), AnsweredAt: due.Add(-time.Second / 2), Outcome: OutcomeAcknowledged}
		history.Bids = append(history.Bids, bid)
		history.Streams[0].Deliveries = append(history.Streams[0].Deliveries, Delivery{release, seenAt})
		history.Queries = append(history.Queries,
			Query{Round: round, SentAt: seenAt + 1, AnsweredAt: seenAt + 2, Release: &release},
			Query{Round: round, SentAt: seenAt + 1, Retryable: true},
			Query{Round: round, SentAt: due - 1})
		history.Openings = append(history.Openings, Opening{Release: release, ReceivedAt: seenAt, Live: true, Bids: []OpenedBid{{Trader: bid.Trader, ID: bid.ID, PayloadHash: bid.PayloadHash}}})
		attestations := epoch.Attest(release, 4)
		history.Proofs = append(history.Proofs, Proof{Release: release, Attestations: attestations[:3:3], Later: attestations[3:], Final: true})
	}
	return history
}

func TestCorrectHistoryPasses(t *testing.T) {
	if violations := Check(createHistory(networktest.New(t, networktest.Options{}))); len(violations) > 0 {
		t.Fatal(violations)
	}
}

func TestEachCheckFindsItsMutation(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	outageOverRound3 := func(h *History) {
		h.Outages = []Outage{{Start: h.GetTriggerTime(3) - 1, End: h.GetTriggerTime(9), BelowThreshold: true}}
	}
	for _, test := range []struct {
		expected string
		mutation func(h *History)
	}{
		{"invalid_share", func(h *History) { h.InvalidShareCount = 1 }},
		{"crash", func(h *History) { h.Crashes = []string{"keyper-0 exited"} }},
		{"assignment_changed", func(h *History) {
			h.Assignments = append(h.Assignments, Assignment{FirstRound: 100, LastRound: 101, Epoch: 2})
		}},
		{"conflicting_release", func(h *History) { h.Queries[0].Release.Signature = h.Queries[3].Release.Signature }},
		{"invalid_release", func(h *History) { h.Streams[0].Deliveries[0].Release.Key = h.Queries[3].Release.Key }},
		{"invalid_release", func(h *History) { h.Streams[0].Deliveries[0].Release.Signature = h.Queries[3].Release.Signature }},
		{"invalid_release", func(h *History) { h.Assignments[0].Epoch = 2 }},
		{"early_release", func(h *History) { h.Queries[0].AnsweredAt = h.GetTriggerTime(1) - 1 }},
		{"release_below_threshold", outageOverRound3},
		{"early_opened_at", outageOverRound3},
		{"early_opened_at", func(h *History) {
			due := h.GetTriggerTime(3)
			h.Outages = []Outage{{Start: due - 1, End: due.Add(15 * time.Millisecond), WithoutRegistry: true}}
		}},
		{"late_opened_at", func(h *History) {
			h.Proofs[0].Attestations[1].HeldAtMillis += 1100
			h.Proofs[0].Attestations[2].HeldAtMillis += 1100
		}},
		{"early_opened_at", func(h *History) {
			h.UnservedRounds = []UnservedRound{{Round: 2, At: h.GetTriggerTime(3).Add(15 * time.Millisecond)}}
		}},
		{"late_opened_at", func(h *History) {
			h.Outages = []Outage{{Start: h.GetTriggerTime(1), End: h.GetTriggerTime(2)}}
			h.Proofs[0].Attestations[1].HeldAtMillis += 2100
			h.Proofs[0].Attestations[2].HeldAtMillis += 2100
		}},
		{"wrong_refusal", func(h *History) {
			// The outage leaves enough keypers to extend the schedule.
			h.Outages = []Outage{{Start: h.Bids[0].SentAt, End: h.GetTriggerTime(9)}}
			h.Bids[0].Outcome = OutcomeUnscheduled
		}},
		{"wrong_refusal", func(h *History) {
			h.ScheduleOutages = []Outage{{Start: 1, End: h.Bids[0].AnsweredAt.Add(-ReleaseDeadline)}}
			h.Bids[0].Outcome = OutcomeUnscheduled
		}},
		{"wrong_round", func(h *History) { h.Queries[0].Round = 2 }},
		{"release_denied", func(h *History) { h.Queries[1].Retryable = false }},
		{"out_of_order", func(h *History) { h.Streams[0].Deliveries = slices.Delete(h.Streams[0].Deliveries, 1, 2) }},
		{"out_of_order", func(h *History) { slices.Reverse(h.Openings) }},
		{"late_release", func(h *History) { h.Streams[0].Deliveries[2].ReceivedAt = h.GetTriggerTime(3).Add(ReleaseDeadline) + 1 }},
		{"missing_release", func(h *History) { h.Streams[0].Deliveries = h.Streams[0].Deliveries[:2] }},
		{"missing_release", func(h *History) { h.Streams = append(h.Streams, Stream{Final: true}) }},
		{"wrong_refusal", func(h *History) {
			h.ScheduleOutages = []Outage{{Start: h.GetTriggerTime(8), End: h.GetTriggerTime(9)}}
			h.Bids[0].Outcome = OutcomeUnscheduled
		}},
		{"bid_after_key", func(h *History) { h.Bids[0].SentAt = h.GetTriggerTime(2) }},
		{"bid_after_key", func(h *History) { h.Bids[0].SentAt, h.Bids[0].Outcome = h.GetTriggerTime(2), OutcomeUnknown }},
		{"wrong_refusal", func(h *History) { h.Bids[0].Outcome = OutcomeTooLate }},
		{"wrong_refusal", func(h *History) {
			h.CutoffMargin = 200 * time.Millisecond
			h.Bids[0].Outcome, h.Bids[0].AnsweredAt = OutcomeTooLate, h.GetTriggerTime(1).Add(-h.CutoffMargin)-1
		}},
		{"late_opening", func(h *History) {
			h.Openings[2].ReceivedAt = h.Openings[2].ReceivedAt.Add(OpeningDeadline + time.Millisecond)
		}},
		{"wrong_refusal", func(h *History) { h.Bids[0].Outcome = OutcomeRefused }},
		{"wrong_refusal", func(h *History) { h.Bids[0].Outcome = OutcomeUnscheduled }},
		{"refused_bid_opened", func(h *History) { h.Bids[0].Outcome = OutcomeOverloaded }},
		{"lost_bid", func(h *History) { h.Openings[1].Bids = nil }},
		{"lost_bid", func(h *History) { h.Openings = h.Openings[:2] }},
		{"missing_opening", func(h *History) { h.Openings = h.Openings[:2] }},
		{"phantom_bid", func(h *History) { h.Openings[0].Bids = append(h.Openings[0].Bids, h.Openings[0].Bids[0]) }},
		{"wrong_plaintext", func(h *History) { h.Openings[0].Bids[0].PayloadHash[5] = 1 }},
		{"wrong_plaintext", func(h *History) { h.Openings[0].Bids[0].Invalid = true }},
		{"opening_changed", func(h *History) {
			h.Openings = append(h.Openings, Opening{Release: h.Openings[0].Release, ReceivedAt: h.GetTriggerTime(9)})
		}},
		{"missing_proof", func(h *History) { h.Proofs = h.Proofs[1:] }},
		{"proof_changed", func(h *History) {
			other := h.Proofs[0]
			other.Attestations, other.Later = append(other.Attestations[1:], other.Later...), other.Attestations[:1]
			h.Proofs = append(h.Proofs, other)
		}},
		{"invalid_proof", func(h *History) { h.Proofs[0].Attestations[0].HeldAtMillis++ }},
		{"invalid_proof", func(h *History) { h.Proofs[0].Attestations[0] = h.Proofs[0].Attestations[1] }},
		{"invalid_proof", func(h *History) { h.Proofs[0].Attestations = h.Proofs[0].Attestations[:2] }},
		{"missing_attestation", func(h *History) { h.Proofs[0].Later = nil }},
	} {
		history := createHistory(fixture)
		test.mutation(history)
		violations := Check(history)
		if !slices.ContainsFunc(violations, func(violation Violation) bool { return violation.Check == test.expected }) {
			t.Errorf("violations are %v, expected %s", violations, test.expected)
		}
	}
}

func TestDeadlineStartsWhenTheOutageEnds(t *testing.T) {
	history := createHistory(networktest.New(t, networktest.Options{}))
	end := history.GetTriggerTime(10)
	history.Outages = []Outage{{Start: history.GetTriggerTime(3), End: end}}
	history.Streams[0].Deliveries[2].ReceivedAt = end.Add(ReleaseDeadline)
	if violations := Check(history); len(violations) > 0 {
		t.Fatal(violations)
	}
	history.Streams[0].Deliveries[2].ReceivedAt++
	if violations := Check(history); len(violations) != 1 {
		t.Fatal(violations)
	}
}

func TestOutagesExcuseWhatTheyCause(t *testing.T) {
	history := createHistory(networktest.New(t, networktest.Options{}))
	history.UnservedRounds = []UnservedRound{{Round: 3, At: history.GetTriggerTime(3)}, {Round: 4, At: history.GetTriggerTime(9)}}
	history.ScheduleOutages = []Outage{{Start: 1, End: history.GetTriggerTime(1)}}
	history.Bids = append(history.Bids, Bid{Round: 200, AnsweredAt: history.GetTriggerTime(1).Add(ReleaseDeadline) - 1, Outcome: OutcomeUnscheduled})
	history.Outages = []Outage{{Start: history.GetTriggerTime(1), End: history.GetTriggerTime(2)}}
	history.Proofs[0].Attestations[1].HeldAtMillis += 1900
	history.Proofs[0].Attestations[2].HeldAtMillis += 1900
	// The changed times break only their signatures.
	isOfSignature := func(violation Violation) bool {
		return violation.Check == "invalid_proof" || violation.Check == "missing_attestation"
	}
	if violations := slices.DeleteFunc(Check(history), isOfSignature); len(violations) > 0 {
		t.Fatal(violations)
	}
}

func TestLateOpeningTimeNeedsMostSignersAbsent(t *testing.T) {
	history := createHistory(networktest.New(t, networktest.Options{}))
	history.KeyperAbsences = map[network.Identity][]Outage{}
	late := history.Proofs[0].Attestations[1:]
	for index := range late {
		late[index].HeldAtMillis += 1100
	}
	isReported := func() bool {
		return slices.ContainsFunc(Check(history), func(violation Violation) bool { return violation.Check == "late_opened_at" })
	}
	for absentCount, attestation := range late {
		if !isReported() {
			t.Fatalf("%d absent signers of 3 excuse a late time", absentCount)
		}
		history.KeyperAbsences[history.Assignments[0].Keypers[attestation.Keyper]] = []Outage{{Start: history.GetTriggerTime(1), End: history.GetTriggerTime(2)}}
	}
	if isReported() {
		t.Fatal("2 absent signers of 3 do not excuse a late time")
	}
}

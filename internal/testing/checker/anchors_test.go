package checker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestEachAnchorCheckFindsItsMutation(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{Registries: 5})
	signAnchor := func(signerCount int, hashes ...network.Hash) *proof.Anchor {
		set := proof.ComputeBidSet(1, hashes)
		return &proof.Anchor{BidSet: set, Signatures: networktest.SignVotes(fixture.Registries, signerCount, set.ComputeAnchorDigest(fixture.Chain.ID))}
	}
	refuseBid := func(h *History, beforeTrigger time.Duration) {
		h.Bids = append(h.Bids, Bid{Trader: network.Identity{9}, Round: 1, Outcome: OutcomeTooLate, AnsweredAt: h.GetTriggerTime(1).Add(-beforeTrigger)})
	}
	denyRound := func(served *Proof, denierCount int) {
		served.Anchor, served.AnchorStatus = nil, proof.Unanchored
		served.Denials = networktest.SignVotes(fixture.Registries, denierCount, proof.ComputeDenialDigest(fixture.Chain.ID, served.Release.Round))
	}
	// leaveUndecided stops stoppedCount registry nodes at offset from the last round's trigger time, until just after that time.
	leaveUndecided := func(h *History, stoppedCount int, offset time.Duration) {
		due := h.GetTriggerTime(h.LastRound)
		h.Proofs[len(h.Proofs)-1].AnchorStatus, h.Restarts = proof.Undecided, map[network.Identity][]Instant{}
		h.Outages = []Outage{{Start: due.Add(offset), End: due + 1, WithoutRegistry: true}}
		for _, node := range h.Assignments[0].Registries[:stoppedCount] {
			h.Restarts[node] = []Instant{due + 1}
		}
	}
	// loseRegistry leaves the last round undecided, and starts a registry majority without records at offset from its trigger time.
	loseRegistry := func(h *History, offset time.Duration) {
		h.Proofs[len(h.Proofs)-1].AnchorStatus, h.RegistryLostAt = proof.Undecided, h.GetTriggerTime(h.LastRound).Add(offset)
	}
	hashes := []network.Hash{{}, {2}, {1}}
	for name, mutation := range map[string]func(h *History){
		"":                   func(h *History) { refuseBid(h, h.CutoffMargin) },
		"wrong_refusal":      func(h *History) { refuseBid(h, 2*h.CutoffMargin) },
		"invalid_anchor":     func(h *History) { h.Proofs[0].Anchor = signAnchor(3, hashes...) },
		"conflicting_anchor": func(h *History) { h.Proofs[0].Anchor = signAnchor(4) },
		"lost_anchor":        func(h *History) { h.Proofs[0].Anchor = nil },
		"anchor_mismatch":    func(h *History) { slices.Reverse(h.Openings[0].Bids) },
		"late_anchor":        func(h *History) { h.Bids[0].SentAt = h.GetTriggerTime(1) },

		" (two denials)":                     func(h *History) { denyRound(&h.Proofs[len(h.Proofs)-1], 2) },
		"invalid_anchor_status (one denial)": func(h *History) { denyRound(&h.Proofs[len(h.Proofs)-1], 1) },
		"invalid_anchor_status (no anchor)":  func(h *History) { h.Proofs[len(h.Proofs)-1].AnchorStatus = proof.Anchored },
		"anchor_status_changed": func(h *History) {
			early := h.Proofs[0]
			denyRound(&early, 2)
			early.Final = false
			h.Proofs = append(h.Proofs, early)
		},
		" (a registry majority stops at the close)": func(h *History) { leaveUndecided(h, 3, 0) },
		"undecided_round (no fault)":                func(h *History) { h.Proofs[len(h.Proofs)-1].AnchorStatus = proof.Undecided },
		"undecided_round (a minority stops)":        func(h *History) { leaveUndecided(h, 2, 0) },
		" (the registry loses its records)":         func(h *History) { loseRegistry(h, 0) },
		"undecided_round (due after the loss)":      func(h *History) { loseRegistry(h, -startDelay-1) },
		"undecided_round (decided before the loss)": func(h *History) {
			early := h.Proofs[len(h.Proofs)-1]
			loseRegistry(h, 0)
			denyRound(&early, 2)
			h.Proofs = append(h.Proofs, early)
		},
		"undecided_round (it was unanchored before)": func(h *History) {
			early := h.Proofs[len(h.Proofs)-1]
			leaveUndecided(h, 3, 0)
			denyRound(&early, 2)
			h.Proofs = append(h.Proofs, early)
		},
	} {
		history := createHistory(fixture)
		history.CutoffMargin = 200 * time.Millisecond
		for _, node := range fixture.Registries {
			history.Assignments[0].Registries = append(history.Assignments[0].Registries, node.Member.Identity)
		}
		history.Openings[0].Bids = append(history.Openings[0].Bids, OpenedBid{Hash: hashes[1]}, OpenedBid{Hash: hashes[2]})
		history.Openings[0].Anchor, history.Proofs[0].Anchor = signAnchor(4, hashes...), signAnchor(5, hashes...)
		mutation(history)
		checks := ""
		for _, violation := range Check(history) {
			checks += violation.Check
		}
		expected, _, _ := strings.Cut(name, " ")
		require.Equal(t, expected, checks, name)
	}
}

func TestRoundsWithinARegistryOutageMustBeDecidedUnlessTheGatewaysRestart(t *testing.T) {
	node := network.Identity{1}
	c := &checker{History: &History{Genesis: network.Genesis{Time: time.Unix(1, 0), PeriodMillis: 1000}}}
	c.Assignments = []Assignment{{FirstRound: 1, LastRound: 100, Registries: []network.Identity{node}}}
	c.Gateways, c.NonVoters = []network.Identity{{2}, {3}, {4}, {5}}, []network.Identity{{5}}
	start, end := c.GetTriggerTime(10), c.GetTriggerTime(20)
	c.Outages, c.Restarts = []Outage{{Start: start, End: end, WithoutRegistry: true}}, map[network.Identity][]Instant{node: {end}}
	for round, expected := range map[network.Round]bool{3: false, 5: true, 11: true, 12: false, 19: false, 23: true, 24: false} {
		require.Equal(t, expected, c.mayStayUndecided(round), "round %d", round)
	}
	c.Restarts[c.Gateways[0]], c.Restarts[c.NonVoters[0]] = []Instant{end}, []Instant{end}
	require.False(t, c.mayStayUndecided(12), "a minority of the voters has restarted")
	c.Restarts[c.Gateways[1]] = []Instant{start}
	require.True(t, c.mayStayUndecided(12), "a majority has restarted in the outage")
	c.Restarts[c.Gateways[1]] = []Instant{start.Add(-startDelay - 1)}
	require.False(t, c.mayStayUndecided(12), "a majority has been running since before the outage")
	c.GatewayOutages = []Outage{{Start: end, End: end + 1}}
	require.True(t, c.mayStayUndecided(12))
}

func TestRestartAfterTheDeadlineOfADecisionExcusesNothing(t *testing.T) {
	// Times are seconds, and the round is due at second 10.
	toInstant := func(seconds int) Instant { return Instant(seconds) * Instant(time.Second) }
	node := network.Identity{1}
	for _, test := range []struct {
		absenceEnd, deadline int
	}{{0, 16}, {20, 36}, {200, 270}} {
		for _, delay := range []Instant{0, 1} {
			c := &checker{History: &History{Genesis: network.Genesis{Time: time.Unix(1, 0), PeriodMillis: 1000}}}
			c.Assignments = []Assignment{{FirstRound: 1, LastRound: 100, Registries: []network.Identity{node}}}
			c.RegistryAbsences = []Outage{{End: toInstant(test.absenceEnd)}}
			restartedAt := toInstant(test.deadline) + delay
			c.Restarts = map[network.Identity][]Instant{node: {restartedAt, toInstant(1000)}}
			require.Equal(t, delay == 0, c.mayStayUndecided(10), "restart, %+v", test)
			c.RegistryLostAt = restartedAt
			require.Equal(t, delay == 0, c.mayStayUndecided(10), "loss, %+v", test)
			c.Restarts, c.Outages = nil, []Outage{{Start: restartedAt + 1, End: toInstant(1000)}}
			c.RegistryLostAt = 0
			require.False(t, c.mayStayUndecided(10), "outage file, %+v", test)
			c.Recoveries = []Recovery{{LostAt: toInstant(2000)}}
			require.True(t, c.mayStayUndecided(10), "recovery of the gateways, %+v", test)
		}
	}
}

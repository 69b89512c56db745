package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestOpeningThatSpansARecoveryBelongsToEitherGeneration(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{Registries: 5})
	for name, test := range map[string]struct {
		expected []string
		mutation func(h *History, held *Opening)
	}{
		"the bids of the lost group": {nil, func(*History, *Opening) {}},
		"the bids of the new group":  {nil, func(h *History, held *Opening) { held.Bids, held.Root = nil, h.Openings[3].Root }},
		"the lost group's bids after the new group's": {nil, func(h *History, _ *Opening) {
			h.Openings = append([]Opening{h.Openings[3]}, h.Openings...)
		}},
		"a call that starts after the recovery": {[]string{"opening_changed"}, func(h *History, held *Opening) {
			held.SentAt = h.Recoveries[0].StartedAt
		}},
		"a round whose cutoff follows the recovery": {[]string{"opening_changed"}, func(h *History, _ *Opening) {
			h.Recoveries[0].StartedAt = h.GetTriggerTime(2).Add(-h.CutoffMargin - h.ClockTolerance)
			h.Recoveries[0].LostAt, h.Proofs, h.FollowUps = h.Recoveries[0].StartedAt.Add(-time.Millisecond), h.Proofs[:3], nil
			h.Bids[2].AnsweredAt = h.Bids[1].AnsweredAt
		}},
		"a mark that no recovery precedes": {[]string{"invalid_mark"}, func(h *History, held *Opening) {
			held.Root = signMarkedRoot(h, gatewayKey, 2, network.Hash{})
		}},
		"the bids of neither group": {[]string{"lost_bid"}, func(_ *History, held *Opening) {
			held.Bids = []OpenedBid{{Trader: network.Identity{9}, Hash: network.Hash{9}}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := createRecoveryHistory(fixture)
			held := &h.Openings[1]
			held.SentAt, held.PlaintextAt, held.ReceivedAt = h.GetTriggerTime(1), h.Recoveries[0].LeaderAt, h.Recoveries[0].LeaderAt
			test.mutation(h, held)
			require.Equal(t, test.expected, listChecks(h))
		})
	}
}

// The round has the openings of three generations, which the stream can deliver in any order.
func TestUnmarkedOpeningMustEqualThoseOfAllEarlierGenerations(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{Registries: 5})
	for name, test := range map[string]struct {
		isMarked  [3]bool
		isChanged bool
	}{
		"every change is marked":       {[3]bool{false, true, true}, false},
		"the second change is not":     {[3]bool{false, true, false}, true},
		"only the last one has a mark": {[3]bool{false, false, true}, true},
	} {
		for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			h := createRecoveryHistory(fixture)
			// The second generation lacks the bid, and the third has it again.
			openings := [3]Opening{h.Openings[1], h.Openings[3], h.Openings[1]}
			lostAt := openings[1].ReceivedAt.Add(time.Minute)
			h.Recoveries = append(h.Recoveries, Recovery{LostAt: lostAt, StartedAt: lostAt.Add(time.Second), LeaderAt: lostAt.Add(2 * time.Second)})
			openings[2] = Opening{Release: openings[0].Release, Bids: openings[0].Bids, ReceivedAt: lostAt.Add(time.Minute)}
			openings[2].Root = signMarkedRoot(h, gatewayKey, 2, openings[0].Bids[0].Hash)
			h.Openings = []Opening{h.Openings[0], h.Openings[2]}
			for _, generation := range order {
				if !test.isMarked[generation] {
					openings[generation].Root = nil
				}
				h.Openings = append(h.Openings, openings[generation])
			}
			require.Equal(t, test.isChanged, slices.Contains(listChecks(h), "opening_changed"), "%s, in the order %v", name, order)
		}
	}
}

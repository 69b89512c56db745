package anchor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestNodeDeniesExactlyTheRoundsThatItHasNotSigned(t *testing.T) {
	r := newRegistry(t, time.Second, 0)
	r.finishRounds(0, round-2)
	r.collectAnchor(t, r.signOffer(), 0)
	require.Equal(t, roundset.CollectRounds([]network.Round{round - 1, round + 1}), r.finishRounds(0, round+1)[r.Chain.ID])
	require.Empty(t, r.finishRounds(0, round+1))

	require.True(t, r.finishRounds(1, round)[r.Chain.ID].Contains(round))
	_, err := r.countersigners[1].Countersign(r.Chain, &r.Genesis.Roster, network.Hash{}, r.signOffer(), r.readClocks(1))
	require.Error(t, err, "the node has denied the round")
}

func TestRestartedNodeDeniesNoRoundThatItMayHaveSigned(t *testing.T) {
	for _, liarOffset := range []time.Duration{-time.Hour, 0, time.Hour} {
		r := newRegistry(t, anchor.Window, liarOffset)
		require.NotNil(t, r.collectAnchor(t, r.signOffer(), 0, 1))
		r.restartNode(0)
		r.now = r.Genesis.GetTriggerTime(round + 2)
		unsampled := trigger.Reading{Wall: r.now, Uptime: r.now.Sub(r.startedAt[0])}
		require.Empty(t, r.countersigners[0].FinishRounds(r.Chain, round+1, unsampled))
		require.Equal(t, roundset.New(round+1, round+2), r.finishRounds(0, round+2)[r.Chain.ID], "liars off by %s", liarOffset)
	}
}

func TestRestartedNodeWithASlowClockDeniesNoEarlierRound(t *testing.T) {
	r := newRegistry(t, time.Second, 0)
	r.restartNode(0)
	r.now = r.Genesis.GetTriggerTime(round + 1)
	now := r.readClocks(0)
	now.Wall = now.Wall.Add(-30 * time.Second)
	require.Equal(t, roundset.New(round+1, round+1), r.countersigners[0].FinishRounds(r.Chain, round+1, now)[r.Chain.ID])
}

func TestRoundIsUnanchoredOnlyOnceTwoNonSignersDenyIt(t *testing.T) {
	r := newRegistry(t, time.Second, 0)
	collector := anchor.NewCollector(r.Chain.ID, &r.Genesis.Roster)
	addDenial := func(index int, marketID network.Hash) error {
		return collector.AddDenial(r.nodes[index].Member.Identity, anchor.SignDenial(r.nodes[index].Key, marketID, round))
	}
	offer := r.signOffer()
	signed := anchor.Countersignature{Offer: offer, Signature: network.Sign(r.nodes[4].Key, offer.ComputeAnchorDigest(r.Chain.ID))}
	require.NoError(t, collector.AddCountersignature(r.nodes[4].Member.Identity, signed))
	for _, index := range []int{2, 2, 4} {
		require.NoError(t, addDenial(index, r.Chain.ID))
	}
	require.ErrorContains(t, addDenial(1, network.Hash{1}), "invalid denial")
	require.Equal(t, proof.Undecided, collector.GetDecision().GetStatus())

	require.NoError(t, addDenial(1, r.Chain.ID))
	decision := collector.GetDecision()
	require.Equal(t, proof.Unanchored, decision.GetStatus())
	require.NoError(t, decision.Denials.Verify(r.Chain, r.GetEntry(round), round))
	require.Error(t, decision.Denials.Verify(r.Chain, r.GetEntry(round-1), round-1))
	require.Error(t, decision.Denials[:1].Verify(r.Chain, r.GetEntry(round), round))
}

func TestInquiryPermitsADenialOnlyIfNoCopyCanExist(t *testing.T) {
	roster := &newRegistry(t, 0, 0).Genesis.Roster
	running, restarted := anchor.InquiryAnswer{IsRecorded: true, WasRunning: true}, anchor.InquiryAnswer{IsRecorded: true}
	wiped, damaged, holder := anchor.InquiryAnswer{}, anchor.InquiryAnswer{WasRunning: true}, anchor.InquiryAnswer{HasCopy: true}
	for name, test := range map[string]struct {
		answers                   []anchor.InquiryAnswer
		isClosedTooLate, expected bool
	}{
		"a wiped minority":                      {[]anchor.InquiryAnswer{wiped, wiped, running, running, running}, false, true},
		"a single copy":                         {[]anchor.InquiryAnswer{wiped, holder, running, running, running}, true, false},
		"a silent node":                         {[]anchor.InquiryAnswer{restarted, running, running, running}, true, false},
		"a majority without records":            {[]anchor.InquiryAnswer{wiped, wiped, damaged, running, running}, true, false},
		"a restarted majority and a late close": {[]anchor.InquiryAnswer{restarted, restarted, restarted, running, running}, true, true},
		"a restarted majority":                  {[]anchor.InquiryAnswer{restarted, restarted, restarted, running, running}, false, false},
	} {
		inquiry := anchor.Inquiry{Roster: roster, Answers: map[network.Identity]anchor.InquiryAnswer{}, IsClosedTooLate: test.isClosedTooLate}
		for index, answer := range test.answers {
			inquiry.Answers[roster.Registries[index].Identity] = answer
		}
		require.Equal(t, test.expected, inquiry.PermitsDenial(), name)
	}
}

func TestLateCloseNeedsTheStatementsOfAMajorityOfTheVoters(t *testing.T) {
	gateways := []network.Member{{Identity: network.Identity{1}}, {Identity: network.Identity{2}}, {Identity: network.Identity{3}}, {Identity: network.Identity{4}, NonVoting: true}}
	closes := anchor.LateCloses{}
	for _, gateway := range []network.Identity{{1}, {1}, {4}, {5}} {
		closes.AddRound(gateway, 7)
	}
	closes.AddRound(network.Identity{2}, 8)
	require.False(t, closes.HasMajority(gateways, 7))
	closes.AddRound(network.Identity{2}, 7)
	require.True(t, closes.HasMajority(gateways, 7))
	require.False(t, closes.HasMajority(gateways, 8))
}

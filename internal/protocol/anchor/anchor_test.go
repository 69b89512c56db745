package anchor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	round        = network.Round(50)
	correctCount = 3
)

// registry has three correct nodes. Nodes 3 and 4 countersign anything, and report clocks that are off by liarOffset.
type registry struct {
	*networktest.Network
	nodes      []networktest.Node
	now        time.Time
	liarOffset time.Duration
	// delay is the one-way delay of a clock sample.
	delay          time.Duration
	startedAt      [correctCount]time.Time
	tickers        [correctCount]*trigger.Ticker
	countersigners [correctCount]*anchor.Countersigner
}

// newRegistry returns a registry at the time untilTrigger before the trigger time of round.
func newRegistry(t *testing.T, untilTrigger, liarOffset time.Duration) *registry {
	r := &registry{Network: networktest.New(t, networktest.Options{Registries: 5, Gateways: 2}), liarOffset: liarOffset}
	r.nodes, r.now = r.Registries, r.Genesis.Time
	for index := range correctCount {
		r.restartNode(index)
	}
	r.now = r.Genesis.GetTriggerTime(round).Add(-untilTrigger)
	return r
}

func (r *registry) restartNode(index int) {
	r.startedAt[index], r.tickers[index] = r.now, trigger.NewTicker(r.Chain, r.nodes[index].Member.Identity)
	r.countersigners[index] = anchor.NewCountersigner(r.nodes[index].Key, r.tickers[index])
}

func (r *registry) signOffer(bidHashes ...network.Hash) proof.SignedBidSet {
	return proof.SignBidSet(proof.ComputeBidSet(round, bidHashes), r.Gateways[0].Key, r.Chain.ID, 0)
}

func (r *registry) readClocks(index int) trigger.Reading {
	now := trigger.Reading{Wall: r.now, Uptime: r.now.Sub(r.startedAt[index])}
	r.tickers[index].SetChain(r.Chain)
	for peer, member := range r.Genesis.Roster.Registries {
		sample := trigger.Sample{Wall: r.now.Add(-r.delay), Sent: now.Uptime - 2*r.delay, Received: now.Uptime}
		if peer >= correctCount {
			sample.Wall = r.now.Add(r.liarOffset)
		}
		r.tickers[index].AddSample(member.Identity, sample)
	}
	return now
}

func (r *registry) finishRounds(index int, triggered network.Round) map[network.Hash]roundset.Set {
	return r.countersigners[index].FinishRounds(r.Chain, triggered, r.readClocks(index))
}

// collectAnchor sends offer to the correct nodes at indexes, and returns the anchor that their and the liars' signatures make.
func (r *registry) collectAnchor(t *testing.T, offer proof.SignedBidSet, indexes ...int) *proof.Anchor {
	roster := &r.Genesis.Roster
	collector := anchor.NewCollector(r.Chain.ID, roster)
	for _, liar := range r.nodes[correctCount:] {
		signed := anchor.Countersignature{Offer: offer, Signature: network.Sign(liar.Key, offer.ComputeAnchorDigest(r.Chain.ID))}
		require.NoError(t, collector.AddCountersignature(liar.Member.Identity, signed))
		require.NoError(t, collector.AddCountersignature(liar.Member.Identity, signed))
		require.ErrorContains(t, collector.AddCountersignature(roster.Registries[0].Identity, signed), "invalid countersignature")
	}
	for _, index := range indexes {
		if signed, err := r.countersigners[index].Countersign(r.Chain, roster, network.Hash{}, offer, r.readClocks(index)); err == nil {
			require.NoError(t, collector.AddCountersignature(roster.Registries[index].Identity, signed))
		}
	}
	return collector.GetAnchor()
}

func TestBidSetIsAnchoredOnlyWithinTheWindowBeforeItsTrigger(t *testing.T) {
	for _, liarOffset := range []time.Duration{-time.Hour, -time.Second, 0, time.Second, time.Hour} {
		for untilTrigger, expected := range map[time.Duration]bool{anchor.Window + 1: false, anchor.Window: true, 1: true, 0: false, -time.Millisecond: false} {
			r := newRegistry(t, untilTrigger, liarOffset)
			result := r.collectAnchor(t, r.signOffer(network.Hash{1}), 0, 1, 2)
			require.Equal(t, expected, result != nil, "%s before the trigger, liars off by %s", untilTrigger, liarOffset)
			if expected {
				require.NoError(t, result.Verify(r.Chain, r.GetEntry(round)))
			}
		}
	}
}

func TestDistantRegistryNodesAnchorUntilJustBeforeTheTriggerTime(t *testing.T) {
	for _, liarOffset := range []time.Duration{-time.Hour, -50 * time.Millisecond, 0, time.Hour} {
		for untilTrigger, expected := range map[time.Duration]bool{10 * time.Millisecond: true, 0: false} {
			r := newRegistry(t, untilTrigger, liarOffset)
			r.delay = 40 * time.Millisecond
			require.Equal(t, expected, r.collectAnchor(t, r.signOffer(), 0, 1, 2) != nil, "%s, liars off by %s", untilTrigger, liarOffset)
		}
	}
}

func TestTwoSetsOfOneRoundAreNeverBothAnchored(t *testing.T) {
	for _, firstReceivers := range [][]int{{}, {0}, {0, 1}, {0, 1, 2}} {
		r := newRegistry(t, time.Second, 0)
		first := r.collectAnchor(t, r.signOffer(network.Hash{1}, network.Hash{2}), firstReceivers...)
		reordered := r.collectAnchor(t, r.signOffer(network.Hash{2}, network.Hash{1}), 0, 1, 2)
		require.Equal(t, len(firstReceivers) >= 2, first != nil)
		require.Equal(t, first == nil, reordered != nil)
	}
}

func TestRestartedNodesCountersignNoSecondSet(t *testing.T) {
	r := newRegistry(t, anchor.Window, -time.Second)
	require.NotNil(t, r.collectAnchor(t, r.signOffer(network.Hash{1}), 0, 1))
	r.restartNode(0)
	r.restartNode(1)
	for range 40 {
		require.Nil(t, r.collectAnchor(t, r.signOffer(network.Hash{2}), 0, 1))
		r.now = r.now.Add(anchor.Window / 20)
	}
}

func TestRosterChangeKeepsTheEpochsRegistryNodesAndOnlyCurrentVoters(t *testing.T) {
	r := newRegistry(t, time.Second, 0)
	entry, added, gateways := r.GetEntry(round), r.NewNode(network.RoleRegistry, 5), slices.Clone(r.Gateways)
	gateways[1].Member.NonVoting = true
	r.ChangeRoster(3, r.Keypers, append(slices.Clone(r.nodes[1:]), added), gateways)

	offer := r.signOffer(network.Hash{1})
	require.Nil(t, r.collectAnchor(t, proof.SignBidSet(offer.BidSet, r.Gateways[1].Key, r.Chain.ID, 0), 0, 1, 2), "offer of a former voter")
	forged := offer
	forged.BidCount++
	require.Nil(t, r.collectAnchor(t, forged, 0, 1, 2), "offer with an invalid signature")
	result := r.collectAnchor(t, offer, 0, 1)
	require.NotNil(t, result, "the removed node 0 still countersigns")
	require.NoError(t, result.Verify(r.Chain, entry))
	result.Signatures[0].Signature = network.Sign(added.Key, offer.ComputeAnchorDigest(r.Chain.ID))
	require.ErrorContains(t, result.Verify(r.Chain, entry), "invalid signature")
}

func TestCutoffFollowsTheRegistrysClocksWithinItsLimit(t *testing.T) {
	const margin, uptime = 200 * time.Millisecond, time.Minute
	genesis := networktest.New(t, networktest.Options{Registries: 5}).Genesis
	var cutoff anchor.Cutoff
	findLast := func(margin time.Duration, elapsed time.Duration) network.Round {
		last, _ := cutoff.FindLastRound(genesis, margin, round, uptime+elapsed)
		return last
	}
	require.Equal(t, round, findLast(margin, time.Hour), "no estimate")
	require.False(t, cutoff.IsOverdue(genesis, round, time.Hour), "no estimate")

	// The query starts at the trigger time of round. The nearest node is 30 s fast, and the others are 40 ms away.
	query := trigger.NewClockQuery(&genesis.Roster)
	for index, member := range genesis.Roster.Registries {
		sample := trigger.Sample{Wall: genesis.GetTriggerTime(round).Add(40 * time.Millisecond), Sent: uptime, Received: uptime + 80*time.Millisecond}
		if index == 0 {
			sample.Wall, sample.Received = sample.Wall.Add(30*time.Second), uptime
		}
		query.AddSample(member.Identity, sample)
	}
	cutoff.AddQuery(query)
	_, wait := cutoff.FindLastRound(genesis, margin, round, uptime+100*time.Millisecond)
	// The answer may have taken no time, so only 40 ms later is the cutoff certain to have passed.
	require.Equal(t, 740*time.Millisecond, wait)
	require.Equal(t, round, findLast(margin, 839*time.Millisecond))
	require.Equal(t, round+1, findLast(margin, 840*time.Millisecond))
	require.Equal(t, round+1, findLast(margin, time.Hour), "no further trigger")
	require.Equal(t, round, findLast(0, time.Hour))
	require.False(t, cutoff.IsOverdue(genesis, round+1, uptime+1040*time.Millisecond+trigger.ClockTolerance))
	require.True(t, cutoff.IsOverdue(genesis, round+1, uptime+1041*time.Millisecond+trigger.ClockTolerance))
}

func TestFirstRoundHasACutoff(t *testing.T) {
	const margin = 200 * time.Millisecond
	genesis := networktest.New(t, networktest.Options{Registries: 1}).Genesis
	query := trigger.NewClockQuery(&genesis.Roster)
	query.AddSample(genesis.Roster.Registries[0].Identity, trigger.Sample{Wall: genesis.Time.Add(-time.Hour)})
	var cutoff anchor.Cutoff
	cutoff.AddQuery(query)
	for uptime, expected := range map[time.Duration]network.Round{0: 0, time.Hour - margin - 1: 0, time.Hour - margin: 1, 2 * time.Hour: 0} {
		last, wait := cutoff.FindLastRound(genesis, margin, 0, uptime)
		require.Equal(t, expected, last, uptime)
		require.LessOrEqual(t, wait, anchor.ClockQueryInterval)
	}
}

func FuzzParseMessage(f *testing.F) {
	f.Add(anchor.EncodeMessage(anchor.Countersignature{}))
	f.Add(anchor.EncodeMessage(anchor.Copy{}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if copied, err := anchor.ParseMessage[anchor.Copy](encoded); err == nil {
			require.Equal(t, encoded, anchor.EncodeMessage(copied))
		}
		if signed, err := anchor.ParseMessage[anchor.Countersignature](encoded); err == nil {
			require.Equal(t, encoded, anchor.EncodeMessage(signed))
		}
	})
}

func FuzzParseRounds(f *testing.F) {
	f.Add(anchor.EncodeRounds(roundset.CollectRounds([]network.Round{3, 5, roundset.MaxRound})))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if rounds, err := anchor.ParseRounds(encoded); err == nil {
			parsed, err := anchor.ParseRounds(anchor.EncodeRounds(rounds))
			require.NoError(t, err)
			require.Equal(t, rounds, parsed)
		}
	})
}

func TestEncodingOfTooManyRangesOmitsNoRound(t *testing.T) {
	var rounds roundset.Set
	for index := range network.Round(2 * anchor.MaxRequestRoundCount) {
		rounds = rounds.Union(roundset.New(2*index+1, 2*index+1))
	}
	parsed, err := anchor.ParseRounds(anchor.EncodeRounds(rounds))
	require.NoError(t, err)
	require.Empty(t, rounds.Subtract(parsed))
}

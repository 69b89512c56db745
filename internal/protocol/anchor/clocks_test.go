package anchor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// sampleClocks gives node 0 a sample of each node whose clock is off by offsets[node], and returns its own reading.
func (r *registry) sampleClocks(offsets ...time.Duration) trigger.Reading {
	now := trigger.Reading{Wall: r.now.Add(offsets[0]), Uptime: r.now.Sub(r.startedAt[0])}
	for peer, offset := range offsets {
		sample := trigger.Sample{Wall: r.now.Add(offset), Sent: now.Uptime, Received: now.Uptime, SentWall: now.Wall}
		r.tickers[0].AddSample(r.nodes[peer].Member.Identity, sample)
	}
	return now
}

func (r *registry) offerToFirstNode(now trigger.Reading) error {
	_, err := r.countersigners[0].Countersign(r.Chain, &r.Genesis.Roster, network.Hash{}, r.signOffer(), now)
	return err
}

func TestSuspendedNodeDoesNotCountersignAfterTheTriggerTime(t *testing.T) {
	for _, suspension := range []time.Duration{200 * time.Millisecond, time.Second, time.Hour} {
		r := newRegistry(t, 200*time.Millisecond, 0)
		now := r.sampleClocks(0, 0, 0, 0, 0)
		now.Wall = now.Wall.Add(suspension) // The monotonic clock does not advance.
		require.ErrorContains(t, r.offerToFirstNode(now), "may have been due", suspension)
	}
}

func TestNodeWithASteadilyFastClockCountersignsByTheMajority(t *testing.T) {
	r := newRegistry(t, 200*time.Millisecond, 0)
	require.NoError(t, r.offerToFirstNode(r.sampleClocks(time.Hour, 0, 0, 0, 0)))
}

func TestNodeDoesNotCountersignARoundThatItHasTicked(t *testing.T) {
	r := newRegistry(t, 0, 0)
	ticked, _ := r.tickers[0].Advance(r.sampleClocks(0, 0, 0, 0, 0))
	require.Equal(t, round, ticked)
	const step = -500 * time.Millisecond
	require.ErrorContains(t, r.offerToFirstNode(r.sampleClocks(step, step, step, step, step)), "has ticked")
}

func TestSlowOwnClockDoesNotOverruleTheSampledPeers(t *testing.T) {
	for peerCount := 2; peerCount <= 4; peerCount++ {
		r := newRegistry(t, -time.Hour, 0)
		offsets := append([]time.Duration{-time.Hour - time.Second}, make([]time.Duration, peerCount)...)
		require.ErrorContains(t, r.offerToFirstNode(r.sampleClocks(offsets...)), "may have been due", peerCount)
	}
}

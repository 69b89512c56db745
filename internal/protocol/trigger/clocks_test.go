package trigger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestClockQueryIsNeverEarlyAndOnceConfirmedNotLate(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	start := time.Unix(1_800_000_000, 0)
	offsets := []time.Duration{-time.Hour, -time.Second, -time.Millisecond, 0, 50 * time.Millisecond, time.Second, time.Hour}
	rapid.Check(t, func(t *rapid.T) {
		roster := &network.Roster{Registries: make([]network.Member, rapid.IntRange(1, 7).Draw(t, "nodeCount"))}
		for index := range roster.Registries {
			roster.Registries[index].Identity[0] = byte(index)
		}
		query := trigger.NewClockQuery(roster)
		query.AddSample(network.Identity{99}, trigger.Sample{})
		query.AddSample(network.Identity{0}, trigger.Sample{RosterVersion: 1})
		for _, member := range rapid.Permutation(roster.Registries).Draw(t, "order") {
			delay := time.Duration(rapid.Int64Range(0, int64(roundTrip)).Draw(t, "delay"))
			sample := trigger.Sample{Wall: start.Add(delay), Received: roundTrip}
			if int(member.Identity[0]) >= roster.GetRegistryMajority() {
				sample.Wall = sample.Wall.Add(rapid.SampledFrom(offsets).Draw(t, "offset"))
			}
			query.AddSample(member.Identity, sample)
			query.AddSample(member.Identity, sample)
			if bound, ok := query.GetUpperBound(); ok {
				require.False(t, bound.Before(start))
				require.True(t, !query.IsConfirmed() || bound.Sub(start) <= 2*roundTrip+5*time.Millisecond)
			}
		}
		require.True(t, query.IsConfirmed())
	})
}

func TestSlowOwnClockDoesNotLowerTheBoundOfTheTrueTime(t *testing.T) {
	m := newModel(networktest.New(t, networktest.Options{Registries: 5}), time.Minute)
	m.nodes[0].offset = -50 * time.Millisecond
	m.sample(40*time.Millisecond, 0, 1, 2, 3, 4)
	earliest, latest, ok := m.nodes[0].ticker.BoundTrueTime(&m.network.Genesis.Roster, m.read(0))
	require.True(t, ok)
	require.WithinRange(t, m.now, earliest, latest)
}

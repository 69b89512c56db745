package election

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEstimate(t *testing.T) {
	remote := Link{RoundTrip: 80 * millisecond, IsVoter: true}
	links := []Link{{ProposalRate: 300, IsVoter: true}, {RoundTrip: 40 * millisecond, ProposalRate: 100}, remote, remote}
	require.Equal(t, Estimate{Latency: 90 * millisecond, ReachableRate: 400}, ComputeEstimate(links, 5))
	require.Zero(t, ComputeEstimate(links[:3], 5), "a learner is no part of a majority")
	require.Zero(t, ComputeEstimate(links[2:], 3), "no traffic")
}

func TestPlacementHysteresis(t *testing.T) {
	own, better := Estimate{160 * millisecond, 1000}, Estimate{80 * millisecond, 1000}
	var placement Placement
	now := time.Unix(1000, 0)
	compareFor := func(duration time.Duration, candidates map[uint64]Estimate) uint64 {
		for range duration / TickInterval {
			now = now.Add(TickInterval)
			placement.Compare(now, own, candidates)
		}
		return placement.GetSuccessor(now)
	}
	for name, estimate := range map[string]Estimate{
		"a small gain":                  {140 * millisecond, 1000},
		"cut off from half the traffic": {80 * millisecond, 500},
		"no estimate":                   {},
	} {
		require.Zero(t, compareFor(time.Minute, map[uint64]Estimate{1: estimate}), name)
	}
	for range 3 {
		require.Zero(t, compareFor(minGainDuration, map[uint64]Estimate{1: better}), "a gain that does not last")
		compareFor(TickInterval, nil)
	}
	candidates := map[uint64]Estimate{1: {100 * millisecond, 1000}, 2: better}
	require.EqualValues(t, 2, compareFor(minGainDuration+TickInterval, candidates))

	placement.RecordTransfer(now)
	require.Zero(t, compareFor(minTransferInterval-TickInterval, candidates))
	require.EqualValues(t, 2, compareFor(TickInterval, candidates))

	placement.RecordTransfer(now)
	placement.RecordLeaderFailure()
	require.EqualValues(t, 2, compareFor(TickInterval, candidates), "after a failover")

	own = Estimate{8 * millisecond, 1000}
	require.Zero(t, compareFor(time.Minute, map[uint64]Estimate{1: {millisecond, 1000}}), "one site")
}

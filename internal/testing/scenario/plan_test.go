package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstIsForOneRoundAtAnyMargin(t *testing.T) {
	scenario, err := LoadFile("../../../scenarios/burst-before-cutoff.toml")
	require.NoError(t, err)
	for _, margin := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond} {
		load := splitLoads(scenario, scenario.Network.listMarkets())[0]
		load.Loads = load.Loads[:1]
		load.Clients.LeadTime.Duration += margin
		plan, bidCounts := load.createPlan(time.Second, 0, 1), map[int32]int{}
		for _, planned := range plan {
			bidCounts[planned.roundOffset]++
		}
		require.Equal(t, map[int32]int{60: len(plan)}, bidCounts, "margin %s", margin)
	}
}

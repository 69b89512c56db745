package trigger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Two of five registry nodes answer with arbitrary bytes.
func FuzzClockSamples(f *testing.F) {
	trueTime := time.Unix(1_800_000_000, 0)
	f.Add(EncodeSample(trueTime.Add(-time.Hour), 0), EncodeSample(trueTime.Add(time.Hour), 0))
	f.Add(EncodeSample(time.Unix(0, -1<<63), 0), EncodeSample(time.Unix(0, -1<<63), 0))
	roster := &network.Roster{}
	for index := range byte(5) {
		roster.Registries = append(roster.Registries, network.Member{Identity: network.Identity{index}})
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		query, correct := NewClockQuery(roster), EncodeSample(trueTime, 0)
		for index, answer := range [][]byte{first, second, correct, correct, correct} {
			sample, err := ParseSample(answer, 0, time.Millisecond)
			if err != nil {
				continue
			}
			require.Equal(t, answer, EncodeSample(sample.Wall, sample.RosterVersion))
			query.AddSample(roster.Registries[index].Identity, sample)
			if bound, ok := query.GetUpperBound(); ok {
				require.False(t, bound.Before(trueTime))
			}
			if nearest, found := query.FindNearestSample(); found {
				require.WithinDuration(t, trueTime, nearest.Wall, clockSkew+time.Millisecond)
			}
		}
		bound, _ := query.GetUpperBound()
		require.True(t, bound.Equal(trueTime))
	})
}

package election

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeadVoterIsNoLossFreeLink(t *testing.T) {
	const tickDuration = 50 * time.Millisecond
	for name, test := range map[string]struct {
		deadCount, lossyCount, lossFreeCount int
		expected                             bool
	}{
		"one of three is dead":           {1, 1, 0, true},
		"two of five are dead":           {2, 2, 0, true},
		"no loss":                        {1, 0, 1, false},
		"a loss-free majority remains":   {1, 1, 2, false},
		"all other voters are dead":      {2, 0, 0, false},
		"the majority needs a lossy one": {1, 2, 1, true},
	} {
		var voter links
		for tick := range 600 {
			samples := map[uint64]time.Duration{}
			for index := range test.deadCount + test.lossyCount + test.lossFreeCount {
				var sample time.Duration
				if index < test.deadCount {
					sample = time.Duration(tick) * tickDuration
				} else if index < test.deadCount+test.lossyCount && tick%20 == 0 {
					sample = 200 * time.Millisecond
				}
				samples[uint64(index)] = sample
			}
			voter.RecordLateness(samples, 0)
		}
		require.Equal(t, test.expected, voter.IsEveryMajorityLossy(), name)
	}
}

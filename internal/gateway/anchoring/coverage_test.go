package anchoring

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRecentRepeatedFailuresAreReported(t *testing.T) {
	isAnchored := slices.Repeat([]bool{true}, coverageRoundCount)
	isAnchored[49], isAnchored[50], isAnchored[59] = false, false, false
	status := summarizeCoverage(isAnchored, time.Second, 4, 4)
	require.EqualValues(t, 57, status.GetAnchoredCount())
	require.Empty(t, status.GetFailureCause())

	isAnchored[55] = false
	require.Equal(t, "3 of the last 10 rounds have no anchor", summarizeCoverage(isAnchored, time.Second, 4, 4).GetFailureCause())
	require.Equal(t, "an anchor needs 4 registry nodes, and 3 are reachable, sign and sync", summarizeCoverage(nil, time.Second, 3, 4).GetFailureCause())
}

func TestOneElectionIsNoFailureAtAShortPeriod(t *testing.T) {
	const period = 100 * time.Millisecond
	getCause := func(missingCount int) string {
		return summarizeCoverage(append(slices.Repeat([]bool{true}, 200), make([]bool, missingCount)...), period, 4, 4).GetFailureCause()
	}
	require.Empty(t, getCause(4))
	require.Equal(t, "30 of the last 100 rounds have no anchor", getCause(30))
}

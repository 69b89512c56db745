package anchoring

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyRecentRepeatedFailuresAreReported(t *testing.T) {
	isAnchored := slices.Repeat([]bool{true}, coverageRoundCount)
	isAnchored[49], isAnchored[50], isAnchored[59] = false, false, false
	status := summarizeCoverage(isAnchored, 4, 4)
	require.EqualValues(t, 57, status.GetAnchoredCount())
	require.Empty(t, status.GetFailureCause())

	isAnchored[55] = false
	require.Equal(t, "3 of the last 10 rounds have no anchor", summarizeCoverage(isAnchored, 4, 4).GetFailureCause())
	require.Equal(t, "an anchor needs 4 registry nodes, and 3 are reachable", summarizeCoverage(nil, 3, 4).GetFailureCause())
}

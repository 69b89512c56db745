package election

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

func TestEqualLossOfFivePercentBetweenRegionsDoesNotMakeAMajorityReportTheLeader(t *testing.T) {
	const duration = 5 * time.Minute
	shortest := duration
	for seed := range uint64(5) {
		shortest = min(shortest, measureTimeToReport(seed, duration, 80*time.Millisecond, 0.05, 0.05))
	}
	knownbug.ExpectFailure(t, "the leader's busier links look lossier than the others", func(t require.TestingT) { require.Equal(t, duration, shortest) })
}

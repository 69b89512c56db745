package election

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

func TestStartOfEqualLossInOneSiteDoesNotMakeAMajorityReportABusyLeader(t *testing.T) {
	const duration = 10 * time.Second
	shortest := duration
	for seed := range uint64(50) {
		shortest = min(shortest, measureTimeToReport(seed, duration, 0, 0.05, 0.05))
	}
	knownbug.ExpectFailure(t, "the leader's busier links show the loss before the others do", func(t require.TestingT) { require.Equal(t, duration, shortest) })
}

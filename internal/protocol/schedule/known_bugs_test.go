package schedule_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

func TestKeypersThatFallSilentOneByOneCostOneRetry(t *testing.T) {
	const keyperCount, liarCount = 7, 2
	d := &driver{
		harness: newHarness(t, networktest.Options{Keypers: keyperCount}), planner: schedule.Planner{EpochsAhead: 1},
		connectedCount: keyperCount, answeringCount: keyperCount - 1,
	}
	for len(d.listEntries()) == 0 {
		require.Less(t, d.uptime, time.Minute, "no epoch is scheduled")
		d.run(stepDuration, nil)
		// In each DKG, one more keyper answers nothing.
		d.answeringCount = keyperCount - min(max(len(d.startTimes), 1), liarCount)
	}
	require.LessOrEqual(t, len(d.startTimes), 1+liarCount)
	knownbug.ExpectFailure(t, "each keyper that withholds its review aborts one DKG, after the phase's timeout", func(t require.TestingT) {
		require.LessOrEqual(t, len(d.startTimes), 2)
	})
}

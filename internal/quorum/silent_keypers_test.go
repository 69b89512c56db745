package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

// A receipt needs such a write. The durations are in synctest's fake time.
func TestWriteDoesNotWaitForSilentKeypers(t *testing.T) {
	runNetwork(t, 4, 3, func(n *testNetwork) {
		writer := n.newMember()
		measureWrite := func(bits uint64) time.Duration {
			startedAt := time.Now()
			require.NoError(n.t, writer.WriteBlind(n.t.Context(), &bitSet{Value: bits}, SyncedWithRelease))
			return time.Since(startedAt)
		}
		n.pauseKeypers(n.keypers[3:])
		require.Less(n.t, measureWrite(1), CallTimeout/2, "a threshold answers")
		n.pauseKeypers(n.keypers[2:])
		firstDuration := measureWrite(2)
		require.Less(n.t, measureWrite(4), CallTimeout/2, "the silent keypers have timed out")
		knownbug.ExpectFailure(n.t, "the first write waits for CallTimeout once fewer than a threshold of the connected keypers answer", func(t require.TestingT) {
			require.Less(t, firstDuration, CallTimeout/2)
		})
	})
}

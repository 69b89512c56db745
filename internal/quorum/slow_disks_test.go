package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

func TestWriteToSlowKeypersWaitsForTheMinimumOfFsyncs(t *testing.T) {
	runNetwork(t, 4, 3, func(n *testNetwork) {
		const syncDuration = 2 * CallTimeout
		writer := n.newMember()
		n.writeBits(writer, 1, Synced)
		advanceTime(CallTimeout)
		var status tuvalov1.NodeStatus
		n.keypers[0].store.storage.addWarning(&status)
		require.Empty(n.t, status.GetWarnings())
		for _, keyper := range n.keypers {
			keyper.setSyncDuration(syncDuration)
		}
		n.pauseKeypers(n.keypers[2:])
		startedAt := time.Now()
		require.NoError(n.t, writer.WriteToSlowKeypers(n.t.Context(), &bitSet{Value: 2}))
		require.Equal(n.t, syncDuration+CallTimeout, time.Since(startedAt))
		n.keypers[0].store.storage.addWarning(&status)
		require.Len(n.t, status.GetWarnings(), 1)
		require.Contains(n.t, status.GetWarnings()[0], "has taken 4s")

		n.pauseKeypers(n.keypers[1:])
		require.ErrorIs(n.t, writer.WriteToSlowKeypers(n.t.Context(), &bitSet{Value: 2}), ErrNoQuorum)
		n.restartKeypers(n.keypers, losePower)
		n.requireBits(3)
	})
}

func TestOtherWritesOutlastFsyncsAboveTheCallTimeout(t *testing.T) {
	runNetwork(t, 1, 1, func(n *testNetwork) {
		writer := n.newMember()
		n.writeBits(writer, 1, Synced)
		n.keypers[0].setSyncDuration(CallTimeout + CallTimeout/4)
		err := writer.WriteBlind(n.t.Context(), &bitSet{Value: 2}, SyncedWithRelease)
		knownbug.ExpectFailure(n.t, "no receipt and no relayed position is confirmed while the keypers' fsyncs exceed CallTimeout", func(t require.TestingT) {
			require.NoError(t, err)
		})
	})
}

package quorum

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The shortlist of these committees has one spare keyper.
const shortlistKeyperCount, shortlistThreshold, shortlistSize = 16, 11, 12

// delayKeypers makes each keyper answer after roundTrip and an offset that rises with its index.
// The result returns the indexes of the keypers that were called since its previous call.
func (n *testNetwork) delayKeypers(roundTrip time.Duration) (takeCalledIndexes func() []int) {
	var mutex sync.Mutex
	var indexes []int
	for index, keyper := range n.keypers {
		n.setHandler(n.keypers[index:index+1], func(ctx context.Context, caller network.Identity, request []byte) ([]byte, error) {
			mutex.Lock()
			indexes = append(indexes, index)
			mutex.Unlock()
			select {
			case <-time.After(roundTrip + time.Duration(index)*time.Microsecond):
				return keyper.store.serveCall(ctx, caller, request)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
	}
	return func() []int {
		mutex.Lock()
		defer mutex.Unlock()
		called := slices.Sorted(slices.Values(indexes))
		indexes = nil
		return called
	}
}

func TestBusyWriterCallsOnlyTheFastestKeypers(t *testing.T) {
	runNetwork(t, shortlistKeyperCount, shortlistThreshold, func(n *testNetwork) {
		writer, takeCalledIndexes := n.newMember(), n.delayKeypers(time.Millisecond)
		n.writeBits(writer, 1, SyncedWithRelease)
		require.Len(t, takeCalledIndexes(), shortlistKeyperCount)
		n.writeBits(writer, 2, SyncedWithRelease)
		called := takeCalledIndexes()
		require.Len(t, called, shortlistSize)
		require.Equal(t, shortlistThreshold-1, called[shortlistThreshold-1])

		n.writeBits(writer, 4, Synced)
		require.Len(t, takeCalledIndexes(), shortlistKeyperCount, "a synced write")
		advanceTime(shortlistLifetime)
		n.writeBits(writer, 8, SyncedWithRelease)
		require.Len(t, takeCalledIndexes(), shortlistKeyperCount, "after shortlistLifetime")
	})
}

func TestDistantKeypersGetNoShortlist(t *testing.T) {
	runNetwork(t, shortlistKeyperCount, shortlistThreshold, func(n *testNetwork) {
		writer, takeCalledIndexes := n.newMember(), n.delayKeypers(shortlistTimeout/2)
		n.writeBits(writer, 1, SyncedWithRelease)
		n.writeBits(writer, 2, SyncedWithRelease)
		require.Len(t, takeCalledIndexes(), 2*shortlistKeyperCount)
	})
}

func TestWriteReachesAThresholdAfterFailuresInTheShortlist(t *testing.T) {
	for name, failKeypers := range map[string]func(*testNetwork, []*testKeyper){
		"paused": (*testNetwork).pauseKeypers, "disconnected": (*testNetwork).disconnectKeypers,
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, shortlistKeyperCount, shortlistThreshold, func(n *testNetwork) {
				const roundTrip = time.Millisecond
				writer, failedCount := n.newMember(), shortlistKeyperCount-shortlistThreshold
				n.delayKeypers(roundTrip)
				n.writeBits(writer, 1, SyncedWithRelease)
				failKeypers(n, n.keypers[:failedCount])
				startedAt := time.Now()
				n.writeBits(writer, 2, SyncedWithRelease)
				require.Less(t, time.Since(startedAt), shortlistTimeout+2*roundTrip)
				for _, keyper := range n.keypers[failedCount:] {
					require.NotZero(t, keyper.store.storage.findVersion(testGroup, writer.signed.GetVersion()))
				}
				startedAt = time.Now()
				n.writeBits(writer, 4, SyncedWithRelease)
				require.Less(t, time.Since(startedAt), 2*roundTrip, "the next write")
			})
		})
	}
}

func TestShortlistOfAFormerCommitteeConfirmsNothing(t *testing.T) {
	runNetwork(t, shortlistKeyperCount, shortlistThreshold, func(n *testNetwork) {
		writer := n.newMember()
		n.delayKeypers(time.Millisecond)
		n.writeBits(writer, 1, SyncedWithRelease)
		n.disconnectKeypers(n.addCommittee(shortlistKeyperCount, shortlistThreshold))
		require.ErrorIs(t, writer.WriteBlind(n.t.Context(), &bitSet{Value: 2}, SyncedWithRelease), ErrNoQuorum)
	})
}

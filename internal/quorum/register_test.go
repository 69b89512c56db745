package quorum

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestWriteNeedsTheMinimumAndATimeoutIsNoHolder(t *testing.T) {
	for name, fail := range map[string]func(*testNetwork, []*testKeyper){"down": (*testNetwork).disconnectKeypers, "paused": (*testNetwork).pauseKeypers} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 64, 43, func(n *testNetwork) {
				writer := n.newMember()
				fail(n, n.keypers[22:])
				n.writeBits(writer, 1, SyncedWithRelease)
				startedAt := time.Now()
				n.writeBits(writer, 2, SyncedWithRelease)
				require.Zero(n.t, time.Since(startedAt), "only the first write waits for a silent keyper")

				fail(n, n.keypers[21:22])
				require.ErrorIs(n.t, writer.WriteBlind(n.t.Context(), nil, SyncedWithRelease), ErrNoQuorum)
				require.EqualError(n.t, writer.client.CheckMinimum(), "too few keypers are reachable: 21 of 64, expected at least 22")
				writer.client.SetLifted(true)
				n.writeBits(writer, 2, SyncedWithRelease)

				// The reader's threshold shares one keyper with the holders.
				n.connectKeypers(n.keypers)
				fail(n, n.keypers[:21])
				n.requireBits(3)
				fail(n, n.keypers[21:22])
				_, err := n.newMember().Fetch(n.t.Context())
				require.ErrorIs(n.t, err, ErrNoQuorum)
			})
		})
	}
}

func TestKeyperThatTimedOutGetsWritesAgainOnceItAnswers(t *testing.T) {
	runNetwork(t, 4, 3, func(n *testNetwork) {
		writer := n.newMember()
		n.startTasks(writer.client.runProbes)
		n.pauseKeypers(n.keypers[2:])
		n.writeBits(writer, 1, SyncedWithRelease)
		n.connectKeypers(n.keypers)
		advanceTime(CallTimeout + 2*probeInterval)
		n.writeBits(writer, 2, SyncedWithRelease)
		n.restartKeypers(n.keypers[:2], wipeDisk)
		n.requireBits(3)
	})
}

func TestOneCopyOutweighsWipedAndLyingKeypers(t *testing.T) {
	runNetwork(t, 64, 43, func(n *testNetwork) {
		writer := n.newMember()
		n.writeBits(writer, 1, SyncedWithRelease)
		n.disconnectKeypers(n.keypers[43:])
		n.writeBits(writer, 2, SyncedWithRelease)
		forged := proto.CloneOf(writer.signed)
		forged.Version.Sequence, forged.Value = 1000, []byte{8, 4}

		n.connectKeypers(n.keypers)
		n.disconnectKeypers(n.keypers[:21])
		n.restartKeypers(n.keypers[21:31], wipeDisk)
		n.setHandler(n.keypers[31:42], func(context.Context, network.Identity, []byte) ([]byte, error) {
			return proto.Marshal(&peerpb.QuorumResponse{Entries: []*entry{forged, forged, {}}})
		})
		n.requireBits(3)
	})
}

func TestEntryOfARemovedMemberNeedsTheMinimumUntilItIsSignedAgain(t *testing.T) {
	runNetwork(t, 4, 3, func(n *testNetwork) {
		removed := n.newMember()
		n.writeBits(removed, 1, SyncedWithRelease)
		n.members.Delete(network.GetIdentity(removed.client.key))
		require.ErrorContains(n.t, removed.WriteBlind(n.t.Context(), &bitSet{Value: 2}, SyncedWithRelease), "no member")
		n.keypers[0].store.storage.addEntry(removed.signed)
		n.requireBits(1)

		_, err := n.newMember().Read(n.t.Context(), nil)
		require.NoError(n.t, err)
		n.restartKeypers(n.keypers[:3], wipeDisk)
		n.requireBits(1)
	})
}

func TestWriteThatAReadMissesReturnsItsFence(t *testing.T) {
	runNetwork(t, 4, 3, func(n *testNetwork) {
		n.disconnectKeypers(n.keypers[:1])
		_, err := n.newMember().Read(n.t.Context(), &bitSet{Value: 4})
		require.NoError(n.t, err)
		n.restartKeypers(n.keypers, losePower)
		n.disconnectKeypers(n.keypers[2:])
		merged, err := n.newMember().Write(n.t.Context(), &bitSet{Value: 1}, SyncedWithRelease)
		require.NoError(n.t, err)
		require.EqualValues(n.t, 5, merged.GetValue())
	})
}

func TestFullRegisterRefusesOneWriteAndLosesNoValue(t *testing.T) {
	runNetwork(t, 1, 1, func(n *testNetwork) {
		for index := range maxEntryCount {
			n.writeBits(n.newMember(), 1<<(index%8), SyncedWithRelease)
		}
		writer := n.newMember()
		require.ErrorContains(n.t, writer.WriteBlind(n.t.Context(), nil, SyncedWithRelease), "is full")
		for range 2 {
			_, err := writer.Write(n.t.Context(), &bitSet{Value: 256}, SyncedWithRelease)
			require.NoError(n.t, err)
		}
		require.Len(n.t, n.keypers[0].store.ListValues(testGroup, "bits"), 1)
		n.requireBits(511)
	})
}

func TestValueSurvivesTheWipeOfEachKeyperInTurn(t *testing.T) {
	runNetwork(t, 4, 3, func(n *testNetwork) {
		n.writeBits(n.newMember(), 1, SyncedWithRelease)
		for index := range n.keypers {
			n.restartKeypers(n.keypers[index:index+1], wipeDisk)
			n.waitForRefills()
		}
		n.requireBits(1)
	})
}

// staleTopology has missed a takeover.
type staleTopology struct {
	*testNetwork
	serving *network.Roster
}

func (t staleTopology) GetServingCommittee() (*network.Roster, error) { return t.serving, nil }

func TestPredecessorIsReadUntilItsSuccessorHoldsEveryEntry(t *testing.T) {
	runNetwork(t, 4, 3, func(n *testNetwork) {
		predecessor, writer := n.committees[0], n.newMember()
		n.writeBits(writer, 1, SyncedWithRelease)
		n.disconnectKeypers(n.keypers[:2])
		successors := n.addCommittee(4, 3)
		n.waitForRefills()
		_, err := n.newMember().Fetch(n.t.Context())
		require.ErrorIs(n.t, err, ErrNoQuorum)
		require.Error(n.t, successors[0].store.CheckHandover(predecessor))

		n.connectKeypers(n.keypers)
		n.requireBits(1)
		n.waitForRefills()
		writer.client.topology = staleTopology{n, predecessor}
		require.ErrorIs(n.t, writer.WriteBlind(n.t.Context(), &bitSet{Value: 2}, SyncedWithRelease), ErrNoQuorum)
		n.disconnectKeypers(n.keypers[:4])
		n.restartKeypers(successors, losePower)
		for _, successor := range successors {
			require.NoError(n.t, successor.store.CheckHandover(predecessor))
		}
		n.requireBits(1)
		n.restartKeypers(successors[:1], wipeDisk)
		n.waitForRefills()
		require.NoError(n.t, successors[0].store.CheckHandover(predecessor))
	})
}

func TestWriterLearnsThatAFetchMayHaveMissedItsValue(t *testing.T) {
	runNetwork(t, 4, 3, func(n *testNetwork) {
		writer := n.newMember()
		n.disconnectKeypers(n.keypers[:1])
		writeAndCompare := func() (isRaised bool) {
			previousCount := writer.CountPossibleFetches()
			n.writeBits(writer, 1, SyncedWithRelease)
			return writer.CountPossibleFetches() > previousCount
		}
		require.True(n.t, writeAndCompare())
		require.False(n.t, writeAndCompare())
		n.requireBits(1)
		require.True(n.t, writeAndCompare())
		require.False(n.t, writeAndCompare())
		n.restartKeypers(n.keypers[1:2], killProcess)
		require.True(n.t, writeAndCompare())
	})
}

func TestWriteThatNeedsTheThresholdIgnoresTheMinimumAndItsLifting(t *testing.T) {
	runNetwork(t, 7, 5, func(n *testNetwork) {
		writer := n.newMember()
		writer.config.NeedsThreshold = true
		n.disconnectKeypers(n.keypers[5:])
		n.writeBits(writer, 1, Synced)
		n.disconnectKeypers(n.keypers[4:])
		for _, isLifted := range []bool{false, true} {
			writer.client.SetLifted(isLifted)
			require.ErrorIs(n.t, writer.WriteBlind(n.t.Context(), &bitSet{Value: 2}, Synced), ErrNoQuorum)
		}
	})
}

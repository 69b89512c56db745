package quorum

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/roundlog"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// setSyncDuration makes each later fsync of keyper take duration on the bubble's clock.
func (k *testKeyper) setSyncDuration(duration time.Duration) {
	k.disk.SetHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			<-time.After(duration)
		}
		return nil
	})
}

func TestWrittenValueSurvivesAnImmediatePowerLoss(t *testing.T) {
	runNetwork(t, 1, 1, func(n *testNetwork) {
		for index, durability := range []Durability{SyncedWithRelease, Synced, SyncedWithRelease} {
			n.keypers[0].setSyncDuration(time.Millisecond)
			n.writeBits(n.newMember(), 1<<index, durability)
			n.restartKeypers(n.keypers, losePower)
			n.requireBits(2<<index - 1)
			n.waitForRefills()
		}
	})
}

func TestUnsyncedValueAnswersNoRepeatedWriteAndNoRead(t *testing.T) {
	runNetwork(t, 1, 1, func(n *testNetwork) {
		const syncDuration = 5 * CallTimeout
		keyper, writer := n.keypers[0], n.newMember()
		n.writeBits(writer, 1, Synced)
		keyper.setSyncDuration(syncDuration)
		for range 2 {
			require.ErrorIs(n.t, writer.WriteBlind(n.t.Context(), &bitSet{Value: 2}, SyncedWithRelease), ErrNoQuorum)
		}
		_, err := n.newMember().Fetch(n.t.Context())
		require.ErrorIs(n.t, err, ErrNoQuorum)
		advanceTime(syncDuration)
		n.requireBits(3)
	})
}

// startReleases syncs a release each second, with the registers as its attachment.
func (n *testNetwork) startReleases(keyper *testKeyper) (stop func()) {
	rounds, err := roundlog.Open(keyper.directory)
	require.NoError(n.t, err)
	rounds.SetAttachmentSource(keyper.store.GetAttachment)
	return n.startTasks(func(ctx context.Context) error {
		for round, ticks := network.Round(1), time.Tick(time.Second); ctx.Err() == nil; round++ {
			<-ticks
			if err := rounds.Put(roundlog.Record{Release: network.Release{Round: round}}); err != nil {
				return err
			}
			if err := rounds.Sync(); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestValueThatOnlyAReleaseHasSyncedSurvivesAPowerLoss(t *testing.T) {
	runNetwork(t, 1, 1, func(n *testNetwork) {
		keyper, writer := n.keypers[0], n.newMember()
		stopReleases := n.startReleases(keyper)
		keyper.setSyncDuration(slowSyncDuration)
		for index := range 25 {
			n.writeBits(writer, 1<<index, SyncedWithRelease)
		}
		logSyncCount := keyper.store.storage.logSyncCount.Load()
		for index := range 10 {
			n.writeBits(writer, 1<<(25+index), SyncedWithRelease)
		}
		require.Equal(n.t, logSyncCount, keyper.store.storage.logSyncCount.Load())
		crashed := losePower(keyper.disk)
		stopReleases()
		n.restartKeypers(n.keypers, func(*faultfs.CrashFS) *faultfs.CrashFS { return crashed })
		n.requireBits(1<<35 - 1)
	})
}

func TestSlowDiskSharesTheSyncOfAReleaseWhileThereAreReleases(t *testing.T) {
	runNetwork(t, 1, 1, func(n *testNetwork) {
		const syncDuration = 50 * time.Millisecond
		keyper, writer := n.keypers[0], n.newMember()
		stopReleases := n.startReleases(keyper)
		keyper.setSyncDuration(syncDuration)
		var value uint64
		measureWrite := func(durability Durability) time.Duration {
			startedAt := time.Now()
			value = value<<1 | 1
			n.writeBits(writer, value, durability)
			return time.Since(startedAt)
		}
		for range 25 {
			measureWrite(SyncedWithRelease)
		}
		syncCount := keyper.directory.GetSyncCount()
		for range 10 {
			require.Equal(n.t, time.Second, measureWrite(SyncedWithRelease))
		}
		require.EqualValues(n.t, 10, keyper.directory.GetSyncCount()-syncCount)
		require.Equal(n.t, slowDiskSpacing, writer.GetSpacing())
		require.Equal(n.t, syncDuration, measureWrite(Synced))

		// One fast fsync of a release ends the sharing.
		keyper.setSyncDuration(time.Millisecond)
		measureWrite(SyncedWithRelease)
		require.Equal(n.t, time.Millisecond, measureWrite(SyncedWithRelease))

		keyper.setSyncDuration(syncDuration)
		for range slowSyncCount + 1 {
			measureWrite(SyncedWithRelease)
		}
		stopReleases()
		require.Equal(n.t, releaseTimeout, measureWrite(SyncedWithRelease))
		require.Equal(n.t, syncDuration, measureWrite(SyncedWithRelease))
		n.restartKeypers(n.keypers, losePower)
		n.requireBits(value)
	})
}

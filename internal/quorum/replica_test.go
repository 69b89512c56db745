package quorum

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const replicaFileName = "values/value"

type testReplica struct {
	*Replica[*wrapperspb.BytesValue]
	directory    *datadir.Directory
	isIncomplete bool
}

// openTestReplica merges two values into the longer or higher one.
func openTestReplica(t *testing.T, fileSystem vfs.FS) *testReplica {
	return openTestReplicaAt(t, fileSystem, "/data")
}

func openTestReplicaAt(t *testing.T, fileSystem vfs.FS, path string) *testReplica {
	directory, err := datadir.Open(fileSystem, path, network.Hash{1}, network.RoleRegistry, network.Identity{2})
	require.NoError(t, err)
	t.Cleanup(func() { _ = directory.Close() })
	r := &testReplica{directory: directory}
	r.Replica, err = OpenReplica(directory, replicaFileName, func(a, b *wrapperspb.BytesValue) *wrapperspb.BytesValue {
		if bytes.Compare(a.GetValue(), b.GetValue()) > 0 {
			return a
		}
		return b
	}, func(*wrapperspb.BytesValue) { r.isIncomplete = true })
	require.NoError(t, err)
	return r
}

func (r *testReplica) syncValue(t *testing.T, number byte, size int) []byte {
	value := bytes.Repeat([]byte{number}, size)
	r.Merge(wrapperspb.Bytes(value))
	require.NoError(t, r.Sync())
	return value
}

func TestReplicaKeepsEverySyncedValueAcrossAPowerLoss(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewCrashableMem()
	r := openTestReplica(t, fileSystem)
	for number := byte(1); number < 40; number++ {
		expected := r.syncValue(t, number, int(number)*int(number)*10)
		crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
		reopened := openTestReplica(t, crashed)
		require.Equal(t, expected, reopened.Get().GetValue())
		require.False(t, reopened.isIncomplete)
		if number%5 == 0 {
			fileSystem, r = crashed, reopened
		}
	}
}

func TestReplicaSyncsOncePerChange(t *testing.T) {
	t.Parallel()
	r := openTestReplica(t, vfs.NewMem())
	for number := range byte(3) {
		r.syncValue(t, 1+number, 100)
	}
	previousCount := r.directory.GetSyncCount()
	for number := range byte(10) {
		r.syncValue(t, 10+number, 100+int(number))
	}
	require.EqualValues(t, 10, r.directory.GetSyncCount()-previousCount)
}

func TestTornSlotLeavesThePreviousValueAndIsReported(t *testing.T) {
	t.Parallel()
	for _, writtenSize := range []int{20, 512, 4096, 9000} {
		for lastNumber := byte(4); lastNumber <= 5; lastNumber++ {
			t.Run(fmt.Sprintf("%d bytes of value %d", writtenSize, lastNumber), func(t *testing.T) {
				fileSystem := vfs.NewCrashableMem()
				r := openTestReplica(t, fileSystem)
				var expected []byte
				for number := byte(1); number < lastNumber; number++ {
					expected = r.syncValue(t, number, 10_000)
				}
				slotName, crashed := r.files.getSlotName(r.files.nextIndex), fileSystem.CrashClone(vfs.CrashCloneCfg{})
				r.syncValue(t, lastNumber, 10_000)
				written, err := r.directory.ReadRawFile(slotName)
				require.NoError(t, err)
				file, err := crashed.OpenReadWrite(r.directory.Join(slotName), vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.WriteAt(written[:writtenSize], 0)
				require.NoError(t, err)
				require.NoError(t, file.Close())

				reopened := openTestReplica(t, crashed)
				require.Equal(t, expected, reopened.Get().GetValue())
				require.True(t, reopened.isIncomplete)
				require.NoError(t, reopened.Sync())
				require.NoError(t, reopened.directory.SyncDirectory("values"))
				repaired := openTestReplica(t, crashed.CrashClone(vfs.CrashCloneCfg{}))
				require.Equal(t, expected, repaired.Get().GetValue())
				require.False(t, repaired.isIncomplete)
			})
		}
	}
}

func TestVerifyFilesReportsEachDamagedSlot(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		r := openTestReplica(t, vfs.NewMem())
		for number := range byte(3) {
			r.syncValue(t, 1+number, 100)
		}
		slotName := r.files.getSlotName(index)
		require.NoError(t, faultfs.FlipBit(r.directory.FS, r.directory.Join(slotName), 500))
		damage, err := datadir.VerifyFiles(r.directory, "values")
		require.NoError(t, err)
		require.Len(t, damage, 1)
		require.Equal(t, slotName, damage[0].File)
	}
}

func TestSyncRecordsShowADeletedSlotAfterACrash(t *testing.T) {
	t.Parallel()
	r := openTestReplicaAt(t, vfs.Default, t.TempDir())
	r.directory.StartSyncRecords()
	for number := range byte(5) {
		r.syncValue(t, 1+number, 100)
	}
	require.NoError(t, r.directory.WriteSyncRecords())
	require.NoError(t, os.Remove(r.directory.Join(r.files.getSlotName(0))))
	damage, err := datadir.VerifyStopRecord(r.directory)
	require.NoError(t, err)
	require.Equal(t, []datadir.Damage{datadir.NewDamage(r.files.getSlotName(0), datadir.ErrNotFound)}, damage)
}

func TestCompactedReplicaIsOneFileOfTheFormatWithoutSlots(t *testing.T) {
	t.Parallel()
	r := openTestReplica(t, vfs.NewMem())
	var expected []byte
	for number := range byte(5) {
		expected = r.syncValue(t, 1+number, 100)
	}
	require.NoError(t, r.Compact())
	names, err := r.directory.ListFiles("values")
	require.NoError(t, err)
	require.Equal(t, []string{"value"}, names)
	data, err := r.directory.ReadFile(replicaFileName)
	require.NoError(t, err)
	stored := &wrapperspb.BytesValue{}
	require.NoError(t, proto.Unmarshal(data, stored))
	require.Equal(t, expected, stored.GetValue())
}

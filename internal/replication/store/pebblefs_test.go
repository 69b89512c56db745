package store

import (
	"bytes"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

// listDisksDuringOpen returns what a power loss leaves at each write of a restart, and after it.
func listDisksDuringOpen(t *testing.T) (disks []vfs.FS) {
	disk := faultfs.NewCrashFS(1)
	state, err := openTestState(disk)
	require.NoError(t, err)
	require.NoError(t, flushValue(t, state, 1))
	require.NoError(t, state.Close())
	disk = disk.LosePowerKeeping(100)
	disk.SetHook(func(errorfs.Op) error {
		disks = append(disks, disk.LosePowerKeeping(0), disk.LosePowerKeeping(100))
		return nil
	})
	state, err = openTestState(disk)
	require.NoError(t, err)
	disk.SetHook(nil)
	disks = append(disks, disk.LosePowerKeeping(0))
	require.NoError(t, state.Close())
	return disks
}

func TestDamageAfterAPowerLossDuringARestartIsRepairedLocally(t *testing.T) {
	for prefix, damage := range map[string]func([]byte) []byte{
		"MANIFEST-": func(data []byte) []byte {
			if len(data) > 0 {
				data[0] ^= 1
			}
			return data
		},
		"OPTIONS-": func(data []byte) []byte { return bytes.Replace(data, []byte("Bytewise"), []byte("bytewise"), 1) },
	} {
		t.Run(prefix, func(t *testing.T) {
			for index, disk := range listDisksDuringOpen(t) {
				names, err := disk.List("/state")
				require.NoError(t, err)
				for _, name := range names {
					if strings.HasPrefix(name, prefix) && !strings.HasSuffix(name, parity.Suffix) {
						require.NoError(t, faultfs.RewriteFile(disk, "/state/"+name, damage))
						_, err := parity.NewDirectory(disk, "/state").RepairFile(name)
						require.NoError(t, err)
					}
				}
				state, err := openTestState(disk)
				require.NoError(t, err, "power loss %d", index)
				values, err := readValues(state)
				require.NoError(t, err)
				require.Equal(t, []string{"\x01"}, values)
				require.NoError(t, state.Close())
			}
		})
	}
}

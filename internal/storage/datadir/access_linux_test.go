package datadir

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFileSystemThatHasStoppedWritingIsNotWritable(t *testing.T) {
	path := t.TempDir()
	var info unix.Stat_t
	require.NoError(t, unix.Stat(path, &info))
	for options, expected := range map[string]error{
		"rw,errors=remount-ro": nil, "rw,errors=remount-ro,emergency_ro": unix.EROFS, "rw,shutdown": unix.EROFS,
	} {
		mounts := fmt.Sprintf("20 1 4095:1 / /other rw - ext4 /dev/a rw,emergency_ro\n21 1 %d:%d / /data rw,relatime shared:1 - ext4 /dev/b %s\n",
			unix.Major(info.Dev), unix.Minor(info.Dev), options)
		require.ErrorIs(t, checkTreeWritable(path, uint32(os.Getuid()), listFailedDevices([]byte(mounts))), expected, options)
	}
}

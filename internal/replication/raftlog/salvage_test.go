package raftlog

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

func TestSalvageReportsOnlyUnreadableSectorsThatHideTheEnd(t *testing.T) {
	const entryCount, segmentSize = 5, 16 * sectorSize
	for _, entrySize := range []int{sectorSize / 2, 2 * sectorSize} {
		disk, metadata := vfs.NewMem(), Metadata{RaftID: 7, Term: 1}
		require.NoError(t, Create(disk, "/log", metadata))
		log, err := Open(disk, "/log", segmentSize)
		require.NoError(t, err)
		for index := uint64(1); index <= entryCount; index++ {
			data := bytes.Repeat([]byte{1}, entrySize)
			require.NoError(t, log.Append(metadata, []*raftpb.Entry{{Term: &metadata.Term, Index: new(index), Data: data}}))
		}
		path := log.getSegmentPath(log.active.number)
		require.NoError(t, log.Close())
		require.NoError(t, faultfs.RewriteFile(disk, path, func(data []byte) []byte { return append(data, make([]byte, segmentSize)...) }))

		for offset := int64(0); offset < segmentSize; offset += sectorSize {
			runs, err := Salvage(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && operation.Path == path && operation.Offset == offset {
					return syscall.EIO
				}
				return nil
			})), "/log")
			require.NoError(t, err)
			tail := runs[len(runs)-1]
			_, last := tail.GetBounds()
			require.Equal(t, last.Index < entryCount, tail.IsEndUnreadable(), "entry size %d, unreadable offset %d", entrySize, offset)
		}
	}
}

package appendlog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
)

const subdirectory = "log"

// Each record replaces the previous one, and the records are large enough for two rotations.
func TestFaultAtEveryWriteKeepsTheLastSyncedRecord(t *testing.T) {
	var syncedNumber byte
	datadirtest.RunFaults(t, 1, func(fileSystem vfs.FS) error {
		syncedNumber = 0
		directory, err := datadirtest.TryOpen(fileSystem)
		if err != nil {
			return err
		}
		log, _, err := Open(directory, subdirectory, nil)
		for number := byte(1); number <= 8 && err == nil; number++ {
			payload := bytes.Repeat([]byte{number}, rotationSize*2/3)
			if err = log.Append([][]byte{payload}, func() [][]byte { return [][]byte{{number}} }); err != nil || number%3 == 1 {
				continue
			}
			if err = log.Sync(); err == nil {
				syncedNumber = number
				names, _ := listFiles(directory, subdirectory) // An error leaves no names.
				require.Len(t, names, 1)
			}
		}
		return err
	}, func(recovered vfs.FS) {
		var lastNumber byte
		_, damage, err := Open(datadirtest.Open(t, recovered), subdirectory, func(payload []byte) error {
			lastNumber = max(lastNumber, payload[0])
			return nil
		})
		require.NoError(t, err)
		require.Empty(t, damage)
		require.GreaterOrEqual(t, lastNumber, syncedNumber)
	})
}

func FuzzDamageCostsOnlyItsOwnFrame(f *testing.F) {
	directory := datadirtest.Open(f, vfs.NewMem())
	f.Add([]byte("TUVA\x00\x00\x00\x01 a payload"), uint(17), byte(0xff))
	f.Fuzz(func(t *testing.T, payload []byte, offset uint, mask byte) {
		data := frame{payload: payload}.encode(directory, "name")
		data[offset%uint(len(data))] ^= mask | 1
		data = append(data, frame{len(data), len(data), []byte("second")}.encode(directory, "name")...)
		var visited []byte
		damage, err := visitFrames(directory, "name", data, func(payload []byte) error {
			visited = slices.Concat(visited, payload)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, "second", string(visited))
		require.Len(t, damage, 1)
	})
}

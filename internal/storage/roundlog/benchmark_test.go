package roundlog

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func getLiveHeapSize() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func getAllocatedSize(b *testing.B, directory *datadir.Directory) (size int64) {
	names, err := directory.ListFiles(subdirectory)
	require.NoError(b, err)
	for _, name := range names {
		info, err := os.Stat(directory.Join(subdirectory, name))
		require.NoError(b, err)
		size += 512 * info.Sys().(*syscall.Stat_t).Blocks
	}
	return size
}

// BenchmarkHistory writes a day and a year of rounds. The year needs 9.3 GB in TMPDIR.
func BenchmarkHistory(b *testing.B) {
	for _, roundCount := range []network.Round{86_400, 31_536_000} {
		b.Run(fmt.Sprint("rounds=", roundCount), func(b *testing.B) { benchmarkHistory(b, roundCount) })
	}
}

func benchmarkHistory(b *testing.B, roundCount network.Round) {
	directory, err := datadir.Open(vfs.Default, b.TempDir(), network.Hash{}, network.RoleKeyper, network.Identity{})
	require.NoError(b, err)
	defer directory.Close()
	log, err := Open(directory)
	require.NoError(b, err)
	for round := range roundCount {
		if err := log.Put(makeRecord(round + 1)); err != nil {
			b.Fatal(err)
		}
	}
	require.NoError(b, log.Sync())
	b.Run("Open", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			log, err = Open(directory)
			require.NoError(b, err)
		}
		b.ReportMetric(getLiveHeapSize(), "live-heap-B")
		b.ReportMetric(float64(getAllocatedSize(b, directory))/float64(roundCount), "disk-B/round")
	})
	b.Run("Get", func(b *testing.B) {
		for b.Loop() {
			round := 1 + rand.N(roundCount)
			if record, err := log.Get(round); err != nil || record != makeRecord(round) {
				b.Fatalf("Get(%d) = %v, %v", round, record, err)
			}
		}
	})
	b.Run("ReadRange1000", func(b *testing.B) {
		for b.Loop() {
			if records, err := log.ReadRange(1+rand.N(roundCount-1000), 1000); err != nil || len(records) != 1000 {
				b.Fatalf("ReadRange returned %d records, %v", len(records), err)
			}
		}
	})
	next := roundCount
	b.Run("PutSync", func(b *testing.B) {
		for b.Loop() {
			next++
			require.NoError(b, storeRounds(log, next, next))
		}
	})
}

package idindex

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func makeKey(number int) Key {
	var id bid.ID
	binary.LittleEndian.PutUint64(id[:], uint64(number))
	return ComputeKey(network.Identity{1}, id)
}

func openIndex(t testing.TB, directory *datadir.Directory) (*Index, []byte) {
	index, checkpoint, err := Open(Directory{directory, testSubdirectory})
	require.NoError(t, err)
	return index, checkpoint
}

func TestFindMatchesAMapThroughFlushesMergesAndExpiry(t *testing.T) {
	const baseRound, keyCount = 1<<55 + 1, 20_000
	directory, random := datadirtest.Open(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	index, _ := openIndex(t, directory)
	expected := map[int][]Location{}
	// The sizes include one full leaf, and just more than two full levels.
	sizes := []int{1, pageCapacity, pageCapacity + 1, 0, pageCapacity*pageCapacity + 1, 900, 2, 3, 4, 5, 6, 700}
	for step, size := range sizes {
		for offset := range uint64(size) {
			// A quarter of the entries share a key, which spans many pages.
			number, location := max(0, random.IntN(keyCount*4/3)-keyCount/3), Location{baseRound + network.Round(step), 1<<39 + offset}
			index.Add(makeKey(number), location)
			if step >= 2 {
				expected[number] = append(expected[number], location)
			}
		}
		if require.Empty(t, index.Freeze()); step+1 < len(sizes) {
			require.NoError(t, index.Flush([]byte{1}))
			require.NoError(t, index.Compact(t.Context(), baseRound+network.Round(step/9)))
			index, _ = openIndex(t, directory)
		}
	}
	require.Len(t, index.runs, 1)
	for number := range keyCount {
		found, err := index.Find(makeKey(number))
		require.NoError(t, err)
		slices.SortFunc(found, func(left, right Location) int { return compareEntries(makeEntry(Key{}, left), makeEntry(Key{}, right)) })
		require.Equal(t, expected[number], found, "key %d", number)
	}
	require.NoError(t, index.Compact(t.Context(), baseRound+100))
	names, err := directory.ListFiles(testSubdirectory)
	require.NoError(t, err)
	require.Equal(t, []string{"manifest"}, names)
}

func TestIndexHoldsWhatItsCheckpointCoversAfterAnyFault(t *testing.T) {
	var flushedCount int
	datadirtest.RunFaults(t, 2, func(fileSystem vfs.FS) error {
		flushedCount = 0
		directory, err := datadirtest.TryOpen(fileSystem)
		if err != nil {
			return err
		}
		index, _, err := Open(Directory{directory, testSubdirectory})
		for number := 1; number <= mergeWidth+1 && err == nil; number++ {
			index.Add(makeKey(number), Location{Round: network.Round(number)})
			index.Freeze()
			if err = index.Flush(make([]byte, number)); err == nil {
				flushedCount = number
				err = index.Compact(t.Context(), 0)
			}
		}
		return err
	}, func(recovered vfs.FS) {
		directory := datadirtest.Open(t, recovered)
		datadirtest.RequireNoDamage(t, directory, verifyIndex)
		index, checkpoint := openIndex(t, directory)
		require.GreaterOrEqual(t, len(checkpoint), flushedCount)
		for number := 1; number <= len(checkpoint); number++ {
			found, err := index.Find(makeKey(number))
			require.NoError(t, err)
			require.Equal(t, []Location{{Round: network.Round(number)}}, found)
		}
	})
}

func TestDamagedRunFailsLookupsUntilItsRoundsAreReported(t *testing.T) {
	for name, damage := range map[string]func(vfs.FS, string) error{
		"removed": vfs.FS.Remove,
		"flipped": func(fileSystem vfs.FS, path string) error { return faultfs.FlipBit(fileSystem, path, 20) },
		"truncated": func(fileSystem vfs.FS, path string) error {
			return faultfs.RewriteFile(fileSystem, path, func(data []byte) []byte { return data[:100] })
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := datadirtest.Open(t, vfs.NewMem())
			index, _ := openIndex(t, directory)
			index.Add(makeKey(1), Location{Round: 3})
			index.Add(makeKey(2), Location{Round: 7})
			index.Freeze()
			require.NoError(t, index.Flush([]byte{1}))
			require.NoError(t, damage(directory.FS, directory.Join(index.runs[0].getName(index.directory))))
			findings, err := Verify(Directory{directory, testSubdirectory})
			require.NoError(t, err)
			require.Len(t, findings, 1)
			index, _ = openIndex(t, directory)
			_, err = index.Find(makeKey(1))
			require.ErrorIs(t, err, datadir.ErrCorrupt)
			require.Equal(t, roundset.New(3, 7), index.Freeze())
			require.NoError(t, index.Flush([]byte{2}))
			datadirtest.RequireNoDamage(t, directory, verifyIndex)
		})
	}
}

func TestRandomIDsSearchFewRunsOnceFiltersAreBuilt(t *testing.T) {
	const runCount, runSize = 5, 4000
	index, _ := openIndex(t, datadirtest.Open(t, vfs.NewMem()))
	for number := 1; number <= runCount*runSize; number++ {
		if index.Add(makeKey(number), Location{Round: 1}) == runSize {
			require.Empty(t, index.Freeze())
			require.NoError(t, index.Flush([]byte{1}))
		}
	}
	countSearches := func(firstNumber, expectedCount int) (searchCount uint64) {
		for number := firstNumber; number < firstNumber+runCount*runSize; number++ {
			found, err := index.Find(makeKey(number))
			require.NoError(t, err)
			require.Len(t, found, expectedCount)
		}
		require.NoError(t, index.Compact(t.Context(), 0))
		for _, r := range index.runs {
			searchCount += r.searchCount.Swap(0)
		}
		return searchCount
	}
	require.Greater(t, countSearches(1<<20, 0), uint64(runCount*runSize))
	require.Less(t, countSearches(1<<20, 0), uint64(runCount*runSize/20))
	countSearches(1, 1)
}

var entryCount = flag.Uint64("entries", 5_000_000, "synthetic entries of BenchmarkFind, of 24 bytes each on disk")

// writeSyntheticRuns writes the runs that merges leave of count entries, with keys spread evenly up to lastKey.
// Time-ordered runs cover consecutive parts of that range, and the others each cover all of it.
func writeSyntheticRuns(b *testing.B, index *Index, count, lastKey uint64, isTimeOrdered bool) {
	var high uint64
	for size, remaining := uint64(FlushCount)<<(3*tierCount), count; size >= FlushCount; size /= mergeWidth {
		for ; remaining >= size; remaining -= size {
			step := lastKey / count
			if !isTimeOrdered {
				high, step = rand.Uint64N(lastKey/size), lastKey/(size+1)
			}
			writer, err := createRun(index.directory)
			require.NoError(b, err)
			for range size {
				high += step
				writer.add(makeEntry(Key{high: high}, Location{Round: 1}))
			}
			added, err := writer.finish()
			require.NoError(b, err)
			require.NoError(b, index.replaceRuns(added, func(*run) bool { return false }, nil))
		}
	}
}

// BenchmarkFind looks up new IDs, as admission does for every bid.
func BenchmarkFind(b *testing.B) {
	for _, history := range []string{"ordered", "random"} {
		b.Run(history+" history", func(b *testing.B) {
			directory, err := datadir.Open(vfs.Default, b.TempDir(), network.Hash{}, network.RoleGateway, network.Identity{})
			require.NoError(b, err)
			index, _ := openIndex(b, directory)
			lastKeys := map[string]uint64{"ordered": uint64(time.Now().UnixMilli()) << 16, "random": 1<<64 - 1}
			writeSyntheticRuns(b, index, *entryCount, lastKeys[history], history == "ordered")
			require.NoError(b, index.Close())
			start := time.Now()
			index, _ = openIndex(b, directory)
			defer index.Close()
			openTime := time.Since(start)
			for _, isRandom := range []bool{false, true} {
				b.Run(fmt.Sprint("random IDs ", isRandom), func(b *testing.B) {
					id := bid.NewID()
					findNewID := func() {
						if binary.BigEndian.PutUint64(id[8:], rand.Uint64()); isRandom {
							copy(id[:8], id[8:])
						}
						if _, err := index.Find(ComputeKey(network.Identity{}, id)); err != nil {
							b.Fatal(err)
						}
					}
					for range 1 << 15 {
						findNewID()
					}
					require.NoError(b, index.buildFilters(b.Context()))
					for b.Loop() {
						findNewID()
					}
					var memory runtime.MemStats
					runtime.GC()
					runtime.ReadMemStats(&memory)
					b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
					b.ReportMetric(float64(openTime.Microseconds()), "open-µs")
					b.ReportMetric(float64(len(index.runs)), "runs")
				})
			}
		})
	}
}

const testSubdirectory = "ids"

func verifyIndex(directory *datadir.Directory) ([]datadir.Damage, error) {
	return Verify(Directory{directory, testSubdirectory})
}

package session

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

// BenchmarkAddUsedKeys times the indexing of 50 million client IDs when a journal opens.
func BenchmarkAddUsedKeys(b *testing.B) {
	prefixes := make([]byte, 50_000_000*keyPrefixSize)
	rand.Read(prefixes)
	for b.Loop() {
		require.NoError(b, newIndex(DefaultRetainedBids).addUsedKeys(prefixes))
	}
}

// BenchmarkJournalDelay appends records open-loop, and times each from its append until its sync.
func BenchmarkJournalDelay(b *testing.B) {
	n := networktest.New(b, networktest.Options{})
	for _, bidsPerSecond := range []int{100, 10_000, 50_000} {
		b.Run(fmt.Sprint(bidsPerSecond), func(b *testing.B) {
			j, closeJournal, err := startJournal(b.TempDir(), n.Chain, n.DeriveKey("trader"), newIndex(DefaultRetainedBids))
			require.NoError(b, err)
			var waits sync.WaitGroup
			delays, startedAt := make([]time.Duration, b.N), time.Now()
			for index := range delays {
				time.Sleep(time.Until(startedAt.Add(time.Duration(index) * time.Second / time.Duration(bidsPerSecond))))
				saved, appendedAt := newTestRecord(index+1, 1), time.Now()
				saved.sealed = make([]byte, bid.MinSealedSize)
				waitForSync := j.appendRecord(saved, j.index.addRecent(saved))
				waits.Go(func() {
					assert.NoError(b, waitForSync())
					delays[index] = time.Since(appendedAt)
				})
			}
			waits.Wait()
			require.NoError(b, closeJournal())
			slices.Sort(delays)
			b.ReportMetric(delays[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(delays[b.N*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

func BenchmarkOpenFullJournal(b *testing.B) {
	n, path := networktest.New(b, networktest.Options{}), b.TempDir()
	reopenJournal := func(previous *journal) *journal {
		if previous != nil {
			require.NoError(b, previous.directory.Close())
		}
		j, err := openJournal(vfs.Default, path, n.Chain, n.DeriveKey("trader"), newIndex(DefaultRetainedBids))
		require.NoError(b, err)
		return j
	}
	j := reopenJournal(nil)
	for number := range DefaultRetainedBids {
		j.index.addRecent(newTestRecord(number+1, 1))
	}
	require.NoError(b, j.compact(1))
	for b.Loop() {
		j = reopenJournal(j)
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(float64(j.retained.GetSize())/1e6, "disk-MB")
	require.NoError(b, j.directory.Close())
}

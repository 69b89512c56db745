package keypool

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func readCPUTime(b *testing.B) time.Duration {
	var used unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used))
	return time.Duration(used.Nano())
}

// BenchmarkVerifiedRound times the client's part of a round of 14,000 bids on all cores. The first
// two metrics are CPU time, and the tail lasts from the last key to the verdict.
func BenchmarkVerifiedRound(b *testing.B) {
	const distinctCount, bidCount = 500, 14_000
	f := newRoundFixture(b, runtime.GOMAXPROCS(0), distinctCount)
	encapsulations, values := bytes.Repeat(f.encapsulations, bidCount/distinctCount), bytes.Repeat(f.values, bidCount/distinctCount)
	var before, after, tail time.Duration
	for b.Loop() {
		start, v := readCPUTime(b), f.pool.NewVerifier(f.target)
		v.AddEncapsulations(b.Context(), livePriority, encapsulations)
		require.NoError(b, f.pool.StartJob(b.Context(), Priority{}, 1, func(int) {}).Wait())
		trigger := readCPUTime(b)
		v.StartPairings(b.Context(), livePriority, f.opener)
		require.NoError(b, f.pool.RunRanges(b.Context(), livePriority.WithSequence(1), bidCount, VerifyBatchSize, func(first, end int) {
			keys, err := v.DeriveKeys(first, values[first*ValueSize:end*ValueSize], 0)
			for offset := 0; err == nil && offset < len(keys); offset++ {
				_, err = f.bids[(first+offset)%distinctCount].Decrypt(keys[offset])
			}
			assert.NoError(b, err)
		}))
		lastKey := time.Now()
		corrections, err := v.Verify(b.Context(), livePriority)
		before, after, tail = before+trigger-start, after+readCPUTime(b)-trigger, tail+time.Since(lastKey)
		require.NoError(b, err)
		require.Empty(b, corrections)
	}
	perBid := 1 / float64(b.N*bidCount)
	b.ReportMetric(float64(before.Microseconds())*perBid, "µs/bid-before-trigger")
	b.ReportMetric(float64(after.Microseconds())*perBid, "µs/bid-after-trigger")
	b.ReportMetric(float64(tail.Microseconds())/float64(b.N), "µs/tail")
}

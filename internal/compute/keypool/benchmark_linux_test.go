package keypool

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tuvalo-exchange/tuvalo/bid"
)

func readCPUTime(b *testing.B) time.Duration {
	var used unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used))
	return time.Duration(used.Nano())
}

// BenchmarkVerifiedRound times the client's part of a round on all cores. The first two metrics are
// CPU time, the third lasts from the round key to the verdict, and the tail from the last key to the verdict.
func BenchmarkVerifiedRound(b *testing.B) {
	f := newRoundFixture(b, runtime.GOMAXPROCS(0), distinctCount)
	for _, bidCount := range []int{500, 1000, 5000, 14_000, 50_000, 500_000} {
		b.Run(fmt.Sprint(bidCount), func(b *testing.B) { benchmarkVerifiedRound(b, f, bidCount) })
	}
}

const distinctCount = 500

func benchmarkVerifiedRound(b *testing.B, f *roundFixture, bidCount int) {
	encapsulations, values := bytes.Repeat(f.encapsulations, bidCount/distinctCount), bytes.Repeat(f.values, bidCount/distinctCount)
	var coordinates []byte
	for _, point := range decodeEncapsulations(f.encapsulations, nil) {
		coordinates = append(coordinates, point.Y.Marshal()...)
	}
	coordinates = bytes.Repeat(coordinates, bidCount/distinctCount)
	var before, after, elapsed, tail time.Duration
	for b.Loop() {
		start, v := readCPUTime(b), f.pool.NewVerifier(f.target)
		v.AddEncapsulations(b.Context(), livePriority, encapsulations, coordinates)
		require.NoError(b, f.pool.StartJob(b.Context(), Priority{}, 1, func(int) {}).Wait())
		trigger, triggerTime := readCPUTime(b), time.Now()
		v.StartPairings(b.Context(), livePriority, f.opener)
		require.NoError(b, f.pool.RunRanges(b.Context(), livePriority.WithSequence(1), bidCount, VerifyBatchSize, func(first, end int) {
			var decrypter bid.Decrypter
			buffer := make([]byte, 0, bid.MinSealedSize)
			tryKey := func(position int, key bid.Key) bool {
				_, err := decrypter.Decrypt(append(buffer, f.bids[position%distinctCount].Bytes()...), key)
				return err == nil || assert.NoError(b, err)
			}
			assert.NoError(b, v.DeriveKeys(first, values[first*ValueSize:end*ValueSize], 0, tryKey))
		}))
		lastKey := time.Now()
		corrections, err := v.Verify(b.Context(), livePriority)
		before, after, tail = before+trigger-start, after+readCPUTime(b)-trigger, tail+time.Since(lastKey)
		elapsed += time.Since(triggerTime)
		require.NoError(b, err)
		require.Empty(b, corrections)
	}
	perBid := 1 / float64(b.N*bidCount)
	b.ReportMetric(float64(before.Microseconds())*perBid, "µs/bid-before-trigger")
	b.ReportMetric(float64(after.Microseconds())*perBid, "µs/bid-after-trigger")
	b.ReportMetric(float64(elapsed.Microseconds())/float64(b.N), "µs/verdict")
	b.ReportMetric(float64(tail.Microseconds())/float64(b.N), "µs/tail")
}

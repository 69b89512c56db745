package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
)

// offerBids offers 200 bids in each of secondCount seconds, and returns how many the limiter allows.
func offerBids(l *limiter, secondCount int, maxBytesPerBid float64, getBid func(second int) *bid.Sealed) (storedCount int) {
	start := time.Now()
	for second := range secondCount {
		now, sealed := start.Add(time.Duration(second)*time.Second), getBid(second)
		for range 200 {
			reserved, _, _ := l.reserveBudgets(newOutcomes(sealed, 1), maxBytesPerBid, now)
			l.settleBudgets(reserved, reserved, 0, now)
			storedCount += len(reserved)
		}
	}
	return storedCount
}

func TestTradersBytesAreLimitedAfterOneFullBurst(t *testing.T) {
	withPayload := func(size int) func(int) *bid.Sealed {
		return func(second int) *bid.Sealed { return newUnsignedBid(t, 1, byte(second+1), size) }
	}
	require.Equal(t, 200*101, offerBids(newLimiter(), 101, 0, withPayload(512)))
	require.Equal(t, 200+100*200*1024/bid.MaxSealedSize, offerBids(newLimiter(), 101, 0, withPayload(bid.MaxPayloadSize)))
	require.Equal(t, 200+100*200*10/bid.MaxSealedSize, offerBids(newLimiter(), 101, 10, withPayload(bid.MaxPayloadSize)))
}

func TestOneTraderCannotFillARoundAheadOfTime(t *testing.T) {
	l := newLimiter()
	offerToRound := func(trader, round byte, secondCount int) int {
		return offerBids(l, secondCount, 0, func(int) *bid.Sealed { return newUnsignedBid(t, trader, round, 256) })
	}
	// The share lasts for 60 s. Then the reserve gives its burst, and one bid in each further second.
	require.Equal(t, 12_000+16+39, offerToRound(1, 9, 100))
	require.Equal(t, 200, offerToRound(2, 9, 1))
}

func TestTraderCanCancelAfterUsingUpItsShare(t *testing.T) {
	l, small, large := newLimiter(), newUnsignedBid(t, 1, 9, 256), newUnsignedBid(t, 1, 9, 512)
	require.Equal(t, 12_000, offerBids(l, 60, 0, func(int) *bid.Sealed { return small }))
	now := time.Now().Add(time.Hour)
	offerAtOnce := func(sealed *bid.Sealed, count int) (storedCount int) {
		outcomes := newOutcomes(sealed, count)
		for index, outcome := range outcomes {
			outcome.Hash[0] = byte(index) // Copies of one bid would share a reservation.
		}
		reserved, limited, _ := l.reserveBudgets(outcomes, 0, now)
		require.Empty(t, limited, "a used-up share is no rate limit")
		l.settleBudgets(reserved, reserved, 0, now)
		return len(reserved)
	}
	require.Zero(t, offerAtOnce(small, 1), "the first bid beyond the share")
	require.Zero(t, offerAtOnce(large, 1))
	require.Equal(t, 1, offerAtOnce(small, 1), "a cancellation")
	require.Equal(t, 15, offerAtOnce(small, 100), "a flood")
	for range 12_000 - 16 {
		now = now.Add(time.Second)
		require.Equal(t, 1, offerAtOnce(small, 2), "a cancellation after a flood")
	}
	now = now.Add(time.Hour)
	require.Zero(t, offerAtOnce(small, 1), "the reserve has an end")
}

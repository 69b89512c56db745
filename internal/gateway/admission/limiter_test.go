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
			reserved, _ := l.reserveBudgets(newOutcomes(sealed, 1), maxBytesPerBid, now)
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
	require.Equal(t, 12_000, offerToRound(1, 9, 100))
	require.Equal(t, 200, offerToRound(2, 9, 1))
}

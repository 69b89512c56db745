package opening

import (
	"errors"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

func countForcedCollections() uint32 {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return statistics.NumForcedGC
}

func TestTheCloseOfALargeRoundBringsAnImminentCollectionForward(t *testing.T) {
	f := newFixture(t)
	f.submitBids(1, minCollectionBidCount)
	defer f.service.releaseRound(f.service.acquireRound(testRound))
	defer debug.SetGCPercent(debug.SetGCPercent(1)) // The next collection is then always imminent.
	initialCount := countForcedCollections()
	f.CloseRounds(testRound, 0)
	wait.Until(t, func() error {
		if countForcedCollections() == initialCount {
			return errors.New("no garbage collection was forced")
		}
		return nil
	})
}

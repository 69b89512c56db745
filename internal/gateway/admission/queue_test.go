package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// newUnsignedBid returns a bid that has only a valid layout.
func newUnsignedBid(t *testing.T, trader, round byte, payloadSize int) *bid.Sealed {
	data := make([]byte, bid.MaxSealedSize-bid.MaxPayloadSize+payloadSize)
	data[0], data[8], data[17] = 1, round, trader
	sealed, err := bid.Parse(data)
	require.NoError(t, err)
	return sealed
}

// newOutcomes returns the outcomes of one request with count copies of sealed.
func newOutcomes(sealed *bid.Sealed, count int) (outcomes []*Outcome) {
	call := &request{done: make(chan struct{}), undecidedCount: count}
	for range count {
		outcomes = append(outcomes, &Outcome{Submission: bidlog.Submission{Sealed: sealed}, request: call, bidsPerSecond: 200})
	}
	return outcomes
}

// simulateQueue adds getArrivals(tick)[trader] bids every 10 ms and then takes one batch, for tickCount ticks.
func simulateQueue(t *testing.T, tickCount int, getArrivals func(tick int) []int) (taken, refused map[byte]int, finalDelay time.Duration) {
	queue, now, waiting := newFairQueue(), time.Now(), map[*request]time.Time{}
	taken, refused = map[byte]int{}, map[byte]int{}
	var all []*Outcome
	for tick := range tickCount {
		now = now.Add(10 * time.Millisecond)
		for trader, count := range getArrivals(tick) {
			outcomes := newOutcomes(newUnsignedBid(t, byte(trader), 1, 256), count)
			all, waiting[outcomes[0].request] = append(all, outcomes...), now
			queue.addGroups(map[flowKey][]*Outcome{{trader: network.Identity{byte(trader)}}: outcomes}, now)
		}
		batch := queue.takeBatch(now, fullBatchWeight)
		for _, outcome := range batch {
			taken[outcome.Sealed.Trader[0]]++
			outcome.decide(stored, "")
		}
	}
	for _, outcome := range all {
		switch outcome.Verdict {
		case bidlog.VerdictOverloaded:
			refused[outcome.Sealed.Trader[0]]++
		case 0:
			finalDelay = max(finalDelay, now.Sub(waiting[outcome.request]))
		}
	}
	return taken, refused, finalDelay
}

func TestOverloadIsShedFromTheHeaviestTradersAlone(t *testing.T) {
	const tickCount = 300
	taken, refused, delay := simulateQueue(t, tickCount, func(int) []int { return []int{1, 10, 64, 64, 64, 128, 128, 128, 128} })
	require.Zero(t, refused[0]+refused[1])
	require.InDelta(t, 11*tickCount, taken[0]+taken[1], 33)
	require.InEpsilon(t, taken[2], taken[8], 0.05, "sending twice as much gains nothing")
	require.Positive(t, refused[2])
	require.Less(t, delay, maxOverloadDelay+50*time.Millisecond)
}

func TestBurstIsNotShed(t *testing.T) {
	// The bids of 60 batches arrive within 15 ticks.
	taken, refused, _ := simulateQueue(t, 200, func(tick int) []int {
		if tick%100 >= 15 {
			return nil
		}
		return []int{fullBatchBids, fullBatchBids, fullBatchBids, fullBatchBids}
	})
	require.Empty(t, refused)
	require.Equal(t, 30*fullBatchBids, taken[0])
}

func TestFullQueueRefusesOnlyTheFlowThatFillsIt(t *testing.T) {
	queue, large := newFairQueue(), newUnsignedBid(t, 0, 1, bid.MaxPayloadSize)
	isRefused := func(key flowKey) bool {
		outcomes := newOutcomes(large, 100)
		queue.addGroups(map[flowKey][]*Outcome{key: outcomes}, time.Now())
		return outcomes[0].Verdict == bidlog.VerdictOverloaded
	}
	for !isRefused(flowKey{}) {
		require.Less(t, queue.weight, sharedQueueWeight+100*bid.MaxSealedSize)
	}
	require.False(t, isRefused(flowKey{trader: network.Identity{1}}))
}

func TestOnlyAnOverloadShedsLateBidsUnchecked(t *testing.T) {
	for _, step := range []struct {
		lacksHeadroom bool
		queueTime     time.Duration
		isShed        bool
	}{{false, -time.Hour, false}, {true, -time.Hour, true}, {false, time.Hour, true}} {
		late, timely := newOutcomes(newUnsignedBid(t, 0, 1, 256), 1)[0], newOutcomes(newUnsignedBid(t, 0, 2, 256), 1)[0]
		late.request.arrivedAt, timely.request.arrivedAt = time.Now().Add(-step.queueTime), time.Now().Add(-step.queueTime)
		remaining := shedLateBids([]*Outcome{late, timely}, 1, step.lacksHeadroom)
		require.Contains(t, remaining, timely)
		require.Equal(t, step.isShed, len(remaining) == 1, "%+v", step)
		require.Equal(t, step.isShed, late.Verdict == bidlog.VerdictOverloaded, "%+v", step)
	}
}

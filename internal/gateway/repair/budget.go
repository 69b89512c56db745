package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The backfill fills a link of unknown speed, so its budget is bytes in flight, not a rate. Those
// bytes queue ahead of a round's key, so it also pauses for each trigger. See journal/backfill.md.

const (
	// Each worker has at most one chunk in flight.
	workerCount = 8
	// All workers' chunks from a near source take about pauseBeforeTrigger at 1 Gbit/s.
	minChunkSize = 512 << 10
	// A chunk from a far source is larger by what a worker's share of 1 Gbit/s carries in a round trip.
	workerBytesPerSecond = 16 << 20

	// The pause, as fractions of the period. Within a site, most rounds have opened by its end.
	pauseBeforeTrigger = 0.04
	pauseAfterTrigger  = 0.08

	// A source that has failed is the last choice for this long.
	failurePenalty = time.Second
)

// computePause returns how long a chunk that is due at now has to wait.
func computePause(genesis *network.Genesis, now time.Time) time.Duration {
	period := float64(genesis.GetPeriod())
	round := genesis.GetDueRound(now.Add(time.Duration(pauseBeforeTrigger * period)))
	if round == 0 {
		return 0
	}
	return max(0, genesis.GetTriggerTime(round).Add(time.Duration(pauseAfterTrigger*period)).Sub(now))
}

// pauseForTriggers uses the wall clock, whose error can cost only latency.
func (s *Repairer) pauseForTriggers(fetch segment.Fetch) segment.Fetch {
	return func(ctx context.Context, offset uint64, maxBytes int) ([]byte, error) {
		if !wakeup.Sleep(ctx, computePause(s.config.Genesis, time.Now())) {
			return nil, ctx.Err()
		}
		return fetch(ctx, offset, maxBytes)
	}
}

// sourceTable gives each call to the least busy member, so a fast one serves more than a slow one.
type sourceTable struct {
	mutex   sync.Mutex
	sources map[network.Identity]sourceState
}

type sourceState struct {
	callCount int
	failedAt  time.Time
	// roundTrip is the duration of the fastest successful call, or 0.
	roundTrip time.Duration
}

func (t *sourceTable) acquire(candidates []network.Identity) (chosen network.Identity, chunkSize uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	getPenalty := func(source sourceState) time.Duration {
		return failurePenalty - min(now.Sub(source.failedAt), failurePenalty)
	}
	chosen = slices.MinFunc(candidates, func(left, right network.Identity) int {
		a, b := t.sources[left], t.sources[right]
		return cmp.Or(cmp.Compare(getPenalty(a), getPenalty(b)), cmp.Compare(a.callCount, b.callCount))
	})
	if t.sources == nil {
		t.sources = map[network.Identity]sourceState{}
	}
	source := t.sources[chosen]
	source.callCount++
	t.sources[chosen] = source
	return chosen, source.getChunkSize()
}

func (s sourceState) getChunkSize() uint32 {
	return minChunkSize + uint32(s.roundTrip.Seconds()*workerBytesPerSecond)
}

// getBatchSize returns the chunk size of the nearest source, because a batch is planned before its source is chosen.
func (t *sourceTable) getBatchSize() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var nearest sourceState
	for _, source := range t.sources {
		if source.roundTrip > 0 && (nearest.roundTrip == 0 || source.roundTrip < nearest.roundTrip) {
			nearest = source
		}
	}
	return uint64(min(nearest.getChunkSize(), segment.MaxChunkSize))
}

func (t *sourceTable) release(identity network.Identity, hasSucceeded bool, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	source := t.sources[identity]
	if source.callCount--; hasSucceeded {
		source.roundTrip = min(cmp.Or(source.roundTrip, duration), duration)
	} else {
		source.failedAt = time.Now()
	}
	t.sources[identity] = source
}

package releasedriver

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/roundlog"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A query lasts until its timeout if the clocks disagree.
func TestSlowClockQueryDoesNotDelayTheTimeOfTheNextRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var servedRound atomic.Uint64
		clock := &timestamper{
			store: &store{needsTimestamp: make(chan struct{}, 1)}, log: slog.New(slog.DiscardHandler), period: time.Second,
			getServed: func() roundset.Set { return roundset.New(1, network.Round(servedRound.Load())) },
			queryClocks: func(ctx context.Context) (time.Time, bool) {
				bound := time.Now()
				if servedRound.Load() == 1 {
					wakeup.Sleep(ctx, trigger.ClockQueryTimeout)
				}
				return bound, true
			},
		}
		servedRound.Store(1)
		go func() { _ = clock.run(t.Context()) }() // It returns no error.

		time.Sleep(time.Second)
		servedRound.Store(2)
		releasedAtMillis := uint64(time.Now().UnixMilli())
		wakeup.Signal(clock.store.needsTimestamp)
		time.Sleep(trigger.ClockQueryTimeout)
		require.Equal(t, releasedAtMillis, clock.store.findTimestamp(2))
	})
}

// The gateways may be down, and fetch the attestation many queries later.
func TestReleaseThatWasSavedWithoutATimeKeepsThatOfTheNextQuery(t *testing.T) {
	r := newIdleReleaser(t, networktest.New(t, networktest.Options{}), make(logLines, 16))
	r.writer.unattested = roundset.New(1, 1)
	for sequence := range uint64(3) {
		r.store.setTimestamp(timestamp{rounds: roundset.New(1, 1+network.Round(sequence)), heldAtMillis: 1000 + sequence, sequence: sequence})
		r.writer.queueLateAttestations()
	}
	require.Equal(t, uint64(1000), r.store.findTimestamp(1))
}

func TestLateVerifiedReleaseGetsTheTimeOfTheFirstQueryAfterItsArrival(t *testing.T) {
	s, start := &store{unsaved: map[network.Round]roundlog.Record{1: {}, 2: {}, 3: {}, 4: {HeldAtMillis: 7}}}, time.Now()
	// The queries end out of order.
	for _, second := range []uint64{1, 3, 2} {
		s.addClockReading(clockReading{start.Add(time.Duration(second) * time.Second), 1000 * second})
	}
	s.dateArrivals([]release.Arrival{
		{Rounds: roundset.Range{First: 1, Last: 1}, Time: start},
		{Rounds: roundset.Range{First: 2, Last: 2}, Time: start.Add(time.Second + 1)},
		{Rounds: roundset.Range{First: 3, Last: 5}, Time: start.Add(3*time.Second + 1)},
	})
	require.Equal(t, map[network.Round]roundlog.Record{1: {HeldAtMillis: 1000}, 2: {HeldAtMillis: 2000}, 3: {}, 4: {HeldAtMillis: 7}}, s.unsaved)
}

package releasedriver

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A query lasts until its timeout if the clocks disagree, or if the roster changes meanwhile.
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

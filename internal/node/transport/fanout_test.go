package transport_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestFanOutYieldsInArrivalOrderAndCancelsTheRest(t *testing.T) {
	// A peer answers after as many seconds as its first byte says.
	peers := []network.Identity{{100}, {2}, {1}}
	call := func(ctx context.Context, peer network.Identity) (byte, error) {
		wakeup.Sleep(ctx, time.Duration(peer[0])*time.Second)
		return peer[0], ctx.Err()
	}
	for _, test := range []struct {
		hedgeDelay, expectedDuration time.Duration
		expectedValues               []byte
	}{{0, 2 * time.Second, []byte{1, 2}}, {5 * time.Second, 8 * time.Second, []byte{2, 1}}} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			var values []byte
			for result := range transport.CallHedged(t.Context(), peers, test.hedgeDelay, call) {
				require.NoError(t, result.Err)
				if values = append(values, result.Value); len(values) == 2 {
					break
				}
			}
			require.Equal(t, test.expectedValues, values)
			require.Equal(t, test.expectedDuration, time.Since(start))
		})
	}
}

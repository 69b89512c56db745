package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

func TestRoundTripFollowsALongerRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const oldRoundTrip, newRoundTrip = 2 * nearMargin, 6 * nearMargin
		gateway := &endpoint{}
		gateway.addRoundTrip(oldRoundTrip)
		for range time.Hour / distanceInterval {
			wakeup.Sleep(t.Context(), distanceInterval)
			gateway.addRoundTrip(newRoundTrip)
		}
		knownbug.ExpectFailure(t, "a client keeps a gateway's lowest round trip until it is closed", func(t require.TestingT) {
			require.Equal(t, newRoundTrip, gateway.getRoundTrip())
		})
	})
}

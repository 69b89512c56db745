package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUploadWindowFollowsTheSpeedOfTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newUploadWindow()
		for _, bytesPerSecond := range []float64{100e6, 250e3, 10e6} {
			var latency time.Duration
			for range 8 {
				size := window.waitForSpace(t.Context())
				removeBatch := window.addBatch(size)
				latency = time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
				time.Sleep(latency) // In virtual time.
				removeBatch(true)
			}
			require.InEpsilon(t, targetUploadLatency, latency, 0.01)
		}
	})
}

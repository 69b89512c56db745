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
				entry := window.addBatch(size)
				latency = time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
				time.Sleep(latency) // In virtual time.
				entry.removeBatch(true)
			}
			require.InEpsilon(t, targetUploadLatency, latency, 0.01)
		}
	})
}

func TestFullWindowDelaysAHedgeOnlyIfTheLinkMayBeFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, allowHedge := newUploadWindow(), func() bool { return true }
		entry := window.addBatch(minUploadWindow)
		time.Sleep(2 * time.Second) // In virtual time.
		require.False(t, entry.tryAddHedge(minUploadWindow, allowHedge))
		time.Sleep(3 * time.Second)
		require.True(t, entry.tryAddHedge(minUploadWindow, allowHedge))
		entry.removeBatch(true)

		entry = window.addBatch(window.waitForSpace(t.Context()))
		time.Sleep(35 * time.Millisecond)
		entry.removeBatch(true)
		size := window.waitForSpace(t.Context())
		require.True(t, window.addBatch(size).tryAddHedge(size, allowHedge))
	})
}

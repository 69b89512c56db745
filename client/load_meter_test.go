package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadFollowsTheBusyThreadsAndDecays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter loadMeter
		require.Zero(t, meter.getThreadCount())
		for range 2000 {
			time.Sleep(time.Millisecond)
			meter.addWork(3 * time.Millisecond)
		}
		require.InDelta(t, 3, meter.getThreadCount(), 0.1)
		time.Sleep(time.Second)
		require.Less(t, meter.getThreadCount(), 0.1)
	})
}

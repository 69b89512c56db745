package client

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopiesOfAnInterruptedRequestWaitForTheFirst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		pacer := newCopyPacer()
		requireDelay := func(expected, timeUntilDue time.Duration) (finishCopy func(error)) {
			start := time.Now()
			finishCopy = pacer.waitForSlot(t.Context(), timeUntilDue)
			require.Equal(t, expected, time.Since(start))
			return finishCopy
		}
		finishFirstCopy := requireDelay(0, time.Hour)
		requireDelay(maxCopyDelay, time.Hour)(io.EOF)
		requireDelay(250*time.Millisecond, time.Second)
		requireDelay(0, -time.Second)
		time.AfterFunc(time.Second, func() { finishFirstCopy(io.EOF) })
		requireDelay(time.Second, time.Hour)(nil)
		requireDelay(maxCopyDelay, time.Hour) // After an answer, the end of the call cancels the waiting copies.
	})
}

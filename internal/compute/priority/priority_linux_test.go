package priority

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getNiceness(t *testing.T) int {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	require.NoError(t, err)
	return 20 - priority
}

func TestOnlyTheWorkRunsAtLowPriority(t *testing.T) {
	const maxNiceness = 19
	normal := getNiceness(t)
	for range 50 {
		var lowered, nested int
		RunLow(slog.Default(), func() {
			lowered = getNiceness(t)
			result := make(chan int)
			go func() { result <- getNiceness(t) }()
			nested = <-result
		})
		if after := getNiceness(t); lowered != min(normal+addedNiceness, maxNiceness) || nested != normal || after != normal {
			t.Fatalf("niceness is %d before, %d in the work, %d in its goroutine and %d afterwards", normal, lowered, nested, after)
		}
	}
}

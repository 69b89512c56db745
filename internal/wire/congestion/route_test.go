package congestion

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// findRedialTime replays the recorded samples through edit, and returns the time of the first that ends the connection, or 0.
func findRedialTime(t *testing.T, initialAge time.Duration, edit func(elapsed time.Duration, sample *routeSample)) time.Duration {
	recording, err := os.ReadFile("testdata/longer-route.txt")
	require.NoError(t, err)
	var monitor routeMonitor
	for line := range strings.Lines(string(recording)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var elapsed time.Duration
		var sample routeSample
		_, err := fmt.Sscan(line, &elapsed, &sample.roundTrip, &sample.minRoundTrip, &sample.isWindowFull)
		require.NoError(t, err)
		elapsed, sample.roundTrip, sample.minRoundTrip = elapsed*time.Millisecond, sample.roundTrip*time.Microsecond, sample.minRoundTrip*time.Microsecond
		if edit(elapsed, &sample); monitor.addSample(initialAge+elapsed, sample) {
			return elapsed
		}
	}
	return 0
}

func TestOnlyALongerRouteEndsAConnection(t *testing.T) {
	keep := func(time.Duration, *routeSample) {}
	require.InDelta(t, 11.3, findRedialTime(t, time.Hour, keep).Seconds(), 0.5)
	require.Zero(t, findRedialTime(t, 0, keep), "a new connection")
	for name, edit := range map[string]func(time.Duration, *routeSample){
		"a route that was always long": func(_ time.Duration, sample *routeSample) { sample.minRoundTrip = 80 * time.Millisecond },
		"delayed acknowledgements":     func(_ time.Duration, sample *routeSample) { sample.isWindowFull = false },
		"a longer route in one site":   func(_ time.Duration, sample *routeSample) { sample.roundTrip /= 10; sample.minRoundTrip /= 10 },
		"a queue that drains every second": func(elapsed time.Duration, sample *routeSample) {
			sample.roundTrip += elapsed % time.Second / 10
		},
	} {
		require.Zero(t, findRedialTime(t, time.Hour, edit), name)
	}
}

package roundlimit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScale(t *testing.T) {
	for period, expected := range map[time.Duration]int{
		24 * time.Hour: 60, time.Second: 60, 300 * time.Millisecond: 240, 100 * time.Millisecond: 600, 10 * time.Millisecond: 600,
	} {
		require.Equal(t, expected, Scale(60, period), period)
	}
}

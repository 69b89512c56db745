package duration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParse(t *testing.T) {
	for text, expectedHours := range map[string]time.Duration{"30d": 720, "1.5d": 36, "1w2d3h": 219, "-1d": -24, "0": 0} {
		value, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, expectedHours*time.Hour, value, text)
	}
	// 1M could be a month or a minute.
	for _, text := range []string{"", "30", "30 days", "1M", "1,5h", "99999w"} {
		_, err := Parse(text)
		require.ErrorContains(t, err, "the units are", text)
	}
}

func FuzzParseAgreesWithTheStandardLibrary(f *testing.F) {
	f.Add("1h30.5m")
	f.Fuzz(func(t *testing.T, text string) {
		value, err := Parse(text)
		if expected, standardErr := time.ParseDuration(text); standardErr == nil && err == nil {
			require.Equal(t, expected, value)
		}
	})
}

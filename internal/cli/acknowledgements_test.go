package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// acknowledgeText returns the cursor of a stream that has finished the rounds 10 to 12 and started round 13, after the acknowledgements in text.
func acknowledgeText(t *testing.T, text string) (next network.Round, _ error) {
	received := newAcknowledgements(10, func(saved network.Round) error {
		require.GreaterOrEqual(t, saved, next)
		next = saved
		return nil
	})
	for round := network.Round(10); round < 13; round++ {
		received.startRound(round, false)
		require.NoError(t, received.finishRound(t.Context(), round, false))
	}
	received.startRound(13, false)
	err := received.readLines(strings.NewReader(text))
	return next, err
}

func TestCursorPassesOnlyAcknowledgedAndFinishedRounds(t *testing.T) {
	for _, test := range []struct {
		text  string
		next  network.Round
		cause string
	}{
		{"", 10, "has ended"},
		{"\ufeff10\r\n\r\n 11 \r\n", 12, "has ended"},
		{"12\n10\n", 13, "has ended"},
		{"13\n", 13, "has ended"},
		{"10\n14\n", 11, "has printed 4 rounds from round 10"},
		{"1\n", 10, "has printed 4 rounds from round 10"},
		{"10\nok\n11\n", 11, `"ok" is not a round number`},
		{strings.Repeat("1", 2000), 10, "more than 1024 bytes"},
	} {
		next, err := acknowledgeText(t, test.text)
		require.ErrorContains(t, err, test.cause)
		require.Equal(t, test.next, next, "%.40q", test.text)
	}
}

func FuzzAcknowledgements(f *testing.F) {
	f.Add("10\r\n\n12\n13")
	f.Fuzz(func(t *testing.T, text string) {
		next, err := acknowledgeText(t, text)
		require.Error(t, err)
		requiredDigits := map[network.Round]string{10: "", 11: "10", 12: "11", 13: "1[23]"}
		require.Contains(t, requiredDigits, next)
		require.Regexp(t, requiredDigits[next], text)
	})
}

package proof_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/proof"
)

func FuzzReceiptTime(f *testing.F) {
	for _, seed := range []string{"", "2030-01-31T14:00:00.000001Z", "2030-01-31T14:00:00+02:00", "2030-01-31T14:00:00.0000001Z", "1970-01-01T00:00:00Z"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var parsed, reparsed proof.ReceiptTime
		// An offset can move a time beyond the four digits of a year, which has no text.
		if parsed.UnmarshalText([]byte(text)) != nil || parsed.GetTime().Year() > 9999 {
			return
		}
		require.Equal(t, text == "", parsed == 0)
		require.NoError(t, reparsed.UnmarshalText([]byte(parsed.String())))
		require.Equal(t, parsed, reparsed)
	})
}

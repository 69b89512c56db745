package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseFileName(f *testing.F) {
	for _, seed := range []string{formatFileName(0), formatFileName(123456), "1/1.tuvalo", "000001/000000000001.tuvalo", "head.json"} {
		f.Add(seed, uint64(7))
	}
	f.Fuzz(func(t *testing.T, name string, sequence uint64) {
		if parsed, isValid := parseFileName(name); isValid {
			require.Equal(t, name, formatFileName(parsed))
		}
		parsed, isValid := parseFileName(formatFileName(sequence))
		require.True(t, isValid)
		require.Equal(t, sequence, parsed)
	})
}

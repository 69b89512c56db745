package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

func TestQueryOfRecentRoundsNeedsNoOldFile(t *testing.T) {
	const roundCount = 40
	f := newFixture(t, false)
	f.writeArchive(f.store, f.listEntries(roundCount)...)
	recent := Range{First: startRound + roundCount - 2, End: startRound + roundCount}
	require.Len(t, requireValue(f.queryStore(f.store, 0, recent)), 2)
	fileCount := requireValue(f.verifyStore(f.store, VerifyOptions{})).FileCount
	for sequence := range fileCount * 6 / 10 {
		require.NoError(t, f.store.removeObject(t.Context(), formatFileName(sequence)))
	}
	_, err := f.queryStore(f.store, 0, recent)
	knownbug.ExpectFailure(t, "the search for a round bisects all files, and fails at a missing one", func(t require.TestingT) { require.NoError(t, err) })
}

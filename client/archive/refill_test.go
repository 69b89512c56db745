package archive

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// refillStore takes the gateways' entries, which start with startRound.
func (f *fixture) refillStore(store Store, entries []*entry) error {
	ctx, opened := f.t.Context(), requireValue(f.openArchive(store))
	missing := opened.findMissingFiles(ctx, requireValue(opened.listFiles(ctx)))[0]
	return opened.refillRun(ctx, missing, f.options, func(_ *Writer, addRound func(roundEntries) error) error {
		for _, next := range entries[missing.Rounds.First-startRound : missing.Rounds.End-startRound] {
			if err := addRound(roundEntries{round: next}); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestSubstitutesOfAnyRunOfFilesGiveTheSameAnswersAndAnotherHash(t *testing.T) {
	const fileCount = 9
	f := newFixture(t, true)
	var entries []*entry
	for index := range 2 * fileCount {
		entries = append(entries, f.exportEntry(startRound+network.Round(index), index/2, fileCount))
	}
	f.writeArchive(f.store, entries...)
	original := requireValue(f.verifyStore(f.store, VerifyOptions{SkipsBids: true}))
	for _, lost := range [][]uint64{{0}, {1}, {4}, {7}, {2, 3, 4}, {0, 1}} {
		store := f.store.cloneStore()
		for _, sequence := range lost {
			delete(store.objects, formatFileName(sequence))
		}
		require.NoError(t, f.refillStore(store, entries), lost)
		report := requireValue(f.verifyStore(store, VerifyOptions{}))
		require.Equal(t, lost[len(lost)-1:], report.Substitutes)
		require.NotEqual(t, original.LastFileHash, report.LastFileHash)
		for _, trader := range []int{int(lost[0]), fileCount} {
			require.Equal(t, requireValue(f.queryStore(f.store, trader, Range{})), requireValue(f.queryStore(store, trader, Range{})))
		}
	}
}

func TestNoSubstituteContradictsALaterFile(t *testing.T) {
	f := newFixture(t, false)
	entries := f.listEntries(6)
	f.writeArchive(f.store, entries...)
	delete(f.store.objects, formatFileName(0))
	changed := slices.Clone(entries)
	changed[0] = f.exportEntry(startRound, 7)
	require.ErrorContains(t, f.refillStore(f.store, changed), "other traders")
	f.isMarking = true
	changed[0] = f.exportEntry(startRound, 1, 0, 1)
	require.ErrorContains(t, f.refillStore(f.store, changed), "other marks")
	require.NotContains(t, f.store.objects, formatFileName(0))
}

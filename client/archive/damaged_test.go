package archive

import (
	"context"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// damageFile flips a bit of the manifest, and returns the new bytes.
func (s *memoryStore) damageFile(sequence uint64) []byte {
	damaged := slices.Clone(s.objects[formatFileName(sequence)])
	damaged[60] ^= 1
	s.objects[formatFileName(sequence)] = damaged
	return damaged
}

func (s *memoryStore) listDamagedCopies() (copies [][]byte) {
	for _, name := range slices.Sorted(maps.Keys(s.objects)) {
		if strings.Contains(name, ".damaged-") {
			copies = append(copies, s.objects[name])
		}
	}
	return copies
}

// The head is one file behind after a crash between the two writes, and one of an earlier version has no continuation.
func TestWriterReplacesADamagedLastFileThatItsHeadDoesNotDescribe(t *testing.T) {
	for _, isHeadBehind := range []bool{true, false} {
		for earlierCount := range 2 {
			f := newFixture(t, true)
			entries := f.listEntries(3)
			f.writeUnequalFiles(f.store, entries, slices.Repeat([]int{1}, earlierCount)...)
			headLine := f.store.objects[headName]
			if f.writeUnequalFiles(f.store, entries, 1); !isHeadBehind {
				var stated head
				requireValue(parseLine(headDomain, f.store.objects[headName], &stated))
				stated.Continuation = nil
				headLine = requireValue(signLine(headDomain, stated, f.options.GetCredential()))
			}
			f.store.objects[headName] = headLine
			damaged := f.store.damageFile(uint64(earlierCount))
			_, err := f.openArchive(f.store)
			require.ErrorIs(t, err, ErrDamaged, "a reader must not skip the file")

			opened, err := Open(t.Context(), f.store, f.Chain, Options{IgnoresDamagedLastFile: true})
			require.NoError(t, err)
			writer := requireValue(opened.NewWriter(t.Context(), f.options))
			for _, next := range entries[earlierCount:] {
				require.NoError(t, writer.addRound(t.Context(), roundEntries{round: next}))
			}
			require.NoError(t, writer.Flush(t.Context()))
			require.EqualValues(t, 9, requireValue(f.verifyStore(f.store, VerifyOptions{})).BidCount)
			require.Equal(t, [][]byte{damaged}, f.store.listDamagedCopies())
		}
	}
}

func TestWriterDoesNotStartOnADamagedFileThatLaterOnesFollowBehindAnOldHead(t *testing.T) {
	f := newFixture(t, false)
	entries := f.listEntries(3)
	f.writeUnequalFiles(f.store, entries, 1)
	earlierHead := f.store.objects[headName]
	f.writeUnequalFiles(f.store, entries, 1, 1)
	f.store.objects[headName] = earlierHead
	f.store.damageFile(1)
	_, err := Open(t.Context(), f.store, f.Chain, Options{IgnoresDamagedLastFile: true})
	require.ErrorIs(t, err, ErrDamaged)
}

func TestPausedHolderDoesNotReplaceADamagedFileOfItsStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false)
		entries := f.listEntries(2)
		holder := requireValue(Create(t.Context(), f.store, startRound, f.options))
		require.NoError(t, holder.addRound(t.Context(), roundEntries{round: entries[0]}))
		f.writeUnequalFiles(f.store, entries, 2)
		f.store.damageFile(0)
		expected := maps.Clone(f.store.objects)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, holder.Flush(ctx), ErrDamaged)
		require.Equal(t, expected, f.store.objects)
	})
}

func TestSubstitutesReplaceDamagedFilesBesideMissingOnes(t *testing.T) {
	f := newFixture(t, true)
	entries := f.listEntries(12)
	f.writeArchive(f.store, entries...)
	flipped, truncated := f.store.damageFile(1), f.store.objects[formatFileName(3)][:2000]
	delete(f.store.objects, formatFileName(2))
	f.store.objects[formatFileName(3)], f.store.objects[formatFileName(4)] = truncated, []byte{}
	require.NoError(t, f.refillStore(f.store, entries))
	report := requireValue(f.verifyStore(f.store, VerifyOptions{}))
	require.Equal(t, []uint64{1, 2, 3, 4}, report.Substitutes)
	require.EqualValues(t, 36, report.BidCount)
	require.Equal(t, [][]byte{flipped, truncated, {}}, f.store.listDamagedCopies())
}

func TestDamagedFileStaysWithoutAMatchingSubstituteOrAStoredCopy(t *testing.T) {
	f := newFixture(t, false)
	entries := f.listEntries(6)
	f.writeArchive(f.store, entries...)
	damaged, changed := f.store.damageFile(0), slices.Clone(entries)
	changed[0] = f.exportEntry(startRound, 7)
	require.ErrorContains(t, f.refillStore(f.store, changed), "other traders")
	require.ErrorContains(t, f.refillStore(copyDroppingStore{f.store}, entries), "read back")
	require.Equal(t, damaged, f.store.objects[formatFileName(0)])
}

// copyDroppingStore acknowledges the copy of a damaged file without storing it.
type copyDroppingStore struct{ Store }

func (s copyDroppingStore) Create(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, ".damaged-") {
		return nil
	}
	return s.Store.Create(ctx, name, data)
}

func TestSubstituteDoesNotReplaceAFileThatWasRestoredMeanwhile(t *testing.T) {
	f := newFixture(t, false)
	entries := f.listEntries(6)
	f.writeArchive(f.store, entries...)
	expected := maps.Clone(f.store.objects)
	f.store.damageFile(1)
	restoring := pausingStore{f.store, func() { f.store.objects[formatFileName(1)] = expected[formatFileName(1)] }}
	require.ErrorIs(t, f.refillStore(restoring, entries), fs.ErrExist)
	require.Equal(t, expected, f.store.objects)
}

// replacePausingStore calls pause before it replaces any object but the head.
type replacePausingStore struct {
	Store
	pause func()
}

func (s replacePausingStore) Replace(ctx context.Context, name string, data []byte) error {
	if name != headName {
		s.pause()
	}
	return s.Store.Replace(ctx, name, data)
}

func TestWriterThatPausesBeforeReplacingALastFileLosesNoRoundOfItsStandby(t *testing.T) {
	f := newFixture(t, false)
	entries := f.listEntries(4)
	f.writeUnequalFiles(f.store, entries, 1)
	earlierHead := f.store.objects[headName]
	f.writeUnequalFiles(f.store, entries, 1)
	f.store.objects[headName] = earlierHead
	f.store.damageFile(1)
	writeThrough := func(store Store, end int) {
		opened := requireValue(Open(t.Context(), store, f.Chain, Options{IgnoresDamagedLastFile: true}))
		writer := requireValue(opened.NewWriter(t.Context(), f.options))
		for _, next := range entries[writer.GetNextRound()-startRound : end] {
			require.NoError(t, writer.addRound(t.Context(), roundEntries{round: next}))
		}
		if err := writer.Flush(t.Context()); err != nil {
			require.ErrorIs(t, err, errOtherWriter)
		}
	}
	writeThrough(replacePausingStore{f.store, func() {
		writeThrough(f.store, 3)
		writeThrough(f.store, 4)
	}}, 2)
	require.EqualValues(t, 12, requireValue(f.verifyStore(f.store, VerifyOptions{})).BidCount)
}

// The head is behind after a crash between a file and its head, or after a restore of an older head.
func TestHeadThatIsBehindAcceptsTheSubstituteOfItsLastFile(t *testing.T) {
	f := newFixture(t, false)
	entries := f.listEntries(4)
	f.writeUnequalFiles(f.store, entries, 1, 1)
	earlierHead := f.store.objects[headName]
	f.writeUnequalFiles(f.store, entries, 1)
	f.store.damageFile(1)
	require.NoError(t, f.refillStore(f.store, entries))
	f.store.objects[headName] = earlierHead
	require.Equal(t, []uint64{1}, requireValue(f.verifyStore(f.store, VerifyOptions{})).Substitutes)

	truncated := f.store.cloneStore()
	delete(truncated.objects, formatFileName(2))
	_, err := f.openArchive(truncated)
	require.ErrorContains(t, err, "is not the one that head.json names", "a substitute shows that a later file has existed")

	f.writeUnequalFiles(f.store, entries, 1)
	require.EqualValues(t, 12, requireValue(f.verifyStore(f.store, VerifyOptions{})).BidCount)
}

// emptyingStore acknowledges the first faultCount writes of files and replacements, but stores no byte of them.
type emptyingStore struct {
	Store
	faultCount int
}

func (s *emptyingStore) filterData(name string, data []byte) []byte {
	if name == headName || s.faultCount == 0 || len(data) == 0 {
		return data
	}
	s.faultCount--
	return []byte{}
}

func (s *emptyingStore) Create(ctx context.Context, name string, data []byte) error {
	return s.Store.Create(ctx, name, s.filterData(name, data))
}

func (s *emptyingStore) Replace(ctx context.Context, name string, data []byte) error {
	return s.Store.Replace(ctx, name, s.filterData(name, data))
}

func TestWriterContinuesPastDamagedReplacements(t *testing.T) {
	for faultCount := range 10 {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, false)
			writer := requireValue(Create(t.Context(), &emptyingStore{f.store, faultCount}, startRound, f.options))
			require.NoError(t, writer.addRound(t.Context(), roundEntries{round: f.listEntries(1)[0]}))
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			require.NoError(t, writer.Flush(ctx), "with %d faults", faultCount)
			require.EqualValues(t, 3, requireValue(f.verifyStore(f.store, VerifyOptions{})).BidCount)
		})
	}
}

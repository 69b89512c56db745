package archive

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// droppingStore acknowledges dropCount writes of files without storing them, as a proxy with a maintenance page does.
type droppingStore struct {
	*memoryStore
	dropCount int
}

func (s *droppingStore) Create(ctx context.Context, name string, data []byte) error {
	if name != headName && s.dropCount > 0 {
		s.dropCount--
		return nil
	}
	return s.memoryStore.Create(ctx, name, data)
}

func TestWriterRepeatsAWriteThatTheStoreHasOnlyAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false)
		f.options.OnStored = func(file File) { require.Contains(t, f.store.objects, file.GetName()) }
		f.writeArchive(&droppingStore{f.store, 3}, f.listEntries(4)...)
		require.EqualValues(t, 12, requireValue(f.verifyStore(f.store, VerifyOptions{})).BidCount)
	})
}

func TestWriterStoresNoFileBehindAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false)
		entries := f.listEntries(3)
		writer := requireValue(Create(t.Context(), f.store, startRound, f.options))
		replica := maps.Clone(f.store.objects)
		for _, next := range entries {
			require.NoError(t, writer.addRound(t.Context(), roundEntries{round: next}))
		}
		f.store.objects = map[string][]byte{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.ErrorIs(t, writer.Flush(ctx), context.DeadlineExceeded, "an empty store is an outage")
		require.Empty(t, f.store.objects)

		f.store.objects = maps.Clone(replica)
		require.ErrorIs(t, writer.Flush(t.Context()), ErrSetBack)
		require.Equal(t, replica, f.store.objects)
		reopened := requireValue(Open(t.Context(), f.store, f.Chain, Options{IgnoresHead: true}))
		require.Equal(t, startRound, requireValue(reopened.NewWriter(t.Context(), f.options)).GetNextRound())
	})
}

func TestDirectoryStoreCreatesItsRootOnlyForANewArchive(t *testing.T) {
	root := filepath.Join(t.TempDir(), "archive")
	store := directoryStore(root)
	require.Error(t, store.Create(t.Context(), formatFileName(0), []byte("first")))
	require.Error(t, store.Replace(t.Context(), headName, []byte("head")))
	require.NoDirExists(t, root)
	require.NoError(t, store.Create(t.Context(), headName, []byte("head")))
	require.NoError(t, store.Create(t.Context(), formatFileName(0), []byte("first")))
	require.ErrorIs(t, store.Create(t.Context(), formatFileName(0), []byte("second")), fs.ErrExist)
}

// rotateRootKey makes the new root key the writer's credential.
func (f *fixture) rotateRootKey() {
	nextRoot := f.DeriveKey("next root")
	f.EditRoster(func(next *network.Roster) { next.Exchange = network.GetIdentity(nextRoot) })
	f.options.GetCredential = func() client.Credential { return client.Credential{Key: nextRoot} }
}

func TestWriterWithAnOutdatedChainKeepsTheRostersOfTheHead(t *testing.T) {
	f := newFixture(t, true)
	f.rotateRootKey()
	f.writeArchive(f.store, f.listEntries(2)...)
	f.options.GetChain = func() *network.Chain { return network.NewChain(f.Genesis) }
	requireValue(requireValue(f.openArchive(f.store)).NewWriter(t.Context(), f.options))
	_, err := Open(t.Context(), f.store, network.NewChain(f.Genesis), Options{})
	require.NoError(t, err)

	empty := newFixture(t, false).store
	_, err = Create(t.Context(), empty, startRound, f.options)
	require.ErrorContains(t, err, "root key")
	require.Empty(t, empty.objects)
}

func TestArchiveOpensAfterACrashBeforeTheFirstHeadOfANewRootKey(t *testing.T) {
	f := newFixture(t, true)
	options := f.options
	options.GetCredential = func() client.Credential { return f.options.GetCredential() }
	writer := requireValue(Create(t.Context(), f.store, startRound, options))
	f.rotateRootKey()
	var states []*memoryStore
	f.store.afterWrite = func() error {
		states = append(states, f.store.cloneStore())
		return nil
	}
	require.NoError(t, writer.addRound(t.Context(), roundEntries{round: f.exportEntry(startRound)}))
	require.NoError(t, writer.Flush(t.Context()))
	for _, state := range states {
		_, err := Open(t.Context(), state, network.NewChain(f.Genesis), Options{})
		require.NoError(t, err)
	}
}

func TestArchiveWhoseHeadLacksTheRostersOpens(t *testing.T) {
	f := newFixture(t, true)
	f.rotateRootKey()
	f.writeArchive(f.store, f.listEntries(2)...)
	var stated head
	requireValue(parseLine(headDomain, f.store.objects[headName], &stated))
	stated.RosterChanges = nil
	f.store.objects[headName] = requireValue(signLine(headDomain, stated, f.options.GetCredential()))
	report, err := f.verifyStore(f.store, VerifyOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 6, report.BidCount)
}

func TestWriterRemovesItsFileFromAStoreThatWasSetBackDuringTheWrite(t *testing.T) {
	f := newFixture(t, false)
	entries := f.listEntries(3)
	writer := requireValue(Create(t.Context(), f.store, startRound, f.options))
	replica := maps.Clone(f.store.objects)
	for _, next := range entries {
		require.NoError(t, writer.addRound(t.Context(), roundEntries{round: next}))
	}
	f.store.beforeWrite = func() error {
		f.store.objects = maps.Clone(replica)
		return nil
	}
	require.ErrorIs(t, writer.Flush(t.Context()), ErrSetBack)
	require.ElementsMatch(t, []string{headName}, slices.Collect(maps.Keys(f.store.objects)))
}

func TestWriterContinuesPastAnUnreadableFileAndQueriesStillVisitIt(t *testing.T) {
	f := newFixture(t, false)
	f.options.FileDuration, f.options.fanOut = time.Nanosecond, 4
	writer := requireValue(Create(t.Context(), f.store, startRound, f.options))
	require.NoError(t, writer.addRound(t.Context(), roundEntries{round: f.exportEntry(startRound, 0)}))
	name := formatFileName(0)
	removed := f.store.objects[name]
	for round := startRound + 1; round < startRound+16; round++ {
		require.NoError(t, writer.addRound(t.Context(), roundEntries{round: f.exportEntry(round)}))
		delete(f.store.objects, name)
	}
	_, err := f.queryStore(f.store, 0, Range{})
	require.ErrorIs(t, err, fs.ErrNotExist)

	f.store.objects[name] = removed
	require.Len(t, requireValue(f.queryStore(f.store, 0, Range{})), 1)
	require.EqualValues(t, 16, requireValue(f.verifyStore(f.store, VerifyOptions{})).FileCount)
}

func TestPartialSummaryIsUnreadableForEarlierVersions(t *testing.T) {
	f := newFixture(t, false)
	f.options.FileDuration = time.Nanosecond
	writer := requireValue(Create(t.Context(), f.store, startRound, f.options))
	for index, next := range f.listEntries(8) {
		if index == 3 {
			delete(f.store.objects, formatFileName(1))
		}
		require.NoError(t, writer.addRound(t.Context(), roundEntries{round: next}))
	}
	opened := requireValue(f.openArchive(f.store))
	for sequence, partialLevel := range map[uint64]int{3: 2, 7: 3} {
		file := requireValue(opened.openFile(t.Context(), sequence))
		for level, ref := range file.Summaries {
			// This is the lookup of those versions, which ignore unknownTag.
			_, err := findValue[uint64](file.getSummaries(), ref, computeTag(file.ArchiveID, network.Identity{}))
			require.Equal(t, level == partialLevel, err != nil, "level %d of file %d: %v", level, sequence, err)
		}
	}
}

func TestWriterContinuesPastADamagedLastFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, warningCount := newFixture(t, false), 0
		f.options.FileDuration, f.options.fanOut, f.options.OnUnreadable = time.Nanosecond, 4, func(error) { warningCount++ }
		entries, name := f.listEntries(2), formatFileName(0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		writer := requireValue(Create(ctx, f.store, startRound, f.options))
		require.NoError(t, writer.addRound(ctx, roundEntries{round: entries[0]}))
		original := slices.Clone(f.store.objects[name])
		f.store.objects[name][60] ^= 1
		_, damageErr := f.openArchive(f.store)
		require.NoError(t, writer.addRound(ctx, roundEntries{round: entries[1]}))
		require.Equal(t, 1, warningCount)
		require.ErrorIs(t, damageErr, ErrDamaged)
		requireValue(requireValue(f.openArchive(f.store)).NewWriter(ctx, f.options))
		f.store.objects[name] = original
		require.EqualValues(t, 6, requireValue(f.verifyStore(f.store, VerifyOptions{})).BidCount)
	})
}

// pausingStore runs onPause before the write of a file.
type pausingStore struct {
	Store
	onPause func()
}

func (s pausingStore) Create(ctx context.Context, name string, data []byte) error {
	if name != headName {
		s.onPause()
	}
	return s.Store.Create(ctx, name, data)
}

// A directory's lock is local to one mount. The test holds it throughout, so it cannot be what excludes the holder.
func TestPausedHolderKeepsTheFileOfItsStandbyWithoutADirectoryLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, root := newFixture(t, false), t.TempDir()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		store, path := directoryStore(root), filepath.Join(root, formatFileName(0))
		require.NoError(t, os.Mkdir(filepath.Dir(path), directoryPermissions))
		lock := flock.New(filepath.Dir(path), flock.SetFlag(os.O_RDONLY))
		require.NoError(t, lock.Lock())
		defer lock.Close()
		writeFile := func(writer *Writer, traders ...int) error {
			require.NoError(t, writer.addRound(ctx, roundEntries{round: f.exportEntry(startRound, traders...)}))
			return writer.Flush(ctx)
		}
		holder := requireValue(Create(ctx, pausingStore{store, func() {
			require.NoError(t, writeFile(requireValue(requireValue(f.openArchive(store)).NewWriter(ctx, f.options)), 0, 1))
		}}, startRound, f.options))
		require.ErrorIs(t, writeFile(holder, 0), errOtherWriter)
		require.EqualValues(t, 2, requireValue(f.verifyStore(store, VerifyOptions{})).BidCount)
	})
}

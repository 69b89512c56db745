package sharelog

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func makeEntries(round network.Round, count int) (entries []Entry) {
	for index := range count {
		share := bytes.Repeat([]byte{byte(round), byte(index)}, 96)
		entries = append(entries, Entry{Round: round, Epoch: 7, Keyper: network.KeyperIndex(index), Kind: Kind(index % 2), Share: share})
	}
	return entries
}

func openTestLog(t datadirtest.T, fileSystem vfs.FS) (*Log, []Entry) {
	t.Helper()
	log, recovered, err := Open(datadirtest.Open(t, fileSystem))
	require.NoError(t, err)
	return log, recovered
}

func selectAbove(entries []Entry, through network.Round) []Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return entry.Round <= through })
}

func areEqual(left, right []Entry) bool {
	return slices.EqualFunc(left, right, func(a, b Entry) bool { return reflect.DeepEqual(a, b) })
}

func TestFaultAtEveryWrite(t *testing.T) {
	var acknowledged, inFlight []Entry
	var finishedThrough network.Round
	datadirtest.RunFaults(t, 10, func(fileSystem vfs.FS) error {
		acknowledged, inFlight, finishedThrough = nil, nil, 0
		directory, err := datadirtest.TryOpen(fileSystem)
		if err != nil {
			return err
		}
		var log *Log
		for round := network.Round(1); round <= 9; round++ {
			// Each restart begins a new file, which Truncate later removes.
			if round%3 == 1 {
				if log, _, err = Open(directory); err != nil {
					return err
				}
			}
			inFlight, finishedThrough = makeEntries(round, 10*int(round)), max(round, 3)-3
			if err := errors.Join(log.Append(inFlight...), log.Sync(), log.Truncate(finishedThrough)); err != nil {
				require.ErrorIs(t, log.Append(), directory.GetFailure())
				require.ErrorIs(t, log.Sync(), directory.GetFailure())
				require.ErrorIs(t, log.Truncate(0), directory.GetFailure())
				return err
			}
			acknowledged, inFlight = append(acknowledged, inFlight...), nil
		}
		return log.Close()
	}, func(recovered vfs.FS) {
		log, entries := openTestLog(t, recovered)
		entries, expected := selectAbove(entries, finishedThrough), selectAbove(acknowledged, finishedThrough)
		if !areEqual(entries, expected) && !areEqual(entries, slices.Concat(expected, inFlight)) || len(log.GetDamage()) > 0 {
			t.Fatalf("recovered %d entries with damage %v; %d were acknowledged", len(entries), log.GetDamage(), len(expected))
		}
		datadirtest.RequireNoDamage(t, log.directory, Verify)
	})
}

func TestAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fileSystem := faultfs.NewCrashFS(rapid.Uint64().Draw(t, "seed"))
		log, _ := openTestLog(t, fileSystem)
		var synced, queued []Entry
		var finishedThrough network.Round
		drawRound := func(t *rapid.T) network.Round {
			return finishedThrough + network.Round(rapid.IntRange(1, 5).Draw(t, "roundOffset"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				entries := makeEntries(drawRound(t), rapid.IntRange(0, 64).Draw(t, "count"))
				require.NoError(t, log.Append(entries...))
				queued = append(queued, entries...)
			},
			"sync": func(t *rapid.T) {
				require.NoError(t, log.Sync())
				synced, queued = append(synced, queued...), nil
			},
			"truncate": func(t *rapid.T) {
				finishedThrough = drawRound(t) - 1
				require.NoError(t, log.Truncate(finishedThrough))
			},
			"lose power": func(t *rapid.T) {
				var recovered []Entry
				fileSystem, queued = fileSystem.LosePower(), nil
				log, recovered = openTestLog(t, fileSystem)
				if !areEqual(selectAbove(recovered, finishedThrough), selectAbove(synced, finishedThrough)) {
					t.Fatalf("the entries above round %d differ from the synced ones", finishedThrough)
				}
			},
		})
	})
}

func TestCallsDoNotWaitForSync(t *testing.T) {
	fileSystem := faultfs.NewCrashFS(1)
	log, _ := openTestLog(t, fileSystem)
	require.NoError(t, log.Append(makeEntries(1, 2)...))
	datadirtest.RunDuringSync(t, fileSystem, log.Sync, func() { require.NoError(t, errors.Join(log.Append(makeEntries(2, 2)...), log.Truncate(1))) })
	syncCount := log.directory.GetSyncCount()
	require.NoError(t, errors.Join(log.Sync(), log.Append(makeEntries(3, 2)...), log.Truncate(3), log.Sync()))
	if count := log.directory.GetSyncCount() - syncCount; count != 1 {
		t.Errorf("%d fsyncs, expected one for round 2 and none for the truncated round 3", count)
	}
}

func TestLimits(t *testing.T) {
	log, _ := openTestLog(t, vfs.NewMem())
	if log.Append(Entry{Share: make([]byte, MaxShareSize+1)}) == nil {
		t.Error("Append accepted a share above MaxShareSize")
	}
	entries := slices.Repeat([]Entry{{Round: 1, Share: make([]byte, MaxShareSize)}}, MaxPendingSize/MaxShareSize*2/3)
	require.NoError(t, log.Append(entries...))
	require.ErrorIs(t, log.Append(entries...), ErrFull)
	require.NoError(t, errors.Join(log.Truncate(1), log.Append(entries...), log.Truncate(1), log.Close(), log.Close()))
	require.ErrorIs(t, log.Append(), ErrClosed)
	require.ErrorIs(t, log.Sync(), ErrClosed)
	require.ErrorIs(t, log.Truncate(1), ErrClosed)
}

func FuzzParseEntries(f *testing.F) {
	f.Add(appendEntry(nil, makeEntries(1, 1)[0]))
	f.Add(bytes.Repeat([]byte{0xff}, entryHeaderSize))
	f.Fuzz(func(t *testing.T, payload []byte) {
		entries, err := parseEntries(payload)
		var encoded []byte
		for _, entry := range entries {
			encoded = appendEntry(encoded, entry)
		}
		if !errors.Is(err, datadir.ErrCorrupt) && !bytes.Equal(encoded, payload) {
			t.Fatalf("%x encodes back to %x, %v", payload, encoded, err)
		}
	})
}

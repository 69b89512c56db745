package roundlog

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// testLayout has segments of three pages: rounds 1 to 42, 43 to 84 and so on.
var testLayout = layout{segmentRounds: 3 * roundsPerPage}

func makeRecord(round network.Round) Record {
	value := byte(round)
	return Record{
		Release:      network.Release{Round: round, Epoch: network.Epoch(round / 10), Key: network.G2{0: 1, 95: value}, Signature: network.G2{0: value, 95: 2}},
		HeldAtMillis: uint64(round) * 1000,
		Attestation:  network.Signature{0: 3, 63: value},
	}
}

func makeRecords(first, last network.Round) (records []Record) {
	for round := first; round <= last; round++ {
		records = append(records, makeRecord(round))
	}
	return records
}

func openTestLog(t datadirtest.T, fileSystem vfs.FS) *Log {
	t.Helper()
	log, err := openLog(datadirtest.Open(t, fileSystem), testLayout)
	require.NoError(t, err)
	return log
}

func storeRounds(log *Log, first, last network.Round) error {
	return errors.Join(log.Put(makeRecords(first, last)...), log.Sync())
}

func requireRanges(t *testing.T, actual []roundset.Range, expected ...roundset.Range) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("ranges = %v, expected %v", actual, expected)
	}
}

func TestFaultAtEveryWrite(t *testing.T) {
	var acknowledged roundset.Set
	datadirtest.RunFaults(t, 10, func(fileSystem vfs.FS) error {
		acknowledged = nil
		directory, err := datadirtest.TryOpen(fileSystem)
		if err != nil {
			return err
		}
		log, err := openLog(directory, testLayout)
		if err != nil {
			return err
		}
		// Live rounds alternate with a backfill.
		for _, r := range []roundset.Range{{First: 100, Last: 100}, {First: 101, Last: 101}, {First: 60, Last: 99}, {First: 102, Last: 130}, {First: 1, Last: 20}, {First: 22, Last: 59}, {First: 131, Last: 131}, {First: 21, Last: 21}} {
			if err := storeRounds(log, r.First, r.Last); err != nil {
				_, getErr := log.Get(100)
				require.ErrorIs(t, log.Put(makeRecord(500)), directory.GetFailure())
				require.ErrorIs(t, log.Sync(), directory.GetFailure())
				require.ErrorIs(t, getErr, directory.GetFailure())
				return err
			}
			acknowledged = acknowledged.Union(roundset.Set{r})
		}
		return log.Close()
	}, func(recovered vfs.FS) {
		log := openTestLog(t, recovered)
		ranges := log.GetRanges()
		for _, r := range acknowledged {
			if !ranges.ContainsRange(r) {
				t.Fatalf("recovered %v, but %v were acknowledged", ranges, r)
			}
		}
		datadirtest.RequireNoDamage(t, log.directory, testLayout.verifyLog)
		requireRanges(t, log.GetRecovery().Damaged)
		requireRanges(t, openTestLog(t, recovered.(*faultfs.CrashFS).LosePowerKeeping(0)).GetRanges(), ranges...)
		require.NoError(t, storeRounds(log, 1, 140))
		if records, err := log.ReadRange(0, 200); err != nil || !slices.Equal(records, makeRecords(1, 140)) {
			t.Fatalf("after the repair ReadRange returned %d records, %v", len(records), err)
		}
	})
}

func TestAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fileSystem := faultfs.NewCrashFS(rapid.Uint64().Draw(t, "seed"))
		log := openTestLog(t, fileSystem)
		synced, queued := map[network.Round]Record{}, map[network.Round]Record{}
		drawRound := func(t *rapid.T) network.Round { return network.Round(rapid.IntRange(1, 130).Draw(t, "round")) }
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				first, heldAtMillis := drawRound(t), rapid.Uint64().Draw(t, "heldAtMillis")
				for _, record := range makeRecords(first, first+drawRound(t)/2) {
					record.HeldAtMillis = heldAtMillis
					require.NoError(t, log.Put(record))
					if round := record.Release.Round; synced[round] == (Record{}) && queued[round] == (Record{}) {
						queued[round] = record
					}
				}
			},
			"sync": func(t *rapid.T) {
				require.NoError(t, log.Sync())
				maps.Copy(synced, queued)
				clear(queued)
			},
			"lose power": func(t *rapid.T) {
				fileSystem = fileSystem.LosePower()
				log = openTestLog(t, fileSystem)
				clear(queued)
			},
			"flip bit": func(t *rapid.T) {
				round := drawRound(t)
				if synced[round] == (Record{}) {
					t.Skip("the round is not stored")
				}
				segment := testLayout.getSegment(round)
				offset := getOffset(segment, round) + rapid.Int64Range(0, recordSize-1).Draw(t, "offset")
				require.NoError(t, faultfs.FlipBit(fileSystem, log.directory.Join(log.getCurrentName(segment)), offset))
				_, err := log.Get(round)
				require.ErrorIs(t, err, ErrCorrupt)
				delete(synced, round)
			},
			"": func(t *rapid.T) {
				var expected []Record
				for _, round := range slices.Sorted(maps.Keys(synced)) {
					expected = append(expected, synced[round])
				}
				actual, err := log.ReadRange(1, 300)
				if ranges := log.GetRanges(); err != nil || !slices.Equal(actual, expected) || ranges.Count() != uint64(len(expected)) {
					t.Fatalf("read %d records in %v, %v; expected %d", len(actual), ranges, err, len(expected))
				}
				round := drawRound(t)
				if record, err := log.Get(round); record != synced[round] || errors.Is(err, ErrNotFound) != (record == Record{}) {
					t.Fatalf("Get(%d) = %v, %v", round, record, err)
				}
			},
		})
	})
}

func TestDamageIsNamedDroppedAndRepaired(t *testing.T) {
	full, open := roundset.Range{First: 43, Last: 84}, roundset.Range{First: 85, Last: 126}
	for name, test := range map[string]struct {
		segment roundset.Range
		// change is nil for a deleted file.
		change  func(data []byte) []byte
		damaged []roundset.Range
		detail  string
	}{
		"bit in full segment": {full, func(data []byte) []byte { data[getOffset(full, 50)+30]++; return data }, []roundset.Range{{First: 50, Last: 50}}, "round 50 at offset 6112: damaged data: checksum"},
		"bit in last record":  {open, func(data []byte) []byte { data[getOffset(open, 100)]++; return data }, []roundset.Range{{First: 100, Last: 100}}, "round 100"},
		"misplaced record": {full, func(data []byte) []byte {
			copy(data[getOffset(full, 44):][:recordSize], data[getOffset(full, 60):])
			return data
		}, []roundset.Range{{First: 44, Last: 44}}, "misplaced record of round 60"},
		"zeroed page":            {full, func(data []byte) []byte { clear(data[pageSize : 2*pageSize]); return data }, []roundset.Range{{First: 43, Last: 56}}, "rounds 43 to 56"},
		"truncated full segment": {full, func(data []byte) []byte { return data[:3*pageSize+100] }, []roundset.Range{{First: 71, Last: 84}}, "rounds 71 to 84"},
		"truncated open segment": {open, func(data []byte) []byte { return data[:2*pageSize] }, []roundset.Range{{First: 99, Last: 100}}, "truncated"},
		"emptied segment":        {full, func([]byte) []byte { return nil }, []roundset.Range{full}, "rounds 43 to 84"},
		"deleted segment":        {full, nil, []roundset.Range{full}, "missing"},
		"header":                 {open, func(data []byte) []byte { data[30]++; return data }, nil, "header"},
	} {
		for _, mode := range []string{"running", "restarted"} {
			t.Run(name+"/"+mode, func(t *testing.T) {
				fileSystem := faultfs.NewCrashFS(1)
				log := openTestLog(t, fileSystem)
				require.NoError(t, errors.Join(storeRounds(log, 1, 90), storeRounds(log, 91, 100)))
				fileName := log.getCurrentName(test.segment)
				if test.change == nil {
					require.NoError(t, fileSystem.Remove(log.directory.Join(fileName)))
				} else {
					require.NoError(t, faultfs.RewriteFile(fileSystem, log.directory.Join(fileName), test.change))
				}
				damage, err := testLayout.verifyLog(log.directory)
				if err != nil || len(damage) != 1 || damage[0].File != fileName || !strings.Contains(damage[0].Detail, test.detail) {
					t.Fatalf("Verify = %v, %v; expected %s: %s", damage, err, fileName, test.detail)
				}
				if mode == "restarted" {
					require.NoError(t, log.directory.Close())
					log = openTestLog(t, fileSystem)
				}
				for range 12 {
					_, err := log.Scrub(10)
					require.NoError(t, err)
				}
				expected := roundset.Set{{First: 1, Last: 100}}
				expected = expected.Subtract(test.damaged)
				requireRanges(t, log.GetRanges(), expected...)
				if count := log.GetDamagedCount(); count != roundset.Set(test.damaged).Count() {
					t.Errorf("GetDamagedCount = %d, expected the size of %v", count, test.damaged)
				}
				require.NoError(t, storeRounds(log, 1, 101))
				datadirtest.RequireNoDamage(t, log.directory, testLayout.verifyLog)
				requireRanges(t, openTestLog(t, fileSystem.LosePower()).GetRanges(), roundset.Range{First: 1, Last: 101})
			})
		}
	}
}

// Each subset of the page's eight sectors reaches the disk in turn.
func TestTornPageKeepsSyncedNeighbours(t *testing.T) {
	segment := roundset.Range{First: 1, Last: 42}
	tornCount := 0
	for sectorMask := range 256 {
		fileSystem := vfs.NewMem()
		log := openTestLog(t, fileSystem)
		require.NoError(t, errors.Join(storeRounds(log, 1, 3), storeRounds(log, 12, 15)))
		name := defaultLayout.getSegmentName(segment, false)
		before, readErr := log.directory.ReadRawFile(name)
		require.NoError(t, errors.Join(readErr, storeRounds(log, 4, 11), log.directory.Close()))
		require.NoError(t, faultfs.RewriteFile(fileSystem, log.directory.Join(name), func(after []byte) []byte {
			for sector := range 8 {
				if offset := pageSize + 512*sector; sectorMask>>sector&1 == 1 {
					copy(before[offset:][:512], after[offset:])
				}
			}
			return before
		}))
		log = openTestLog(t, fileSystem)
		if ranges := log.GetRanges(); !ranges.ContainsRange(roundset.Range{First: 1, Last: 3}) || !ranges.ContainsRange(roundset.Range{First: 12, Last: 15}) {
			t.Fatalf("sectors %08b: recovered %v", sectorMask, ranges)
		}
		requireRanges(t, log.GetRecovery().Damaged)
		tornCount += len(log.GetRecovery().Torn)
	}
	if tornCount == 0 {
		t.Error("no record was reported as torn")
	}
}

func TestRestartSyncsRecordsFromPageCache(t *testing.T) {
	fileSystem := faultfs.NewCrashFS(1)
	log := openTestLog(t, fileSystem)
	fileSystem.SetHook(func(operation errorfs.Op) error {
		if faultfs.IsSync(operation) {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, storeRounds(log, 1, 5), syscall.EIO)
	requireRanges(t, log.GetRanges())
	fileSystem.SetHook(nil)
	require.NoError(t, log.directory.Close())
	requireRanges(t, openTestLog(t, fileSystem).GetRanges(), roundset.Range{First: 1, Last: 5})
	requireRanges(t, openTestLog(t, fileSystem.LosePowerKeeping(0)).GetRanges(), roundset.Range{First: 1, Last: 5})
}

func TestOperationCounts(t *testing.T) {
	readCount, unreadableOffset := 0, int64(-1)
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			if readCount++; operation.Offset == unreadableOffset {
				return syscall.EIO
			}
		}
		return nil
	}))
	log := openTestLog(t, fileSystem)
	syncCount := log.directory.GetSyncCount()
	for round := range network.Round(425) {
		require.NoError(t, errors.Join(storeRounds(log, round+1, round+1), log.Sync()))
	}
	if count := log.directory.GetSyncCount() - syncCount; count != 425+11 {
		t.Errorf("425 rounds in 11 segments took %d fsyncs", count)
	}
	require.NoError(t, log.directory.Close())
	if log = openTestLog(t, fileSystem); readCount != 2 {
		t.Errorf("Open took %d reads, expected the header and the records of one segment", readCount)
	}
	readCount = 0
	_, getErr := log.Get(77)
	_, err := log.ReadRange(43, 42)
	if require.NoError(t, errors.Join(getErr, err)); readCount != 2 {
		t.Errorf("Get and ReadRange took %d reads, expected 2", readCount)
	}
	unreadableOffset = pageSize
	_, err = log.ReadRange(43, 42)
	require.NoError(t, err)
	requireRanges(t, log.GetRanges(), roundset.Range{First: 1, Last: 42}, roundset.Range{First: 57, Last: 425})

	segment := defaultLayout.getSegment(1)
	if size := getOffset(segment, segment.Last+1) / int64(segment.Count()); size >= 300 {
		t.Errorf("a round takes %d bytes", size)
	}
}

func TestCallsDoNotWaitForSync(t *testing.T) {
	fileSystem := faultfs.NewCrashFS(1)
	log := openTestLog(t, fileSystem)
	require.NoError(t, storeRounds(log, 1, 1))
	datadirtest.RunDuringSync(t, fileSystem, func() error { return storeRounds(log, 2, 2) }, func() {
		duplicate := makeRecord(2)
		duplicate.HeldAtMillis++
		_, syncedErr := log.Get(1)
		_, unsyncedErr := log.Get(2)
		require.NoError(t, errors.Join(syncedErr, log.Put(duplicate, makeRecord(3))))
		require.ErrorIs(t, unsyncedErr, ErrNotFound)
	})
	require.NoError(t, log.Sync())
	if records, err := log.ReadRange(1, 9); err != nil || !slices.Equal(records, makeRecords(1, 3)) {
		t.Errorf("ReadRange = %v, %v", records, err)
	}
}

func TestConcurrentWritersAndReaders(t *testing.T) {
	log := openTestLog(t, vfs.NewMem())
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(300) {
				round := network.Round(index + 1)
				storeErr := storeRounds(log, round, round)
				record, getErr := log.Get(round)
				damaged, scrubErr := log.Scrub(50)
				if err := errors.Join(storeErr, getErr, scrubErr); err != nil || record != makeRecord(round) || len(damaged) > 0 {
					t.Errorf("round %d: damaged %v, %v", round, damaged, err)
				}
			}
		})
	}
	group.Wait()
	requireRanges(t, log.GetRanges(), roundset.Range{First: 1, Last: 300})
}

func TestLimits(t *testing.T) {
	log, err := Open(datadirtest.Open(t, vfs.NewMem()))
	require.NoError(t, err)
	for _, round := range []network.Round{0, 1 << 63, math.MaxUint64} {
		_, getErr := log.Get(round)
		records, err := log.ReadRange(round, MaxReadCount)
		if log.Put(makeRecord(1), makeRecord(round)) == nil || !errors.Is(getErr, ErrNotFound) || err != nil || len(records) > 0 {
			t.Errorf("round %d was accepted: %v, %v", round, getErr, err)
		}
	}
	if _, err := log.ReadRange(1, MaxReadCount+1); err == nil {
		t.Error("ReadRange accepted a count above MaxReadCount")
	}
	require.NoError(t, errors.Join(storeRounds(log, roundset.MaxRound, roundset.MaxRound), log.Put(makeRecords(2, MaxPendingRecords+1)...)))
	requireRanges(t, log.GetRanges(), roundset.Range{First: 2, Last: MaxPendingRecords + 1}, roundset.Range{First: roundset.MaxRound, Last: roundset.MaxRound})
	require.NoError(t, errors.Join(log.Close(), log.Close()))
	require.ErrorIs(t, log.Put(), ErrClosed)
	require.ErrorIs(t, log.Sync(), ErrClosed)
	datadirtest.RequireNoDamage(t, log.directory, Verify)
}

// FuzzSegment gives the input valid checksums, so that it reaches the parsers.
func FuzzSegment(f *testing.F) {
	directory, slot := datadirtest.Open(f, vfs.NewMem()), make([]byte, recordSize)
	encodeRecord(directory, slot, new(makeRecord(1)))
	f.Add(encodeHeader(directory, roundset.Range{First: 1, Last: 42}, roundset.Set{{First: 1, Last: 2}, {First: 50, Last: roundset.MaxRound}}), slot)
	f.Add([]byte{}, []byte{})
	f.Fuzz(func(t *testing.T, header, slot []byte) {
		log := openTestLog(t, vfs.NewMem())
		require.NoError(t, errors.Join(storeRounds(log, 1, 2), faultfs.RewriteFile(log.directory.FS, log.directory.Join(defaultLayout.getSegmentName(roundset.Range{First: 1, Last: 42}, false)), func(data []byte) []byte {
			copy(data[:headerSize], header)
			copy(data[pageSize:][:recordSize], slot)
			putChecksum(log.directory, data[:headerSize])
			putChecksum(log.directory, data[pageSize:][:recordSize])
			return data
		})))
		_, verifyErr := testLayout.verifyLog(log.directory)
		log, err := openLog(log.directory, testLayout)
		if err != nil {
			require.ErrorIs(t, err, datadir.ErrNewerFormat)
			require.ErrorIs(t, verifyErr, datadir.ErrNewerFormat)
		} else if record, err := log.Get(2); err != nil || record != makeRecord(2) {
			t.Fatalf("the untouched round 2 reads as %v, %v", record, err)
		}
	})
}

func TestRoundIsStoredBeyondAnUnreadableLastBlock(t *testing.T) {
	disk := faultfs.NewPageCacheFS(vfs.NewMem(), defaultLayout.getSegmentName(roundset.Range{First: 1, Last: 3 * roundsPerPage}, false))
	log := openTestLog(t, disk)
	const damagedRound, laterRound = roundsPerPage + 1, 2*roundsPerPage + 2
	require.NoError(t, storeRounds(log, 1, damagedRound))
	disk.BreakBlock(getOffset(log.getSegment(1), damagedRound))

	require.NoError(t, storeRounds(log, laterRound, laterRound))
	records, err := log.ReadRange(1, laterRound)
	require.NoError(t, err)
	require.Equal(t, append(makeRecords(1, roundsPerPage), makeRecords(laterRound, laterRound)...), records)
	require.False(t, log.GetRanges().Contains(damagedRound), "the erased round must be fetched again")
}

func TestRoundsOfAnUnreadableBlockCanBeStoredAgain(t *testing.T) {
	disk := faultfs.NewPageCacheFS(vfs.NewMem(), defaultLayout.getSegmentName(roundset.Range{First: 1, Last: 3 * roundsPerPage}, false))
	log := openTestLog(t, disk)
	require.NoError(t, storeRounds(log, 1, 3))
	disk.BreakBlock(0)
	disk.BreakBlock(getOffset(log.getSegment(1), 1))
	_, err := log.ReadRange(1, 3)
	require.NoError(t, err)
	require.Empty(t, log.GetRanges())

	require.NoError(t, storeRounds(log, 1, 3))
	records, err := log.ReadRange(1, 3)
	require.NoError(t, err)
	require.Equal(t, makeRecords(1, 3), records)
}

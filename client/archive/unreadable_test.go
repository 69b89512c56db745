package archive

import (
	"context"
	"io/fs"
	"net/http"
	"slices"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/network"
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
	require.Len(t, requireValue(f.queryStore(f.store, 0, recent)), 2)
}

func TestQueryFailsExactlyIfAFileOfItsRangeIsMissing(t *testing.T) {
	const fileCount = 9
	f := newFixture(t, false)
	var rounds []roundEntries
	for _, next := range f.listEntries(fileCount) {
		rounds = append(rounds, roundEntries{round: next})
	}
	f.writeFiles(fileCount, rounds...)
	for missing := range network.Round(fileCount - 1) {
		store := f.store.cloneStore()
		delete(store.objects, formatFileName(uint64(missing)))
		for first := range network.Round(fileCount - 1) {
			bids, err := f.queryStore(store, 0, Range{startRound + first, startRound + first + 2})
			if missing == first || missing == first+1 {
				require.ErrorIs(t, err, fs.ErrNotExist)
			} else {
				require.NoError(t, err, "file %d is missing, and the range starts in file %d", missing, first)
				require.Len(t, bids, 2)
			}
		}
	}
}

func TestUnreadableLaterFileIsAGapOnlyIfItMayHaveAnAuctionOfTheRange(t *testing.T) {
	const openingRound = 20
	for _, isPending := range []bool{false, true} {
		f := newFixture(t, true)
		log := auctiontest.New(t, f.Network)
		log.CommitCommands(2, log.NewCreate("late", 7, openingRound))
		log.CommitLocks(openingRound)
		index := int(maxListAge/f.Genesis.GetPeriod()) + 3
		rounds := make([]roundEntries, index+2)
		for offset := range rounds {
			if rounds[offset].round = f.exportEntry(openingRound + network.Round(offset)); offset >= index {
				rounds[offset].cursor.LastNumber = 1
			} else if isPending {
				rounds[offset].cursor = auctionCursor{1, []uint64{1}}
			}
		}
		rounds[index].auctions = []*entry{f.exportAuctionEntry(log, "late", 0)}
		rounds[index].auctions[0].Round = rounds[index].round.Round
		f.options.FileDuration = time.Nanosecond
		writer := requireValue(Create(t.Context(), f.store, openingRound, f.options))
		for _, added := range rounds {
			require.NoError(t, writer.addRound(t.Context(), added))
			writer.options.Recipients = []age.Recipient{requireValue(age.GenerateHybridIdentity()).Recipient()}
		}
		for _, cause := range []string{"decrypt", "does not exist"} {
			_, err := f.queryStore(f.store, 0, Range{openingRound, openingRound + 1})
			if gaps := getGaps(t, err); isPending {
				require.Len(t, gaps, 1)
				require.Contains(t, gaps[0].String(), cause)
			} else {
				require.Empty(t, gaps)
			}
			delete(f.store.objects, formatFileName(uint64(index)))
		}
	}
}

// coldStore refuses the object with name as S3 refuses one in an archival storage class.
type coldStore struct {
	Store
	name string
}

func (s coldStore) ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, int64, error) {
	if name == s.name {
		return nil, 0, new(bucketStore).convertError(name, minio.ErrorResponse{Code: "InvalidObjectState", StatusCode: http.StatusForbidden})
	}
	return s.Store.ReadRange(ctx, name, offset, size)
}

func TestDamagedFilesAreFoundWhileTheirRoundsAreRetained(t *testing.T) {
	const fileCount = 2*readConcurrency + 2
	f := newFixture(t, false)
	f.options.fanOut = maxFanOut
	var entries []*entry
	for index := range network.Round(fileCount) {
		entries = append(entries, f.exportEntry(startRound+index))
	}
	f.writeUnequalFiles(f.store, entries, slices.Repeat([]int{1}, 40)...)
	backup := f.store.cloneStore()
	f.writeUnequalFiles(backup, entries, 2)
	f.writeUnequalFiles(f.store, entries, slices.Repeat([]int{1}, fileCount-40)...)
	f.store.objects[formatFileName(40)] = backup.objects[formatFileName(40)]
	f.store.objects[formatFileName(1)], f.store.objects[formatFileName(2)] = nil, []byte("<html>\n")
	opened := requireValue(f.openArchive(coldStore{f.store, formatFileName(50)}))
	findRuns := func(firstRetained network.Round) (runs []Range) {
		for _, missing := range requireValue(opened.FindMissingFiles(t.Context(), firstRetained)) {
			require.Error(t, missing.Damage)
			runs = append(runs, missing.Rounds)
		}
		return runs
	}
	expected := []Range{{startRound + 40, startRound + 42}, {startRound + 1, startRound + 3}}
	require.Equal(t, expected, findRuns(startRound+2))
	require.Equal(t, expected[:1], findRuns(startRound+3))
	clear(f.store.readNames)
	require.Empty(t, findRuns(startRound+42))
	require.NotContains(t, f.store.readNames, formatFileName(1))
}

func TestRoundsOfAMissingFileEndAtTheNextReadableOne(t *testing.T) {
	f := newFixture(t, false)
	f.options.fanOut = maxFanOut
	var entries []*entry
	for index := range network.Round(6) {
		entries = append(entries, f.exportEntry(startRound+index))
	}
	f.writeUnequalFiles(f.store, entries, slices.Repeat([]int{1}, len(entries))...)
	delete(f.store.objects, formatFileName(1))
	f.store.objects[formatFileName(2)] = nil
	missing := requireValue(requireValue(f.openArchive(f.store)).FindMissingFiles(t.Context(), startRound+4))
	require.Equal(t, []MissingFiles{{FirstSequence: 1, LastSequence: 1, Rounds: Range{startRound + 1, startRound + 3}}}, missing)
}

package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const testPackName = "000000000001-000000001024.pack"

func openPackedStore(t *testing.T, fileSystem vfs.FS) *Store {
	s := openStore(t, fileSystem)
	require.NoError(t, s.directory.RequireFormat(PackFormat))
	return s
}

func requireBidFiles(t *testing.T, s *Store, expected ...string) {
	t.Helper()
	names, err := s.directory.ListFiles(s.files.getName(bidsDirectory))
	require.NoError(t, err)
	require.ElementsMatch(t, expected, names)
}

func appendToRound(t *testing.T, s *Store, round network.Round, number int, receivedAt time.Time) {
	data := slices.Clone(makeBid(number).Bytes())
	binary.BigEndian.PutUint64(data[1:], uint64(round))
	sealed, err := bid.Parse(data)
	require.NoError(t, err)
	_, err = s.AppendBid(sealed, make([]byte, coordinateSize), receivedAt, idindex.ComputeKey(sealed.Trader, sealed.ID))
	require.NoError(t, err)
}

func TestOnlyRoundsThatStartAfterTheActivationArePacked(t *testing.T) {
	disk := faultfs.NewCrashFS(1)
	s := openStore(t, disk)
	require.NoError(t, errors.Join(appendBids(s, 0, 2), s.Sync()))
	requireBidFiles(t, s, formatRound(testRound))

	require.NoError(t, s.directory.RequireFormat(PackFormat))
	restarted := openStore(t, disk.LosePowerKeeping(0))
	require.NoError(t, errors.Join(restarted.Load(s.view), appendBids(restarted, 2, 4)))
	for round := range network.Round(50) {
		appendToRound(t, restarted, testRound+1+round, 100+int(round), time.Time{})
	}
	require.NoError(t, restarted.Sync())
	requireBidFiles(t, restarted, formatRound(testRound), testPackName)
	requireBidCount(t, restarted, 4)
}

func TestPackedRoundContinuesInItsPackAfterTheBindingIsLost(t *testing.T) {
	disk := vfs.NewMem()
	s := openPackedStore(t, disk)
	require.NoError(t, errors.Join(appendBids(s, 0, 2), s.Close()))
	names, err := s.directory.ListFiles(".")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "tuvalo.binding") {
			require.NoError(t, s.directory.RemoveFile(name))
		}
	}
	require.NoError(t, s.directory.Close())
	restarted := openStore(t, disk)
	require.EqualValues(t, 1, restarted.directory.GetFormat())
	require.NoError(t, errors.Join(restarted.Load(s.view), appendBids(restarted, 2, 4), restarted.Sync()))
	requireBidCount(t, restarted, 4)
}

func TestDamageInAPackCostsOnlyItsRound(t *testing.T) {
	s, peer := openPackedStore(t, vfs.NewMem()), openStore(t, vfs.NewMem())
	for _, store := range []*Store{s, peer} {
		require.NoError(t, errors.Join(appendBids(store, 0, 3), store.Sync()))
		appendToRound(t, store, testRound+1, 3, time.Time{})
		require.NoError(t, store.Sync())
	}
	packName := s.files.packs.GetPackName(testRound)
	require.NoError(t, faultfs.FlipBit(s.directory.FS, s.directory.Join(packName), int64(2*testRecordSize+200)))
	findings, err := Verify(Config{Directory: s.directory}, s.view)
	require.NoError(t, err)
	require.Len(t, findings, 1)
	require.Equal(t, packName, findings[0].File)

	var byteCount int
	connectStore(s, &byteCount, peer)
	requireBidCount(t, s, 3)
	require.Equal(t, testRecordSize, byteCount)
	require.NoError(t, s.ScrubHistory(t.Context()))
	require.True(t, s.IsComplete())
}

func TestPackedRoundIsQuarantinedAndRestored(t *testing.T) {
	disk := faultfs.NewCrashFS(1)
	s := openPackedStore(t, disk)
	appendToRound(t, s, testRound-1, 9, time.Time{})
	require.NoError(t, errors.Join(appendBids(s, 0, 3), s.Sync()))
	require.NoError(t, errors.Join(s.QuarantineDivergedRounds(View{Fork: Fork{ID: 1, SettledThrough: testRound - 1}}), s.Sync()))

	restarted := openStore(t, disk.LosePowerKeeping(0))
	require.True(t, isQuarantined(t, restarted))
	stored, err := restarted.files.listSegments(func(ID) bool { return true })
	require.NoError(t, err)
	require.Equal(t, roundset.New(testRound-1, testRound-1), stored.Bids)
	require.NoError(t, errors.Join(restarted.Load(s.view), restarted.Repair(t.Context(), testID, nil)))
	requireBidCount(t, restarted, 3)
}

func TestExtraBidsInAPackSurviveTheNextAppend(t *testing.T) {
	s := openPackedStore(t, vfs.NewMem())
	require.NoError(t, appendBids(s, 0, 2))
	view := View{Sequence: s.GetSequence(), Extents: map[ID]Extent{testID: s.GetExtent(testID)}}
	require.NoError(t, errors.Join(appendBids(s, 2, 3), s.Sync(), s.Load(view), s.QuarantineUnnamedRounds(1)))
	s.StartFork(1, 0)
	require.NoError(t, errors.Join(appendBids(s, 10, 11), s.Sync()))
	names, err := s.quarantine.listDirectories("")
	require.NoError(t, err)
	kept, err := s.directory.ReadRawFile(path.Join(names[0], formatRound(testRound)))
	require.NoError(t, err)
	require.True(t, bytes.HasSuffix(kept, makeBid(2).Bytes()))
}

func TestReadErrorThatHidesAPackedRoundIsNotAbsence(t *testing.T) {
	disk := faultfs.NewPageCacheFS(vfs.NewMem(), testPackName)
	s := openPackedStore(t, disk)
	require.NoError(t, errors.Join(appendBids(s, 0, 3), s.Close(), disk.RemoveAll(s.directory.Join(s.files.getName(packIndexDirectory))), s.directory.Close()))
	disk.BreakBlock(0)
	_, err := openStore(t, disk).ReadRawStrictly(t.Context(), testID, 0, readSize)
	require.ErrorIs(t, err, ErrUnreadable)
}

func TestReceiptTimeIsStoredAndVerifiedButChangesNoBidHash(t *testing.T) {
	times := []time.Time{time.Unix(1_800_000_000, 1), {}, time.Unix(1_800_000_000, 2), {}}
	right, wrong, s := openStore(t, vfs.NewMem()), openStore(t, vfs.NewMem()), openPackedStore(t, vfs.NewMem())
	for number, receivedAt := range times {
		appendToRound(t, right, testRound, number, receivedAt)
		appendToRound(t, wrong, testRound, number, receivedAt.Add(1))
	}
	require.NoError(t, s.Load(right.view))
	connectStore(s, new(int), wrong)
	_, err := countBids(s)
	require.ErrorIs(t, err, ErrIncomplete)

	connectStore(s, new(int), right)
	requireBidCount(t, s, len(times))
	require.NoError(t, s.index.IndexRounds(t.Context()))
	require.NoError(t, s.ScanBids(t.Context(), testRound, 0, func(stored *Bid) bool {
		require.Equal(t, times[stored.Index], stored.ReceivedAt)
		findings, err := s.index.FindBids(t.Context(), []BidName{{ID: stored.ID}})
		require.NoError(t, err)
		require.Equal(t, stored.Hash, findings.Records[0].Hash)
		return true
	}))
}

// Clients refuse a round whose bids would be larger than the limit on average.
func TestRoundSizeWithReceiptTimesStaysWithinTheLimit(t *testing.T) {
	s := openStore(t, vfs.NewMem())
	sealed, err := bid.Parse(append(slices.Clone(makeBid(0).Bytes()), make([]byte, bid.MaxSealedSize-testBidSize)...))
	require.NoError(t, err)
	_, err = s.AppendBid(sealed, make([]byte, coordinateSize), time.Now(), idindex.ComputeKey(sealed.Trader, sealed.ID))
	require.NoError(t, err)
	_, byteCount, err := s.ReadRoundSize(t.Context(), testRound)
	require.NoError(t, err)
	require.EqualValues(t, bid.MaxSealedSize, byteCount)
	findings, err := s.index.FindBids(t.Context(), []BidName{{ID: sealed.ID}})
	require.NoError(t, err)
	require.EqualValues(t, testRound, findings.Records[0].Round)
}

func TestStoresWithDifferentRootsShareNothing(t *testing.T) {
	rounds := openPackedStore(t, vfs.NewMem())
	config := Config{Directory: rounds.directory, Root: "history-auctions", Period: time.Hour, Log: rounds.log}
	auctions, err := Open(config)
	require.NoError(t, errors.Join(err, appendBids(rounds, 5, 7), appendBids(auctions, 0, 3), auctions.Close()))
	rounds.Expire(testRound)
	require.NoError(t, errors.Join(rounds.Sync(), rounds.RemoveExpired(t.Context()), rounds.Close()))
	requireBidFiles(t, rounds)

	reopened, err := Open(config)
	require.NoError(t, errors.Join(err, reopened.Load(auctions.view)))
	require.True(t, reopened.IsComplete())
	requireBidCount(t, reopened, 3)
}

func TestVerifyNamesADamagedOrDeletedPackIndex(t *testing.T) {
	s := openPackedStore(t, vfs.NewMem())
	require.NoError(t, errors.Join(appendBids(s, 0, 3), s.Sync()))
	appendToRound(t, s, testRound+1, 3, time.Time{})
	require.NoError(t, s.Sync())
	const indexName = "history/pack-indexes/000000000001-000000001024.index"
	listDamagedFiles := func() (names []string) {
		findings, err := Verify(Config{Directory: s.directory}, s.view)
		require.NoError(t, err)
		for _, finding := range findings {
			names = append(names, finding.File)
		}
		return names
	}
	require.Empty(t, listDamagedFiles())
	require.NoError(t, faultfs.FlipBit(s.directory.FS, s.directory.Join(indexName), 30))
	require.Equal(t, []string{indexName}, listDamagedFiles())
	require.NoError(t, s.directory.RemoveFile(indexName))
	require.Equal(t, []string{indexName}, listDamagedFiles())

	// A crash can precede the first index of a pack whose rounds the inventory does not claim yet.
	require.NoError(t, s.directory.WriteFile(s.files.getName(inventoryName), (&inventoryFile{}).encode()))
	require.Empty(t, listDamagedFiles())
}

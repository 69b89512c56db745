package segment

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	testRound      = 5
	testBidSize    = bid.MaxSealedSize - bid.MaxPayloadSize + 256
	testRecordSize = RecordHeaderSize + coordinateSize + testBidSize
)

var testID = GetBidsID(testRound)

func openStore(t testing.TB, fileSystem vfs.FS) *Store {
	s, err := Open(Config{Directory: datadirtest.Open(t, fileSystem), Log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return s
}

// makeBid returns an unsigned bid of testRound whose ID starts with number.
func makeBid(number int) *bid.Sealed {
	data := make([]byte, testBidSize)
	data[0], data[8] = 1, testRound
	binary.BigEndian.PutUint32(data[49:], uint32(number))
	sealed, _ := bid.Parse(data)
	return sealed
}

func appendBids(s *Store, first, end int) (err error) {
	for number := first; number < end && err == nil; number++ {
		sealed := makeBid(number)
		_, err = s.AppendBid(sealed, make([]byte, coordinateSize), time.Time{}, idindex.ComputeKey(sealed.Trader, sealed.ID))
	}
	return err
}

// countBids reads the round, and fails unless its bids are those of appendBids from 0 on.
func countBids(s *Store) (count int, err error) {
	isRight := true
	err = s.ScanBids(context.Background(), testRound, 0, func(stored *Bid) bool {
		expected := makeBid(count)
		isRight = slices.Equal(stored.Bytes(), expected.Bytes()) && stored.Hash == expected.ComputeHash()
		count++
		return isRight
	})
	if !isRight {
		return count, errors.New("wrong bid")
	}
	return count, err
}

func requireBidCount(t *testing.T, s *Store, expected int) {
	t.Helper()
	count, err := countBids(s)
	require.NoError(t, err)
	require.Equal(t, expected, count)
}

// connectStore makes s repair from peers, and adds the fetched bytes to byteCount.
func connectStore(s *Store, byteCount *int, peers ...*Store) {
	s.SetFetcher(func(ctx context.Context, id ID) error {
		return s.Repair(ctx, id, func(_ context.Context, offset uint64, maxBytes int) (chunk []byte, err error) {
			for _, peer := range peers {
				if chunk, err = peer.ReadChunk(id, offset, maxBytes); err == nil {
					break
				}
			}
			*byteCount += len(chunk)
			return chunk, err
		})
	})
}

func TestFiveDamagedReplicasRepairEachOtherByRange(t *testing.T) {
	const bidCount = 5000
	var stores []*Store
	for index := range 5 {
		s := openStore(t, vfs.NewMem())
		require.NoError(t, appendBids(s, 0, bidCount))
		require.NoError(t, s.Sync())
		if index%2 == 0 {
			requireBidCount(t, s, bidCount) // The damage then strikes in the middle of a read.
		}
		require.NoError(t, faultfs.FlipBit(s.directory.FS, s.directory.Join(testID.String()), int64((100+index)*testRecordSize+index*2)))
		stores = append(stores, s)
	}
	for index, s := range stores {
		findings, err := Verify(Config{Directory: s.directory}, s.view)
		require.NoError(t, err)
		require.Len(t, findings, 1)
		if index == 1 {
			_, err := countBids(s)
			require.ErrorIs(t, err, ErrIncomplete)
			require.True(t, s.GetInventory().FindMissing(s.view).Contains(testID))
		}
		var byteCount int
		connectStore(s, &byteCount, stores...)
		requireBidCount(t, s, bidCount)
		require.Positive(t, byteCount)
		require.LessOrEqual(t, byteCount, MaxChunkSize)
		require.True(t, s.IsComplete())
	}
}

func TestSegmentOfAnotherHistoryIsNeverServed(t *testing.T) {
	s, right, wrong := openStore(t, vfs.NewMem()), openStore(t, vfs.NewMem()), openStore(t, vfs.NewMem())
	require.NoError(t, appendBids(right, 0, 3))
	require.NoError(t, appendBids(wrong, 1, 4))
	require.NoError(t, s.Load(right.view))
	connectStore(s, new(int), wrong)
	_, err := countBids(s)
	require.ErrorIs(t, err, ErrIncomplete)
	connectStore(s, new(int), right)
	requireBidCount(t, s, 3)
}

func TestPrefetchedSegmentsNeedNoPeerAfterTheSnapshot(t *testing.T) {
	s, peer := openStore(t, vfs.NewMem()), openStore(t, vfs.NewMem())
	require.NoError(t, appendBids(s, 0, 2))
	require.NoError(t, appendBids(peer, 0, 9))
	require.NoError(t, peer.FinalizeRound(proof.BidSet{Round: testRound, BidCount: 9}))
	require.True(t, peer.GetInventory().FindMissing(peer.view).Contains(testID), "the peer has not synced")
	for id := range s.GetInventory().FindMissing(peer.view).All() {
		require.NoError(t, s.Prefetch(t.Context(), peer.view, id, func(_ context.Context, offset uint64, maxBytes int) ([]byte, error) {
			return peer.ReadChunk(id, offset, maxBytes)
		}))
	}
	requireBidCount(t, s, 2)
	require.NoError(t, s.Load(peer.view))
	requireBidCount(t, s, 9)
}

func TestRepairSyncsWhatAKilledProcessHasWritten(t *testing.T) {
	disk, peer := faultfs.NewCrashFS(1), openStore(t, vfs.NewMem())
	require.NoError(t, appendBids(peer, 0, 3))
	killed := openStore(t, disk)
	require.NoError(t, killed.Load(peer.view))
	connectStore(killed, new(int), peer)
	requireBidCount(t, killed, 3)

	// The segment is only in the page cache, where the next process finds it whole.
	restarted, err := Open(Config{Directory: killed.directory, Log: killed.log})
	require.NoError(t, err)
	require.NoError(t, restarted.Load(peer.view))
	require.NoError(t, restarted.Repair(t.Context(), testID, nil))
	require.NoError(t, restarted.Sync())
	require.True(t, restarted.GetInventory().FindMissing(peer.view).IsEmpty())

	recovered := openStore(t, disk.LosePowerKeeping(0))
	require.NoError(t, recovered.Load(peer.view))
	requireBidCount(t, recovered, 3)
}

func TestInventoryOmitsTheRoundsThatARebuildSetsAside(t *testing.T) {
	survivor, ahead := openStore(t, vfs.NewMem()), openStore(t, vfs.NewMem())
	require.NoError(t, appendBids(survivor, 0, 3))
	require.NoError(t, appendBids(ahead, 0, 3))
	require.NoError(t, ahead.AppendArchive(1, RecordAnchor, nil))
	require.NoError(t, ahead.Sync())
	survivor.StartFork(1, 100)

	// The open round is equal in both histories, but its file is set aside too.
	require.NoError(t, ahead.Load(survivor.view))
	require.True(t, ahead.GetInventory().FindMissing(survivor.view).Contains(testID))
	require.True(t, ahead.GetMissing().Contains(testID))
}

func TestReadsSeeAPrefixDuringAppendsAndSyncs(t *testing.T) {
	const bidCount = 3000
	s := openStore(t, vfs.NewMem())
	var tasks errgroup.Group
	tasks.Go(func() error { return appendBids(s, 0, bidCount) })
	tasks.Go(func() (err error) {
		for err == nil && s.GetSequence() < bidCount {
			err = s.Sync()
		}
		return err
	})
	for count := 0; count < bidCount; {
		sequence := s.GetSequence()
		var err error
		count, err = countBids(s)
		require.NoError(t, err)
		require.GreaterOrEqual(t, uint64(count), sequence)
	}
	require.NoError(t, tasks.Wait())
}

func TestFullDiskBlocksNoReadAndLosesNoAppend(t *testing.T) {
	const bidCount = 2 * tailSize / testRecordSize
	disk := faultfs.NewCrashFS(1)
	s := openStore(t, disk)
	s.directory.RetryWhileFull(t.Context())
	disk.SetHook(func(errorfs.Op) error { return syscall.ENOSPC })
	var appends errgroup.Group
	appends.Go(func() error { return errors.Join(appendBids(s, 0, bidCount), s.Sync()) })
	wait.Until(t, func() error {
		if !s.directory.IsFull() {
			return errors.New("no write waits for space")
		}
		return nil
	})
	requireBidCount(t, s, tailSize/testRecordSize+1)
	findings, err := s.index.FindBids(t.Context(), []BidName{{ID: makeBid(7).ID}})
	require.NoError(t, err)
	require.Equal(t, makeBid(7).ComputeHash(), findings.Records[0].Hash)

	disk.SetHook(nil)
	require.NoError(t, appends.Wait())
	recovered := openStore(t, disk.LosePowerKeeping(0))
	require.NoError(t, recovered.Load(s.view))
	requireBidCount(t, recovered, bidCount)
}

func TestRunScrubsAndDeletesExpiredSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfs.NewMem())
		var run errgroup.Group
		run.Go(func() error { return s.Run(t.Context()) })
		t.Cleanup(func() { require.NoError(t, run.Wait()) })
		require.NoError(t, appendBids(s, 0, 3))
		require.NoError(t, s.FinalizeRound(proof.BidSet{Round: testRound, BidCount: 3}))
		require.NoError(t, s.Sync())
		require.NoError(t, faultfs.FlipBit(s.directory.FS, s.directory.Join(testID.String()), 700))
		time.Sleep(2 * firstScrubDelay)
		require.True(t, s.GetMissing().Contains(testID))

		s.Expire(testRound)
		time.Sleep(2 * syncInterval)
		require.True(t, s.IsComplete())
		names, err := s.directory.ListFiles(s.files.getName(bidsDirectory))
		require.NoError(t, err)
		require.Empty(t, names)
	})
}

func FuzzPeerData(f *testing.F) {
	peer := openStore(f, vfs.NewMem())
	require.NoError(f, appendBids(peer, 0, 2))
	chunk, err := peer.ReadChunk(testID, 0, MaxChunkSize)
	require.NoError(f, err)
	f.Add(chunk)
	f.Add(chunk[:testRecordSize+9])
	f.Add(Inventory{1, 2, Inventory{}.FindMissing(peer.view), 3}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if inventory, err := ParseInventory(data); err == nil {
			require.Equal(t, data, inventory.Encode())
		}
		s := openStore(t, vfs.NewMem())
		require.NoError(t, s.Load(peer.view))
		err := s.Repair(t.Context(), testID, func(context.Context, uint64, int) ([]byte, error) { return data, nil })
		require.Equal(t, slices.Equal(data, chunk), err == nil)
	})
}

func TestScrubPausesOfAPassFitIntoAFractionOfTheRetention(t *testing.T) {
	const period, retention = time.Second, 7 * 24 * time.Hour
	s := &Store{period: period, view: View{ExpiredThrough: 1000, SettledThrough: 1000 + network.Round(retention/period)}}
	require.LessOrEqual(t, s.computeMaxScrubPause()*(retention/period), 24*time.Hour)
	s.view.SettledThrough = 1060
	require.Equal(t, time.Minute, s.computeMaxScrubPause(), "a short history keeps the slow rate")
}

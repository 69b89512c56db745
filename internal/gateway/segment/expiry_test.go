package segment

import (
	"maps"
	"path"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// A crash can leave a stored state that is older than the expiry of a deleted segment.
func TestSegmentThatExpiredBeforeACrashIsNotDamage(t *testing.T) {
	s := openStore(t, vfs.NewMem())
	require.NoError(t, appendBids(s, 0, 3))
	require.NoError(t, s.FinalizeRound(proof.BidSet{Round: testRound, BidCount: 3}))
	storedView := s.view
	storedView.Extents = maps.Clone(storedView.Extents)
	s.Expire(testRound)
	require.NoError(t, s.Sync())
	require.NoError(t, s.RemoveExpired(t.Context()))

	// The second crash comes before the replay has reached the expiry.
	for crashIndex := range 2 {
		var err error
		s, err = Open(Config{Directory: s.directory, Log: s.log})
		require.NoError(t, err)
		require.NoError(t, s.Load(storedView))
		_, err = countBids(s)
		require.ErrorIs(t, err, ErrIncomplete)
		require.Zero(t, s.GetDamageCount(), "crash %d", crashIndex)
		require.NoError(t, s.Sync())
	}
	s.Expire(testRound)
	require.True(t, s.GetMissing().IsEmpty())
}

func runStore(t *testing.T, s *Store) {
	var run errgroup.Group
	run.Go(func() error { return s.Run(t.Context()) })
	t.Cleanup(func() { require.NoError(t, run.Wait()) })
}

func requireRoundFiles(t *testing.T, s *Store, expected ...network.Round) {
	t.Helper()
	rounds, err := s.files.listRounds(s.files.getName(bidsDirectory))
	require.NoError(t, err)
	require.Equal(t, expected, rounds)
}

func TestExpiryFreesAFullDisk(t *testing.T) {
	for _, free := range [][2]int64{{0, faultfs.Unlimited}, {faultfs.Unlimited, 0}} {
		synctest.Test(t, func(t *testing.T) {
			disk := faultfs.NewQuotaFS(vfs.NewMem())
			s := openStore(t, disk)
			s.directory.RetryWhileFull(t.Context())
			require.NoError(t, appendBids(s, 0, 3))
			require.NoError(t, s.AppendArchive(1, RecordAnchor, nil))
			require.NoError(t, s.Sync())

			disk.SetFree(free[0], free[1])
			require.NoError(t, appendBids(s, 3, 5))
			require.NoError(t, s.FinalizeRound(proof.BidSet{Round: testRound, BidCount: 5}))
			var sync errgroup.Group
			sync.Go(s.Sync)
			synctest.Wait()
			require.True(t, s.directory.IsFull())
			s.Expire(testRound)
			require.NoError(t, s.RemoveExpired(t.Context()))
			requireRoundFiles(t, s)
			require.NoError(t, sync.Wait())
		})
	}
}

func TestExpiredSegmentIsDeletedWheneverItAppears(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfs.NewMem())
		runStore(t, s)
		require.NoError(t, s.FinalizeRound(proof.BidSet{Round: testRound}))
		s.Expire(testRound)
		time.Sleep(2 * syncInterval)
		// A power loss can undo a removal, and an operator can copy old files back.
		for _, round := range []network.Round{1, testRound + 1} {
			require.NoError(t, s.directory.WriteFile(GetBidsID(round).String(), nil))
		}
		time.Sleep(time.Hour)
		requireRoundFiles(t, s, testRound+1)
	})
}

func TestQuarantinedRoundsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfs.NewMem())
		require.NoError(t, appendBids(s, 0, 3))
		require.NoError(t, s.Sync())
		retainedID := GetBidsID(testRound + 1)
		require.NoError(t, s.directory.WriteFile(retainedID.String(), nil))
		require.NoError(t, s.QuarantineDivergedRounds(View{Fork: Fork{ID: 1}}))
		names, err := s.directory.ListFiles(DefaultRoot)
		require.NoError(t, err)
		quarantine := path.Join(DefaultRoot, names[len(names)-1])
		// An operator's archive of the directory must not stop the store.
		require.NoError(t, s.directory.WriteFile(quarantine+".tar", nil))

		runStore(t, s)
		s.Expire(testRound)
		time.Sleep(time.Hour)
		names, err = s.directory.ListFiles(quarantine)
		require.NoError(t, err)
		require.Equal(t, []string{path.Base(retainedID.String())}, names)
	})
}

// A full disk deletes expired files before its inventory can say so.
func TestAbsentSegmentOnAFullDiskIsNotReportedAsDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.NewQuotaFS(vfs.NewMem())
		s := openStore(t, disk)
		s.directory.RetryWhileFull(t.Context())
		require.NoError(t, appendBids(s, 0, 3))
		require.NoError(t, s.Sync())
		require.NoError(t, s.directory.RemoveFile(testID.String()))
		disk.SetFree(0, 0)
		var write errgroup.Group
		write.Go(func() error { return s.directory.WriteFile("log", nil) })
		synctest.Wait()
		_, err := countBids(s)
		disk.SetFree(faultfs.Unlimited, faultfs.Unlimited)
		require.NoError(t, write.Wait())
		require.ErrorIs(t, err, ErrIncomplete)
		require.True(t, s.GetMissing().Contains(testID))
		require.Zero(t, s.GetDamageCount())
	})
}

func TestSegmentThatAFullDiskHasDeletedIsNotDamageAfterAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.NewQuotaFS(vfs.NewMem())
		s := openStore(t, disk)
		s.directory.RetryWhileFull(t.Context())
		require.NoError(t, appendBids(s, 0, 3))
		require.NoError(t, s.FinalizeRound(proof.BidSet{Round: testRound, BidCount: 3}))
		require.NoError(t, s.Sync())
		require.NoError(t, s.RemoveExpired(t.Context()))
		storedView := s.view
		storedView.Extents = maps.Clone(storedView.Extents)

		disk.SetFree(0, 0)
		var write errgroup.Group
		write.Go(func() error { return s.directory.WriteFile("log", nil) })
		synctest.Wait()
		s.Expire(testRound)
		require.NoError(t, s.RemoveExpired(t.Context()))
		disk.SetFree(faultfs.Unlimited, faultfs.Unlimited)
		require.NoError(t, write.Wait())
		requireRoundFiles(t, s)

		damage, err := Verify(Config{Directory: s.directory}, storedView)
		require.NoError(t, err)
		require.Empty(t, damage)
		s, err = Open(Config{Directory: s.directory, Log: s.log})
		require.NoError(t, err)
		require.NoError(t, s.Load(storedView))
		require.Equal(t, network.Round(testRound), s.GetExpiredThrough())

		// A later generation retains the round again.
		s.StartFork(1, testRound)
		require.NoError(t, s.Sync())
		s, err = Open(Config{Directory: s.directory, Log: s.log})
		require.NoError(t, err)
		require.Zero(t, s.GetExpiredThrough())
	})
}

// On a full copy-on-write file system, a rename needs space too.
func TestSegmentThatAFullDiskHasDeletedWithoutARenameIsNotDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := faultfs.NewCrashFS(1)
		disk := faultfs.NewQuotaFS(fileSystem)
		s := openStore(t, disk)
		s.directory.RetryWhileFull(t.Context())
		require.NoError(t, appendBids(s, 0, 3))
		require.NoError(t, s.FinalizeRound(proof.BidSet{Round: testRound, BidCount: 3}))
		require.NoError(t, s.Sync())
		require.NoError(t, s.RemoveExpired(t.Context()))
		storedView := s.view
		storedView.Extents = maps.Clone(storedView.Extents)

		disk.SetFree(0, 0)
		fileSystem.SetHook(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRename {
				return syscall.ENOSPC
			}
			return nil
		})
		var write errgroup.Group
		write.Go(func() error { return s.directory.WriteFile("log", nil) })
		synctest.Wait()
		s.Expire(testRound)
		require.NoError(t, s.RemoveExpired(t.Context()))
		fileSystem.SetHook(nil)
		disk.SetFree(faultfs.Unlimited, faultfs.Unlimited)
		require.NoError(t, write.Wait())

		damage, err := Verify(Config{Directory: s.directory}, storedView)
		require.NoError(t, err)
		require.Empty(t, damage)
	})
}

func TestUnrecordedExpiryExcusesOnlyTheOldestPacksUntilItIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := faultfs.NewCrashFS(1)
		disk := faultfs.NewQuotaFS(fileSystem)
		s := openPackedStore(t, disk)
		s.directory.RetryWhileFull(t.Context())
		const expired, retained, lost network.Round = 1, 2000, 3000
		for number, round := range []network.Round{expired, retained, lost} {
			appendToRound(t, s, round, number, time.Time{})
		}
		require.NoError(t, s.Sync())
		require.NoError(t, s.RemoveExpired(t.Context()))
		storedView := s.view
		storedView.Extents = maps.Clone(storedView.Extents)
		countDamagedFiles := func() int {
			findings, err := Verify(Config{Directory: s.directory}, storedView)
			require.NoError(t, err)
			return len(findings)
		}

		disk.SetFree(0, 0)
		fileSystem.SetHook(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRename {
				return syscall.ENOSPC
			}
			return nil
		})
		var write errgroup.Group
		write.Go(func() error { return s.directory.WriteFile("log", nil) })
		synctest.Wait()
		s.LearnExpiry(0, retained-1)
		require.NoError(t, s.RemoveExpired(t.Context()))
		fileSystem.SetHook(nil)
		disk.SetFree(faultfs.Unlimited, faultfs.Unlimited)
		require.NoError(t, write.Wait())
		require.Zero(t, countDamagedFiles())
		require.NoError(t, s.directory.RemoveFile(s.files.packs.GetPackName(lost)))
		require.Equal(t, 1, countDamagedFiles())
		oldestPath := s.directory.Join(s.files.packs.GetPackName(retained))
		require.NoError(t, disk.Rename(oldestPath, s.directory.Join("moved")))
		damagedFileCount := countDamagedFiles()
		knownbug.ExpectFailure(t, "store verify misses the loss of the oldest pack while an expiry is unrecorded", func(t require.TestingT) {
			require.Equal(t, 2, damagedFileCount)
		})
		require.NoError(t, disk.Rename(s.directory.Join("moved"), oldestPath))

		require.NoError(t, s.Sync())
		time.Sleep(auctionRemovalDelay)
		require.NoError(t, s.RemoveExpired(t.Context()))
		require.Equal(t, 1, countDamagedFiles())
		require.NoError(t, s.directory.RemoveFile(s.files.packs.GetPackName(retained)))
		require.Equal(t, 2, countDamagedFiles())
	})
}

func TestAuctionThatAFullDiskHasDeletedIsNotDamageAfterAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.NewQuotaFS(vfs.NewMem())
		s := openStore(t, disk)
		s.directory.RetryWhileFull(t.Context())
		require.NoError(t, s.FinalizeRound(proof.BidSet{Round: testRound}))
		s.Expire(testRound)
		storedView, expired, retained := s.view, GetBidsID(setkey.Make(1, 9)), GetBidsID(setkey.Make(2, 9))
		storedView.Extents = map[ID]Extent{expired: {Count: 1, Size: 100}, retained: {Count: 1, Size: 100}}
		require.NoError(t, s.directory.WriteFile(expired.String(), nil))
		require.NoError(t, s.Sync())
		require.NoError(t, s.RemoveExpired(t.Context()))
		listDamagedFiles := func() (names []string) {
			findings, err := Verify(Config{Directory: s.directory}, storedView)
			require.NoError(t, err)
			for _, damage := range findings {
				names = append(names, damage.File)
			}
			return names
		}

		disk.SetFree(0, 0)
		var write errgroup.Group
		write.Go(func() error { return s.directory.WriteFile("log", nil) })
		synctest.Wait()
		s.ExpireAuction(1, nil)
		require.NoError(t, s.RemoveExpired(t.Context()))
		require.NoError(t, s.RemoveExpired(t.Context()))
		disk.SetFree(faultfs.Unlimited, faultfs.Unlimited)
		require.NoError(t, write.Wait())
		requireRoundFiles(t, s)
		require.Equal(t, []string{retained.String()}, listDamagedFiles())

		time.Sleep(time.Hour)
		require.NoError(t, s.RemoveExpired(t.Context()))
		require.Equal(t, []string{expired.String(), retained.String()}, listDamagedFiles(), "the marker no longer names the auction")
	})
}

func FuzzParseExpiryMarker(f *testing.F) {
	f.Add("expired-1-2")
	f.Add("expired-0-9_1-3_7-7")
	f.Add("expired-0-9_7-7_3-1")
	f.Fuzz(func(t *testing.T, name string) {
		marker, _ := parseExpiryMarker(name)
		parsed, isValid := parseExpiryMarker(marker.getName())
		require.True(t, isValid)
		require.Equal(t, marker, parsed)
	})
}

package pack

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	testRoundCount = 8
	testPackName   = "packs/000000000001-000000000008.pack"
	testIndexName  = "indexes/000000000001-000000000008.index"
)

// model holds the expected bytes of each round.
type model map[network.Round][]byte

func newSet(directory *datadir.Directory) *Set {
	return NewSet(Config{Directory: directory, PackDirectory: "packs", IndexDirectory: "indexes", RoundCount: testRoundCount})
}

func openSet(t testing.TB, fileSystem vfs.FS) (*Set, *datadir.Directory) {
	directory := datadirtest.Open(t, fileSystem)
	require.NoError(t, directory.MakeDirectory("packs"))
	return newSet(directory), directory
}

func (m model) writeRange(s *Set, round network.Round, offset int, data []byte) error {
	m[round] = append(m[round], make([]byte, max(0, offset+len(data)-len(m[round])))...)
	copy(m[round][offset:], data)
	_, err := s.WriteRange(round, uint64(offset), data)
	return err
}

// appendBytes writes bytes that depend on their round and offset, and are not zero.
func (m model) appendBytes(s *Set, round network.Round, size int) error {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte((int(round)*31+len(m[round])+i)%251 + 1)
	}
	return m.writeRange(s, round, len(m[round]), data)
}

// fillRounds writes two interleaved chunks of size bytes for each of the rounds 1 to 3, with a Sync after each pass.
func fillRounds(t testing.TB, s *Set, size int) model {
	m := model{}
	for range 2 {
		require.NoError(t, errors.Join(m.appendBytes(s, 2, size), m.appendBytes(s, 1, size), m.appendBytes(s, 3, size), s.Sync()))
	}
	return m
}

func readRound(s *Set, round network.Round) ([]byte, error) {
	reader, err := s.OpenRound(round)
	if errors.Is(err, datadir.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(io.NewSectionReader(reader, 0, 1<<20))
}

func (m model) requireEqual(t testing.TB, s *Set) {
	t.Helper()
	for round, expected := range m {
		actual, err := readRound(s, round)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "round %d has %d bytes, expected %d others", round, len(actual), len(expected))
	}
}

func TestRoundsBehaveLikeSparseFiles(t *testing.T) {
	for seed := range uint64(20) {
		s, directory := openSet(t, vfs.NewMem())
		m, random := model{}, rand.New(rand.NewPCG(seed, 0))
		for step := range 200 {
			switch round := network.Round(1 + random.IntN(2*testRoundCount)); random.IntN(16) {
			case 0:
				m[round] = nil
				require.NoError(t, s.DeleteRound(round))
			case 1:
				require.NoError(t, s.Sync())
			case 2:
				require.NoError(t, s.WriteBack(0))
			case 3:
				require.NoError(t, directory.RemoveFile(testIndexName))
				fallthrough
			case 4:
				m.requireEqual(t, s)
				s = newSet(directory) // The process is killed.
			default:
				require.NoError(t, m.writeRange(s, round, random.IntN(len(m[round])+100), bytes.Repeat([]byte{byte(step + 1)}, 1+random.IntN(3000))))
			}
		}
		m.requireEqual(t, s)
		require.NoError(t, s.VerifyHeaders(1))
	}
}

func TestSyncedBytesSurviveAnyPowerLossOrFailedWrite(t *testing.T) {
	var synced model
	workload := func(fileSystem vfs.FS) error {
		synced = nil
		directory, err := datadirtest.TryOpen(fileSystem)
		if err == nil {
			err = directory.MakeDirectory("packs")
		}
		s, m := newSet(directory), model{}
		for pass := 0; pass < 3 && err == nil; pass++ {
			// A replay of the log writes synced bytes again.
			err = errors.Join(m.writeRange(s, 2, 0, slices.Clone(m[2])), m.appendBytes(s, 2, 5000), m.appendBytes(s, 1, 300), m.appendBytes(s, 2, 70))
			if err = errors.Join(err, s.Sync(), directory.SyncDirectory("packs")); err == nil {
				synced = maps.Clone(m)
			}
		}
		return err
	}
	check := func(recovered vfs.FS) {
		s, _ := openSet(t, recovered)
		require.NoError(t, s.VerifyHeaders(1))
		require.NoError(t, model{}.appendBytes(s, 3, 9000))
		for round, expected := range synced {
			actual, err := readRound(s, round)
			require.NoError(t, err)
			require.True(t, bytes.HasPrefix(actual, expected), "round %d", round)
		}
	}
	for seed := range uint64(3) {
		faultfs.LosePowerAtEveryWrite(seed, func(fileSystem vfs.FS) { require.NoError(t, workload(fileSystem)) }, check)
		// A write that fails with EIO is repeated, so the workload may succeed.
		faultfs.FailEveryWrite(seed, func(fileSystem vfs.FS) { _ = workload(fileSystem) }, check)
	}
}

func TestFlippedBitChangesAtMostOneByteOfOneRound(t *testing.T) {
	s, directory := openSet(t, vfs.NewMem())
	m, damagedHeaderByteCount := fillRounds(t, s, 10), 0
	for _, name := range []string{testPackName, testIndexName} {
		data, err := directory.ReadRawFile(name)
		require.NoError(t, err)
		for position := range int64(len(bytes.TrimRight(data, "\x00"))) {
			require.NoError(t, faultfs.FlipBit(directory.FS, directory.Join(name), position))
			reopened, wrongCount := newSet(directory), 0
			for round, expected := range m {
				actual, err := readRound(reopened, round)
				require.NoError(t, err)
				require.Len(t, actual, len(expected), "%s at position %d", name, position)
				for i := range actual {
					wrongCount += min(1, int(actual[i]^expected[i]))
				}
			}
			require.LessOrEqual(t, wrongCount, 1, "%s at position %d", name, position)
			if errors.Is(reopened.VerifyHeaders(1), datadir.ErrCorrupt) {
				damagedHeaderByteCount++
			}
			require.NoError(t, faultfs.FlipBit(directory.FS, directory.Join(name), position))
		}
	}
	require.Equal(t, 7*headerSize, damagedHeaderByteCount)
}

func TestHeadersAndIndexRepairEachOther(t *testing.T) {
	s, directory := openSet(t, vfs.NewMem())
	m := fillRounds(t, s, 100)
	for range 2 {
		require.NoError(t, faultfs.RewriteFile(directory.FS, directory.Join(testPackName), func(data []byte) []byte {
			clear(data[:2*headerSize])
			return data
		}))
		s = newSet(directory)
		require.NoError(t, errors.Join(s.RepairHeaders(1), s.Sync(), directory.RemoveFile(testIndexName)))
		s = newSet(directory)
		m.requireEqual(t, s)
		require.NoError(t, s.Sync())
	}
}

func TestHeaderInsideABidIsIgnored(t *testing.T) {
	s, directory := openSet(t, vfs.NewMem())
	m := model{}
	require.NoError(t, m.appendBytes(s, 1, 100))
	const damagedPosition = 2*headerSize + 100
	forgedDeletion := chunk{round: 1, position: damagedPosition + 2*headerSize}.encodeHeader(salt{1})
	require.NoError(t, model{}.writeRange(s, 2, 0, forgedDeletion))
	require.NoError(t, m.appendBytes(s, 3, 100))
	require.NoError(t, faultfs.FlipBit(directory.FS, directory.Join(testPackName), damagedPosition))
	m.requireEqual(t, newSet(directory))
}

func TestWritingARoundAgainTakesNoSpace(t *testing.T) {
	disk := faultfs.NewQuotaFS(vfs.NewMem())
	s, _ := openSet(t, disk)
	m := fillRounds(t, s, 5000)
	disk.SetFree(0, 0)
	require.NoError(t, errors.Join(m.writeRange(s, 2, 0, bytes.Repeat([]byte{7}, 10_000)), s.Sync()))
	m.requireEqual(t, s)
}

func TestWritesNeverEraseAnUnreadableBlock(t *testing.T) {
	for position := int64(0); position < 6*datadir.BlockSize; position += datadir.BlockSize {
		disk := faultfs.NewPageCacheFS(vfs.NewMem(), testPackName)
		s, directory := openSet(t, disk)
		m := fillRounds(t, s, 3000)
		disk.BreakBlock(position)
		s = newSet(directory)
		require.NoError(t, errors.Join(m.writeRange(s, 1, 0, slices.Clone(m[1])), m.appendBytes(s, 4, 100), s.Sync()))
		model{1: m[1], 4: m[4]}.requireEqual(t, newSet(directory))
		disk.HealBlocks()
		m.requireEqual(t, newSet(directory))
	}
}

func TestUnreadableHeaderWithoutAnIndexIsNotAbsence(t *testing.T) {
	for _, position := range []int64{0, 3 * datadir.BlockSize} {
		synctest.Test(t, func(t *testing.T) {
			disk := faultfs.NewPageCacheFS(vfs.NewMem(), testPackName)
			s, directory := openSet(t, disk)
			m := fillRounds(t, s, 3000)
			require.NoError(t, directory.RemoveFile(testIndexName))
			disk.BreakBlock(position)
			s = newSet(directory)
			require.NoError(t, errors.Join(m.appendBytes(s, 4, 100), s.Sync()))
			for _, isHealed := range []bool{false, true} {
				for _, set := range []*Set{s, newSet(directory)} {
					info, err := set.StatRound(2)
					require.NoError(t, err)
					if require.Equal(t, !isHealed, info.MayHaveMore); isHealed {
						m.requireEqual(t, set)
					}
				}
				disk.HealBlocks()
				time.Sleep(rescanInterval)
			}
		})
	}
}

func TestFailedWritebackFailsTheSync(t *testing.T) {
	disk := faultfs.NewPageCacheFS(vfs.NewMem(), testPackName)
	s, _ := openSet(t, disk)
	require.NoError(t, model{}.appendBytes(s, 1, 100))
	disk.FailWriteback()
	require.ErrorIs(t, s.Sync(), syscall.EIO)
}

func TestPackOfAnotherGatewayReplacesTheIndex(t *testing.T) {
	s, directory := openSet(t, vfs.NewMem())
	other, otherDirectory := openSet(t, vfs.NewMem())
	fillRounds(t, s, 100)
	m := fillRounds(t, other, 5000)
	copied, err := otherDirectory.ReadRawFile(testPackName)
	require.NoError(t, errors.Join(err, faultfs.RewriteFile(directory.FS, directory.Join(testPackName), func([]byte) []byte { return copied })))
	m.requireEqual(t, s)
}

func TestExpiryDeletesOnlyPacksWithoutARetainedRound(t *testing.T) {
	s, directory := openSet(t, vfs.NewMem())
	m := fillRounds(t, s, 100)
	require.NoError(t, errors.Join(s.RemoveExpired(t.Context(), 1, 2), s.RemoveAllExpired(t.Context(), 2)))
	m.requireEqual(t, newSet(directory))
	require.NoError(t, s.RemoveExpired(t.Context(), 3, 3))
	for _, subdirectory := range []string{"packs", "indexes"} {
		names, err := directory.ListFiles(subdirectory)
		require.NoError(t, err)
		require.Empty(t, names)
	}
	m = model{3: nil}
	require.NoError(t, errors.Join(m.appendBytes(s, 4, 100), s.Sync()))
	m.requireEqual(t, newSet(directory))
}

func TestExpiryDeletesThePackOfAWriteThatWaitsForSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.NewQuotaFS(vfs.NewMem())
		s, directory := openSet(t, disk)
		directory.RetryWhileFull(t.Context())
		expiring, m := fillRounds(t, s, 3000), model{}
		disk.SetFree(0, 0)
		var write errgroup.Group
		write.Go(func() error { return m.appendBytes(s, 4, 100) })
		synctest.Wait()
		require.True(t, directory.IsFull())
		expiring.requireEqual(t, s)
		require.NoError(t, errors.Join(s.RemoveExpired(t.Context(), 1, 3), write.Wait()))
		m.requireEqual(t, s)
	})
}

func TestDescriptorsAndMemoryAreBounded(t *testing.T) {
	s, _ := openSet(t, vfs.NewMem())
	m := model{}
	for index := range network.Round(2 * maxOpenFileCount) {
		require.NoError(t, m.appendBytes(s, 1+index*testRoundCount, 10))
	}
	require.EqualValues(t, maxOpenFileCount, s.openFileCount.Load())
	require.NoError(t, errors.Join(s.Sync(), m.appendBytes(s, 1<<20, 10), s.Sync()))
	m.requireEqual(t, s)
	require.Len(t, s.packs, maxCachedPackCount)
}

func TestRoundCountFollowsThePeriod(t *testing.T) {
	for period, expected := range map[time.Duration]uint64{time.Millisecond: 1024, 100 * time.Millisecond: 1024, time.Second: 128, time.Minute: 2, 24 * time.Hour: 1} {
		require.Equal(t, expected, ComputeRoundCount(period), "period %s", period)
	}
}

// FuzzLoad damages a pack, and gives it any index with a valid checksum. It must stay writable.
func FuzzLoad(f *testing.F) {
	f.Add(uint16(0), []byte{1}, []byte{})
	f.Add(uint16(headerSize+8), make([]byte, 300), index{salt{1}, 0, []chunk{{2, 5, 50, 70}}}.encode())
	f.Fuzz(func(t *testing.T, position uint16, damage, indexData []byte) {
		parsed := parseIndex(indexData, roundset.Range{First: 1, Last: testRoundCount})
		if parsed.chunks != nil {
			require.Equal(t, indexData, parsed.encode())
		}
		s, directory := openSet(t, vfs.NewMem())
		fillRounds(t, s, 100)
		require.NoError(t, errors.Join(directory.WriteFile(testIndexName, indexData),
			faultfs.RewriteFile(directory.FS, directory.Join(testPackName), func(data []byte) []byte {
				copy(data[int(position)%len(data):], damage)
				return data
			})))
		s = newSet(directory)
		for round := range network.Round(testRoundCount) {
			_, err := readRound(s, round+1)
			require.NoError(t, err)
		}
		if s.packs[1].end < 1<<20 { // A file in memory cannot be sparse.
			m := model{}
			require.NoError(t, errors.Join(s.DeleteRound(2), m.appendBytes(s, 2, 500)))
			m.requireEqual(t, s)
		}
	})
}

// FuzzChunkMap takes pairs of an offset and a size. The last chunk that covers a byte must locate it.
func FuzzChunkMap(f *testing.F) {
	f.Add([]byte{0, 100, 10, 10, 5, 200, 250, 1})
	f.Fuzz(func(t *testing.T, pairs []byte) {
		chunks, expected := chunkMap{}, [512]uint64{}
		for i := 0; i+1 < len(pairs); i += 2 {
			added := chunk{1, uint64(pairs[i]), uint64(pairs[i+1]) + 1, uint64(i+1) << 8}
			chunks.addChunk(added)
			for distance := range added.size {
				expected[added.offset+distance] = added.position + distance
			}
		}
		for offset, position := range expected {
			require.Equal(t, position, chunks.locateRange(1, uint64(offset), 9).position)
		}
	})
}

package salvage

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

var testArchiveID = segment.GetArchiveID(1)

func fetchNothing(context.Context, uint64, int) ([]byte, error) { return nil, errors.New("no copy") }

type testStore struct {
	*segment.Store
	config segment.Config
}

func openStore(t *testing.T) testStore {
	config := segment.Config{Directory: datadirtest.Open(t, vfs.NewMem()), Log: slog.New(slog.DiscardHandler)}
	store, err := segment.Open(config)
	require.NoError(t, err)
	return testStore{store, config}
}

// getView returns the view of the result of openSettledStore.
func (s testStore) getView() segment.View {
	return segment.View{Sequence: s.GetSequence(), SettledThrough: 30, Extents: map[segment.ID]segment.Extent{testArchiveID: s.GetExtent(testArchiveID)}}
}

func (s testStore) overwriteArchive(offset uint64, data []byte) error {
	return s.config.Directory.ModifyFile(testArchiveID.String(), func(file vfs.File) error {
		_, err := file.WriteAt(data, int64(offset))
		return err
	})
}

// openSettledStore returns a store of 30 settled rounds with an attestation each. Every third round has no bid.
func openSettledStore(t *testing.T) (s testStore, sets []proof.BidSet) {
	s = openStore(t)
	for round := network.Round(1); round <= 30; round++ {
		var hashes []network.Hash
		for index := range int(round % 3) {
			data := make([]byte, bid.MaxSealedSize-bid.MaxPayloadSize+256)
			data[0], data[8], data[52] = 1, byte(round), byte(int(round)*3+index)
			sealed, err := bid.Parse(data)
			require.NoError(t, err)
			_, err = s.AppendBid(sealed, make([]byte, len(bid.Point{})/2), time.Time{}, idindex.ComputeKey(sealed.Trader, sealed.ID))
			require.NoError(t, err)
			hashes = append(hashes, sealed.ComputeHash())
		}
		sets = append(sets, proof.ComputeBidSet(round, hashes))
		require.NoError(t, s.FinalizeRound(sets[round-1]))
		require.NoError(t, s.AppendArchive(round, segment.RecordAttestations, bytes.Repeat([]byte{byte(round)}, 74)))
	}
	require.NoError(t, s.Sync())
	return s, sets
}

// countUnreadableRounds fails if a round with bids is unreadable, or if any round has a wrong bid set.
func countUnreadableRounds(t *testing.T, s testStore, sets []proof.BidSet) (count int) {
	for _, expected := range sets {
		actual, err := s.ReadBidSet(t.Context(), expected.Round)
		if expected.BidCount == 0 && errors.Is(err, segment.ErrIncomplete) {
			count++
			continue
		}
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	return count
}

func salvageArchive(t *testing.T, s testStore) {
	require.NoError(t, RestoreArchive(t.Context(), s.Store, testArchiveID, Input{Log: s.config.Log}))
	require.NoError(t, s.Repair(t.Context(), testArchiveID, fetchNothing))
}

func TestSalvageKeepsEveryBid(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, sets := openSettledStore(t)
		require.Zero(t, countUnreadableRounds(t, s, sets))
		damagedSize := []uint64{1, 1, 512}[seed%3]
		for range 1 + seed%2 {
			offset := random.Uint64N(s.GetExtent(testArchiveID).Size - damagedSize)
			require.NoError(t, s.overwriteArchive(offset, bytes.Repeat([]byte{0xa5}, int(damagedSize))))
			salvageArchive(t, s)
		}
		peer := openStore(t)
		require.NoError(t, peer.Load(s.getView()))
		peer.SetFetcher(func(ctx context.Context, id segment.ID) error {
			return peer.Repair(ctx, id, func(_ context.Context, offset uint64, maxBytes int) ([]byte, error) {
				return s.ReadChunk(id, offset, maxBytes)
			})
		})
		unreadableCount := countUnreadableRounds(t, s, sets)
		require.Equal(t, unreadableCount, countUnreadableRounds(t, peer, sets), "seed %d", seed)
		if damagedSize == 1 && seed%2 == 0 {
			require.Zero(t, unreadableCount, "seed %d", seed)
		}
	}
}

func TestRoundWithoutSettlementAndFileIsMissingInsteadOfEmpty(t *testing.T) {
	s, _ := openSettledStore(t)
	require.NoError(t, s.overwriteArchive(segment.RecordHeaderSize, []byte{0xff}))
	require.NoError(t, s.config.Directory.FS.Remove(s.config.Directory.Join(segment.GetBidsID(1).String())))
	salvageArchive(t, s)
	_, err := s.ReadBidHashes(t.Context(), 1, 0)
	require.ErrorIs(t, err, segment.ErrIncomplete)
}

func TestSalvagedSegmentStillRefusesRecordsOfAnotherHistory(t *testing.T) {
	s, _ := openSettledStore(t)
	require.NoError(t, s.overwriteArchive(segment.RecordHeaderSize, []byte{0xff}))
	salvageArchive(t, s)
	require.NoError(t, s.AppendArchive(31, segment.RecordAttestations, make([]byte, 74)))
	_, err := s.ResolveArchive(s.getView(), testArchiveID)
	require.NoError(t, err)
	foreign := segment.AppendRecord(nil, testArchiveID, segment.SettlementRecordSize, nil, make([]byte, segment.LabelSize+74))
	require.NoError(t, s.overwriteArchive(segment.SettlementRecordSize, foreign))
	_, err = s.ResolveArchive(s.getView(), testArchiveID)
	require.ErrorIs(t, err, segment.ErrHashMismatch)
}

// FuzzSalvage overwrites part of the archive. Whatever the salvage achieves, no round may get a wrong bid set.
func FuzzSalvage(f *testing.F) {
	f.Add(uint16(segment.RecordHeaderSize), []byte{0xff})
	f.Add(uint16(100), make([]byte, 512))
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		s, sets := openSettledStore(t)
		size := s.GetExtent(testArchiveID).Size
		start := uint64(offset) % size
		require.NoError(t, s.overwriteArchive(start, damage[:min(uint64(len(damage)), size-start)]))
		if err := RestoreArchive(t.Context(), s.Store, testArchiveID, Input{Log: s.config.Log}); err != nil {
			require.ErrorIs(t, err, ErrNotSalvaged)
			return
		}
		require.NoError(t, s.Repair(t.Context(), testArchiveID, fetchNothing))
		countUnreadableRounds(t, s, sets)
	})
}

// FuzzRestoreLoggedRecords overwrites part of a segment. A restoration may only change a byte to its original value.
func FuzzRestoreLoggedRecords(f *testing.F) {
	f.Add(uint8(0), make([]byte, 30), []byte("other"))
	f.Add(uint8(segment.RecordHeaderSize), []byte{0xff}, []byte("other"))
	f.Fuzz(func(t *testing.T, offset uint8, damage, uncommitted []byte) {
		var original []byte
		var extent segment.Extent
		records := []segment.LoggedRecord{{Round: 1, Type: segment.RecordAttestations, Data: uncommitted}}
		for _, data := range []string{"first", "second", "third"} {
			payload := slices.Concat([]byte{7: 1, byte(segment.RecordAttestations)}, []byte(data))
			original = segment.AppendRecord(original, testArchiveID, extent.Size, nil, payload)
			extent.AddRecord(segment.KindArchive, payload)
			records = append(records, segment.LoggedRecord{Round: 1, Type: segment.RecordAttestations, Data: []byte(data)})
		}
		damaged := slices.Clone(original)
		copy(damaged[int(offset)%len(damaged):], damage)
		restored := slices.Clone(damaged)
		restoreLoggedRecords(testArchiveID, restored, extent, records)
		for index, actual := range restored {
			require.Contains(t, []byte{original[index], damaged[index]}, actual)
		}
	})
}

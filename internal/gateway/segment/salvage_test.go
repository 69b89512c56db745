package segment

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

var testArchiveID = GetArchiveID(1)

func fetchNothing(context.Context, uint64, int) ([]byte, error) { return nil, errors.New("no copy") }

// openSettledStore returns a store of 30 settled rounds with an attestation each. Every third round has no bid.
func openSettledStore(t *testing.T) (s *Store, sets []proof.BidSet) {
	s = openStore(t, vfs.NewMem())
	for round := network.Round(1); round <= 30; round++ {
		var hashes []network.Hash
		for index := range int(round % 3) {
			data := slices.Clone(makeBid(int(round)*3 + index).Bytes())
			data[8] = byte(round)
			sealed, err := bid.Parse(data)
			require.NoError(t, err)
			_, err = s.AppendBid(sealed, make([]byte, coordinateSize), idindex.ComputeKey(sealed.Trader, sealed.ID))
			require.NoError(t, err)
			hashes = append(hashes, sealed.ComputeHash())
		}
		sets = append(sets, proof.ComputeBidSet(round, hashes))
		require.NoError(t, s.FinalizeRound(sets[round-1]))
		require.NoError(t, s.AppendArchive(round, RecordAttestations, bytes.Repeat([]byte{byte(round)}, 74)))
	}
	require.NoError(t, s.Sync())
	return s, sets
}

// countUnreadableRounds fails if a round with bids is unreadable, or if any round has a wrong bid set.
func countUnreadableRounds(t *testing.T, s *Store, sets []proof.BidSet) (count int) {
	for _, expected := range sets {
		actual, err := s.ReadBidSet(t.Context(), expected.Round)
		if expected.BidCount == 0 && errors.Is(err, ErrIncomplete) {
			count++
			continue
		}
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	return count
}

func salvageArchive(t *testing.T, s *Store) {
	require.NoError(t, s.Salvage(t.Context(), testArchiveID, SalvageInput{}))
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
			require.NoError(t, s.writeRange(testArchiveID, offset, bytes.Repeat([]byte{0xa5}, int(damagedSize))))
			salvageArchive(t, s)
		}
		peer := openStore(t, vfs.NewMem())
		require.NoError(t, peer.Load(s.view))
		connectStore(peer, new(int), s)
		unreadableCount := countUnreadableRounds(t, s, sets)
		require.Equal(t, unreadableCount, countUnreadableRounds(t, peer, sets), "seed %d", seed)
		if damagedSize == 1 && seed%2 == 0 {
			require.Zero(t, unreadableCount, "seed %d", seed)
		}
	}
}

func TestRoundWithoutSettlementAndFileIsMissingInsteadOfEmpty(t *testing.T) {
	s, _ := openSettledStore(t)
	require.NoError(t, s.writeRange(testArchiveID, recordHeaderSize, []byte{0xff}))
	require.NoError(t, s.directory.FS.Remove(s.directory.Join(GetBidsID(1).String())))
	salvageArchive(t, s)
	_, err := s.ReadBidHashes(t.Context(), 1, 0)
	require.ErrorIs(t, err, ErrIncomplete)
}

func TestSalvagedSegmentStillRefusesRecordsOfAnotherHistory(t *testing.T) {
	s, _ := openSettledStore(t)
	require.NoError(t, s.writeRange(testArchiveID, recordHeaderSize, []byte{0xff}))
	salvageArchive(t, s)
	require.NoError(t, s.AppendArchive(31, RecordAttestations, make([]byte, 74)))
	require.NoError(t, s.verifySegment(testArchiveID, s.GetExtent(testArchiveID), nil))
	foreign := appendRecord(nil, testArchiveID, settlementRecordSize, nil, make([]byte, labelSize+74))
	require.NoError(t, s.writeRange(testArchiveID, settlementRecordSize, foreign))
	require.ErrorIs(t, s.verifySegment(testArchiveID, s.GetExtent(testArchiveID), nil), ErrHashMismatch)
}

// FuzzSalvage overwrites part of the archive. Whatever the salvage achieves, no round may get a wrong bid set.
func FuzzSalvage(f *testing.F) {
	f.Add(uint16(recordHeaderSize), []byte{0xff})
	f.Add(uint16(100), make([]byte, 512))
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		s, sets := openSettledStore(t)
		size := s.GetExtent(testArchiveID).Size
		start := uint64(offset) % size
		require.NoError(t, s.writeRange(testArchiveID, start, damage[:min(uint64(len(damage)), size-start)]))
		if err := s.Salvage(t.Context(), testArchiveID, SalvageInput{}); err != nil {
			require.ErrorIs(t, err, ErrNotSalvaged)
			return
		}
		require.NoError(t, s.Repair(t.Context(), testArchiveID, fetchNothing))
		countUnreadableRounds(t, s, sets)
	})
}

func FuzzParseSubstitute(f *testing.F) {
	f.Add(make([]byte, substituteRecordSize))
	f.Add(bytes.Repeat([]byte{0xff}, 74))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed := parseSubstitute(data)
		payload, extents := parsed.encode(1, substituteRecordSize), map[ID]Extent{}
		require.Equal(t, parsed, parseSubstitute(payload[labelSize:]))
		addSubstitutedExtents(extents, payload)
		require.LessOrEqual(t, len(extents), ArchiveRoundCount+1)
	})
}

// FuzzCombineBlocks damages two copies. A combined record must be the original one.
func FuzzCombineBlocks(f *testing.F) {
	f.Add(uint16(0), uint16(5000), []byte{0xff})
	f.Add(uint16(5), uint16(6), make([]byte, 4096))
	f.Fuzz(func(t *testing.T, firstIndex, secondIndex uint16, damage []byte) {
		const offset = 4090
		record := appendRecord(nil, testID, offset, nil, bytes.Repeat([]byte{7}, 10_000))
		var copies [][]byte
		for _, index := range []uint16{firstIndex, secondIndex} {
			data := slices.Clone(record)
			copy(data[int(index)%len(data):], damage)
			copies = append(copies, data)
		}
		if combined := combineBlocks(testID, offset, copies); combined != nil {
			require.Equal(t, record, combined)
		}
		require.Equal(t, record, combineBlocks(testID, offset, append(copies, record)))
	})
}

// FuzzRestoreLoggedRecords overwrites part of a segment. A restoration may only change a byte to its original value.
func FuzzRestoreLoggedRecords(f *testing.F) {
	f.Add(uint8(0), make([]byte, 30), []byte("other"))
	f.Add(uint8(recordHeaderSize), []byte{0xff}, []byte("other"))
	f.Fuzz(func(t *testing.T, offset uint8, damage, uncommitted []byte) {
		var original []byte
		var extent Extent
		records := []LoggedRecord{{1, RecordAttestations, uncommitted}}
		for _, data := range []string{"first", "second", "third"} {
			payload := slices.Concat([]byte{7: 1, byte(RecordAttestations)}, []byte(data))
			original = appendRecord(original, testArchiveID, extent.Size, nil, payload)
			extent.addRecord(len(payload), hashPayload(KindArchive, payload))
			records = append(records, LoggedRecord{1, RecordAttestations, []byte(data)})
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

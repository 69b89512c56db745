package segment

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func FuzzReadInventoryFile(f *testing.F) {
	f.Add((&inventoryFile{removedThrough: 1, expiredThrough: 2, inventory: Inventory{Sequence: 3}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		files := openStore(t, vfs.NewMem()).files
		require.NoError(t, files.directory.WriteFile(files.getName(inventoryName), data))
		if file, err := readInventoryFile(files); err == nil {
			require.Equal(t, data, file.encode())
		}
	})
}

// The record has a valid checksum, so its payload reaches the parsers before the running hash refuses it.
func FuzzRecordPayload(f *testing.F) {
	f.Add(true, []byte{7: testRound, 8: byte(RecordSettlement), 20: 1})
	f.Add(false, append(make([]byte, coordinateSize), makeBid(1).Bytes()...))
	f.Fuzz(func(t *testing.T, isArchive bool, payload []byte) {
		s, id := openStore(t, vfs.NewMem()), testID
		require.NoError(t, appendBids(s, 0, 1))
		require.NoError(t, s.FinalizeRound(proof.BidSet{Round: testRound, BidCount: 1}))
		require.NoError(t, s.Sync())
		if isArchive {
			id = GetArchiveID(testRound)
		}
		require.NoError(t, faultfs.RewriteFile(s.directory.FS, s.directory.Join(id.String()), func([]byte) []byte {
			return AppendRecord(nil, id, 0, nil, payload)
		}))
		_, _ = s.index.FindBids(t.Context(), []BidName{{ID: makeBid(0).ID}}) // It trusts the checksum, and must only not panic.
		findings, err := Verify(Config{Directory: s.directory}, s.view)
		require.NoError(t, err)
		if len(findings) == 0 {
			requireBidCount(t, s, 1)
		} else {
			_, err = countBids(s)
			require.ErrorIs(t, err, ErrIncomplete)
		}
	})
}

func FuzzParseSubstitute(f *testing.F) {
	f.Add(make([]byte, SubstituteRecordSize))
	f.Add(bytes.Repeat([]byte{0xff}, 74))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed := ParseSubstitute(data)
		payload, extents := parsed.Encode(1, SubstituteRecordSize), map[ID]Extent{}
		require.Equal(t, parsed, ParseSubstitute(payload[LabelSize:]))
		AddSubstitutedExtents(extents, payload)
		require.LessOrEqual(t, len(extents), ArchiveRoundCount+1)
	})
}

// FuzzCombineBlocks damages two copies. A combined record must be the original one.
func FuzzCombineBlocks(f *testing.F) {
	f.Add(uint16(0), uint16(5000), []byte{0xff})
	f.Add(uint16(5), uint16(6), make([]byte, 4096))
	f.Fuzz(func(t *testing.T, firstIndex, secondIndex uint16, damage []byte) {
		const offset = 4090
		record := AppendRecord(nil, testID, offset, nil, bytes.Repeat([]byte{7}, 10_000))
		var copies [][]byte
		for _, index := range []uint16{firstIndex, secondIndex} {
			data := slices.Clone(record)
			copy(data[int(index)%len(data):], damage)
			copies = append(copies, data)
		}
		if combined := CombineBlocks(testID, offset, copies); combined != nil {
			require.Equal(t, record, combined)
		}
		require.Equal(t, record, CombineBlocks(testID, offset, append(copies, record)))
	})
}

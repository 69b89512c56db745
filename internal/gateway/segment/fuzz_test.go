package segment

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func FuzzReadInventoryFile(f *testing.F) {
	f.Add((&inventoryFile{1, 2, Inventory{Sequence: 3}}).encode())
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
	f.Add(true, []byte{7: testRound, 8: byte(recordSettlement), 20: 1})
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
			return appendRecord(nil, id, 0, nil, payload)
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

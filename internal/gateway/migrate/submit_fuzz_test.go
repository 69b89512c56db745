package migrate

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

func encodeSubmitItem(item Bid) []byte {
	sealed := item.Sealed.Bytes()
	return slices.Concat(item.Hash[:], item.Point, binary.BigEndian.AppendUint32(nil, uint32(len(sealed))), sealed)
}

func FuzzDecodeSubmit(f *testing.F) {
	fixture := networktest.New(f, networktest.Options{})
	sealer, err := bid.NewSealer(bid.NewTarget(fixture.Chain.ID, fixture.GetEntry(2).Epoch, 2))
	require.NoError(f, err)
	sealed, err := sealer.Encapsulate(fixture.DeriveKey("trader")).Seal(bid.ID{1}, []byte("payload"))
	require.NoError(f, err)
	f.Add(slices.Repeat(encodeSubmitItem(Bid{Sealed: sealed, Point: make([]byte, pointSize)}), 2))
	f.Fuzz(func(t *testing.T, body []byte) {
		if items, isValid := DecodeSubmit(body); isValid {
			var encoded []byte
			for _, item := range items {
				encoded = append(encoded, encodeSubmitItem(item)...)
			}
			require.Equal(t, string(body), string(encoded))
		}
	})
}

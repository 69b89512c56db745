package bid

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABufferIsDecryptedInPlaceAndRestored(t *testing.T) {
	f := newFixture(t)
	for _, size := range []int{0, maxCopiedPayloadSize, maxCopiedPayloadSize + 1, MaxPayloadSize} {
		expected := bytes.Repeat([]byte{7}, size)
		sealed := sealBid(t, f.sealer.Encapsulate(f.trader), expected)
		keys, err := f.opener.DeriveFinalKeys([]*Sealed{sealed})
		require.NoError(t, err)
		buffer := Buffer(bytes.Clone(sealed.Bytes()))
		_, err = buffer.Decrypt(Key{})
		require.ErrorIs(t, err, ErrInvalid)
		require.Equal(t, Buffer(sealed.Bytes()), buffer)

		payload, err := buffer.Decrypt(keys[0])
		require.NoError(t, err)
		require.Equal(t, expected, payload)
		require.Equal(t, []any{sealed.Trader, sealed.ID, sealed.Point}, []any{buffer.GetTrader(), buffer.GetID(), buffer.GetPoint()})
		require.Equal(t, Buffer(sealed.Bytes()), buffer.Restore(keys[0]))
		clear(buffer)
		require.Equal(t, size <= maxCopiedPayloadSize, bytes.Equal(payload, expected), "only a small payload is a copy")
	}
}

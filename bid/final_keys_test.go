package bid

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFinalKeysDecryptExactlyTheValidBids(t *testing.T) {
	f := newFixture(t)
	var bids []*Sealed
	for range FinalBatchSize + 3 {
		encapsulation := f.sealer.Encapsulate(f.trader)
		bids = append(bids, sealBid(t, encapsulation, nil), sealBid(t, encapsulation, nil))
	}
	validCount := len(bids)
	for _, offset := range []int{traderOffset, pointOffset + 47, headerSize} {
		data := bytes.Clone(bids[0].Bytes())
		data[offset] ^= 1
		bids = append(bids, parseBid(t, data))
	}
	keys, err := f.opener.DeriveFinalKeys(bids)
	require.NoError(t, err)
	for i, sealed := range bids {
		require.Equal(t, i >= validCount, sealed.openWith(keys[i]).Invalid, "bid %d", i)
	}

	wrongOpener, err := NewOpener(f.target, f.network.ComputeRelease(8).Key)
	require.NoError(t, err)
	_, err = wrongOpener.DeriveFinalKeys(bids[:1])
	require.ErrorContains(t, err, "is not the key of round 7")
}

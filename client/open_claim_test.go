package client

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

func TestStolenKeysEndAStreamOnceNoneIsMissing(t *testing.T) {
	const bidCount = 1000
	n := networktest.New(t, networktest.Options{})
	target := bid.NewTarget(n.Chain.ID, n.GetEntry(2).Epoch, 2)
	sealer, err := bid.NewSealer(target)
	require.NoError(t, err)
	opener, err := bid.NewOpener(target, n.ComputeRelease(2).Key)
	require.NoError(t, err)
	sealed, err := sealer.Encapsulate(n.DeriveKey("trader")).Seal(bid.ID{}, []byte("1250"))
	require.NoError(t, err)
	points, _ := bid.DecodePoints([]*bid.Sealed{sealed})
	key := opener.DeriveKeys([]bid.KeyRequest{{Trader: sealed.Trader, Point: points[0]}})[0]

	isCancelled := false
	reader := &stripeReader{hasSummary: true, unclaimedEnd: bidCount, missingEnd: bidCount, cancelStream: func() { isCancelled = true }}
	for index := range uint64(bidCount) {
		reader.indexes, reader.sealed, reader.bids = append(reader.indexes, index), append(reader.sealed, sealed), append(reader.bids, OpenedBid{})
	}
	o := &opening{planned: make([]*endpoint, 5), readers: []*stripeReader{reader}}
	last, previous := o.claimRange(), o.claimRange()
	if last.first+len(last.indexes) != bidCount || previous.first+len(previous.indexes) != last.first {
		t.Fatalf("claimed %d bids from %d and %d from %d, expected adjacent ranges from the end", len(last.indexes), last.first, len(previous.indexes), previous.first)
	}
	reader.keyCount = previous.first
	if o.claimRange() != nil {
		t.Fatal("claimed bids whose keys have arrived")
	}
	if previous.addKeys(bytes.Repeat(key[:], len(previous.indexes))); isCancelled {
		t.Fatal("the stream ended while the last range was missing")
	}
	if last.addKeys(bytes.Repeat(key[:], len(last.indexes))); !isCancelled || string(reader.bids[bidCount-1].Payload) != "1250" {
		t.Fatalf("cancelled is %t and the last payload %q, expected true and 1250", isCancelled, reader.bids[bidCount-1].Payload)
	}
}

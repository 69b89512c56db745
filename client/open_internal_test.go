package client

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

func TestLaterRoundsShareAByteBudget(t *testing.T) {
	const mebibyte = 1 << 20
	listFetchedSizes := func(isLive bool, sizes ...uint64) (fetched []uint64) {
		var pending []*pendingRound
		for _, size := range sizes {
			round := &pendingRound{throttle: newThrottle(allowance{})}
			round.byteCount.Store(size * mebibyte)
			round.isLive.Store(isLive)
			pending = append(pending, round)
		}
		divideAllowances(pending)
		for index, round := range pending {
			fetched = append(fetched, min(round.allowance.Load().byteCount/mebibyte, sizes[index]))
		}
		return fetched
	}
	require.Equal(t, []uint64{2000, 20, 12, 0}, listFetchedSizes(false, 2000, 20, 2000, 1))
	require.Equal(t, []uint64{2000, 4, 700, 320, 0}, listFetchedSizes(true, 2000, 4, 700, 700, 4))
}

func FuzzParseRange(f *testing.F) {
	smallest := append([]byte{1}, make([]byte, 462)...)
	f.Add(bytes.Repeat(smallest, 2), uint32(len(smallest)), uint32(len(smallest)))
	f.Fuzz(func(t *testing.T, data []byte, firstSize, secondSize uint32) {
		if parsed, err := parseRange(&bid.Target{}, data, []uint32{firstSize, secondSize}); err == nil {
			require.Equal(t, bid.Buffer(data), append(parsed.bids[0].buffer, parsed.bids[1].buffer...))
			_, err := parsed.bids[1].buffer.Decrypt(bid.Key{})
			require.ErrorIs(t, err, bid.ErrInvalid)
		}
	})
}

// BenchmarkDecryptLargeRound measures the client alone on 1,000,000 bids whose keys all arrive at once. Use -cpu 8 -benchtime 1x.
func BenchmarkDecryptLargeRound(b *testing.B) {
	const rangeCount, rangeSize = 1000, 1000
	target, sealed, key := sealBenchmarkBid(b, make([]byte, 200))
	sizes, keys := slices.Repeat([]uint32{uint32(len(sealed.Bytes()))}, rangeSize), bytes.Repeat(key[:], maxPartKeys)
	pool := keypool.New(countLocalThreads())
	go pool.Run(b.Context(), slog.New(slog.DiscardHandler))
	var afterKeys time.Duration
	for b.Loop() {
		table := newBidTable()
		for range rangeCount {
			parsed, err := parseRange(&target, bytes.Repeat(sealed.Bytes(), rangeSize), sizes)
			require.NoError(b, err)
			table.appendRange(parsed)
		}
		for _, held := range table.bids {
			held.leader = nil
		}
		_, opened := table.seal()
		d, start := &deriver{opening: &opening{exchange: &Exchange{keyPool: pool}}}, time.Now()
		for part := range slices.Chunk(table.bids, maxPartKeys) {
			d.startDecryption(b.Context(), part, keys, 0)
		}
		for _, decryption := range d.decryptions {
			require.NoError(b, decryption.Wait())
		}
		require.Empty(b, table.collectPayloads(opened))
		afterKeys += time.Since(start)
	}
	b.ReportMetric(afterKeys.Seconds()*1000/float64(b.N), "ms-after-keys")
}

func sealBenchmarkBid(b *testing.B, payload []byte) (bid.Target, *bid.Sealed, bid.Key) {
	n := networktest.New(b, networktest.Options{})
	target := bid.NewTarget(n.Chain.ID, n.GetEntry(2).Epoch, 2)
	sealer, err := bid.NewSealer(target)
	require.NoError(b, err)
	opener, err := bid.NewOpener(target, n.ComputeRelease(2).Key)
	require.NoError(b, err)
	sealed, err := sealer.Encapsulate(n.DeriveKey("trader")).Seal(bid.ID{}, payload)
	require.NoError(b, err)
	keys, err := opener.DeriveFinalKeys([]*bid.Sealed{sealed})
	require.NoError(b, err)
	return target, sealed, keys[0]
}

// BenchmarkBidTable measures the client's own work per small bid, before and after the keys arrive. Use -cpu 1.
func BenchmarkBidTable(b *testing.B) {
	const rangeCount, rangeSize = 200, 500
	target, sealed, key := sealBenchmarkBid(b, []byte("1250"))
	sizes := slices.Repeat([]uint32{uint32(len(sealed.Bytes()))}, rangeSize)
	var afterKeys time.Duration
	for b.Loop() {
		table := newBidTable()
		for range rangeCount {
			parsed, err := parseRange(&target, bytes.Repeat(sealed.Bytes(), rangeSize), sizes)
			require.NoError(b, err)
			table.appendRange(parsed)
		}
		_, opened := table.seal()
		start := time.Now()
		decryptLeaders(table.leaders, key[:], 0)
		require.Empty(b, table.collectPayloads(opened))
		afterKeys += time.Since(start)
	}
	bidCount := float64(b.N * rangeCount * rangeSize)
	b.ReportMetric(float64(b.Elapsed()-afterKeys)/bidCount, "ns/bid-before")
	b.ReportMetric(float64(afterKeys)/bidCount, "ns/bid-after")
}

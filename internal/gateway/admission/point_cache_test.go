package admission

import (
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
)

func TestCachedPointsEqualDecodedOnes(t *testing.T) {
	_, _, generator, _ := bls12381.Generators()
	// The first three differ only in their flags, so they share a slot. The fourth equals an empty slot's encoding.
	bids := []*bid.Sealed{{Point: generator.Bytes()}, {Point: generator.Bytes()}, {Point: generator.Bytes()}, {}, {Point: generator.Bytes()}}
	bids[1].Point[0] ^= 0x20
	bids[2].Point[0] ^= 0x80
	expectedPoints := []bid.Point{generator.RawBytes(), new(bls12381.G1Affine).Neg(&generator).RawBytes(), {}, {}, generator.RawBytes()}
	cache := new(pointCache)
	for range 2 {
		points, valid := cache.decodePoints(bids)
		require.Equal(t, expectedPoints, points)
		require.Equal(t, []bool{true, true, false, false, true}, valid)
	}

	*cache.getSlot(bids[0].Point) = cachedPoint{bids[0].Point, bid.Point{1}}
	points, _ := cache.decodePoints(bids[:1])
	require.Equal(t, bid.Point{1}, points[0], "a cached point must not be decoded again")
}

func BenchmarkCachedPoint(b *testing.B) {
	_, _, generator, _ := bls12381.Generators()
	cache, bids := new(pointCache), []*bid.Sealed{{Point: generator.Bytes()}}
	for b.Loop() {
		cache.decodePoints(bids)
	}
}

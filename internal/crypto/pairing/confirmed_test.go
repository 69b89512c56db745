package pairing

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

func TestAWrongPairingIsCorrected(t *testing.T) {
	random := rand.NewChaCha8([32]byte{10})
	fixed, points := NewFixed(drawKey(random)), append([]bls12381.G1Affine{{}}, drawPoints(random, 3)...)
	expected := make([]bls12381.GT, len(points))
	fixed.Pair(points, expected)
	results := slices.Clone(expected)
	results[1].Square(&results[1])
	fixed.CorrectResults(points, results, fixed.PairSum(points))
	require.Equal(t, expected, results)
}

func TestDecodeConfirmedGivesTheIdentityForInvalidPoints(t *testing.T) {
	forEachImplementation(t, func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{11})
		valid, invalid := drawPoints(random, 3), listInvalidEncodings(random)
		require.Equal(t, slices.Concat(valid, make([]bls12381.G1Affine, len(invalid))), DecodeConfirmed(append(encodePoints(valid), invalid...)))
	})
}

func FuzzCoordinatesDoNotChangeDecompression(f *testing.F) {
	random := rand.NewChaCha8([32]byte{15})
	encoded := append(encodePoints(drawPoints(random, 5)), listInvalidEncodings(random)[:40]...)
	var correct, negated, unreduced []byte
	for i := range encoded {
		unflagged := encoded[i]
		unflagged[0] = unflagged[0]&0x3f | 0x80
		y := kernel.DecompressPoint(&unflagged).Y
		correct, negated = append(correct, y.Marshal()...), append(negated, new(fp.Element).Neg(&y).Marshal()...)
		unreduced = append(unreduced, new(big.Int).Add(y.BigInt(new(big.Int)), fp.Modulus()).FillBytes(make([]byte, fp.Bytes))...)
	}
	for _, coordinates := range [][]byte{nil, correct, negated, unreduced, correct[:100], correct[fp.Bytes:], make([]byte, len(correct))} {
		f.Add(coordinates)
	}
	f.Fuzz(func(t *testing.T, coordinates []byte) {
		for i, point := range DecompressConfirmed(encoded, coordinates) {
			require.Equal(t, kernel.DecompressPoint(&encoded[i]), point, "%x", encoded[i])
		}
	})
}

func TestCorrectCoordinatesNeedNoSquareRoot(t *testing.T) {
	original := accelerated
	defer func() { accelerated = original }()
	var rootCount int
	accelerated = &kernel.Kernel{LaneCount: 1, DecompressPoints: func(encoded [][48]byte, _ []bls12381.G1Affine) { rootCount += len(encoded) }}
	points := drawPoints(rand.NewChaCha8([32]byte{16}), 6)
	var coordinates []byte
	for _, point := range points[:5] {
		coordinates = append(coordinates, point.Y.Marshal()...)
	}
	coordinates[2*fp.Bytes-1]++
	require.Equal(t, points, DecompressConfirmed(encodePoints(points), coordinates))
	require.Equal(t, 2, rootCount)
}

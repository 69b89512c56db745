package pairing

import (
	"math/rand/v2"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/require"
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

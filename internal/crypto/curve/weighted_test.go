package curve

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

// The points are small multiples of one, with the identity among them, so table entries and partial sums often coincide.
func TestSumPointsMatchesScalarArithmetic(t *testing.T) {
	for _, vector := range append(slices.Clone(kernel.Supported), nil) {
		for _, count := range []int{0, 1, 5, 33, 256} {
			points, weights := make([]bls12381.G1Affine, count), make([]Weights, count)
			var totals [len(Weights{})]int64
			for i := range points {
				scalar := int64(i%7 - 3)
				points[i].ScalarMultiplicationBase(big.NewInt(scalar))
				for k := range totals {
					weights[i][k] = uint8(i*(2*k+1) + 37*k)
					totals[k] += scalar * (2*int64(weights[i][k]) - 255)
				}
			}
			summer := newSummer(vector)
			summer.AddPoints(points[:count/3], weights[:count/3])
			summer.AddPoints(points[count/3:], weights[count/3:])
			expected := new(big.Int)
			for _, total := range slices.Backward(totals[:]) {
				expected.Lsh(expected, 8).Add(expected, big.NewInt(total))
			}
			require.Equal(t, *new(bls12381.G1Affine).ScalarMultiplicationBase(expected), summer.ComputeSum(), "%d points", count)
		}
	}
}

// Each sum must follow its own bit also for the component outside G1, which is all that the subgroup check reads.
func TestBlindedSumsAreExactOutsideTheSubgroup(t *testing.T) {
	random, orderThree := rand.NewChaCha8([32]byte{1}), bls12381.G1Affine{Y: fp.NewElement(2)}
	points, weights := make([]bls12381.G1Affine, 70), make([]Weights, 70)
	for i := range points {
		_, _ = random.Read(weights[i][:])
		seed := fp.NewElement(random.Uint64() % 4)
		if points[i] = orderThree; !seed.IsZero() {
			outside := bls12381.GeneratePointNotInG1(seed)
			points[i].FromJacobian(&outside)
		}
	}
	for _, vector := range append(slices.Clone(kernel.Supported), nil) {
		summer := newSummer(vector)
		summer.AddPoints(points, weights)
		for bit, sum := range summer.ListBlindedSums() {
			expected := summer.blinding
			for i := range points {
				if weights[i][bit/8]>>(bit%8)&1 == 1 {
					expected.Add(&expected, &points[i])
				} else {
					expected.Sub(&expected, &points[i])
				}
			}
			require.Equal(t, expected, sum, "sum %d", bit)
		}
	}
}

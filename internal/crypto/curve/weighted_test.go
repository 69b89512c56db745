package curve

import (
	"math/big"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/require"
)

// The points are small multiples of one, with the identity among them, so unblinded partial sums would often coincide.
func TestSumPointsMatchesScalarArithmetic(t *testing.T) {
	summer := NewSummer()
	for _, count := range []int{0, 1, 5, 256} {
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
		for k, sum := range summer.SumPoints(points, weights) {
			var expected, actual bls12381.G1Affine
			require.Equal(t, expected.ScalarMultiplicationBase(big.NewInt(totals[k])), actual.FromJacobian(&sum), "sum %d of %d points", k, count)
		}
	}
}

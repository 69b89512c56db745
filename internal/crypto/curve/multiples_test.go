package curve

import (
	"math/big"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"pgregory.net/rapid"
)

// Few distinct points and small scalars force doublings, cancellations and identities.
func TestSumMultiplesMatchesSingleMultiplications(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		count, size := rapid.IntRange(0, 12).Draw(t, "count"), rapid.SampledFrom([]int{1, 9, 32}).Draw(t, "size")
		points, scalars, total := make([]bls12381.G2Affine, count), make([]big.Int, count), new(big.Int)
		for i := range points {
			logarithm := big.NewInt(rapid.Int64Range(-3, 3).Draw(t, "logarithm"))
			points[i].ScalarMultiplicationBase(logarithm)
			scalars[i].SetBytes(rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "scalar"))
			if rapid.Bool().Draw(t, "negative") {
				scalars[i].Neg(&scalars[i])
			}
			total.Add(total, logarithm.Mul(logarithm, &scalars[i]))
		}
		if sum := SumMultiples(points, scalars); !sum.Equal(new(bls12381.G2Jac).ScalarMultiplicationBase(total)) {
			t.Fatalf("sum differs from %v·G2", total)
		}
	})
}

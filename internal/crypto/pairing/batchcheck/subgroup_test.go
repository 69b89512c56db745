package batchcheck

import (
	"math/big"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
)

var cofactorPrimes = []int64{3, 11, 10177, 859267, 52437899}

// newPointOfOrder does not use gnark-crypto's multiplication, which is correct only in G1.
func newPointOfOrder(prime int64) (point bls12381.G1Affine) {
	exponent := fr.Modulus()
	for _, other := range cofactorPrimes {
		if other != prime {
			exponent.Mul(exponent, big.NewInt(other))
		}
	}
	for seed := uint64(1); point.IsInfinity(); seed++ {
		var total bls12381.G1Jac
		base := bls12381.GeneratePointNotInG1(fp.NewElement(seed))
		for i := exponent.BitLen() - 1; i >= 0; i-- {
			if total.DoubleAssign(); exponent.Bit(i) == 1 {
				total.AddAssign(&base)
			}
		}
		point.FromJacobian(&total)
	}
	return point
}

// The values are the true pairings, which such a component does not change. So only the subgroup check can fail them.
func TestAPointOutsideTheSubgroupFailsCorrectValues(t *testing.T) {
	f := newFixture(BatchSize + 3)
	valid, encoded := f.points, pairing.CompressValues(nil, f.values)
	require.True(t, f.runCheck(newCheck(0), encoded))
	for _, prime := range cofactorPrimes {
		torsion := newPointOfOrder(prime)
		for _, indexes := range [][]int{{0}, {BatchSize + 2}, {4, 5}, {1, 2, 9}} {
			f.points = slices.Clone(valid)
			for _, i := range indexes {
				f.points[i].Add(&f.points[i], &torsion)
			}
			require.False(t, f.runCheck(newCheck(0), encoded), "order %d at %v", prime, indexes)
		}
	}
}

func TestVerifyPointsCoversLaterPoints(t *testing.T) {
	check, valid := New(), newFixture(5).points
	require.True(t, check.VerifyPoints())
	check.AddPoints(valid)
	require.True(t, check.VerifyPoints())
	check.AddPoints([]bls12381.G1Affine{newPointOfOrder(3)})
	require.False(t, check.VerifyPoints())
	check.AddPoints(valid)
	require.False(t, check.VerifyPoints())
}

package curve

import (
	"math/big"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// multiplyByBits is right outside the subgroup too, unlike gnark-crypto's ScalarMultiplication.
func multiplyByBits(point *bls12381.G2Affine, scalar *big.Int) (product bls12381.G2Affine) {
	var sum bls12381.G2Jac
	for magnitude, position := new(big.Int).Abs(scalar), scalar.BitLen(); position >= 0; position-- {
		if sum.DoubleAssign(); magnitude.Bit(position) == 1 {
			sum.AddMixed(point)
		}
	}
	if product.FromJacobian(&sum); scalar.Sign() < 0 {
		product.Neg(&product)
	}
	return product
}

// listExceptionalPoints returns the identity, related subgroup points, a point outside the subgroup and one of order 13.
func listExceptionalPoints(t testing.TB) []bls12381.G2Affine {
	_, points, _ := buildBatch(t, 2)
	outside := applyIsogeny(&mapToIsogenousCurve(nil, []bls12381.E2{{A0: fp.NewElement(5)}})[0])
	points = append(points, *new(bls12381.G2Affine).FromJacobian(&outside))
	cofactor, _ := new(big.Int).SetString("5d543a95414e7f1091d50792876a202cd91de4547085abaa68a205b2e5a7ddfa"+
		"628f1cb4d9e82ef21537e293a6691ae1616ec6e786f0c70cf1c38e31c7238e5", 16)
	small := multiplyByBits(&points[2], cofactor.Mul(cofactor.Div(cofactor, big.NewInt(13*13)), fr.Modulus()))
	require.NotZero(t, small)
	require.Zero(t, multiplyByBits(&small, big.NewInt(13)))
	return append(points, small, bls12381.G2Affine{}, multiplyByBits(&points[0], big.NewInt(-1)), multiplyByBits(&points[0], big.NewInt(2)))
}

func TestLaneSumsEqualTheLibraryOnExceptionalPoints(t *testing.T) {
	point := rapid.SampledFrom(listExceptionalPoints(t))
	rapid.Check(t, func(t *rapid.T) {
		scalars := make([]big.Int, rapid.IntRange(1, 4).Draw(t, "term count"))
		for i := range scalars {
			scalars[i].SetInt64(rapid.OneOf(rapid.Int64Range(-3, 3), rapid.Int64()).Draw(t, "scalar"))
		}
		lists := rapid.SliceOfN(rapid.SliceOfN(point, len(scalars), len(scalars)), 1, 11).Draw(t, "lists")
		expected := make([]bls12381.G2Affine, len(lists))
		for lane, points := range lists {
			for i := range points {
				expected[lane].Add(&expected[lane], new(multiplyByBits(&points[i], &scalars[i])))
			}
		}
		for _, vector := range listKernels() {
			require.Equal(t, expected, sumAllMultiples(vector, lists, scalars))
		}
	})
}

func TestSubgroupCheckAndClearingEqualTheLibraryOnExceptionalPoints(t *testing.T) {
	points := listExceptionalPoints(t)
	for _, vector := range listKernels() {
		isMember, cleared := checkSubgroup(vector, points), clearCofactors(vector, points)
		for i := range points {
			require.Equal(t, points[i].IsInSubGroup() && !points[i].IsInfinity(), isMember[i])
			require.Equal(t, *new(bls12381.G2Affine).ClearCofactor(&points[i]), cleared[i])
		}
	}
}

// The callers' fallback would hide a kernel whose results all have Z = 0.
func TestKernelsNeedNoFallbackForUnrelatedPoints(t *testing.T) {
	for _, vector := range kernel.Supported {
		_, points, _ := buildBatch(t, vector.LaneCount)
		scalar := NewScalar()
		sums := vector.SumG2Multiples([][]bls12381.G2Affine{points}, recodeScalars([]big.Int{*ToInteger(&scalar)}))
		ladders, digits := computeTables(points), make([][4]wideDigit, len(points))
		for i := range ladders {
			digits[i] = blindDigits(new(DecomposeSecret(&scalar)), drawMasks())
			ladders[i].Columns = new(recodeDigits(digits[i]))[:]
		}
		for i, product := range vector.RunLadders(ladders) {
			correctParity(&product, &points[i], &digits[i])
			expected := *new(bls12381.G2Affine).ScalarMultiplication(&points[i], ToInteger(&scalar))
			require.Equal(t, slices.Repeat([]bls12381.G2Affine{expected}, 2), convertAllToAffine([]bls12381.G2Jac{product, sums[i]}))
		}
	}
}

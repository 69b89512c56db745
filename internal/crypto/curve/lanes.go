package curve

import (
	"crypto/rand"
	"math/big"
	"slices"

	"github.com/consensys/gnark-crypto/ecc"
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

const (
	// stripeCount is a multiple of every kernel's lane count.
	stripeCount = 8
	// minStripedCount points make up for the second sum, over the stripes.
	minStripedCount = 4 * stripeCount
	// weightBits lets either of two levels of weights hide an error with probability 2⁻⁶⁵.
	weightBits = 65
)

// SumAllMultiples is SumMultiples for each list of points, all with the same scalars.
func SumAllMultiples(lists [][]bls12381.G2Affine, scalars []big.Int) []bls12381.G2Affine {
	return sumAllMultiples(selectKernel(len(lists)), lists, scalars)
}

func sumAllMultiples(vector *kernel.Kernel, lists [][]bls12381.G2Affine, scalars []big.Int) []bls12381.G2Affine {
	sums := make([]bls12381.G2Jac, len(lists))
	if vector != nil {
		digits, terms := recodeScalars(scalars), make([][]bls12381.G2Affine, len(scalars))
		for start := 0; start < len(lists); start += vector.LaneCount {
			batch := lists[start:min(start+vector.LaneCount, len(lists))]
			for i := range terms {
				terms[i] = slices.Grow(terms[i][:0], len(batch))
				for _, points := range batch {
					terms[i] = append(terms[i], points[i])
				}
			}
			copy(sums[start:], vector.SumG2Multiples(terms, digits))
		}
	}
	for i, points := range lists {
		if sums[i].Z.IsZero() || slices.Contains(points, bls12381.G2Affine{}) {
			sums[i] = SumMultiples(points, scalars)
		}
	}
	return convertAllToAffine(sums)
}

// MultiplyAllG2 returns the public scalar times each point of the subgroup.
func MultiplyAllG2(points []bls12381.G2Affine, scalar *big.Int) []bls12381.G2Affine {
	if vector := selectKernel(len(points)); vector != nil {
		return sumAllMultiples(vector, slices.Collect(slices.Chunk(points, 1)), []big.Int{*scalar})
	}
	products := convertAllToJacobian(points)
	for i := range products {
		products[i].ScalarMultiplication(&products[i], scalar)
	}
	return convertAllToAffine(products)
}

// recodeScalars returns the signed digits that kernel.Kernel.SumG2Multiples takes.
func recodeScalars(scalars []big.Int) [][]int8 {
	digits, length := make([][]int8, len(scalars)), getDigitCount(scalars)
	for i := range scalars {
		digits[i] = make([]int8, length)
		ecc.WnafDecomposition(new(big.Int).Abs(&scalars[i]), kernel.DigitWidth, digits[i])
		for position := range digits[i] {
			digits[i][position] *= int8(scalars[i].Sign())
		}
	}
	return digits
}

// SumRandomMultiples returns one random linear combination of left, and the same one of right. If a linear relation
// modulo the group order fails for any left[i] and right[i], it holds for the results with probability at most 2⁻⁶⁴.
func SumRandomMultiples(left, right []bls12381.G2Affine) (leftSum, rightSum bls12381.G2Affine) {
	// The lanes share their scalars, so each stripe is summed first, and the sums then get independent weights.
	if len(left) >= minStripedCount && selectKernel(stripeCount) != nil {
		length := len(left) / stripeCount
		weights := drawWeights(length)
		sumStripes := func(points []bls12381.G2Affine) []bls12381.G2Affine {
			stripes := slices.Collect(slices.Chunk(points[:length*stripeCount], length))
			return append(SumAllMultiples(stripes, weights), points[length*stripeCount:]...)
		}
		left, right = sumStripes(left), sumStripes(right)
	}
	sums := SumAllMultiples([][]bls12381.G2Affine{left, right}, drawWeights(len(left)))
	return sums[0], sums[1]
}

func drawWeights(count int) []big.Int {
	weights := make([]big.Int, count)
	for i := range weights {
		var random [16]byte
		_, _ = rand.Read(random[:]) // Read never returns an error.
		weights[i].Rsh(weights[i].SetBytes(random[:]), uint(8*len(random)-weightBits))
	}
	// Only the ratios of the weights must be unpredictable.
	weights[0].SetInt64(1)
	return weights
}

package pairing

import (
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// An error of the kernel would cost a trader its bid. So results that can declare a bid invalid are confirmed by gnark-crypto.

// DecodeConfirmed is DecodePoints, with the identity for exactly those encodings that gnark-crypto refuses too.
func DecodeConfirmed(encoded [][48]byte) []bls12381.G1Affine {
	points := make([]bls12381.G1Affine, len(encoded))
	DecodePoints(encoded, points, make([]bool, len(encoded)))
	return confirmPoints(encoded, points)
}

// DecompressConfirmed is DecompressPoints, with the identity only for encodings that gnark-crypto refuses too.
func DecompressConfirmed(encoded [][48]byte) []bls12381.G1Affine {
	points := make([]bls12381.G1Affine, len(encoded))
	DecompressPoints(encoded, points)
	return confirmPoints(encoded, points)
}

// ListOutsideSubgroup returns the indexes of those of points, which must be on the curve, that are outside G1.
func ListOutsideSubgroup(points []bls12381.G1Affine) (indexes []int) {
	kept := slices.Clone(points)
	KeepSubgroupPoints(kept)
	for i := range points {
		if kept[i] != points[i] && !points[i].IsInSubGroup() {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func confirmPoints(encoded [][48]byte, points []bls12381.G1Affine) []bls12381.G1Affine {
	for i := range points {
		if points[i].IsInfinity() || !points[i].IsOnCurve() || points[i].Bytes() != encoded[i] {
			points[i], _ = decodeReference(&encoded[i])
		}
	}
	return points
}

// PairConfirmed is Pair, with one more pairing by gnark-crypto that confirms the results.
func (f *Fixed) PairConfirmed(points []bls12381.G1Affine, results []bls12381.GT) {
	f.Pair(points, results)
	count := countKernelPairings(len(points))
	if count > 0 {
		f.CorrectResults(points[:count], results[:count], f.PairSum(points[:count]))
	}
}

// PairSum returns gnark-crypto's pairing of the sum of points.
func (f *Fixed) PairSum(points []bls12381.G1Affine) bls12381.GT {
	var sum bls12381.G1Jac
	sum.FromAffine(&bls12381.G1Affine{})
	for i := range points {
		sum.AddMixed(&points[i])
	}
	return f.PairReference(new(bls12381.G1Affine).FromJacobian(&sum))
}

// CorrectResults replaces results by gnark-crypto's unless their product is sumPairing, which is PairSum of points.
func (f *Fixed) CorrectResults(points []bls12381.G1Affine, results []bls12381.GT, sumPairing bls12381.GT) {
	product := new(bls12381.GT).SetOne()
	for i := range results {
		product.Mul(product, &results[i])
	}
	if *product == sumPairing {
		return
	}
	for i := range points {
		results[i] = f.PairReference(&points[i])
	}
}

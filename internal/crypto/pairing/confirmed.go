package pairing

import (
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// An error of the kernel would cost a trader its bid. So results that can declare a bid invalid are confirmed by gnark-crypto.

// DecodeConfirmed is DecodePoints, with the identity for exactly those encodings that gnark-crypto refuses too.
func DecodeConfirmed(encoded [][48]byte) []bls12381.G1Affine {
	points := make([]bls12381.G1Affine, len(encoded))
	DecodePoints(encoded, points, make([]bool, len(encoded)))
	return confirmPoints(encoded, points)
}

// DecompressConfirmed is DecompressPoints, with the identity only for encodings that gnark-crypto refuses too.
//
// coordinates has the claimed y of any number of the first points, big-endian. A correct one
// saves the square root, and no other has an effect: a point is accepted only if it has its encoding.
func DecompressConfirmed(encoded [][48]byte, coordinates []byte) []bls12381.G1Affine {
	points := make([]bls12381.G1Affine, len(encoded))
	var missingIndexes []int
	var missing [][48]byte
	for i := range points {
		if len(coordinates) < (i+1)*fp.Bytes || !joinCoordinates(&points[i], &encoded[i], coordinates[i*fp.Bytes:][:fp.Bytes]) {
			if missing == nil {
				missingIndexes, missing = make([]int, 0, len(points)-i), make([][48]byte, 0, len(points)-i)
			}
			missingIndexes, missing = append(missingIndexes, i), append(missing, encoded[i])
		}
	}
	decompressed := make([]bls12381.G1Affine, len(missing))
	DecompressPoints(missing, decompressed)
	for i, point := range confirmPoints(missing, decompressed) {
		points[missingIndexes[i]] = point
	}
	return points
}

// joinCoordinates sets point to the x of encoded and to y, and reports whether that is the point of encoded.
func joinCoordinates(point *bls12381.G1Affine, encoded *[48]byte, y []byte) bool {
	const flagMask = 0xe0
	x := *encoded
	x[0] &^= flagMask
	return point.X.SetBytesCanonical(x[:]) == nil && point.Y.SetBytesCanonical(y) == nil && hasEncoding(point, encoded)
}

// hasEncoding reports whether point is on the curve, is not the identity, and compresses to encoded. At most one point does.
func hasEncoding(point *bls12381.G1Affine, encoded *[48]byte) bool {
	return !point.IsInfinity() && point.IsOnCurve() && point.Bytes() == *encoded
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
		if !hasEncoding(&points[i], &encoded[i]) {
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

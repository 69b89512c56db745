package pairing

import bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

// An error of the kernel would cost a trader its bid. So results that can declare a bid invalid are confirmed by gnark-crypto.

// DecodeConfirmed is DecodePoints, with the identity for exactly those encodings that gnark-crypto refuses too.
func DecodeConfirmed(encoded [][48]byte) []bls12381.G1Affine {
	points, isValid := make([]bls12381.G1Affine, len(encoded)), make([]bool, len(encoded))
	DecodePoints(encoded, points, isValid)
	for i := range points {
		if !isValid[i] || !points[i].IsOnCurve() || points[i].Bytes() != encoded[i] {
			points[i], _ = decodeReference(&encoded[i])
		}
	}
	return points
}

// PairConfirmed is Pair, with one more pairing by gnark-crypto that confirms the results.
func (f *Fixed) PairConfirmed(points []bls12381.G1Affine, results []bls12381.GT) {
	f.Pair(points, results)
	count := countKernelPairings(len(points))
	f.correctResults(points[:count], results[:count])
}

// correctResults replaces results by gnark-crypto's unless their product is the pairing of the points' sum.
func (f *Fixed) correctResults(points []bls12381.G1Affine, results []bls12381.GT) {
	if len(points) == 0 {
		return
	}
	var sum bls12381.G1Jac
	sum.FromAffine(&points[0])
	product := results[0]
	for i := 1; i < len(points); i++ {
		sum.AddMixed(&points[i])
		product.Mul(&product, &results[i])
	}
	if f.PairReference(new(bls12381.G1Affine).FromJacobian(&sum)) == product {
		return
	}
	for i := range points {
		results[i] = f.PairReference(&points[i])
	}
}

package kernel

import (
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// The three high bits of a compressed point are flags.
const (
	flagMask       = 0xe0
	compressedFlag = 0x80
	largestYFlag   = 0x20
)

var curveConstant = fp.NewElement(4)

// DecompressPoint is Kernel.DecompressPoints for one point, on gnark-crypto's field.
func DecompressPoint(encoded *[fp.Bytes]byte) (point bls12381.G1Affine) {
	y, isParsed := parseX(encoded, &point)
	setY(encoded, &point, &y, isParsed && y.Sqrt(&y) != nil)
	return point
}

// parseX sets point.X, and returns the square of its Y.
func parseX(encoded *[fp.Bytes]byte, point *bls12381.G1Affine) (ySquare fp.Element, isParsed bool) {
	bytes := *encoded
	bytes[0] &^= flagMask
	if encoded[0]&flagMask&^largestYFlag != compressedFlag || point.X.SetBytesCanonical(bytes[:]) != nil {
		return ySquare, false
	}
	ySquare.Square(&point.X).Mul(&ySquare, &point.X).Add(&ySquare, &curveConstant)
	return ySquare, true
}

// setY completes point with the one of ±y that encoded selects, or makes it the identity.
func setY(encoded *[fp.Bytes]byte, point *bls12381.G1Affine, y *fp.Element, isOnCurve bool) {
	if point.Y = *y; !isOnCurve {
		*point = bls12381.G1Affine{}
	} else if y.LexicographicallyLargest() != (encoded[0]&largestYFlag != 0) {
		point.Neg(point)
	}
}

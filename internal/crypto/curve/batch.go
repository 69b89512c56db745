package curve

import (
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// Hashing to G2 and parsing G2 points are two thirds of the work on a backlog. Both are mostly square roots and
// multiplications by the curve parameter z, which the vector kernel computes for several points at once.
// Every exceptional case is left to the functions for one point. The inputs of this file are public, except that
// convertAllToAffine also takes the products of a blinded multiplication.

// minKernelBatch is the smallest batch for which the kernel is faster, although some of its lanes stay empty.
const minKernelBatch = 4

// The three high bits of a compressed point are flags.
const (
	flagMask       = 0xe0
	compressedFlag = 0x80
	largestYFlag   = 0x20
)

// twistConstant is b in the equation y² = x³ + b of G2.
var twistConstant = bls12381.E2{A0: fp.NewElement(4), A1: fp.NewElement(4)}

func selectKernel(batchSize int) *kernel.Kernel {
	if batchSize < minKernelBatch || len(kernel.Supported) == 0 {
		return nil
	}
	return kernel.Supported[0]
}

// invertAll inverts the nonzero values with one field inversion.
func invertAll(values []bls12381.E2) {
	prefixes := make([]bls12381.E2, len(values))
	var product bls12381.E2
	product.SetOne()
	for i := range values {
		if prefixes[i] = product; !values[i].IsZero() {
			product.Mul(&product, &values[i])
		}
	}
	product.Inverse(&product)
	for i, value := range slices.Backward(values) {
		if !value.IsZero() {
			values[i].Mul(&prefixes[i], &product)
			product.Mul(&product, &value)
		}
	}
}

// convertAllToAffine converts points, which may be the identity, with one field inversion.
func convertAllToAffine(points []bls12381.G2Jac) []bls12381.G2Affine {
	inverses, converted := make([]bls12381.E2, len(points)), make([]bls12381.G2Affine, len(points))
	for i := range points {
		inverses[i] = points[i].Z
	}
	invertAll(inverses)
	for i := range points {
		var power bls12381.E2
		converted[i].X.Mul(&points[i].X, power.Square(&inverses[i]))
		converted[i].Y.Mul(&points[i].Y, power.Mul(&power, &inverses[i]))
	}
	return converted
}

func convertAllToJacobian(points []bls12381.G2Affine) []bls12381.G2Jac {
	converted := make([]bls12381.G2Jac, len(points))
	for i := range points {
		converted[i].FromAffine(&points[i])
	}
	return converted
}

// ParseAllG2 returns ParseG2 of each encoding, or the first error.
func ParseAllG2(encodings [][96]byte) ([]bls12381.G2Affine, error) {
	return parseAllG2(selectKernel(len(encodings)), encodings)
}

func parseAllG2(vector *kernel.Kernel, encodings [][96]byte) (points []bls12381.G2Affine, err error) {
	points, isValid := make([]bls12381.G2Affine, len(encodings)), make([]bool, len(encodings))
	if vector != nil {
		decompressPoints(vector, encodings, points, isValid)
	}
	for i := 0; i < len(encodings) && err == nil; i++ {
		if !isValid[i] {
			points[i], err = ParseG2(encodings[i])
		}
	}
	return points, err
}

// decompressPoints sets isValid[i] if encodings[i] is the canonical encoding of the subgroup point points[i].
func decompressPoints(vector *kernel.Kernel, encodings [][96]byte, points []bls12381.G2Affine, isValid []bool) {
	ySquares := make([]bls12381.E2, len(encodings))
	for i, encoded := range encodings {
		flags, x := encoded[0]&flagMask, &points[i].X
		encoded[0] &^= flagMask
		isValid[i] = flags&^largestYFlag == compressedFlag &&
			x.A1.SetBytesCanonical(encoded[:fp.Bytes]) == nil && x.A0.SetBytesCanonical(encoded[fp.Bytes:]) == nil
		ySquares[i].Square(x).Mul(&ySquares[i], x).Add(&ySquares[i], &twistConstant)
	}
	for i, y := range computeSquareRoots(vector, ySquares) {
		if y.LexicographicallyLargest() != (encodings[i][0]&largestYFlag != 0) {
			y.Neg(&y)
		}
		points[i].Y = y
	}
	for i, isMember := range checkSubgroup(vector, points) {
		isValid[i] = isValid[i] && points[i].IsOnCurve() && isMember
	}
}

// CheckSubgroup reports for each point of the curve whether it is in the subgroup and not the identity.
func CheckSubgroup(points []bls12381.G2Affine) []bool {
	return checkSubgroup(selectKernel(len(points)), points)
}

func checkSubgroup(vector *kernel.Kernel, points []bls12381.G2Affine) []bool {
	isMember, candidates := make([]bool, len(points)), convertAllToJacobian(points)
	if vector == nil {
		for i := range points {
			isMember[i] = !points[i].IsInfinity() && candidates[i].IsInSubGroup()
		}
		return isMember
	}
	// A point of the curve is in the subgroup exactly if z·P = −ψ(P) (Scott, "A note on group membership tests").
	for i, product := range vector.MultiplyG2BySeed(candidates) {
		isMember[i] = !product.Z.IsZero() && product.Equal(applyParameterMap(&candidates[i]))
	}
	return isMember
}

// applyParameterMap sets point to −ψ(point) and returns it.
func applyParameterMap(point *bls12381.G2Jac) *bls12381.G2Jac {
	point.X.Conjugate(&point.X).Mul(&point.X, &parameterFactors.X)
	point.Y.Conjugate(&point.Y).Mul(&point.Y, &parameterFactors.Y)
	point.Z.Conjugate(&point.Z)
	return point
}

func computeNorm(value *bls12381.E2) (norm fp.Element) {
	return *norm.Square(&value.A0).Add(&norm, new(fp.Element).Square(&value.A1))
}

// raiseToQuarterOrder returns each value to the power (p−3)/4.
func raiseToQuarterOrder(vector *kernel.Kernel, values []fp.Element) []fp.Element {
	if vector != nil {
		return vector.RaiseToQuarterOrder(values)
	}
	powers := make([]fp.Element, len(values))
	for i := range values {
		powers[i].ExpBySqrtPm3o4(values[i])
	}
	return powers
}

// computeNormRoots returns a square root of each value's norm or, if the value is no square, of the norm's negative.
func computeNormRoots(vector *kernel.Kernel, values []bls12381.E2) []fp.Element {
	norms := make([]fp.Element, len(values))
	for i := range values {
		norms[i] = computeNorm(&values[i])
	}
	roots := raiseToQuarterOrder(vector, norms)
	for i := range roots {
		roots[i].Mul(&roots[i], &norms[i])
	}
	return roots
}

// computeSquareRoots returns a square root of each value that has one, and any element for the others.
func computeSquareRoots(vector *kernel.Kernel, values []bls12381.E2) []bls12381.E2 {
	return finishSquareRoots(vector, values, computeNormRoots(vector, values))
}

// finishSquareRoots is computeSquareRoots, given a square root of each norm.
//
// For a + b·u, let h = a + √(a² + b²) and w = (2h)^((p−3)/4). Then (h·w + b·w·u)² is the value or
// its negative, and in the second case a multiplication by u gives the root.
func finishSquareRoots(vector *kernel.Kernel, values []bls12381.E2, normRoots []fp.Element) []bls12381.E2 {
	doubles, roots := make([]fp.Element, len(values)), make([]bls12381.E2, len(values))
	for i := range values {
		roots[i].A0.Add(&normRoots[i], &values[i].A0)
		roots[i].A1 = values[i].A1
		doubles[i].Double(&roots[i].A0)
	}
	for i, power := range raiseToQuarterOrder(vector, doubles) {
		root := roots[i].MulByElement(&roots[i], &power)
		if *new(bls12381.E2).Square(root) != values[i] {
			root.Mul(root, &bls12381.E2{A1: fp.One()})
		}
		if doubles[i].IsZero() {
			root.Sqrt(&values[i])
		}
	}
	return roots
}

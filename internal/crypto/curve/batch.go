package curve

import (
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// Hashing to G2 and parsing G2 points are two thirds of the work on a backlog. Both are mostly square roots and
// multiplications by the curve parameter z, which the vector kernel computes for several points at once.
// Every exceptional case is left to the functions for one point. All inputs must be public.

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

// HashInput is the arguments of HashToG2.
type HashInput struct {
	Message []byte
	Tag     string
}

func selectKernel(batchSize int) *kernel.Kernel {
	if batchSize < minKernelBatch || len(kernel.Supported) == 0 {
		return nil
	}
	return kernel.Supported[0]
}

// HashAllToG2 returns HashToG2 of each input.
func HashAllToG2(inputs []HashInput) ([]bls12381.G2Affine, error) {
	return hashAllToG2(selectKernel(len(inputs)), inputs)
}

func hashAllToG2(vector *kernel.Kernel, inputs []HashInput) (points []bls12381.G2Affine, err error) {
	points = make([]bls12381.G2Affine, len(inputs))
	if vector == nil {
		for i := 0; i < len(inputs) && err == nil; i++ {
			points[i], err = HashToG2(inputs[i].Message, inputs[i].Tag)
		}
		return points, err
	}
	var us, xs, ySquares []bls12381.E2
	for _, input := range inputs {
		pair, err := hashToField(input.Message, input.Tag)
		if err != nil {
			return nil, err
		}
		for _, u := range pair {
			x, ySquared := mapToAbscissa(&u)
			us, xs, ySquares = append(us, u), append(xs, x), append(ySquares, ySquared)
		}
	}
	sums := make([]bls12381.G2Jac, len(inputs))
	for i, y := range computeSquareRoots(vector, ySquares) {
		sums[i/2].AddMixed(finishMapping(&us[i], xs[i], y))
	}

	// RFC 9380, appendix G.3, with m = −ψ: the result is z²·P + z·P − P + m(z·P + P) + m(m(2·P)).
	products := vector.MultiplyG2BySeed(sums)
	for i, result := range vector.MultiplyG2BySeed(products) {
		if result.Z.IsZero() {
			result.ClearCofactor(&sums[i])
		} else {
			var image bls12381.G2Jac
			applyParameterMap(image.Double(&sums[i])).AddAssign(&products[i]).AddAssign(&sums[i])
			result.AddAssign(&products[i]).SubAssign(&sums[i]).AddAssign(applyParameterMap(&image))
		}
		points[i].FromJacobian(&result)
	}
	return points, nil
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
	candidates := make([]bls12381.G2Jac, len(encodings))
	for i, y := range computeSquareRoots(vector, ySquares) {
		if y.LexicographicallyLargest() != (encodings[i][0]&largestYFlag != 0) {
			y.Neg(&y)
		}
		points[i].Y = y
		candidates[i].FromAffine(&points[i])
	}
	// A point of the curve is in the subgroup exactly if z·P = −ψ(P) (Scott, "A note on group membership tests").
	for i, product := range vector.MultiplyG2BySeed(candidates) {
		isValid[i] = isValid[i] && points[i].IsOnCurve() && !product.Z.IsZero() && product.Equal(applyParameterMap(&candidates[i]))
	}
}

// applyParameterMap sets point to −ψ(point) and returns it.
func applyParameterMap(point *bls12381.G2Jac) *bls12381.G2Jac {
	point.X.Conjugate(&point.X).Mul(&point.X, &parameterFactors.X)
	point.Y.Conjugate(&point.Y).Mul(&point.Y, &parameterFactors.Y)
	point.Z.Conjugate(&point.Z)
	return point
}

// computeSquareRoots returns a square root of each value that has one, and any element for the others.
//
// For a + b·u, let h = a + √(a² + b²) and w = (2h)^((p−3)/4). Then (h·w + b·w·u)² is the value or
// its negative, and in the second case a multiplication by u gives the root.
func computeSquareRoots(vector *kernel.Kernel, values []bls12381.E2) []bls12381.E2 {
	norms, doubles, roots := make([]fp.Element, len(values)), make([]fp.Element, len(values)), make([]bls12381.E2, len(values))
	for i := range values {
		norms[i].Square(&values[i].A0).Add(&norms[i], new(fp.Element).Square(&values[i].A1))
	}
	for i, power := range vector.RaiseToQuarterOrder(norms) {
		roots[i].A0.Mul(&power, &norms[i]).Add(&roots[i].A0, &values[i].A0)
		roots[i].A1 = values[i].A1
		doubles[i].Double(&roots[i].A0)
	}
	for i, power := range vector.RaiseToQuarterOrder(doubles) {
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

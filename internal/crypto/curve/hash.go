package curve

import (
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// hash_to_curve of RFC 9380 for the suite BLS12381G2_XMD:SHA-256_SSWU_RO_ is MapAllToCurve followed by ClearCofactors.
// The second is linear and costs more, so a batch verification applies it only to its sum.
// The running times depend on the messages, which must be public.

// HashInput is a message with its domain separation tag.
type HashInput struct {
	Message []byte
	Tag     string
}

// MapAllToCurve returns the hash of each input before its cofactor is cleared.
func MapAllToCurve(inputs []HashInput) ([]bls12381.G2Affine, error) {
	return mapAllToCurve(selectKernel(2*len(inputs)), inputs)
}

func mapAllToCurve(vector *kernel.Kernel, inputs []HashInput) ([]bls12381.G2Affine, error) {
	us := make([]bls12381.E2, 0, 2*len(inputs))
	for _, input := range inputs {
		elements, err := fp.Hash(input.Message, []byte(input.Tag), 4)
		if err != nil {
			return nil, err
		}
		us = append(us, bls12381.E2{A0: elements[0], A1: elements[1]}, bls12381.E2{A0: elements[2], A1: elements[3]})
	}
	sums := make([]bls12381.G2Jac, len(inputs))
	for i, point := range mapToIsogenousCurve(vector, us) {
		sums[i/2].AddAssign(new(applyIsogeny(&point)))
	}
	return convertAllToAffine(sums), nil
}

// normRootFactor is a square root of −N(z)³, where N is the norm and z the constant of the SWU map.
var normRootFactor = func() (root fp.Element) {
	norm := computeNorm(new(hash_to_curve.G2SSWUIsogenyZ()))
	root.Square(&norm).Mul(&root, &norm).Neg(&root)
	return *root.Sqrt(&root)
}()

// mapToIsogenousCurve is the simplified SWU map of RFC 9380, section 6.6.2, onto y² = x³ + a·x + b.
func mapToIsogenousCurve(vector *kernel.Kernel, us []bls12381.E2) []bls12381.G2Affine {
	a, b := hash_to_curve.G2SSWUIsogenyCurveCoefficients()
	z := hash_to_curve.G2SSWUIsogenyZ()
	points := make([]bls12381.G2Affine, len(us))
	ratios, denominators, ySquares := make([]bls12381.E2, len(us)), make([]bls12381.E2, len(us)), make([]bls12381.E2, len(us))
	scaleAbscissa := func(i int, factor *bls12381.E2) {
		x, ySquared := &points[i].X, &ySquares[i]
		ySquared.Square(x.Mul(x, factor)).Add(ySquared, &a).Mul(ySquared, x).Add(ySquared, &b)
	}

	// With ratio = z·u² and t = ratio² + ratio, the first candidate is b·(t + 1) / (−a·t), or b / (a·z) for t = 0.
	for i := range us {
		var t bls12381.E2
		ratios[i].Square(&us[i]).Mul(&ratios[i], &z)
		t.Square(&ratios[i]).Add(&t, &ratios[i])
		numerator := points[i].X.SetOne()
		numerator.Add(numerator, &t).Mul(numerator, &b)
		if denominators[i].Neg(&t); t.IsZero() {
			denominators[i] = z
		}
		denominators[i].Mul(&denominators[i], &a)
	}
	invertAll(denominators)
	for i := range us {
		scaleAbscissa(i, &denominators[i])
	}

	// If the first y² is no square, the second is ratio³ times it. The root of its norm then needs no further power.
	normRoots := computeNormRoots(vector, ySquares)
	for i := range us {
		if root := &normRoots[i]; *new(fp.Element).Square(root) != computeNorm(&ySquares[i]) {
			scaleAbscissa(i, &ratios[i])
			norm := computeNorm(&us[i])
			root.Mul(root, &normRootFactor).Mul(root, &norm).Mul(root, norm.Square(&norm))
		}
	}
	for i, y := range finishSquareRoots(vector, ySquares, normRoots) {
		if points[i].Y = y; hash_to_curve.G2Sgn0(&y) != hash_to_curve.G2Sgn0(&us[i]) {
			points[i].Y.Neg(&y)
		}
	}
	return points
}

// isogeny has the coefficients of the numerator and of the monic denominator of x, and then those of y.
var isogeny = hash_to_curve.G2IsogenyMap()

// applyIsogeny moves a point from the isogenous curve to that of G2. Its denominators go into Z.
func applyIsogeny(point *bls12381.G2Affine) (image bls12381.G2Jac) {
	var values [4]bls12381.E2
	for index, coefficients := range isogeny {
		value := values[index].Set(&coefficients[len(coefficients)-1])
		if isMonic := index%2 == 1; isMonic {
			value.Add(value, &point.X)
		}
		for degree := len(coefficients) - 2; degree >= 0; degree-- {
			value.Mul(value, &point.X).Add(value, &coefficients[degree])
		}
	}
	xNumerator, xDenominator, yNumerator, yDenominator := &values[0], &values[1], &values[2], &values[3]
	image.Z.Mul(xDenominator, yDenominator)
	image.X.Mul(xNumerator, yDenominator).Mul(&image.X, &image.Z)
	image.Y.Square(&image.Z).Mul(&image.Y, xDenominator).Mul(&image.Y, yNumerator).Mul(&image.Y, &point.Y)
	return image
}

// ClearCofactors maps points of the curve into the subgroup.
func ClearCofactors(points []bls12381.G2Affine) []bls12381.G2Affine {
	return clearCofactors(selectKernel(len(points)), points)
}

func clearCofactors(vector *kernel.Kernel, affinePoints []bls12381.G2Affine) []bls12381.G2Affine {
	points, results := convertAllToJacobian(affinePoints), make([]bls12381.G2Jac, len(affinePoints))
	var products []bls12381.G2Jac
	if vector != nil {
		products = vector.MultiplyG2BySeed(points)
		results = vector.MultiplyG2BySeed(products)
	}
	for i := range results {
		if results[i].Z.IsZero() {
			results[i].ClearCofactor(&points[i])
			continue
		}
		// RFC 9380, appendix G.3, with m = −ψ: the result is z²·P + z·P − P + m(z·P + P) + m(m(2·P)).
		var image bls12381.G2Jac
		applyParameterMap(image.Double(&points[i])).AddAssign(&products[i]).AddAssign(&points[i])
		results[i].AddAssign(&products[i]).SubAssign(&points[i]).AddAssign(applyParameterMap(&image))
	}
	return convertAllToAffine(results)
}

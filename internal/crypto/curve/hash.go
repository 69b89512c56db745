package curve

import (
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"
)

// HashToG2 is hash_to_curve of RFC 9380 for the suite BLS12381G2_XMD:SHA-256_SSWU_RO_.
// Its running time depends on message, which must be public. It takes half the time
// of gnark-crypto's constant-time function, whose square root is a power in Fp2.
func HashToG2(message []byte, tag string) (point bls12381.G2Affine, err error) {
	pair, err := hashToField(message, tag)
	if err != nil {
		return point, err
	}
	var sum bls12381.G2Jac
	for _, u := range pair {
		x, ySquared := mapToAbscissa(&u)
		sum.AddMixed(finishMapping(&u, x, *new(bls12381.E2).Sqrt(&ySquared)))
	}
	point.FromJacobian(sum.ClearCofactor(&sum))
	return point, nil
}

func hashToField(message []byte, tag string) (pair [2]bls12381.E2, err error) {
	elements, err := fp.Hash(message, []byte(tag), 4)
	if err != nil {
		return pair, err
	}
	return [2]bls12381.E2{{A0: elements[0], A1: elements[1]}, {A0: elements[2], A1: elements[3]}}, nil
}

// mapToAbscissa is the simplified SWU map of RFC 9380, section 6.6.2, onto y² = x³ + a·x + b, up to its square root.
func mapToAbscissa(u *bls12381.E2) (abscissa, ySquared bls12381.E2) {
	a, b := hash_to_curve.G2SSWUIsogenyCurveCoefficients()
	z := hash_to_curve.G2SSWUIsogenyZ()
	x := &abscissa
	var ratio, t, numerator, denominator bls12381.E2
	evaluateCurve := func() *bls12381.E2 { return ySquared.Square(x).Add(&ySquared, &a).Mul(&ySquared, x).Add(&ySquared, &b) }

	// With ratio = z·u² and t = ratio² + ratio, the first candidate is b·(t + 1) / (−a·t), or b / (a·z) for t = 0.
	ratio.Square(u).Mul(&ratio, &z)
	t.Square(&ratio).Add(&t, &ratio)
	numerator.SetOne().Add(&numerator, &t).Mul(&numerator, &b)
	if denominator.Neg(&t); t.IsZero() {
		denominator = z
	}
	x.Div(&numerator, denominator.Mul(&denominator, &a))
	if evaluateCurve().Legendre() < 0 {
		x.Mul(x, &ratio)
		evaluateCurve()
	}
	return abscissa, ySquared
}

// finishMapping gives y the sign of u, and moves the point from the isogenous curve to that of G2.
func finishMapping(u *bls12381.E2, x, y bls12381.E2) *bls12381.G2Affine {
	if hash_to_curve.G2Sgn0(&y) != hash_to_curve.G2Sgn0(u) {
		y.Neg(&y)
	}
	hash_to_curve.G2Isogeny(&x, &y)
	return &bls12381.G2Affine{X: x, Y: y}
}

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
	elements, err := fp.Hash(message, []byte(tag), 4)
	if err != nil {
		return point, err
	}
	var sum bls12381.G2Jac
	for index := 0; index < len(elements); index += 2 {
		mapped := mapToIsogenousCurve(&bls12381.E2{A0: elements[index], A1: elements[index+1]})
		hash_to_curve.G2Isogeny(&mapped.X, &mapped.Y)
		sum.AddMixed(&mapped)
	}
	point.FromJacobian(sum.ClearCofactor(&sum))
	return point, nil
}

// mapToIsogenousCurve is the simplified SWU map of RFC 9380, section 6.6.2, onto y² = x³ + a·x + b.
func mapToIsogenousCurve(u *bls12381.E2) (point bls12381.G2Affine) {
	a, b := hash_to_curve.G2SSWUIsogenyCurveCoefficients()
	z := hash_to_curve.G2SSWUIsogenyZ()
	x := &point.X
	var ratio, t, numerator, denominator, ySquared bls12381.E2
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
	if point.Y.Sqrt(&ySquared); hash_to_curve.G2Sgn0(&point.Y) != hash_to_curve.G2Sgn0(u) {
		point.Y.Neg(&point.Y)
	}
	return point
}

package dkg

import (
	"math/bits"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// commitments holds coefficient·G1 for each coefficient of a polynomial, constant term first.
//
// A subgroup check of every point would cost more than the rest of the DKG.
// Instead, a point of the curve stands for its component in the subgroup: every
// use removes the cofactor component after summing, so that component has no effect.
type commitments []bls12381.G1Affine

func getEvaluationPoint(index network.KeyperIndex) fr.Element {
	return fr.NewElement(uint64(index) + 1)
}

// evaluate returns the commitment to the share of keyper index, by Horner's rule.
// The multiplier has at most 11 bits, and is applied in non-adjacent form.
func (c commitments) evaluate(index network.KeyperIndex) (value bls12381.G1Jac) {
	multiplier := uint(index) + 1
	// The bits in which 3x and x differ are the non-adjacent form of 2x.
	positive, negative := (3*multiplier)&^multiplier>>1, multiplier&^(3*multiplier)>>1
	value.FromAffine(&c[len(c)-1])
	for degree := len(c) - 2; degree >= 0; degree-- {
		base := value
		for bit := bits.Len(positive) - 2; bit >= 0; bit-- {
			value.DoubleAssign()
			if positive>>bit&1 == 1 {
				value.AddAssign(&base)
			} else if negative>>bit&1 == 1 {
				value.SubAssign(&base)
			}
		}
		value.AddMixed(&c[degree])
	}
	return value
}

// verifyShare reports whether share is the committed polynomial's value for keyper index.
func (c commitments) verifyShare(index network.KeyperIndex, share *fr.Element) bool {
	difference, expected := c.evaluate(index), curve.MultiplySecretGenerator(share)
	difference.AddMixed(expected.Neg(&expected))
	return difference.ClearCofactor(&difference).Z.IsZero()
}

// inverseCofactor undoes the factor by which ClearCofactor multiplies a subgroup point.
var inverseCofactor = func() fr.Element {
	cofactor := fr.NewElement(0xd201000000010001)
	return *cofactor.Inverse(&cofactor)
}()

// evaluateScaled returns factor times the subgroup component of the commitment to the share of keyper index.
func (c commitments) evaluateScaled(index network.KeyperIndex, factor *fr.Element) (product bls12381.G1Affine) {
	product.FromJacobian(scaleSubgroupComponent(new(c.evaluate(index)), factor))
	return product
}

// scaleSubgroupComponent sets point to factor times its subgroup component, and returns it.
func scaleSubgroupComponent(point *bls12381.G1Jac, factor *fr.Element) *bls12381.G1Jac {
	scale := new(fr.Element).Mul(factor, &inverseCofactor)
	return point.ScalarMultiplication(point.ClearCofactor(point), curve.ToInteger(scale))
}

// interpolateShare returns the share of keyper target, given a threshold of shares.
func interpolateShare(shares map[network.KeyperIndex]fr.Element, target network.KeyperIndex) (value fr.Element) {
	for index, share := range shares {
		numerator, denominator := share, fr.One()
		for other := range shares {
			if other != index {
				var factor fr.Element
				numerator.Mul(&numerator, factor.SetInt64(int64(target)-int64(other)))
				denominator.Mul(&denominator, factor.SetInt64(int64(index)-int64(other)))
			}
		}
		value.Add(&value, numerator.Div(&numerator, &denominator))
	}
	return value
}

package threshold

import (
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// ComputeLagrangeWeights returns integers such that scale·weights[i] is the
// Lagrange coefficient at 0 of the distinct indexes[i], modulo the group order.
//
// The coefficients are fractions of products of small integers. Over their
// common denominator they have about 90 bits at 43 of 64 instead of 255, and the
// cost of a combination is proportional to that length.
func ComputeLagrangeWeights(indexes []network.KeyperIndex) (weights []big.Int, scale *big.Int) {
	// With x = index + 1, coefficient i is Πx / (x[i]·Π(x[j] − x[i])).
	weights = make([]big.Int, len(indexes))
	numerator, commonMultiple := big.NewInt(1), big.NewInt(1)
	var factor, remainder big.Int
	for i, index := range indexes {
		numerator.Mul(numerator, factor.SetInt64(int64(index)+1))
		denominator := computeDenominator(&weights[i], index, indexes)
		if remainder.Rem(commonMultiple, denominator).Sign() != 0 {
			factor.GCD(nil, nil, denominator, &remainder)
			commonMultiple.Mul(commonMultiple, factor.Quo(denominator, &factor))
		}
	}
	order := fr.Modulus()
	for i := range weights {
		weights[i].Quo(commonMultiple, &weights[i])
		weights[i].Rem(&weights[i], order)
	}
	scale = commonMultiple.ModInverse(commonMultiple.Mod(commonMultiple, order), order)
	return weights, scale.Mod(scale.Mul(scale, numerator), order)
}

// computeDenominator sets product to (index + 1)·Π(other − index) over the other indexes.
func computeDenominator(product *big.Int, index network.KeyperIndex, indexes []network.KeyperIndex) *big.Int {
	// A factor has at most 16 bits, so a partial product below this bound takes one more.
	const bound = 1 << 46
	var factor big.Int
	product.SetInt64(1)
	partial := int64(index) + 1
	for _, other := range indexes {
		if other != index {
			partial *= int64(other) - int64(index)
		}
		if partial >= bound || partial <= -bound {
			product.Mul(product, factor.SetInt64(partial))
			partial = 1
		}
	}
	return product.Mul(product, factor.SetInt64(partial))
}

package main

import (
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// significandBits is the precision of a float64.
const significandBits = 53

var modulus = fp.Modulus()

func powerOfTwo(exponent int) *big.Int {
	return new(big.Int).Lsh(big.NewInt(1), uint(exponent))
}

func addIntegers(terms ...*big.Int) *big.Int {
	total := new(big.Int)
	for _, term := range terms {
		total.Add(total, term)
	}
	return total
}

func multiplyIntegers(x, y *big.Int) *big.Int {
	return new(big.Int).Mul(x, y)
}

// shiftUp returns x·2^exponent, rounded up.
func shiftUp(x *big.Int, exponent int) *big.Int {
	if exponent >= 0 {
		return new(big.Int).Lsh(x, uint(exponent))
	}
	result := new(big.Int).Neg(x)
	return result.Neg(result.Rsh(result, uint(-exponent)))
}

// boundRounding returns the largest magnitude and the largest error that result from rounding an
// integer of magnitude at most bound to the nearest float64.
func boundRounding(bound *big.Int) (magnitude, roundingError *big.Int) {
	droppedBits := addIntegers(bound, big.NewInt(-1)).BitLen() - significandBits
	if droppedBits <= 0 {
		return bound, new(big.Int)
	}
	return shiftUp(shiftUp(bound, -droppedBits), droppedBits), powerOfTwo(droppedBits - 1)
}

// centerResidue returns the residue of x that is nearest to zero.
func centerResidue(x, modulus *big.Int) *big.Int {
	residue := new(big.Int).Mod(x, modulus)
	if shiftUp(residue, 1).Cmp(modulus) >= 0 {
		residue.Sub(residue, modulus)
	}
	return residue
}

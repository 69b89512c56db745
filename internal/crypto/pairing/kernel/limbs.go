//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"math/big"
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

const (
	maxLaneCount = 8
	maxLimbCount = 8
	wordBits     = 64
)

// limbs holds one reduced field element, least significant limb first.
type limbs [maxLimbCount]int64

var zeroLimbs limbs

// layout is the form that field elements have on one instruction set: x·2^radixBits mod p, in signed limbs.
type layout struct {
	laneCount     int
	hasFloatLimbs bool
	limbBits      uint
	topLimb       uint
	radixBits     uint
	modulusLimbs  limbs
	reducedBounds limbs // the largest magnitude of each limb of a reduced element
}

// converter converts between a layout and gnark-crypto's form, which is x·2^384 mod p in 64-bit words.
type converter struct {
	layout
	radixRatio, inverseRatio fp.Element // 2^(radixBits-384) and its inverse
	oneLimbs                 limbs
	frobeniusFactors         [2][6][2]limbs
}

func newConverter(l layout) *converter {
	c := &converter{layout: l}
	c.radixRatio.Exp(fp.NewElement(2), big.NewInt(int64(l.radixBits)-fp.Limbs*wordBits))
	c.inverseRatio.Inverse(&c.radixRatio)
	c.oneLimbs = c.toLimbs(new(fp.Element).SetOne())
	c.frobeniusFactors = c.getFrobeniusFactors()
	return c
}

// modulusWords is p in gnark-crypto's word order.
var modulusWords = func() (words fp.Element) {
	for i, word := range fp.Modulus().Bits() {
		words[i] = uint64(word)
	}
	return words
}()

func (c *converter) toLimbs(x *fp.Element) (z limbs) {
	var words [fp.Limbs + 1]uint64
	(*fp.Element)(words[:]).Mul(x, &c.radixRatio)
	for i := range c.topLimb + 1 {
		index, shift := i*c.limbBits/wordBits, i*c.limbBits%wordBits
		z[i] = int64((words[index]>>shift | words[index+1]<<(wordBits-shift)) & (1<<c.limbBits - 1))
	}
	subtractMask := (c.modulusLimbs[c.topLimb]/2 - z[c.topLimb]) >> 63
	var carry int64
	for i := range c.topLimb {
		limb := z[i] - c.modulusLimbs[i]&subtractMask + carry
		carry = (limb + 1<<(c.limbBits-1)) >> c.limbBits
		z[i] = limb - carry<<c.limbBits
	}
	z[c.topLimb] += carry - c.modulusLimbs[c.topLimb]&subtractMask
	return z
}

func (c *converter) fromLimbs(x limbs) (z fp.Element) {
	var carry int64
	for i := range c.topLimb {
		limb := x[i] + carry
		carry = limb >> c.limbBits
		remainder, index, shift := uint64(limb-carry<<c.limbBits), i*c.limbBits/wordBits, i*c.limbBits%wordBits
		z[index] |= remainder << shift
		z[index+1] |= remainder >> (wordBits - shift)
	}
	top := x[c.topLimb] + carry
	z[fp.Limbs-1] |= uint64(top) << (c.topLimb * c.limbBits % wordBits)

	// z is in two's complement, and between -p and p.
	var wordCarry uint64
	for i := range z {
		z[i], wordCarry = bits.Add64(z[i], modulusWords[i]&uint64(top>>63), wordCarry)
	}
	z.Mul(&z, &c.inverseRatio)
	return z
}

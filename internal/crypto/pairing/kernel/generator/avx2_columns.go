package main

import (
	"math"
	"math/big"
)

// floatEmitter emits the AVX2 arithmetic. AVX2 has no 64-bit integer multiplication, arithmetic shift
// or conversion. So elements have 49-bit float limbs, two FMAs split a limb product exactly, and sums of
// products are the bit patterns of floats, added as integers with offsets that the generator tracks.
type floatEmitter struct{ *emitter }

// column is a sum of limb products: low + high·2^limbBits, plus the chain in progress.
//
// A chain adds its products to the float roundingConstant·2^limbBits, which rounds each to a multiple
// of 2^limbBits. The difference of two successive sums is the rounded product, and a second FMA
// subtracts that from the true product. Those remainders are added to roundingConstant. Every step but
// the rounding is exact while both sums are within roundingRange units of their start.
type column struct {
	low, high           exact
	chainLow, chainHigh exact // floats, with the bounds and offsets that their bit patterns have as integers
}

// accumulateProduct adds x·y to c. The last instruction overwrites the register of x.
func (e floatEmitter) accumulateProduct(c *column, x, y exact) {
	highBound, lowBound := shiftUp(multiplyIntegers(x.bound, y.bound), -e.limbBits), powerOfTwo(e.limbBits-1)
	limit := big.NewInt(roundingRange)
	requireAtMost("high half of a limb product", highBound, limit)
	if c.chainHigh.code != "" && (addIntegers(c.chainHigh.bound, highBound).Cmp(limit) > 0 || addIntegers(c.chainLow.bound, lowBound).Cmp(limit) > 0) {
		e.finishChain(c)
	}
	if c.chainHigh.code == "" {
		start := math.Ldexp(roundingConstant, e.limbBits)
		high := e.define("%s.MulAdd(%s, %s)", x.code, y.code, e.loadFloat(start))
		difference := e.define("%s.Sub(%s)", e.loadFloat(start+roundingConstant), high)
		c.chainHigh = exact{code: high, bound: highBound, offset: math.Float64bits(start)}
		c.chainLow = e.defineAs(exact{bound: lowBound, offset: math.Float64bits(roundingConstant)}, "%s.MulAdd(%s, %s)", x.code, y.code, difference)
		return
	}
	high := e.define("%s.MulAdd(%s, %s)", x.code, y.code, c.chainHigh.code)
	difference := e.define("%s.Sub(%s)", c.chainHigh.code, high)
	low := e.define("%s.MulAdd(%s, %s).Add(%s)", x.code, y.code, difference, c.chainLow.code)
	c.chainHigh.code, c.chainHigh.bound = high, addIntegers(c.chainHigh.bound, highBound)
	c.chainLow.code, c.chainLow.bound = low, addIntegers(c.chainLow.bound, lowBound)
}

// finishChain moves the chain in progress into c.low and c.high.
func (e floatEmitter) finishChain(c *column) {
	conversion := ".As" + e.getVectorType(false) + "()"
	c.chainLow.code += conversion
	c.chainHigh.code += conversion
	*c = column{low: e.add(c.low, c.chainLow), high: e.add(c.high, c.chainHigh)}
}

// splitCarry returns a float limb of magnitude at most 2^(limbBits-1) and an integer carry, for which
// x = limb + carry·2^limbBits.
func (e floatEmitter) splitCarry(x exact) (limb, carry exact) {
	limb, x = e.getBalancedLimb(x)
	carry = exact{bound: shiftUp(addIntegers(x.bound, limb.bound), -e.limbBits), offset: x.offset >> e.limbBits}
	// For an unsigned ShiftAllRight, Go 1.26 moves the count to a register with an SSE instruction.
	return limb, e.defineAs(carry, "%s.ShiftRight(%s)", x.code, e.loadInteger(int64(e.limbBits)))
}

// getBalancedLimb returns the residue of x modulo 2^limbBits that is nearest to zero, as a float. It also
// returns x with an offset that rounds a logical shift to nearest and keeps its operand from wrapping.
func (e floatEmitter) getBalancedLimb(x exact) (limb, biased exact) {
	half := uint64(1) << (e.limbBits - 1)
	isBiased := func() bool {
		return x.offset%(2*half) == half && x.bound.Uint64() <= min(x.offset, math.MaxUint64-x.offset)
	}
	if !isBiased() {
		requireAtMost("carried limb "+x.code, x.bound, big.NewInt(math.MaxInt64-int64(half)))
		x = e.setOffset(x, 1<<63+half)
	}
	const exponent = 1 << (significandBits - 1) // As a float, 2^52 + n has the bit pattern of 2^52, or n.
	return e.defineAs(exact{bound: powerOfTwo(e.limbBits - 1), isFloat: true}, "%s.And(%s).Or(%s).As%s().Sub(%s)",
		x.code, e.loadMask().code, e.loadInteger(int64(math.Float64bits(exponent))), e.getVectorType(true), e.loadFloat(exponent+float64(half))), x
}

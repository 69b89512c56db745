package main

import (
	"math"
	"math/big"
)

// mixedEmitter emits the AVX-512 arithmetic, which multiplies 55-bit limbs both as integers and as floats.
// Its integers have no offsets.
type mixedEmitter struct{ *emitter }

// loadScaledEstimate returns the estimate of a constant, scaled by 2^-limbBits.
func (e mixedEmitter) loadScaledEstimate(value *big.Int) estimate {
	rounded := float64(value.Int64())
	deviation := big.NewInt(int64(rounded) - value.Int64())
	return estimate{e.loadFloat(math.Ldexp(rounded, -e.limbBits)), big.NewInt(int64(math.Abs(rounded))), deviation.Abs(deviation)}
}

// getCarry returns floor(x / 2^limbBits).
func (e mixedEmitter) getCarry(x exact) exact {
	return e.defineExact(shiftUp(x.bound, -e.limbBits), "%s.ShiftAllRight(%d)", x.code, e.limbBits)
}

// getRemainder returns x modulo 2^limbBits, which is not negative.
func (e mixedEmitter) getRemainder(x exact) exact {
	mask := e.loadMask()
	return e.defineExact(mask.bound, "%s.And(%s)", x.code, mask.code)
}

func (e mixedEmitter) convert(x exact) estimate {
	bound, deviation := boundRounding(x.bound)
	return estimate{e.define("%s.ConvertToFloat64()", x.code), bound, deviation}
}

// scaleDown multiplies x by 2^-bitCount, which is exact. One factor of each product is scaled.
func (e mixedEmitter) scaleDown(x estimate, bitCount int) estimate {
	x.code = e.define("%s.Mul(%s)", x.code, e.loadFloat(math.Ldexp(1, -bitCount)))
	return x
}

// A column is a sum of limb products, of about 110 bits. It is computed modulo 2^64 by accumulateLow,
// and estimated, with the scale 2^-limbBits, by accumulateHigh. split recovers it from the two.

// accumulateLow returns low + x·y modulo 2^64. An empty low is zero.
func (e mixedEmitter) accumulateLow(low string, x, y exact) string {
	if low == "" {
		return e.define("%s.Mul(%s)", x.code, y.code)
	}
	return e.define("%s.Mul(%s).Add(%s)", x.code, y.code, low)
}

// split returns integers for which the column equals quotient·2^limbBits - excess. The excess is
// computed modulo 2^64, and is exact because the deviation and the truncation of high bound it. Its
// sign lets the subtraction read low from memory.
func (e mixedEmitter) split(low string, high estimate) (quotient, excess exact) {
	quotient = e.defineExact(shiftUp(high.bound, -e.limbBits), "%s.ConvertToInt64()", high.code)
	return quotient, e.defineExact(addIntegers(high.deviation, powerOfTwo(e.limbBits)), "%s.ShiftAllLeft(%d).Sub(%s)", quotient.code, e.limbBits, low)
}

// saveLow stores the low half of a column, and returns an expression that loads it again.
func (e mixedEmitter) saveLow(location, low string) string {
	e.printf("%s.Store(&%s)", low, location)
	return e.formatLoad(location, false)
}

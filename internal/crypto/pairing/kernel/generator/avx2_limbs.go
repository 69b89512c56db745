package main

import (
	"math"
	"math/big"
)

// This file holds the multi-limb algorithms for AVX2. A limb product costs four operations and two
// register copies, and an addition one operation, so both the product and the reduction trade limb
// products for additions.

func (e floatEmitter) normalize(z *operand, x limbReader) {
	e.holdsNewConstants = true
	var limb, carry exact
	for i := range e.topLimb {
		// The bias leaves the sum with the offset that splitCarry needs.
		limb, carry = e.splitCarry(e.add(e.convertToInteger(x(i), 1<<(e.limbBits-1)-int64(carry.offset)), carry))
		e.writeTo(z)(i, limb)
	}
	e.writeTo(z)(e.topLimb, e.convertToFloat(e.add(e.convertToInteger(x(e.topLimb), -int64(carry.offset)), carry)))
}

// multiplyHalves multiplies two numbers of limbCount/2 limbs, which fit in registers. A nil y means x.
func (e floatEmitter) multiplyHalves(x, y limbReader, write limbWriter) {
	halfCount, isSquare := e.limbCount/2, y == nil
	x = memoize(x)
	if isSquare {
		y = zip(e.add, x, x) // A product of two different limbs counts twice.
	}
	y = memoize(y)
	var carry exact
	for index := range 2*halfCount - 1 {
		c := column{low: carry}
		for _, term := range listTerms(index, halfCount, isSquare) {
			switch i, j := term[0], term[1]; {
			case isSquare && i == j:
				e.accumulateProduct(&c, x(i), x(i))
			case j == halfCount-1: // This is the last use of x(i), so its register needs no copy.
				e.accumulateProduct(&c, x(i), y(j))
			default:
				e.accumulateProduct(&c, y(j), x(i))
			}
		}
		e.finishChain(&c)
		write(index, c.low)
		carry = c.high
	}
	write(2*halfCount-1, carry)
}

// multiplyLimbs is Karatsuba's method on the halves of x and y. A nil y means x. It calls write once for
// each limb, in no fixed order. write may store the limb that it receives in buffer, which must be new.
func (e floatEmitter) multiplyLimbs(x, y limbReader, buffer *operand, write limbWriter) {
	n := e.limbCount / 2
	getUpper := func(x limbReader) limbReader { return func(i int) exact { return x(n + i) } }
	var upperY, sumY limbReader
	if y != nil {
		upperY, sumY = getUpper(y), zip(e.add, y, getUpper(y))
	}
	load, save := e.readOperand(buffer), e.saveTo(buffer)
	writeAndSave := func(i int, limb exact) {
		if write(i, limb); buffer.bounds[i] == nil {
			save(i, limb)
		}
	}

	// With the products (L0, L1) of the lower halves, (U0, U1) of the upper halves and (S0, S1) of
	// their sums, and D = U0 - L1, the result is (L0, S0 - L0 - D, S1 - U1 + D, U1).
	e.multiplyHalves(x, y, func(i int, limb exact) {
		if i < n {
			writeAndSave(i, limb)
		} else {
			save(i, limb)
		}
	})
	e.multiplyHalves(getUpper(x), upperY, func(i int, limb exact) {
		if i < n {
			save(2*n+i, e.subtract(limb, load(n+i)))
		} else {
			writeAndSave(2*n+i, limb)
		}
	})
	e.multiplyHalves(zip(e.add, x, getUpper(x)), sumY, func(i int, limb exact) {
		if i < n {
			write(n+i, e.subtract(limb, e.add(load(i), load(2*n+i))))
		} else {
			write(n+i, e.add(limb, e.subtract(load(n+i), load(2*n+i))))
		}
	})
}

// holdChainConstants keeps the two constants that start a chain in registers.
func (e floatEmitter) holdChainConstants() {
	start := math.Ldexp(roundingConstant, e.limbBits)
	e.holdConstants(func() {
		e.loadFloat(start)
		e.loadFloat(start + roundingConstant)
	})
}

func (e floatEmitter) multiply(z *operand, x, y limbReader) {
	e.holdChainConstants()
	e.multiplyLimbs(x, y, z, e.writeTo(z))
}

func (e floatEmitter) multiply2(z []*operand, x []limbReader) {
	e.holdChainConstants()
	e.multiplyLimbs(zip(e.add, x[0], x[1]), zip(e.add, x[2], x[3]), z[1], e.saveTo(z[1]))
	e.multiplyLimbs(x[0], x[2], z[0], e.saveTo(z[0]))
	e.multiplyLimbs(x[1], x[3], e.addBuffer(), func(i int, second exact) {
		first := e.loadLimb(z[0], i)
		e.writeTo(z[0])(i, e.subtract(first, second))
		total := e.add(first, second)
		e.writeTo(z[1])(i, e.subtract(e.loadLimb(z[1], i), total))
	})
}

func (e floatEmitter) square2(z []*operand, x []limbReader) {
	e.multiply(z[0], zip(e.add, x[0], x[1]), zip(e.subtract, x[0], x[1]))
	e.multiply(z[1], x[1], zip(e.add, x[0], x[0]))
}

// reduce sets z to a reduced element congruent to x / R.
//
// Each of the seven limbs below R is multiplied by a constant that is congruent to its weight over R.
// The nearest multiple of p is estimated from the same limbs, and subtracted. So the result is the upper
// limbs of x plus a product of eight factors with a constant matrix. Winograd's inner product halves its
// limb products: f·c + g·d = (f + d)(g + c) - f·g - c·d, where f·g is the same in every column.
func (e floatEmitter) reduce(z *operand, x limbReader) {
	factors, weights := make([]exact, radixLimbCount), make([]*big.Int, radixLimbCount)
	var carry exact
	e.holdConstants(func() {
		for i := range factors {
			factors[i], carry = e.splitCarry(e.add(x(i), carry))
			weights[i] = e.getInversePower(radixLimbCount - i)
		}
	})
	quotient, deviation := e.estimateQuotient(factors, weights, x)
	factors, weights = append(factors, quotient), append(weights, new(big.Int).Neg(modulus))

	var shared column
	var rows [][]*big.Int
	constantTerm := new(big.Int) // the sum of c·d, with the weight of its column
	for i := 0; i < len(factors); i += 2 {
		e.accumulateProduct(&shared, factors[i], factors[i+1])
		rows = append(rows, e.splitLimbs(weights[i]), e.splitLimbs(weights[i+1]))
		for j := range e.limbCount {
			constantTerm.Add(constantTerm, shiftUp(multiplyIntegers(rows[i][j], rows[i+1][j]), j*e.limbBits))
		}
	}
	e.finishChain(&shared)
	carry = e.add(carry, shared.high)
	// The compiler merges equal loads between two stores, and then spills them. So this store saves
	// more than its own register.
	buffer := e.addBuffer()
	e.saveTo(buffer)(0, e.add(shared.low, shared.high))
	clear(e.heldConstants)

	// The result is small, so it is enough to compute it modulo 2^(limbBits·limbCount).
	for j, constantLimb := range e.splitLimbs(centerResidue(constantTerm, powerOfTwo(e.limbBits*e.limbCount))) {
		c := column{low: carry}
		for i := 0; i < len(factors); i += 2 {
			e.accumulateProduct(&c, e.add(factors[i], e.loadFloatLimb(rows[i+1][j])), e.add(factors[i+1], e.loadFloatLimb(rows[i][j])))
		}
		e.finishChain(&c)
		upper := x(radixLimbCount + j)
		if j < e.topLimb { // estimateQuotient omits these limbs of x, and the carry into the first.
			deviation.Add(deviation, shiftUp(addIntegers(upper.bound, carry.bound), j*e.limbBits))
		}
		total := e.subtract(e.add(c.low, upper), e.loadLimb(buffer, 0))
		// Subtracting a constant from the integer only changes its offset.
		total.bound, total.offset = addIntegers(total.bound, new(big.Int).Abs(constantLimb)), total.offset+uint64(constantLimb.Int64())
		var limb exact
		if j < e.topLimb {
			limb, carry = e.splitCarry(total)
			carry = e.add(carry, c.high)
		} else {
			// The lower limbs of z add up to less than one unit of this one.
			limb, _ = e.getBalancedLimb(total)
			limb.bound = addIntegers(shiftUp(deviation, -j*e.limbBits), big.NewInt(1))
		}
		e.writeTo(z)(j, limb)
	}
}

func (e floatEmitter) loadFloatLimb(value *big.Int) exact {
	return exact{code: e.loadFloat(float64(value.Int64())), bound: new(big.Int).Abs(value), isFloat: true}
}

// estimateQuotient returns an integer near n/p, where n is the sum of factors[i]·weights[i] and of the
// two top limbs of x over R. It also returns a bound on the magnitude of n - quotient·p.
func (e floatEmitter) estimateQuotient(factors []exact, weights []*big.Int, x limbReader) (quotient exact, remainderBound *big.Int) {
	const fractionBits = 128 // An estimate counts in units of 2^-fractionBits.
	total := startEstimate(new(big.Int))
	accumulate := func(factor exact, weight *big.Int) {
		ratio := new(big.Int).Div(shiftUp(weight, fractionBits), modulus)
		rounded, _ := ratio.Float64()
		bound, _ := big.NewFloat(rounded).Int(nil)
		deviation := addIntegers(ratio.Abs(ratio.Sub(ratio, bound)), big.NewInt(1))
		total = e.accumulateHigh(total, estimate{e.loadFloat(math.Ldexp(rounded, -fractionBits)), bound.Abs(bound), deviation},
			estimate{factor.code, factor.bound, new(big.Int)})
	}
	for i, factor := range factors {
		accumulate(factor, weights[i])
	}
	last := 2*e.limbCount - 1
	limb, carry := e.splitCarry(x(last - 1))
	accumulate(limb, powerOfTwo(e.limbBits*(last-1-radixLimbCount)))
	accumulate(e.convertToFloat(e.add(x(last), carry)), powerOfTwo(e.limbBits*(last-radixLimbCount)))

	bound := shiftUp(total.bound, -fractionBits)
	requireAtMost("quotient", bound, big.NewInt(roundingRange))
	quotient = e.defineAs(exact{bound: bound, isFloat: true}, "%s.Add(%s).Sub(%[2]s)", total.code, e.loadFloat(roundingConstant))
	return quotient, shiftUp(multiplyIntegers(modulus, addIntegers(total.deviation, powerOfTwo(fractionBits-1))), -fractionBits)
}

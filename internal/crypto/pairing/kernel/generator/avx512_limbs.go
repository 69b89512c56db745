package main

import (
	"math"
	"math/big"
	"slices"
)

// This file holds the multi-limb algorithms for AVX-512. An element has limbCount limbs, a product twice as many.
//
// Go 1.26 allocates only 15 of the 32 vector registers, and spills to a stack that is not aligned to
// cache lines. So each algorithm first computes the low halves of all columns and saves them in its
// own output, then computes the estimates, and loads an operand again when registers are short.

const (
	// factorRegisterCount is the number of registers that hold factors while columns are estimated.
	factorRegisterCount = 10

	// unsavedColumnCount is the number of low halves that stay in registers: those of the first
	// columns to be estimated, which have few factors.
	unsavedColumnCount = 4
)

// compress moves the excess of each limb into the next one, without a carry chain. The limbs that it
// writes are about 2^limbBits at most, which leaves 8 bits for additions.
func (e mixedEmitter) compress(write limbWriter) limbWriter {
	var carry exact
	return func(index int, limb exact) {
		if index == e.getColumnCount() {
			write(index, e.add(limb, carry))
			return
		}
		previous := carry
		carry = e.getCarry(limb)
		write(index, e.add(e.getRemainder(limb), previous))
	}
}

// multiplication describes x·y - subtrahend. A nil y means x, and a nil subtrahend means zero.
type multiplication struct {
	x, y, subtrahend limbReader
	buffer           *operand // holds the low half of column i until limb i is written
}

// moveToFront returns the indexes below count in order, except that first comes first.
func moveToFront(count, first int) []int {
	order := []int{first}
	for i := range count {
		if i != first {
			order = append(order, i)
		}
	}
	return order
}

func (e mixedEmitter) multiplyLimbs(m multiplication, write limbWriter) {
	lows, highs := e.multiplyLow(m)
	x := func(i int) estimate { return e.convert(m.x(i)) }
	residentX := memoize(x)
	y := memoize(func(j int) estimate {
		if m.y == nil {
			return e.scaleDown(residentX(j), e.limbBits-1) // A product of two different limbs counts twice.
		}
		return e.scaleDown(e.convert(m.y(j)), e.limbBits)
	})
	var carry exact
	for column, high := range highs {
		terms := listTerms(column, e.limbCount, m.y == nil)
		transientCount := 2*len(terms) - factorRegisterCount
		// The first term is a plain multiplication, which overwrites no factor. So it is one whose
		// factors are both needed again, and the others need fewer register copies.
		for _, position := range moveToFront(len(terms), max(len(terms)-2, 0)) {
			i, j := terms[position][0], terms[position][1]
			switch {
			case m.y == nil && i == j:
				high = e.accumulateHigh(high, e.scaleDown(residentX(i), e.limbBits), residentX(i))
			case m.y == nil:
				doubled := y(j)
				doubled.bound, doubled.deviation = shiftUp(doubled.bound, 1), shiftUp(doubled.deviation, 1)
				high = e.accumulateHigh(high, residentX(i), doubled)
			case position < transientCount:
				high = e.accumulateHigh(high, x(i), y(j))
			case i == e.topLimb:
				high = e.accumulateHigh(high, y(j), residentX(i))
			default:
				high = e.accumulateHigh(high, residentX(i), y(j))
			}
		}
		quotient, excess := e.split(lows[column], high)
		write(column, e.subtract(carry, excess))
		carry = quotient
	}
	if m.subtrahend != nil {
		carry = e.subtract(carry, m.subtrahend(e.getColumnCount()))
	}
	write(e.getColumnCount(), carry)
}

// multiplyLow saves the low halves of the columns of m, and returns their initial estimates too.
func (e mixedEmitter) multiplyLow(m multiplication) (lows []string, highs []estimate) {
	x := memoize(m.x)
	y := memoize(func(j int) exact {
		if m.y == nil {
			return e.add(x(j), x(j))
		}
		return m.y(j)
	})
	lows, highs = make([]string, e.getColumnCount()), make([]estimate, e.getColumnCount())
	for column := e.getColumnCount() - 1; column >= 0; column-- {
		low, omitted := "", new(big.Int)
		for _, term := range slices.Backward(listTerms(column, e.limbCount, m.y == nil)) {
			if i, j := term[0], term[1]; m.y == nil && i == j {
				low = e.accumulateLow(low, x(i), x(i))
			} else {
				low = e.accumulateLow(low, x(i), y(j))
			}
		}
		if m.subtrahend != nil {
			limb := m.subtrahend(column)
			low, omitted = e.define("%s.Sub(%s)", low, limb.code), limb.bound
		}
		lows[column], highs[column] = low, startEstimate(omitted)
		if column >= unsavedColumnCount {
			lows[column] = e.saveLow(m.buffer.locateLimb(column), low)
		}
	}
	return lows, highs
}

// getReductionRows returns the constants 2^(55(i-6)) mod p for i below 6, and then p.
func (e mixedEmitter) getReductionRows() (rows [][]*big.Int) {
	for i := range e.topLimb {
		rows = append(rows, e.splitLimbs(e.getInversePower(e.topLimb-i)))
	}
	return append(rows, e.modulusLimbs)
}

// reduce sets z to a reduced element congruent to x / 2^385.
//
// Word-by-word Montgomery reduction is one long dependency chain. Here the six lowest limbs are
// instead multiplied by constants, independently, and only the seventh takes a Montgomery step. The
// number of limb products is the same.
func (e mixedEmitter) reduce(z *operand, x limbReader) {
	rows := e.getReductionRows()
	var factors []exact
	var carry exact
	for i := range e.topLimb {
		limb := x(i)
		factors = append(factors, e.add(e.getRemainder(limb), carry))
		carry = e.getCarry(limb)
	}

	lows, highs := make([]string, e.limbCount), make([]estimate, e.limbCount)
	next := e.add(x(e.topLimb), carry)
	for j := range lows {
		start := next
		low := start.code
		for i, factor := range factors {
			low = e.accumulateLow(low, factor, e.loadConstant(rows[i][j]))
		}
		if j == 0 {
			factors = append(factors, e.getMontgomeryFactor(low))
			low = e.accumulateLow(low, factors[e.topLimb], e.loadConstant(e.modulusLimbs[0]))
		}
		lows[j], highs[j] = low, startEstimate(start.bound)
		if j < e.topLimb {
			next = x(e.limbCount + j) // It may depend on limb j of z, so it is read first.
			lows[j] = e.saveLow(z.locateLimb(j), low)
		}
	}

	// Going by rows interleaves the seven chains of FMAs, which hides their latency.
	for i, factor := range factors {
		converted := e.convert(factor)
		for _, j := range moveToFront(e.limbCount, e.topLimb) {
			highs[j] = e.accumulateHigh(highs[j], e.loadScaledEstimate(rows[i][j]), converted)
		}
	}
	splitColumn := func(j int) (quotient, excess exact) { return e.split(lows[j], highs[j]) }
	top, lastExcess := splitColumn(e.topLimb)
	top = e.add(top, x(e.getColumnCount()))
	quotient, excess := splitColumn(0)
	quotient = e.subtract(quotient, e.getCarry(excess)) // The Montgomery step made this division exact.
	e.centerLimbs(z, top, func(i int) exact {
		previous := quotient
		if i == e.topLimb-1 {
			return e.subtract(previous, lastExcess)
		}
		quotient, excess = splitColumn(i + 1)
		return e.subtract(previous, excess)
	})
}

// getMontgomeryFactor returns the balanced limb q for which low + q·p is a multiple of 2^limbBits.
func (e mixedEmitter) getMontgomeryFactor(low string) exact {
	// The constant is -1/p shifted to the top of the word, so one arithmetic shift extends the sign.
	inverse := new(big.Int).ModInverse(new(big.Int).Neg(modulus), powerOfTwo(e.limbBits))
	shifted := e.loadConstant(centerResidue(shiftUp(inverse, 64-e.limbBits), powerOfTwo(64)))
	return e.defineExact(powerOfTwo(e.limbBits-1), "%s.Mul(%s).ShiftAllRight(%d)", low, shifted.code, 64-e.limbBits)
}

// centerLimbs sets z to a number minus the nearest multiple of p, with balanced limbs. top is the top
// limb of the number, and x reads the others, once each and in order.
func (e mixedEmitter) centerLimbs(z *operand, top exact, x limbReader) {
	modulusTop := e.modulusLimbs[e.topLimb]
	quotientBound := addIntegers(new(big.Int).Div(top.bound, modulusTop), big.NewInt(1))
	quotient := e.defineExact(quotientBound, "%s.MulAdd(%s, %s).AsInt64x8().Sub(%s)", e.convert(top).code,
		e.loadFloat(1/float64(modulusTop.Int64())), e.loadFloat(roundingConstant),
		e.loadConstant(big.NewInt(int64(math.Float64bits(roundingConstant)))).code)
	subtractMultiple := func(i int, limb exact) exact {
		constant := e.loadConstant(e.modulusLimbs[i])
		return e.subtract(limb, e.defineExact(multiplyIntegers(quotientBound, constant.bound), "%s.Mul(%s)", quotient.code, constant.code))
	}

	carry := e.balanceLimbs(z, func(i int) exact { return subtractMultiple(i, x(i)) })
	// The quotient is within 1/2 of top/modulusTop, apart from two relative errors of 2^-53.
	limb := subtractMultiple(e.topLimb, top)
	limb.bound = addIntegers(shiftUp(modulusTop, -1), shiftUp(top.bound, 2-significandBits))
	e.writeTo(z)(e.topLimb, e.add(limb, carry))
}

// balanceLimbs writes the six low limbs of x to z, each in [-2^54, 2^54), and returns the last carry.
func (e mixedEmitter) balanceLimbs(z *operand, x limbReader) (carry exact) {
	half := e.defineExact(powerOfTwo(e.limbBits-1), "%s", e.loadInteger(1<<(e.limbBits-1)))
	for i := range e.topLimb {
		biased := e.add(e.add(x(i), half), carry)
		carry = e.getCarry(biased)
		remainder := e.getRemainder(biased)
		e.writeTo(z)(i, e.defineExact(half.bound, "%s.Sub(%s)", remainder.code, half.code))
	}
	return carry
}

func (e mixedEmitter) getColumnCount() int {
	return 2*e.limbCount - 1
}

func (e mixedEmitter) normalize(z *operand, x limbReader) {
	e.writeTo(z)(e.topLimb, e.add(e.balanceLimbs(z, x), x(e.topLimb)))
}

func (e mixedEmitter) multiply(z *operand, x, y limbReader) {
	e.multiplyLimbs(multiplication{x: x, y: y, buffer: z}, e.writeTo(z))
}

func (e mixedEmitter) multiply2(z []*operand, x []limbReader) {
	e.multiplyLimbs(multiplication{x: x[0], y: x[2], buffer: z[0]}, e.writeTo(z[0]))
	writeRealPart := e.compress(e.writeTo(z[0]))
	e.multiplyLimbs(multiplication{x: x[1], y: x[3], buffer: z[1]}, func(i int, second exact) {
		first := e.readOperand(z[0])(i)
		total, difference := e.add(first, second), e.subtract(first, second)
		e.writeTo(z[1])(i, total)
		writeRealPart(i, difference)
	})
	e.multiplyLimbs(multiplication{
		x: zip(e.add, x[0], x[1]), y: zip(e.add, x[2], x[3]), subtrahend: e.readOperand(z[1]), buffer: z[1],
	}, e.compress(e.writeTo(z[1])))
}

func (e mixedEmitter) square2(z []*operand, x []limbReader) {
	e.multiplyLimbs(multiplication{x: zip(e.add, x[0], x[1]), y: zip(e.subtract, x[0], x[1]), buffer: z[0]}, e.compress(e.writeTo(z[0])))
	e.multiplyLimbs(multiplication{x: x[1], y: zip(e.add, x[0], x[0]), buffer: z[1]}, e.compress(e.writeTo(z[1])))
}

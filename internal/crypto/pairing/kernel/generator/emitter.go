package main

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
)

// exact is a vector expression for an integer of magnitude at most bound. Its lanes hold that integer
// as a float64, or else the integer plus offset, modulo 2^64. The zero exact is the number 0 and emits
// no code.
type exact struct {
	code    string
	bound   *big.Int
	isFloat bool
	offset  uint64
}

// estimate is a float64 vector expression that, apart from a power-of-two scale, has magnitude at most
// bound and differs from some integer by at most deviation.
type estimate struct {
	code      string
	bound     *big.Int
	deviation *big.Int
}

// boundError is the panic value of a failed proof.
type boundError struct{ error }

// emitter writes the statements of one function and proves that none of them overflows.
type emitter struct {
	*target
	constants         *constantTable
	addBuffer         func() *operand   // adds a parameter for a temporary product
	heldConstants     map[string]string // variables, by the location of the constant
	holdsNewConstants bool
	lines             []string
	variableCount     int
}

func newEmitter(p *program) *emitter {
	return &emitter{target: p.target, constants: &p.constants, heldConstants: map[string]string{}}
}

func (e *emitter) printf(format string, arguments ...any) {
	e.lines = append(e.lines, fmt.Sprintf(format, arguments...))
}

func (e *emitter) getText() string {
	return strings.Join(e.lines, "\n")
}

// define emits one statement. The compiler schedules by line, so this order is the machine's order.
func (e *emitter) define(format string, arguments ...any) string {
	e.variableCount++
	name := fmt.Sprintf("v%d", e.variableCount)
	e.printf("%s := %s", name, fmt.Sprintf(format, arguments...))
	return name
}

func (e *emitter) defineExact(bound *big.Int, format string, arguments ...any) exact {
	return e.defineAs(exact{bound: bound}, format, arguments...)
}

// defineAs emits the code of x, and proves that its type can hold every integer up to x.bound.
func (e *emitter) defineAs(x exact, format string, arguments ...any) exact {
	limit := big.NewInt(math.MaxInt64)
	if x.isFloat {
		limit = powerOfTwo(significandBits)
	}
	requireAtMost(fmt.Sprintf(format, arguments...), x.bound, limit)
	x.code = e.define(format, arguments...)
	return x
}

func requireAtMost(description string, bound, limit *big.Int) {
	if bound.Cmp(limit) > 0 {
		panic(boundError{fmt.Errorf("%s can reach %d, above the limit %d", description, bound, limit)})
	}
}

// constantTable holds the constants of the generated code. Floats have their own array: the compiler
// moves a load that is converted with AsFloat64xN to the top of the function, and then spills it.
type constantTable struct {
	integers []int64
	floats   []float64
}

func findOrAppend[T comparable](values *[]T, value T) int {
	if !slices.Contains(*values, value) {
		*values = append(*values, value)
	}
	return slices.Index(*values, value)
}

// getVectorType returns the name of a type of archsimd.
func (t *target) getVectorType(isFloat bool) string {
	if isFloat {
		return fmt.Sprintf("Float64x%d", t.laneCount)
	}
	return fmt.Sprintf("%s%sx%d", strings.ToUpper(t.integerType[:1]), t.integerType[1:], t.laneCount)
}

func (e *emitter) formatLoad(location string, isFloat bool) string {
	return fmt.Sprintf("archsimd.Load%s(&%s)", e.getVectorType(isFloat), location)
}

// readConstant returns the variable that holds the constant at location, or else an expression that
// loads it.
func (e *emitter) readConstant(location string, isFloat bool) string {
	if e.heldConstants[location] == "" && e.holdsNewConstants {
		e.heldConstants[location] = e.define("%s", e.formatLoad(location, isFloat))
	}
	return cmp.Or(e.heldConstants[location], e.formatLoad(location, isFloat))
}

// holdConstants keeps the constants that emit uses in registers, until heldConstants is cleared.
func (e *emitter) holdConstants(emit func()) {
	e.holdsNewConstants = true
	emit()
	e.holdsNewConstants = false
}

func (e *emitter) loadInteger(value int64) string {
	return e.readConstant(fmt.Sprintf("k[%d]", findOrAppend(&e.constants.integers, value)), false)
}

func (e *emitter) loadFloat(value float64) string {
	return e.readConstant(fmt.Sprintf("f[%d]", findOrAppend(&e.constants.floats, value)), true)
}

func (e *emitter) loadConstant(value *big.Int) exact {
	return exact{code: e.loadInteger(value.Int64()), bound: new(big.Int).Abs(value)}
}

// loadMask returns 2^limbBits - 1.
func (e *emitter) loadMask() exact {
	return e.loadConstant(big.NewInt(1<<e.limbBits - 1))
}

func (e *emitter) add(x, y exact) exact {
	if x.code == "" {
		return y
	}
	if y.code == "" {
		return x
	}
	return e.defineAs(exact{bound: addIntegers(x.bound, y.bound), isFloat: x.isFloat, offset: x.offset + y.offset}, "%s.Add(%s)", x.code, y.code)
}

func (e *emitter) subtract(x, y exact) exact {
	if y.code == "" {
		return x
	}
	if x.code == "" {
		x = exact{code: fmt.Sprintf("(archsimd.%s{})", e.getVectorType(y.isFloat)), bound: new(big.Int)}
	}
	return e.defineAs(exact{bound: addIntegers(x.bound, y.bound), isFloat: y.isFloat, offset: x.offset - y.offset}, "%s.Sub(%s)", x.code, y.code)
}

// setOffset returns the same integer as x, with the given offset.
func (e *emitter) setOffset(x exact, offset uint64) exact {
	if x.offset == offset {
		return x
	}
	return e.defineAs(exact{bound: x.bound, offset: offset}, "%s.Add(%s)", x.code, e.loadInteger(int64(offset-x.offset)))
}

// roundingConstant is 1.5·2^52. The float64 values within roundingRange of it are the integers, and
// their bit patterns are consecutive. So adding it rounds a float, and converts it to an integer.
const (
	roundingConstant = 3 << 51
	roundingRange    = 1 << 51
)

// convertToInteger converts the float x. The offset is the bit pattern of roundingConstant + bias.
func (e *emitter) convertToInteger(x exact, bias int64) exact {
	requireAtMost("float "+x.code, x.bound, big.NewInt(roundingRange-max(bias, -bias)))
	constant := float64(roundingConstant + bias)
	return e.defineAs(exact{bound: x.bound, offset: math.Float64bits(constant)}, "%s.Add(%s).As%s()", x.code, e.loadFloat(constant), e.getVectorType(false))
}

// convertToFloat is the inverse of convertToInteger.
func (e *emitter) convertToFloat(x exact) exact {
	requireAtMost("integer "+x.code, x.bound, big.NewInt(roundingRange))
	x = e.setOffset(x, math.Float64bits(roundingConstant))
	return e.defineAs(exact{bound: x.bound, isFloat: true}, "%s.As%s().Sub(%s)", x.code, e.getVectorType(true), e.loadFloat(roundingConstant))
}

// startEstimate returns the estimate 0 for a column that so far has at most the given magnitude.
func startEstimate(bound *big.Int) estimate {
	return estimate{bound: new(big.Int), deviation: bound}
}

// accumulateHigh returns high + x·y, with one rounding. The instruction overwrites the register of x.
func (e *emitter) accumulateHigh(high, x, y estimate) estimate {
	bound, roundingError := boundRounding(addIntegers(high.bound, multiplyIntegers(x.bound, y.bound)))
	deviation := addIntegers(high.deviation, roundingError,
		multiplyIntegers(x.bound, y.deviation), multiplyIntegers(x.deviation, y.bound), multiplyIntegers(x.deviation, y.deviation))
	if high.code == "" {
		return estimate{e.define("%s.Mul(%s)", x.code, y.code), bound, deviation}
	}
	return estimate{e.define("%s.MulAdd(%s, %s)", x.code, y.code, high.code), bound, deviation}
}

package main

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"
)

// kind is the type of an operand, without the suffix of its target.
type kind string

const (
	elementKind kind = "element"
	wideKind    kind = "wide" // a product, with twice as many limbs
)

// operand is an element or a product in memory, with a bound for each limb.
type operand struct {
	location string
	kind     kind
	bounds   []*big.Int
	offsets  map[int]uint64 // of the limbs that have one, which is only the case within a primitive
}

func (o *operand) locateLimb(index int) string {
	return fmt.Sprintf("%s[%d]", o.location, index)
}

type term struct {
	*operand
	coefficient int
}

// combination is a sum of operands with small coefficients, not yet evaluated. In a sum with products
// an element stands for itself times R, which is what Montgomery's form needs.
type combination []term

// vector holds the base-field coordinates of an element of an extension field.
type vector []combination

func newVector(o *operand) vector {
	return vector{{{o, 1}}}
}

func scale(factor int, x vector) vector {
	result := make(vector, len(x))
	for i := range x {
		for _, t := range x[i] {
			result[i] = append(result[i], term{t.operand, factor * t.coefficient})
		}
	}
	return result
}

func add(x, y vector) vector {
	result := scale(1, x)
	for i := range result {
		for _, t := range y[i] {
			if j := slices.IndexFunc(result[i], func(other term) bool { return other.operand == t.operand }); j >= 0 {
				result[i][j].coefficient += t.coefficient
			} else {
				result[i] = append(result[i], t)
			}
		}
		result[i] = slices.DeleteFunc(result[i], func(t term) bool { return t.coefficient == 0 })
	}
	return result
}

func negate(x vector) vector      { return scale(-1, x) }
func subtract(x, y vector) vector { return add(x, negate(y)) }

func (t term) getMagnitude() int {
	return max(t.coefficient, -t.coefficient)
}

func (c combination) isInMemory() bool {
	return len(c) == 1 && c[0].coefficient == 1
}

// sort puts the terms in a canonical order, so that sums of one shape share their code.
func (c combination) sort() {
	slices.SortStableFunc(c, func(x, y term) int {
		return cmp.Or(len(y.bounds)-len(x.bounds), y.getMagnitude()-x.getMagnitude(), y.coefficient-x.coefficient)
	})
}

func (c combination) String() string {
	var text strings.Builder
	for _, t := range c {
		fmt.Fprintf(&text, " %+d·%s", t.coefficient, t.location)
	}
	return strings.NewReplacer(" +1·", " + ", " -1·", " - ", " +", " + ", " -", " - ").Replace(text.String())
}

// readFrom evaluates c as a number of the given kind.
func (e *emitter) readFrom(c combination, resultKind kind) limbReader {
	return func(index int) exact {
		// The sum so far is factor·total. Terms of equal magnitude are adjacent, and are scaled together.
		var total exact
		factor := 1
		for _, t := range c {
			position := index
			if t.kind != resultKind {
				position -= radixLimbCount
			}
			if position < 0 || position >= len(t.bounds) {
				continue
			}
			if total.code == "" {
				factor = t.getMagnitude()
			} else if factor%t.getMagnitude() == 0 {
				total, factor = e.multiplySmall(total, factor/t.getMagnitude()), t.getMagnitude()
			} else {
				total, factor = e.multiplySmall(total, factor), 1
			}
			limb := e.loadLimb(t.operand, position)
			if limb.isFloat && resultKind == wideKind {
				limb = e.convertToInteger(limb, 0)
			}
			limb = e.multiplySmall(limb, t.getMagnitude()/factor)
			if t.coefficient < 0 {
				total = e.subtract(total, limb)
			} else {
				total = e.add(total, limb)
			}
		}
		return e.multiplySmall(total, factor)
	}
}

func (e *emitter) multiplySmall(x exact, factor int) exact {
	if factor == 1 {
		return x
	}
	doubled := e.multiplySmall(e.add(x, x), factor/2)
	if factor%2 == 1 {
		return e.add(doubled, x)
	}
	return doubled
}

func (e *emitter) loadLimb(o *operand, index int) exact {
	isFloat := e.hasFloatElements() && o.kind == elementKind
	return e.defineAs(exact{bound: o.bounds[index], isFloat: isFloat, offset: o.offsets[index]}, "%s", e.formatLoad(o.locateLimb(index), isFloat))
}

func (e *emitter) readOperand(o *operand) limbReader {
	return func(index int) exact { return e.loadLimb(o, index) }
}

// saveTo stores intermediate limbs, with their offsets.
func (e *emitter) saveTo(o *operand) limbWriter {
	return func(index int, limb exact) {
		o.bounds[index], o.offsets[index] = limb.bound, limb.offset
		e.printf("%s.Store(&%s)", limb.code, o.locateLimb(index))
	}
}

// writeTo stores the limbs of a result, without offsets.
func (e *emitter) writeTo(o *operand) limbWriter {
	return func(index int, limb exact) { e.saveTo(o)(index, e.setOffset(limb, 0)) }
}

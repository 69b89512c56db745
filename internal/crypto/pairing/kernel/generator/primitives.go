package main

import "fmt"

// limbReader emits the code for one limb of a number, anew on each call.
type limbReader func(index int) exact

// limbWriter receives the limbs of a number, least significant first.
type limbWriter func(index int, limb exact)

func zip(operation func(x, y exact) exact, x, y limbReader) limbReader {
	return func(index int) exact { return operation(x(index), y(index)) }
}

// memoize returns a function that calls read once for each index.
func memoize[T any](read func(index int) T) func(index int) T {
	known := map[int]T{}
	return func(index int) T {
		if _, found := known[index]; !found {
			known[index] = read(index)
		}
		return known[index]
	}
}

// listTerms returns the index pairs of the limb products of a column. A square has each pair once.
func listTerms(column, limbCount int, isSquare bool) (terms [][2]int) {
	for i := max(0, column-limbCount+1); i <= min(column, limbCount-1); i++ {
		if !isSquare || i <= column-i {
			terms = append(terms, [2]int{i, column - i})
		}
	}
	return terms
}

// arithmetic emits the primitives for one target.
type arithmetic interface {
	normalize(z *operand, x limbReader)
	multiply(z *operand, x, y limbReader) // A nil y means x.
	multiply2(z []*operand, x []limbReader)
	square2(z []*operand, x []limbReader)
	reduce(z *operand, x limbReader)
}

// primitive is an unrolled function that formulas call. Each input is a combination, which the
// function evaluates as it reads, so its code is emitted once for each shape of inputs. Its proof is
// repeated with the bounds of every call.
type primitive struct {
	name        string
	comment     string // has one verb for each input
	input       kind
	output      kind
	outputCount int
	emit        func(e *emitter, z []*operand, x []limbReader)
}

var normalizePrimitive = &primitive{"normalize", "sets z0 to %s, with balanced limbs", elementKind, elementKind, 1,
	func(e *emitter, z []*operand, x []limbReader) { e.newArithmetic(e).normalize(z[0], x[0]) }}

var addPrimitive = &primitive{"addWide", "sets z0 to %s", wideKind, wideKind, 1,
	func(e *emitter, z []*operand, x []limbReader) {
		for i := range z[0].bounds {
			e.writeTo(z[0])(i, x[0](i))
		}
	}}

var multiplyPrimitive = &primitive{"multiplyWide", "sets z0 to (%s)·(%s)", elementKind, wideKind, 1,
	func(e *emitter, z []*operand, x []limbReader) { e.newArithmetic(e).multiply(z[0], x[0], x[1]) }}

var squarePrimitive = &primitive{"squareWide", "sets z0 to (%s)²", elementKind, wideKind, 1,
	func(e *emitter, z []*operand, x []limbReader) { e.newArithmetic(e).multiply(z[0], x[0], nil) }}

var multiply2Primitive = &primitive{"multiplyWide2", "sets z0 + z1·u to (%s + %s·u)·(%s + %s·u)", elementKind, wideKind, 2,
	func(e *emitter, z []*operand, x []limbReader) { e.newArithmetic(e).multiply2(z, x) }}

var square2Primitive = &primitive{"squareWide2", "sets z0 + z1·u to (%s + %s·u)²", elementKind, wideKind, 2,
	func(e *emitter, z []*operand, x []limbReader) { e.newArithmetic(e).square2(z, x) }}

var reducePrimitive = &primitive{"reduceWide", "sets z0 to (%s) / R. z0 may be one of the inputs", wideKind, elementKind, 1,
	func(e *emitter, z []*operand, x []limbReader) {
		e.newArithmetic(e).reduce(z[0], x[0])
		for i, bound := range z[0].bounds {
			requireAtMost(fmt.Sprintf("reduced limb %d", i), bound, e.reducedBounds[i])
		}
	}}

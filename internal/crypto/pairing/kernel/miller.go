//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// The Miller loop takes one hexadecimal digit d of -x at a time. For the step from T to R = 16·T + d·Q it multiplies
// by the function with the divisor 16(T) + d(Q) + (-R) - (17 + d)(O). That is the product of the step's lines without its
// factors X - c, which the final exponentiation removes. It has 17 + d coefficients, where that product has 45 or more.

const (
	millerDigitBits  = 4
	millerDigitCount = (stepCount + 1) / millerDigitBits
	// maxPoleOrder is 17 + 2, because the digits after the first are at most 2.
	maxPoleOrder = 19
	maxTermCount = 4
)

// polynomial is a function on the twist Y² = X³ + 4ξ. Entry n is the coefficient of
// the monomial with a pole of order n, which is X^(n/2) or X^((n-3)/2)·Y. Entry 1 is zero.
type polynomial []bls12381.E2

// millerFunction holds the coefficients of a polynomial by getTermIndexes, for its value at X = x·w² and Y = y·w³.
type millerFunction [6][][2]limbs

// millerFunctions has the function of each digit, most significant first.
type millerFunctions [millerDigitCount]millerFunction

// getTermIndexes returns the power of w in the monomial of a pole order, and its index among the monomials with that power.
func getTermIndexes(order int) (power, term int) {
	if power, term = order%6, order/6; power == 1 {
		term--
	}
	return power, term
}

// millerStep doubles start, or adds Q to it, along a line of the given slope.
type millerStep struct {
	start      bls12381.G2Affine
	isAddition bool
	digit      int
	slope      bls12381.E2
}

// listMillerSteps returns the doublings and additions that lead from q to -x·q. q must be in G2, and not the identity.
func listMillerSteps(q *bls12381.G2Affine) []millerStep {
	const capacity = 72
	steps, points := make([]millerStep, 0, capacity), make([]bls12381.G2Jac, 0, capacity)
	point := *new(bls12381.G2Jac).FromAffine(q)
	for bit := stepCount - 1; bit >= 0; bit-- {
		digit := (stepCount - bit) / millerDigitBits
		steps, points = append(steps, millerStep{digit: digit}), append(points, point)
		if point.DoubleAssign(); seedBits[bit] == 1 {
			steps, points = append(steps, millerStep{digit: digit, isAddition: true}), append(points, point)
			point.AddMixed(q)
		}
	}
	denominators := make([]bls12381.E2, len(steps), capacity)
	for i := range points {
		denominators[i] = points[i].Z
	}
	InvertAll2(denominators)
	for i := range steps {
		var square bls12381.E2
		start, rise, run := &steps[i].start, &steps[i].slope, &denominators[i]
		start.X.Mul(&points[i].X, square.Square(run))
		start.Y.Mul(&points[i].Y, &square).Mul(&start.Y, run)
		if steps[i].isAddition {
			rise.Sub(&q.Y, &start.Y)
			run.Sub(&q.X, &start.X)
		} else {
			rise.Double(square.Square(&start.X)).Add(rise, &square)
			run.Double(&start.Y)
		}
	}
	InvertAll2(denominators)
	for i := range steps {
		steps[i].slope.Mul(&steps[i].slope, &denominators[i])
	}
	return steps
}

func (c *converter) computeMillerFunctions(q *bls12381.G2Affine) *millerFunctions {
	functions, steps := new(millerFunctions), listMillerSteps(q)
	var buffers [3][maxPoleOrder + 4]bls12381.E2
	// Before a step from S, function has the divisor n(T) + m(Q) + (-S) - (n + m + 1)(O).
	var function polynomial
	for i := range steps {
		x := &steps[i].start.X
		if i == 0 || steps[i].digit != steps[i-1].digit {
			function = append(buffers[0][:0], *new(bls12381.E2).Neg(x), bls12381.E2{}, bls12381.E2{A0: fp.One()})
		}
		line := polynomial{3: {A0: fp.One()}}
		line[2].Neg(&steps[i].slope)
		line[0].Mul(&steps[i].slope, x).Sub(&line[0], &steps[i].start.Y)
		next := multiplyAndDivide(buffers[1][:], function, line, x)
		if !steps[i].isAddition {
			next = multiplyAndDivide(buffers[2][:], function, next, x)
		}
		function = append(buffers[0][:0], next...)
		if i == len(steps)-1 || steps[i].digit != steps[i+1].digit {
			functions[steps[i].digit] = c.convertFunction(function)
		}
	}
	return functions
}

// multiplyAndDivide returns f·g / (X - root) in buffer. The division must be exact, and the last coefficients of f and g must be 1.
func multiplyAndDivide(buffer, f, g polynomial, root *bls12381.E2) polynomial {
	product := buffer[:len(f)+len(g)-1]
	clear(product)
	// The coefficients of X^k and X^k·Y that only make the remainder zero are not needed.
	var term bls12381.E2
	var ofYSquared [maxPoleOrder + 4]bls12381.E2
	for i := range f {
		for j := range g {
			switch {
			case i == 1 || j == 1 || i+j == 0 || i+j == 3:
				continue
			case i == len(f)-1:
				term = g[j]
			case j == len(g)-1:
				term = f[i]
			default:
				term.Mul(&f[i], &g[j])
			}
			if sum := &product[i+j]; i%2 == 1 && j%2 == 1 {
				ofYSquared[i+j].Add(&ofYSquared[i+j], &term)
			} else {
				sum.Add(sum, &term)
			}
		}
	}
	for order := 6; order < len(product); order += 2 {
		product[order].Add(&product[order], &ofYSquared[order])
		product[order-6].Add(&product[order-6], term.MulBybTwistCurveCoeff(&ofYSquared[order]))
	}
	for order := len(product) - 1; order >= 4; order-- {
		if order != 5 {
			product[order-2].Add(&product[order-2], term.Mul(&product[order], root))
		}
	}
	product[3] = bls12381.E2{}
	return product[2:]
}

func (c *converter) convertFunction(function polynomial) (converted millerFunction) {
	terms := make([][2]limbs, 0, len(function))
	for power := range converted {
		first := len(terms)
		for order := power; order < len(function); order += len(converted) {
			coefficient := function[order]
			for range order / len(converted) { // w⁶ = ξ
				coefficient.MulByNonResidue(&coefficient)
			}
			if order != 1 {
				terms = append(terms, [2]limbs{c.toLimbs(&coefficient.A0), c.toLimbs(&coefficient.A1)})
			}
		}
		converted[power] = slices.Clip(terms[first:])
	}
	return converted
}

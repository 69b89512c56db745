package main

import (
	"fmt"
	"slices"
)

// The tower is Fp2 = Fp[u]/(u² + 1), Fp6 = Fp2[v]/(v³ - ξ) and Fp12 = Fp6[w]/(w² - v), with ξ = 1 + u.
// An fp12 holds its six Fp2 coefficients in the order of the powers of w.

// get returns the Fp2 coefficients of x at the given indexes.
func (x vector) get(indexes ...int) vector {
	var result vector
	for _, index := range indexes {
		result = append(result, x[2*index:2*index+2]...)
	}
	return result
}

func join(parts ...vector) vector { return slices.Concat(parts...) }

func addAndSubtract(x, y vector) vector { return join(add(x, y), subtract(x, y)) }
func conjugate2(x vector) vector        { return join(x[:1], negate(x[1:])) }
func multiplyByU(x vector) vector       { return join(negate(x[1:]), x[:1]) }
func multiplyByXi(x vector) vector      { return join(subtract(x[:1], x[1:]), add(x[:1], x[1:])) }
func multiplyByV(x vector) vector       { return join(multiplyByXi(x.get(2)), x.get(0, 1)) }
func split12(x vector) (a, b vector)    { return x.get(0, 2, 4), x.get(1, 3, 5) }
func join12(a, b vector) vector         { return join(a, b).get(0, 3, 1, 4, 2, 5) }

func (f *formula) multiply(x, y vector) vector {
	return f.call(multiplyPrimitive, nil, f.normalize(join(x, y)))
}

func (f *formula) square(x vector) vector {
	return f.call(squarePrimitive, nil, f.normalize(x))
}

func (f *formula) square2(x vector) vector {
	return f.call(square2Primitive, nil, f.normalize(x))
}

// multiply2 multiplies the Fp2 coefficients of x and y in pairs.
func (f *formula) multiply2(x, y vector) vector {
	x, y = f.normalize(x), f.normalize(y)
	var result vector
	for i := range len(x) / 2 {
		result = append(result, f.call(multiply2Primitive, nil, join(x.get(i), y.get(i)))...)
	}
	return result
}

// multiply6 is Karatsuba's method, with six Fp2 products.
func (f *formula) multiply6(x, y vector) vector {
	evaluate := func(x vector) vector { return join(x, add(x.get(1, 0, 0), x.get(2, 1, 2))) }
	p := f.multiply2(evaluate(x), evaluate(y))
	cross := subtract(p.get(3, 4, 5), add(p.get(1, 0, 0), p.get(2, 1, 2)))
	return f.materialize(join(
		add(p.get(0), multiplyByXi(cross.get(0))),
		add(cross.get(1), multiplyByXi(p.get(2))),
		add(cross.get(2), p.get(1))))
}

// evaluate6 returns the values of x, as a polynomial in v, at 0 and the fourth roots of unity.
func evaluate6(x vector) vector {
	return join(x.get(0), addAndSubtract(add(x.get(0), x.get(2)), x.get(1)), addAndSubtract(subtract(x.get(0), x.get(2)), multiplyByU(x.get(1))))
}

// interpolate6 returns 4·x·y from the products of the values of evaluate6.
func interpolate6(p vector) vector {
	constant := scale(4, p.get(0))
	halves := addAndSubtract(p.get(1, 3), p.get(2, 4))
	even := addAndSubtract(halves.get(0), halves.get(1))             // c0 + c4, c2
	odd := addAndSubtract(halves.get(2), multiplyByU(halves.get(3))) // c3, c1
	return join(
		add(constant, multiplyByXi(odd.get(0))),
		add(odd.get(1), multiplyByXi(subtract(even.get(0), constant))),
		even.get(1))
}

// multiply6Scaled returns 4·x·y with five Fp2 products. The Miller loop can use it because the final exponentiation removes factors in Fp.
func (f *formula) multiply6Scaled(x, y vector) vector {
	return f.materialize(interpolate6(f.multiply2(evaluate6(x), evaluate6(y))))
}

func (f *formula) getNorm2(x vector) vector {
	return add(f.square(x[:1]), f.square(x[1:]))
}

// square4 returns the parts of 3·(a + b·s)² in Fp4 = Fp2[s]/(s² - ξ), where s = w³. scaleOdd multiplies the odd part by a constant.
func (f *formula) square4(a, b vector, scaleOdd func(vector) vector) (even, odd vector) {
	if !f.program.hasFloatElements() {
		even, odd = f.square4ByProducts(a, b)
		return even, scaleOdd(odd)
	}
	// Three squares in Fp2 are six products. That repays the longer sums only where a product is expensive.
	aSquared, bSquared := f.square2(a), f.square2(b)
	odd = subtract(f.square2(add(scaleOdd(a), b)), add(scaleOdd(scaleOdd(aSquared)), bSquared))
	return scale(3, add(aSquared, multiplyByXi(bSquared))), scale(3, odd)
}

// reduceSquare4 reduces the sums of a cyclotomic squaring. With float
// elements, a copy of the reduction for each shape would overflow the CPU's cache of decoded instructions.
func (f *formula) reduceSquare4(outputs, x vector) {
	if f.program.hasFloatElements() {
		x = f.materialize(x)
	}
	f.reduceFused(outputs, x)
}

// square4ByProducts takes seven Fp products. The factor 3 is
// applied to the operands, where it is cheapest and where normalizing them also reduces the error.
func (f *formula) square4ByProducts(a, b vector) (even, odd vector) {
	a0, a1, b0, b1 := a[:1], a[1:], b[:1], b[1:]
	scaled := f.normalize(join(scale(3, add(a0, a1)), scale(6, a0), scale(3, add(b0, b1)), scale(6, b0)))
	aSum, aReal, bSum, bReal := scaled[0:1], scaled[1:2], scaled[2:3], scaled[3:4]
	multiply := func(x, y vector) vector { return f.call(multiplyPrimitive, nil, join(x, y)) }
	aSquared := join(multiply(aSum, subtract(a0, a1)), multiply(aReal, a1))
	bSquared := join(multiply(bSum, subtract(b0, b1)), multiply(bReal, b1))
	shared := multiply(bReal, add(a0, a1))
	return add(aSquared, multiplyByXi(bSquared)),
		join(subtract(shared, multiply(bSum, scale(2, a1))), subtract(shared, multiply(aReal, subtract(b0, b1))))
}

func defineMultiply12(f *formula) {
	a, b := split12(f.getParameter("x", 6, 2))
	c, d := split12(f.getParameter("y", 6, 2))
	ac, bd := f.multiply6(a, c), f.multiply6(b, d)
	cross := subtract(f.multiply6(f.normalize(add(a, b)), f.normalize(add(c, d))), add(ac, bd))
	f.reduceInto(f.getParameter("z", 6, 2), join12(add(ac, multiplyByV(bd)), cross))
}

func defineSquareMiller(f *formula) {
	z := f.getParameter("z", 6, 2)
	a, b := split12(z)
	ab := f.multiply6Scaled(a, b)
	mixed := f.multiply6Scaled(f.normalize(add(a, b)), f.normalize(add(a, multiplyByV(b))))
	f.reduceInto(z, join12(subtract(mixed, add(ab, multiplyByV(ab))), scale(2, ab)))
}

func newSumOfTerms(termCount int) definition {
	return definition{
		fmt.Sprint("sumTerms", termCount), "z *[2]element, coefficients *[4][2]element, monomials *[4]element",
		fmt.Sprintf("sets z to the sum of the first %d coefficients, each times its monomial", termCount),
		func(f *formula) {
			coefficients, monomials := f.getParameter("coefficients", 4, 2), f.getParameter("monomials", 4)
			for part, output := range f.getParameter("z", 2) {
				sum := make(vector, 1)
				for i := range termCount {
					sum = add(sum, f.multiply(coefficients.get(i)[part:part+1], monomials[i:i+1]))
				}
				f.reduceInto(vector{output}, sum)
			}
		},
	}
}

// (x + y·w)(b + v·w) = (x·b + y·v²) + (y·b + x·v)·w
func defineMultiplyTorus(f *formula) {
	z, factors := f.getParameter("z", 6, 2), f.normalize(evaluate6(f.getParameter("b", 3, 2)))
	multiplyAndAdd := func(x, addend vector) vector {
		return f.materialize(add(interpolate6(f.multiply2(evaluate6(x), factors)), scale(4, addend)))
	}
	x, y := split12(z)
	f.reduceInto(z, join12(multiplyAndAdd(x, multiplyByV(multiplyByV(y))), multiplyAndAdd(y, multiplyByV(x))))
}

// The cyclotomic squaring is that of Granger and Scott. With z = A + B·w + C·w² over Fp4, the square
// is (3A² - 2Ā) + (3sC² + 2B̄)·w + (3B² - 2C̄)·w². B and C do not depend on A (Karabina).

func defineSquareCompressed(f *formula) {
	z := f.getParameter("z", 6, 2)
	bEven, bOdd := f.square4(z.get(1), z.get(4), slices.Clone)
	cEven, cOdd := f.square4(z.get(2), z.get(5), multiplyByXi)
	f.reduceSquare4(z.get(2, 4, 5, 1), join(
		subtract(join(bEven, cEven), scale(2, z.get(2, 4))), add(join(bOdd, cOdd), scale(2, z.get(5, 1)))))
}

func defineSquareRemainder(f *formula) {
	z := f.getParameter("z", 6, 2)
	even, odd := f.square4(z.get(0), z.get(3), slices.Clone)
	f.reduceSquare4(z.get(0, 3), join(subtract(even, scale(2, z.get(0))), add(odd, scale(2, z.get(3)))))
}

// Decompression: z3 = (ξ·z5² + 3·z2² - 2·z4) / 4·z1 and z0 = ξ·(2·z3² + z1·z5 - 3·z2·z4) + 1.

func defineStartDecompression(f *formula) {
	z := f.getParameter("z", 6, 2)
	numerator := f.reduce(subtract(add(multiplyByXi(f.square2(z.get(5))), scale(3, f.square2(z.get(2)))), scale(2, z.get(4))))
	f.reduceInto(join(z.get(3), f.getParameter("denominator")),
		join(f.multiply2(numerator, conjugate2(z.get(1))), scale(4, f.getNorm2(z.get(1)))))
}

func defineFinishDecompression(f *formula) {
	z, inverse := f.getParameter("z", 6, 2), f.getParameter("inverse")
	z3 := f.reduceInto(z.get(3), join(f.multiply(z[6:7], inverse), f.multiply(z[7:8], inverse)))
	p := f.multiply2(z.get(1, 2), z.get(5, 4))
	total := multiplyByXi(subtract(add(scale(2, f.square2(z3)), p.get(0)), scale(3, p.get(1))))
	f.reduceInto(z.get(0), add(total, join(f.getParameter("one"), make(vector, 1))))
}

// (a - b·w) / (a + b·w) = (a - b·w)² / n, with n = a² - v·b² in Fp6. 1/n is the adjugate of n over its
// norm in Fp2, and the inverse of that is its conjugate over its norm in Fp.
func defineDivideConjugate(f *formula) {
	z := f.getParameter("z", 6, 2)
	a, b := split12(z)
	aSquared, bSquared := f.multiply6(a, a), multiplyByV(f.multiply6(b, b))
	n, even := f.reduce(subtract(aSquared, bSquared)), f.reduce(add(aSquared, bSquared))
	odd := f.reduce(negate(scale(2, f.multiply6(a, b))))

	p := f.multiply2(n.get(1, 0, 0), n.get(2, 1, 2))
	adjugate := f.reduce(subtract(
		join(f.square2(n.get(0)), multiplyByXi(f.square2(n.get(2))), f.square2(n.get(1))),
		join(multiplyByXi(p.get(0)), p.get(1, 2))))
	p = f.multiply2(n.get(0, 2, 1), adjugate)
	norm := f.reduce(add(p.get(0), multiplyByXi(add(p.get(1), p.get(2)))))
	inverse := f.reduce(f.multiply2(adjugate, f.normalize(conjugate2(norm)).get(0, 0, 0)))
	f.reduceInto(join(z, f.getParameter("denominator")),
		join(join12(f.multiply6(even, inverse), f.multiply6(odd, inverse)), f.getNorm2(norm)))
}

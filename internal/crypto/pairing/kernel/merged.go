//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// Four steps of the Miller loop multiply the value by l₁⁸·l₂⁴·l₃²·l₄, which is a polynomial in the G1 point whose
// coefficients depend only on the G2 point. Evaluating it and multiplying once takes fewer reductions than four
// multiplications by a line. See journal/pairing-tuning.md.
//
// With X = x·w² and Y = y·w³, the monomial of weight j is X^(j/2) for an even j and X^((j-3)/2)·Y for an odd one.
// Its value is a multiple of w^j by an element of Fp, so each of the 12 coordinates of the result is an inner product.

const (
	// rowLength is the length of those inner products.
	rowLength = 8
	maxWeight = 6*rowLength - 1
)

// curvePolynomial holds coefficients by weight. That of weight 1 is zero.
type curvePolynomial []bls12381.E2

func (f curvePolynomial) multiply(g curvePolynomial) curvePolynomial {
	product := make(curvePolynomial, len(f)+len(g)-1)
	for i := range f {
		for j := range g {
			var term bls12381.E2
			product[i+j].Add(&product[i+j], term.Mul(&f[i], &g[j]))
			if i%2 == 1 && j%2 == 1 && i+j >= 6 {
				// Y² = X³ + 4ξ
				product[i+j-6].Add(&product[i+j-6], term.MulBybTwistCurveCoeff(&term))
			}
		}
	}
	return product
}

// mergedRow holds the constants of one inner product. Winograd's method halves its multiplications:
// c₀m₀ + c₁m₁ = (c₀ + m₁)(c₁ + m₀) - c₀c₁ - m₀m₁, and the last two terms are shared.
type mergedRow struct {
	coefficients [rowLength]limbs
	pairSum      limbs
}

// mergedLine is the factor that squaringCount consecutive steps contribute.
type mergedLine struct {
	squaringCount int
	rows          [6][2]mergedRow
}

func (c *converter) mergeLines(table *LineTable) (merged []mergedLine) {
	var one bls12381.E2
	product, count := curvePolynomial{*one.SetOne()}, 0
	for step := stepCount - 1; step >= 0; step-- {
		lineCount := 1 + int(seedBits[step])
		if 2*(len(product)-1)+3*lineCount > maxWeight {
			merged = append(merged, c.convertPolynomial(product, count))
			product, count = curvePolynomial{one}, 0
		}
		product, count = product.multiply(product), count+1
		for k := range lineCount {
			line := &table[k][step]
			product = product.multiply(curvePolynomial{line.R1, {}, *new(bls12381.E2).Neg(&line.R0), one})
		}
	}
	return append(merged, c.convertPolynomial(product, count))
}

func (c *converter) convertPolynomial(polynomial curvePolynomial, squaringCount int) mergedLine {
	var values [6][2][rowLength]fp.Element
	for weight, coefficient := range polynomial {
		for range weight / 6 {
			coefficient.MulByNonResidue(&coefficient) // w⁶ = ξ
		}
		values[weight%6][0][weight/6], values[weight%6][1][weight/6] = coefficient.A0, coefficient.A1
	}
	line := mergedLine{squaringCount: squaringCount}
	for i := range values {
		for j, row := range values[i] {
			var pairSum, product fp.Element
			for k := range row {
				line.rows[i][j].coefficients[k] = c.toLimbs(&row[k])
				if k%2 == 1 {
					pairSum.Add(&pairSum, product.Mul(&row[k-1], &row[k]))
				}
			}
			line.rows[i][j].pairSum = c.toLimbs(&pairSum)
		}
	}
	return line
}

// mergedState has no pointers, as pairerState requires.
type mergedState[E any] struct {
	// monomials[j%6][j/6] is the monomial of weight j, without its power of w.
	monomials          [6][rowLength]E
	monomialPairSums   [6]E
	coefficients       [rowLength]E
	coefficientPairSum E
}

// runMergedMillerLoop sets p.value from one point in each lane.
func (p *pairer[E]) runMergedMillerLoop(lines []mergedLine, points []bls12381.G1Affine) {
	getMonomial := func(weight int) *E { return &p.monomials[weight%6][weight/6] }
	for lane := range p.laneCount {
		p.setLane(getMonomial(2), lane, &points[lane%len(points)].X)
		p.setLane(getMonomial(3), lane, &points[lane%len(points)].Y)
	}
	p.set(getMonomial(0), &p.one)
	for weight := 4; weight <= maxWeight; weight++ {
		p.multiply(getMonomial(weight), getMonomial(weight-2), getMonomial(2))
	}
	for i := range p.monomials {
		p.sumPairs(&p.monomialPairSums[i], &p.monomials[i])
	}

	p.evaluateLine(&p.value, &lines[0])
	for i := 1; i < len(lines); i++ {
		for range lines[i].squaringCount {
			p.squareMiller(&p.value)
		}
		p.evaluateLine(&p.temporaries[0], &lines[i])
		p.multiplyMiller(&p.value, &p.temporaries[0])
	}
	p.conjugate(&p.value)
}

func (p *pairer[E]) evaluateLine(z *fp12[E], line *mergedLine) {
	for i := range z {
		for j := range z[i] {
			row := &line.rows[i][j]
			for k := range row.coefficients {
				p.broadcast(&p.coefficients[k], &row.coefficients[k])
			}
			p.broadcast(&p.coefficientPairSum, &row.pairSum)
			p.multiplyRows(&z[i][j], &p.coefficients, &p.monomials[i], &p.coefficientPairSum, &p.monomialPairSums[i])
		}
	}
}

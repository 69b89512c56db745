//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"simd/archsimd"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// seedBits holds the bits of -x, least significant first, where x is the parameter of the curve.
var seedBits = &bls12381.LoopCounter

const stepCount = len(bls12381.LoopCounter) - 1

// getFrobeniusFactors returns, at [k-1][i], the factor by which raising to p^k multiplies w^i.
func (c *converter) getFrobeniusFactors() (factors [2][6][2]limbs) {
	var images [2]bls12381.GT
	for _, coefficient := range getCoefficients(&images[0]) {
		coefficient.SetOne()
	}
	images[1].FrobeniusSquare(&images[0])
	images[0].Frobenius(&images[0])
	for k := range images {
		for i, coefficient := range getCoefficients(&images[k]) {
			factors[k][i] = [2]limbs{c.toLimbs(&coefficient.A0), c.toLimbs(&coefficient.A1)}
		}
	}
	return factors
}

// lineLimbs holds the Miller-loop lines of a G2 point in the order of their use. At the G1 point (x, y),
// line i has the value lines[i][0]/y - lines[i][1]·(x/y)·w² + w³.
type lineLimbs [][2][2]limbs

func (c *converter) convertLines(table *LineTable) lineLimbs {
	var lines lineLimbs
	for step := stepCount - 1; step >= 0; step-- {
		for k := range 1 + seedBits[step] {
			line := &table[k][step]
			lines = append(lines, [2][2]limbs{
				{c.toLimbs(&line.R1.A0), c.toLimbs(&line.R1.A1)},
				{c.toLimbs(&line.R0.A0), c.toLimbs(&line.R0.A1)},
			})
		}
	}
	return lines
}

// pairerState holds one pairing in each lane. It has no pointers, so the allocator adds no header and
// aligns it to a cache line.
type pairerState[E any] struct {
	value        fp12[E]
	temporaries  [3]fp12[E]
	powers       [3]fp12[E]
	lineFactors  [2]E // 1/y and -x/y
	line         [2][2]E
	factor       [2]E
	denominators [3]E
	products     [2]E
	one          E
	failed       [maxLaneCount]bool
}

type pairer[E any] struct {
	field[E]
	*pairerState[E]
}

// pair is a PairFunc for the G2 point of lines.
func (p *pairer[E]) pair(lines lineLimbs, points []bls12381.G1Affine, results []bls12381.GT) (failedIndexes []int) {
	yInverses := make([]fp.Element, len(points))
	for i := range points {
		yInverses[i] = points[i].Y
	}
	yInverses = fp.BatchInvert(yInverses)

	for start := 0; start < len(points); start += p.laneCount {
		count := min(p.laneCount, len(points)-start)
		for lane := range p.laneCount {
			i := start + lane%count
			var ratio fp.Element
			p.setLane(&p.lineFactors[0], lane, &yInverses[i])
			p.setLane(&p.lineFactors[1], lane, ratio.Mul(&points[i].X, &yInverses[i]).Neg(&ratio))
		}
		p.failed = [maxLaneCount]bool{}
		p.broadcast(&p.one, &p.oneLimbs)
		p.runMillerLoop(lines)
		p.runFinalExponentiation()
		archsimd.ClearAVXUpperBits()
		for lane := range count {
			p.getLane12(&p.value, lane, &results[start+lane])
			if p.failed[lane] {
				failedIndexes = append(failedIndexes, start+lane)
			}
		}
	}
	return failedIndexes
}

func (p *pairer[E]) runMillerLoop(lines lineLimbs) {
	for i := range p.value {
		p.broadcast(&p.value[i][0], &limbs{})
		p.broadcast(&p.value[i][1], &limbs{})
	}
	p.set(&p.value[0][0], &p.one)
	for step := stepCount - 1; step >= 0; step-- {
		if step < stepCount-1 {
			p.squareMiller(&p.value)
		}
		for range 1 + seedBits[step] {
			for i := range p.line {
				for j := range p.line[i] {
					p.broadcast(&p.line[i][j], &lines[0][i][j])
					p.multiply(&p.line[i][j], &p.line[i][j], &p.lineFactors[i])
				}
			}
			p.multiplyLine(&p.value, &p.line)
			lines = lines[1:]
		}
	}
	p.conjugate(&p.value)
}

// runFinalExponentiation raises p.value to (p⁶-1)(p²+1)·((x-1)²(x+p)(x²+p²-1) + 3), the exponent that
// gnark-crypto uses.
func (p *pairer[E]) runFinalExponentiation() {
	m, a, b, c := &p.value, &p.temporaries[0], &p.temporaries[1], &p.temporaries[2]
	p.divideConjugate(m, &p.denominators[0])
	p.invert(&p.denominators[0])
	for i := range m {
		p.multiply(&m[i][0], &m[i][0], &p.denominators[0])
		p.multiply(&m[i][1], &m[i][1], &p.denominators[0])
	}
	p.set12(a, m)
	p.applyFrobenius(a, 2)
	p.multiply12(m, m, a)

	// (x-1)² = (-x+1)²
	p.raiseToSeed(a, m)
	p.multiply12(a, a, m)
	p.raiseToSeed(b, a)
	p.multiply12(a, a, b)

	p.raiseToSeed(b, a)
	p.conjugate(b)
	p.applyFrobenius(a, 1)
	p.multiply12(a, a, b)

	p.raiseToSeed(b, a)
	p.raiseToSeed(c, b)
	p.set12(b, a)
	p.conjugate(b)
	p.applyFrobenius(a, 2)
	p.multiply12(a, a, b)
	p.multiply12(a, a, c)

	p.multiply12(a, a, m)
	p.squareCyclotomic(m, 1)
	p.multiply12(m, m, a)
}

// applyFrobenius raises z to p^power, for a power of 1 or 2.
func (p *pairer[E]) applyFrobenius(z *fp12[E], power int) {
	for i := range z {
		if power == 1 {
			p.negate(&z[i][1])
		}
		p.broadcast(&p.factor[0], &p.frobeniusFactors[power-1][i][0])
		p.broadcast(&p.factor[1], &p.frobeniusFactors[power-1][i][1])
		p.multiply2(&z[i], &z[i], &p.factor)
	}
}

func (p *pairer[E]) squareCyclotomic(z *fp12[E], count int) {
	for range count {
		p.squareCompressed(z)
		p.squareRemainder(z)
	}
}

// raiseToSeed sets z to the cyclotomic base raised to -x = 2^16 + 2^48 + 7·15·2^57. z must not be base.
func (p *pairer[E]) raiseToSeed(z, base *fp12[E]) {
	for i, squaringCount := range [...]int{16, 48 - 16, 57 - 48} {
		p.set12(&p.powers[i], base)
		base = &p.powers[i]
		for range squaringCount {
			p.squareCompressed(base)
		}
		p.startDecompression(base, &p.denominators[i])
	}
	p.invertDenominators()
	for i := range p.powers {
		p.finishDecompression(&p.powers[i], &p.denominators[i], &p.one)
	}

	top := &p.powers[2]
	for _, squaringCount := range [...]int{3, 4} {
		p.set12(z, top)
		p.conjugate(z)
		p.squareCyclotomic(top, squaringCount)
		p.multiply12(top, top, z)
	}
	p.multiply12(z, &p.powers[0], &p.powers[1])
	p.multiply12(z, z, top)
}

// invertDenominators inverts all three denominators with one inversion.
func (p *pairer[E]) invertDenominators() {
	d, pair, inverse := &p.denominators, &p.products[0], &p.products[1]
	p.multiply(pair, &d[0], &d[1])
	p.multiply(inverse, pair, &d[2])
	p.invert(inverse)
	p.multiply(pair, pair, inverse)
	p.multiply(inverse, inverse, &d[2])
	p.set(&d[2], pair)
	p.multiply(pair, inverse, &d[1])
	p.multiply(&d[1], inverse, &d[0])
	p.set(&d[0], pair)
}

// invert inverts all lanes of z with one scalar inversion. It marks the lanes that are zero as failed.
func (p *pairer[E]) invert(z *E) {
	values := p.getLanes(z)
	for lane, inverse := range fp.BatchInvert(values[:p.laneCount]) {
		p.failed[lane] = p.failed[lane] || inverse.IsZero()
		p.setLane(z, lane, &inverse)
	}
}

//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"simd/archsimd"
	"slices"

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

// pairerState holds one pairing in each lane. It has no pointers, so the allocator adds no header and
// aligns it to a cache line.
type pairerState[E any] struct {
	value        fp12[E]
	temporaries  [3]fp12[E]
	powers       [3]fp12[E]
	monomials    [6][maxTermCount]E // by getTermIndexes
	coefficients [maxTermCount][2]E
	factor       [2]E
	denominators [3]E
	product      E // of the first two denominators
	inverse      E // the argument and the result of pairerGroup.invert
	prefix       E // a temporary of that
	one          E
	failed       [maxLaneCount]bool
}

type pairer[E any] struct {
	field[E]
	*pairerState[E]
}

// pairerGroup advances several pairers from one inversion to the next, so that they can share it.
type pairerGroup[E any] []*pairer[E]

// pair is a PairFunc for the G2 point of functions.
func (g pairerGroup[E]) pair(functions *millerFunctions, points []bls12381.G1Affine, results []bls12381.GT) (failedIndexes []int) {
	laneCount := g[0].laneCount
	for start := 0; start < len(points); start += GroupSize {
		chunk := points[start:min(start+GroupSize, len(points))]
		active := g[:(len(chunk)+laneCount-1)/laneCount]
		for index, p := range active {
			for lane := range laneCount {
				point := &chunk[(index*laneCount+lane)%len(chunk)]
				p.setLane(p.getMonomial(2), lane, &point.X)
				p.setLane(p.getMonomial(3), lane, &point.Y)
			}
		}
		for _, p := range active {
			p.failed = [maxLaneCount]bool{}
			p.broadcast(&p.one, &p.oneLimbs)
			p.runMillerLoop(functions)
		}
		active.runFinalExponentiation()
		archsimd.ClearAVXUpperBits()
		for i := range chunk {
			p, lane := active[i/laneCount], i%laneCount
			if p.getLane12(&p.value, lane, &results[start+i]); p.failed[lane] {
				failedIndexes = append(failedIndexes, start+i)
			}
		}
	}
	return failedIndexes
}

func (p *pairer[E]) getMonomial(order int) *E {
	power, term := getTermIndexes(order)
	return &p.monomials[power][term]
}

// runMillerLoop needs the monomials x and y.
func (p *pairer[E]) runMillerLoop(functions *millerFunctions) {
	p.set(p.getMonomial(0), &p.one)
	for order := 4; order <= maxPoleOrder; order++ {
		p.multiply(p.getMonomial(order), p.getMonomial(order-2), p.getMonomial(2))
	}
	p.evaluateFunction(&p.value, &functions[0])
	for i := 1; i < len(functions); i++ {
		for range millerDigitBits {
			p.squareMiller(&p.value)
		}
		p.evaluateFunction(&p.temporaries[0], &functions[i])
		p.multiply12(&p.value, &p.value, &p.temporaries[0])
	}
	p.conjugate(&p.value)
}

func (p *pairer[E]) evaluateFunction(z *fp12[E], function *millerFunction) {
	for power, terms := range function {
		for i := range terms {
			p.broadcast(&p.coefficients[i][0], &terms[i][0])
			p.broadcast(&p.coefficients[i][1], &terms[i][1])
		}
		switch len(terms) {
		case 2:
			p.sumTerms2(&z[power], &p.coefficients, &p.monomials[power])
		case 3:
			p.sumTerms3(&z[power], &p.coefficients, &p.monomials[power])
		default:
			p.sumTerms4(&z[power], &p.coefficients, &p.monomials[power])
		}
	}
}

// runFinalExponentiation raises each value to (p⁶-1)(p²+1)·((x-1)²(x+p)(x²+p²-1) + 3), the exponent that
// gnark-crypto uses. An inversion lies between two steps.
func (g pairerGroup[E]) runFinalExponentiation() {
	for step := range finalStepCount {
		if step > 0 {
			g.invert()
		}
		for _, p := range g {
			p.runFinalStep(step)
		}
	}
}

const finalStepCount = 7

func (p *pairer[E]) runFinalStep(step int) {
	m, a, b, c := &p.value, &p.temporaries[0], &p.temporaries[1], &p.temporaries[2]
	switch step {
	case 0:
		p.divideConjugate(m, &p.inverse)
	case 1:
		for i := range m {
			p.multiply(&m[i][0], &m[i][0], &p.inverse)
			p.multiply(&m[i][1], &m[i][1], &p.inverse)
		}
		p.set12(a, m)
		p.applyFrobenius(a, 2)
		p.multiply12(m, m, a)
		p.startSeedPower(m)
	case 2: // (x-1)² = (-x+1)²
		p.finishSeedPower(a)
		p.multiply12(a, a, m)
		p.startSeedPower(a)
	case 3:
		p.finishSeedPower(b)
		p.multiply12(a, a, b)
		p.startSeedPower(a)
	case 4: // x+p
		p.finishSeedPower(b)
		p.conjugate(b)
		p.applyFrobenius(a, 1)
		p.multiply12(a, a, b)
		p.startSeedPower(a)
	case 5: // x²+p²-1
		p.finishSeedPower(b)
		p.startSeedPower(b)
	case 6:
		p.finishSeedPower(c)
		p.set12(b, a)
		p.conjugate(b)
		p.applyFrobenius(a, 2)
		p.multiply12(a, a, b)
		p.multiply12(a, a, c)

		p.multiply12(a, a, m)
		p.squareCyclotomic(m, 1)
		p.multiply12(m, m, a)
	}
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

// startSeedPower starts to raise the cyclotomic base to -x = 2^16 + 2^48 + 7·15·2^57.
// It leaves the product of the three denominators in p.inverse, for the caller to invert.
func (p *pairer[E]) startSeedPower(base *fp12[E]) {
	for i, squaringCount := range [...]int{16, 48 - 16, 57 - 48} {
		p.set12(&p.powers[i], base)
		base = &p.powers[i]
		for range squaringCount {
			p.squareCompressed(base)
		}
		p.startDecompression(base, &p.denominators[i])
	}
	p.multiply(&p.product, &p.denominators[0], &p.denominators[1])
	p.multiply(&p.inverse, &p.product, &p.denominators[2])
}

// finishSeedPower sets z to the power that startSeedPower has started.
func (p *pairer[E]) finishSeedPower(z *fp12[E]) {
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

// invertDenominators inverts all three denominators, from the inverse of their product.
func (p *pairer[E]) invertDenominators() {
	d, pair, inverse := &p.denominators, &p.product, &p.inverse
	p.multiply(pair, pair, inverse)
	p.multiply(inverse, inverse, &d[2])
	p.set(&d[2], pair)
	p.multiply(pair, inverse, &d[1])
	p.multiply(&d[1], inverse, &d[0])
	p.set(&d[0], pair)
}

// invert inverts all lanes of each pairer's inverse with one scalar inversion. It marks the lanes that are zero as failed.
func (g pairerGroup[E]) invert() {
	last := g[len(g)-1]
	last.set(&g[0].prefix, &g[0].inverse)
	for i := 1; i < len(g); i++ {
		last.multiply(&g[i].prefix, &g[i-1].prefix, &g[i].inverse)
	}
	remaining := &last.prefix
	values := last.getLanes(remaining)
	if len(g) > 1 && slices.Contains(values[:last.laneCount], fp.Element{}) {
		// A zero must not spoil the same lane of the other pairers.
		for i := range g {
			g[i : i+1].invert()
		}
		return
	}
	InvertAll(values[:last.laneCount])
	for lane := range last.laneCount {
		last.failed[lane] = last.failed[lane] || values[lane].IsZero()
		last.setLane(remaining, lane, &values[lane])
	}
	for i := len(g) - 1; i > 0; i-- {
		last.multiply(&g[i-1].prefix, &g[i-1].prefix, remaining)
		last.multiply(remaining, remaining, &g[i].inverse)
		last.set(&g[i].inverse, &g[i-1].prefix)
	}
	last.set(&g[0].inverse, remaining)
}

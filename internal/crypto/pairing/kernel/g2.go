//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"math/big"
	"simd/archsimd"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// quarterOrder is (p−3)/4.
var quarterOrder = new(big.Int).Rsh(fp.Modulus(), 2)

// raiseToQuarterOrder implements Kernel.RaiseToQuarterOrder.
func (d *decoder[E]) raiseToQuarterOrder(values []fp.Element) (powers []fp.Element) {
	for batch := range slices.Chunk(values, d.laneCount) {
		for lane := range batch {
			d.setLane(&d.oddPowers[0], lane, &batch[lane])
		}
		d.raiseToPower(&d.temporary, quarterOrder)
		lanes := d.getLanes(&d.temporary)
		powers = append(powers, lanes[:len(batch)]...)
	}
	return powers
}

// Each lane has a point of the twist, whose coordinates are in Fp2.
type (
	affinePoints[E any]   = [2][2]E
	jacobianPoints[E any] = [3][2]E
)

// multiplierState holds one G2 multiplication in each lane. Like pairerState, it is aligned to a cache line.
type multiplierState[E any] struct {
	sum, addend     jacobianPoints[E]
	entry           affinePoints[E]
	table           [LadderTableSize]affinePoints[E]
	temporary       [2]E
	commonZ, factor [2]E
	mask            laneMask
}

type multiplier[E any] struct {
	field[E]
	*multiplierState[E]
	// oddMultiples grows to the largest number of terms that sumG2Multiples has had.
	oddMultiples []oddMultiple[E]
}

// oddMultipleCount multiples of each term cover the digits of DigitWidth bits.
const oddMultipleCount = 4

type oddMultiple[E any] struct {
	point jacobianPoints[E]
	// earlierZ is the product of Z over the multiples before this one.
	earlierZ [2]E
}

func listCoordinates(point *bls12381.G2Jac) [6]*fp.Element {
	return [6]*fp.Element{&point.X.A0, &point.X.A1, &point.Y.A0, &point.Y.A1, &point.Z.A0, &point.Z.A1}
}

func (m *multiplier[E]) loadAffine(target *affinePoints[E], points []bls12381.G2Affine) {
	archsimd.ClearAVXUpperBits()
	for lane := range points {
		for i, coordinate := range [...]*bls12381.E2{&points[lane].X, &points[lane].Y} {
			m.setLane(&target[i][0], lane, &coordinate.A0)
			m.setLane(&target[i][1], lane, &coordinate.A1)
		}
	}
}

func (m *multiplier[E]) setFromAffine(target *jacobianPoints[E], source *affinePoints[E]) {
	for i := range 4 {
		m.set(&target[i/2][i%2], &source[i/2][i%2])
	}
	m.broadcast(&target[2][0], &m.oneLimbs)
	m.broadcast(&target[2][1], &zeroLimbs)
}

func (m *multiplier[E]) setPoints(target, source *jacobianPoints[E]) {
	for i := range 6 {
		m.set(&target[i/2][i%2], &source[i/2][i%2])
	}
}

func (m *multiplier[E]) storePoints(source *jacobianPoints[E], laneCount int) []bls12381.G2Jac {
	points := make([]bls12381.G2Jac, laneCount)
	for i := range 6 {
		lanes := m.getLanes(&source[i/2][i%2])
		for lane := range points {
			*listCoordinates(&points[lane])[i] = lanes[lane]
		}
	}
	return points
}

// multiplyG2BySeed implements Kernel.MultiplyG2BySeed.
func (m *multiplier[E]) multiplyG2BySeed(points []bls12381.G2Jac) []bls12381.G2Jac {
	products := make([]bls12381.G2Jac, 0, len(points))
	for batch := range slices.Chunk(points, m.laneCount) {
		for lane := range batch {
			for i, coordinate := range listCoordinates(&batch[lane]) {
				m.setLane(&m.addend[i/2][i%2], lane, coordinate)
			}
		}
		m.setPoints(&m.sum, &m.addend)
		for step := stepCount - 1; step >= 0; step-- {
			m.doublePoint2(&m.sum, &m.temporary)
			if seedBits[step] == 1 {
				m.addPoint2(&m.sum, &m.addend)
			}
		}
		products = append(products, m.storePoints(&m.sum, len(batch))...)
	}
	return products
}

func (m *multiplier[E]) set2(target, source *[2]E) {
	m.set(&target[0], &source[0])
	m.set(&target[1], &source[1])
}

// computeOddMultiples sets m.oddMultiples to 1, 3, 5 and 7 times each term.
func (m *multiplier[E]) computeOddMultiples(terms [][]bls12381.G2Affine) {
	m.oddMultiples = slices.Grow(m.oddMultiples[:0], oddMultipleCount*len(terms))[:oddMultipleCount*len(terms)]
	for i := range terms {
		multiples := (*[oddMultipleCount]oddMultiple[E])(m.oddMultiples[i*oddMultipleCount:])
		m.loadAffine(&m.entry, terms[i])
		m.setFromAffine(&multiples[0].point, &m.entry)
		// Multiple j is 2ʲ times the term, plus the term or, for the last one, minus the term.
		m.setPoints(&m.addend, &multiples[0].point)
		for j := 1; j < oddMultipleCount; j++ {
			m.doublePoint2(&m.addend, &m.temporary)
			m.setPoints(&multiples[j].point, &m.addend)
			if j == oddMultipleCount-1 {
				m.negateEntry()
			}
			m.addAffinePoint2(&multiples[j].point, &m.entry)
		}
	}
}

func (m *multiplier[E]) negateEntry() {
	m.negate(&m.entry[1][0])
	m.negate(&m.entry[1][1])
}

// scaleToCommonZ rewrites X and Y of m.oddMultiples for m.commonZ, the product of all their Z. They are then affine points of an
// isomorphic curve, without an inversion. The formulas for sums do not depend on the curve's constant, so they apply there too.
func (m *multiplier[E]) scaleToCommonZ() {
	m.broadcast(&m.commonZ[0], &m.oneLimbs)
	m.broadcast(&m.commonZ[1], &zeroLimbs)
	laterZ := &m.addend[2]
	m.set2(laterZ, &m.commonZ)
	for i := range m.oddMultiples {
		multiple := &m.oddMultiples[i]
		m.set2(&multiple.earlierZ, &m.commonZ)
		m.multiply2(&m.commonZ, &multiple.earlierZ, &multiple.point[2])
	}
	for i := len(m.oddMultiples) - 1; i >= 0; i-- {
		point := &m.oddMultiples[i].point
		m.multiply2(&m.factor, &m.oddMultiples[i].earlierZ, laterZ)
		m.multiply2(laterZ, laterZ, &point[2])
		m.multiply2(&m.temporary, &m.factor, &m.factor)
		m.multiply2(&point[0], &point[0], &m.temporary)
		m.multiply2(&m.temporary, &m.temporary, &m.factor)
		m.multiply2(&point[1], &point[1], &m.temporary)
	}
}

// sumG2Multiples implements Kernel.SumG2Multiples with Straus's method.
func (m *multiplier[E]) sumG2Multiples(terms [][]bls12381.G2Affine, digits [][]int8) []bls12381.G2Jac {
	m.computeOddMultiples(terms)
	m.scaleToCommonZ()
	m.sum = jacobianPoints[E]{}
	isEmpty := true // The addition formula cannot start from the identity.
	for position := len(digits[0]) - 1; position >= 0; position-- {
		m.doublePoint2(&m.sum, &m.temporary)
		for i := range terms {
			digit := digits[i][position]
			if digit == 0 {
				continue
			}
			multiple := &m.oddMultiples[i*oddMultipleCount+int(max(digit, -digit)/2)].point
			m.set2(&m.entry[0], &multiple[0])
			m.set2(&m.entry[1], &multiple[1])
			if digit < 0 {
				m.negateEntry()
			}
			if isEmpty {
				m.setFromAffine(&m.sum, &m.entry)
			} else {
				m.addAffinePoint2(&m.sum, &m.entry)
			}
			isEmpty = false
		}
	}
	// An exceptional multiple has made m.commonZ zero.
	m.multiply2(&m.sum[2], &m.sum[2], &m.commonZ)
	return m.storePoints(&m.sum, len(terms[0]))
}

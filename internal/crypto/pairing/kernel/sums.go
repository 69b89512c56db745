//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"simd/archsimd"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// The signs are secret. They enter the lanes only as the indexes of permute and the masks of blend.

const (
	// termsPerTable points share a table of their signed sums, so that they cost each sum one addition.
	termsPerTable = 4
	// sumTableSize omits the entries in which the first point is subtracted, which are the negatives of the others.
	sumTableSize = 1 << (termsPerTable - 1)
	minLaneCount = 4
)

// The point (x, y) has the projective coordinates (s·x, y, s³) on the curve of addProjective, where s⁶ = 6.
var scaleX, scaleZ = func() (s, cube fp.Element) {
	s.SetUint64(6).Cbrt(&s).Sqrt(&s)
	return s, *cube.Square(&s).Mul(&cube, &s)
}()

// summerState is aligned to a cache line, like pairerState.
type summerState[E any] struct {
	// tables has one table in each lane, and entries has one of those tables with its entries in the lanes.
	tables  [sumTableSize][3]E
	entries [sumTableSize / minLaneCount][3]E
	// sums has one sum in each lane.
	sums      [SignedSumCount / minLaneCount][3]E
	term      [3]E
	temporary E
	indexes   laneIndexes
	isUpper   laneMask
	isNegated laneMask
}

type summer[E any] struct {
	field[E]
	*summerState[E]
	scaleZLimbs limbs
}

// signedSums implements SignedSums.
type signedSums[E any] struct {
	summers *sync.Pool
	mutex   sync.Mutex
	sums    [][3]E
}

func newSignedSums[E any](summers *sync.Pool, start *bls12381.G1Affine) SignedSums {
	s := summers.Get().(*summer[E])
	defer summers.Put(s)
	sums := make([][3]E, SignedSumCount/s.laneCount)
	for coordinate, value := range s.convertPoint(start) {
		for i := range sums {
			s.broadcast(&sums[i][coordinate], &value)
		}
	}
	archsimd.ClearAVXUpperBits()
	return &signedSums[E]{summers: summers, sums: sums}
}

func (t *signedSums[E]) AddPoints(points []bls12381.G1Affine, signs []uint64) {
	if len(points) == 0 {
		return
	}
	s := t.summers.Get().(*summer[E])
	defer t.summers.Put(s)
	s.sumPoints(points, signs)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i := range t.sums {
		s.addProjective(&t.sums[i], &t.sums[i], &s.sums[i])
	}
	archsimd.ClearAVXUpperBits()
}

func (t *signedSums[E]) ListSums() (sums [SignedSumCount]bls12381.G1Jac) {
	s := t.summers.Get().(*summer[E])
	defer t.summers.Put(s)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i := range sums {
		sum, lane := &t.sums[i/s.laneCount], i%s.laneCount
		x, y, z := s.getLane(&sum[0], lane), s.getLane(&sum[1], lane), s.getLane(&sum[2], lane)
		// (X·s³, Y·s⁴, Z·s) are projective coordinates on the curve of G1, and (XZ, YZ², Z) are Jacobian ones.
		z.Mul(&z, &scaleX)
		x.Mul(&x, &scaleZ).Mul(&x, &z)
		y.Mul(&y, &scaleZ).Mul(&y, &scaleX).Mul(&y, &z).Mul(&y, &z)
		sums[i] = bls12381.G1Jac{X: x, Y: y, Z: z}
	}
	return sums
}

func (s *summer[E]) convertPoint(point *bls12381.G1Affine) [3]limbs {
	if point.IsInfinity() {
		return [3]limbs{1: s.oneLimbs}
	}
	var x fp.Element
	return [3]limbs{s.toLimbs(x.Mul(&point.X, &scaleX)), s.toLimbs(&point.Y), s.scaleZLimbs}
}

// sumPoints sets s.sums to the signed sums of points, which must not be empty.
func (s *summer[E]) sumPoints(points []bls12381.G1Affine, signs []uint64) {
	for first := 0; first < len(points); first += termsPerTable {
		lane := first / termsPerTable % s.laneCount
		if lane == 0 {
			s.computeTables(points[first:])
		}
		s.transposeTable(lane)
		var tableSigns [termsPerTable]uint64
		copy(tableSigns[:], signs[first:])
		for i := range SignedSumCount / s.laneCount {
			if first == 0 {
				s.selectEntries(&s.sums[i], &tableSigns, i*s.laneCount)
			} else {
				s.selectEntries(&s.term, &tableSigns, i*s.laneCount)
				s.addProjective(&s.sums[i], &s.sums[i], &s.term)
			}
		}
	}
}

// computeTables gives each lane the table of its termsPerTable points, with the identity beyond the end of points.
// An entry adds the first point, and subtracts point k + 1 if its index has bit k.
func (s *summer[E]) computeTables(points []bls12381.G1Affine) {
	s.loadTerms(&s.tables[0], points, 0)
	for term := 1; term < termsPerTable; term++ {
		size := 1 << (term - 1)
		s.loadTerms(&s.term, points, term)
		for _, offset := range [...]int{size, 0} {
			s.negate(&s.term[1])
			for i := range size {
				s.addProjective(&s.tables[offset+i], &s.tables[i], &s.term)
			}
		}
	}
}

func (s *summer[E]) loadTerms(z *[3]E, points []bls12381.G1Affine, term int) {
	archsimd.ClearAVXUpperBits()
	var identity bls12381.G1Affine
	for lane := range s.laneCount {
		point := &identity
		if index := lane*termsPerTable + term; index < len(points) {
			point = &points[index]
		}
		for coordinate, value := range s.convertPoint(point) {
			s.setLimbs(&z[coordinate], lane, value)
		}
	}
}

// transposeTable copies the table in lane to s.entries.
func (s *summer[E]) transposeTable(lane int) {
	archsimd.ClearAVXUpperBits()
	for i := range s.tables {
		for coordinate := range s.tables[i] {
			s.setLimbs(&s.entries[i/s.laneCount][coordinate], i%s.laneCount, s.getLimbs(&s.tables[i][coordinate], lane))
		}
	}
}

// selectEntries sets each lane of z to the sum of the table's points with the signs of bit firstBit + lane.
func (s *summer[E]) selectEntries(z *[3]E, signs *[termsPerTable]uint64, firstBit int) {
	for lane := range s.laneCount {
		bit, index := uint(firstBit+lane)%SignedSumCount, uint32(0)
		for term := 1; term < termsPerTable; term++ {
			index |= uint32((signs[0]^signs[term])>>bit&1) << (term - 1)
		}
		// permute ignores the bits of an index above its lane count.
		s.indexes[2*lane], s.indexes[2*lane+1] = 2*index, 2*index+1
		s.isUpper[lane], s.isNegated[lane] = -int64(index/minLaneCount), int64(signs[0]>>bit&1)-1
	}
	for coordinate := range z {
		s.permute(&z[coordinate], &s.entries[0][coordinate], &s.indexes)
		if s.laneCount < sumTableSize {
			s.permute(&s.temporary, &s.entries[1][coordinate], &s.indexes)
			s.blend(&z[coordinate], &s.temporary, &s.isUpper)
		}
	}
	s.set(&s.temporary, &z[1])
	s.negate(&s.temporary)
	s.blend(&z[1], &s.temporary, &s.isNegated)
}

//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"math"
	"simd/archsimd"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// packedLanes holds the address of each lane's element.
type packedLanes = [maxLaneCount]*Packed

// evenIndexes and oddIndexes are the permutations of the generated transposition for AVX-512.
var evenIndexes, oddIndexes = [8]uint64{0, 2, 4, 6, 8, 10, 12, 14}, [8]uint64{1, 3, 5, 7, 9, 11, 13, 15}

func (c *converter) pack(z *Packed, x *bls12381.GT) {
	for i, coefficient := range getCoefficients(x) {
		c.packElement(&z[2*i], &coefficient.A0)
		c.packElement(&z[2*i+1], &coefficient.A1)
	}
}

func (c *converter) unpack(z *bls12381.GT, x *Packed) {
	for i, coefficient := range getCoefficients(z) {
		coefficient.A0, coefficient.A1 = c.unpackElement(&x[2*i]), c.unpackElement(&x[2*i+1])
	}
}

// packElement stores the bit patterns that the limbs of x have in a lane.
func (c *converter) packElement(z *[maxLimbCount]uint64, x *fp.Element) {
	for i, limb := range c.toLimbs(x) {
		if z[i] = uint64(limb); c.hasFloatLimbs {
			z[i] = math.Float64bits(float64(limb))
		}
	}
}

func (c *converter) unpackElement(x *[maxLimbCount]uint64) fp.Element {
	var z limbs
	for i, word := range x {
		if z[i] = int64(word); c.hasFloatLimbs {
			z[i] = int64(math.Float64frombits(word))
		}
	}
	return c.fromLimbs(z)
}

// packedState is aligned to a cache line, like pairerState.
type packedState[E any] struct {
	product, factor fp12[E]
	negated         E
	// unused is the operand of the lanes without a multiplication. It stays zero.
	unused      Packed
	isConjugate laneMask
}

type packedMultiplier[E any] struct {
	field[E]
	*packedState[E]
	products, factors packedLanes
}

// multiplyPacked implements Kernel.MultiplyPacked.
func (m *packedMultiplier[E]) multiplyPacked(multiplications []Multiplication[Packed]) {
	for batch := range slices.Chunk(multiplications, m.laneCount) {
		for lane := range m.laneCount {
			m.products[lane], m.factors[lane] = &m.unused, &m.unused
		}
		for lane := range batch {
			var mask int64
			if batch[lane].IsConjugate {
				mask = -1
			}
			m.products[lane], m.factors[lane], m.isConjugate[lane] = batch[lane].Product, batch[lane].Factor, mask
		}
		m.gather(&m.product, &m.products)
		m.gather(&m.factor, &m.factors)
		for i := 1; i < len(m.factor); i += 2 {
			for j := range m.factor[i] {
				m.set(&m.negated, &m.factor[i][j])
				m.negate(&m.negated)
				m.blend(&m.factor[i][j], &m.negated, &m.isConjugate)
			}
		}
		m.multiply12(&m.product, &m.product, &m.factor)
		m.scatter(&m.products, &m.product)
	}
	archsimd.ClearAVXUpperBits()
}

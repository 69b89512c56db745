//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"math"
	"simd/archsimd"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// packedLanes and packedLanes6 hold the address of each lane's element.
type (
	packedLanes  = [maxLaneCount]*Packed
	packedLanes6 = [maxLaneCount]*Packed6
)

// evenIndexes and oddIndexes are the permutations of the generated transposition for AVX-512.
var evenIndexes, oddIndexes = [8]uint64{0, 2, 4, 6, 8, 10, 12, 14}, [8]uint64{1, 3, 5, 7, 9, 11, 13, 15}

func (c *converter) pack(z *Packed, x *bls12381.GT) {
	for i, coefficient := range getCoefficients(x) {
		c.packLimbs(&z[2*i], c.toLimbs(&coefficient.A0))
		c.packLimbs(&z[2*i+1], c.toLimbs(&coefficient.A1))
	}
}

func (c *converter) setTorus(z *Packed, b *Packed6) {
	*z = Packed{0: b[0], 1: b[1], 4: b[2], 5: b[3], 8: b[4], 9: b[5]}
	c.packLimbs(&z[6], c.oneLimbs)
}

func (c *converter) unpack(z *bls12381.GT, x *Packed) {
	for i, coefficient := range getCoefficients(z) {
		coefficient.A0, coefficient.A1 = c.unpackElement(&x[2*i]), c.unpackElement(&x[2*i+1])
	}
}

// packLimbs stores the bit patterns that the limbs of x have in a lane.
func (c *converter) packLimbs(z *[maxLimbCount]uint64, x limbs) {
	for i, limb := range x {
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
	// These are the operands of the lanes without a multiplication. They stay zero.
	unused  Packed
	unused6 Packed6
}

type packedMultiplier[E any] struct {
	field[E]
	*packedState[E]
	products, factors packedLanes
	factors6          packedLanes6
}

// multiplyPacked implements Kernel.MultiplyPacked.
func (m *packedMultiplier[E]) multiplyPacked(multiplications []Multiplication[Packed, Packed]) {
	multiplyInLanes(m, multiplications, &m.factors, &m.unused, func() {
		m.gather(&m.factor, &m.factors)
		m.multiply12(&m.product, &m.product, &m.factor)
	})
}

// multiplyPackedTorus implements Kernel.MultiplyTorus.
func (m *packedMultiplier[E]) multiplyPackedTorus(multiplications []Multiplication[Packed, Packed6]) {
	multiplyInLanes(m, multiplications, &m.factors6, &m.unused6, func() {
		b := (*[3][2]E)(m.factor[:3])
		m.gather6(b, &m.factors6)
		m.multiplyTorus(&m.product, b)
	})
}

// multiplyInLanes loads each batch into m.product and factors, calls multiplyBatch, and stores m.product.
func multiplyInLanes[E, F any](m *packedMultiplier[E], multiplications []Multiplication[Packed, F],
	factors *[maxLaneCount]*F, unusedFactor *F, multiplyBatch func(),
) {
	for batch := range slices.Chunk(multiplications, m.laneCount) {
		for lane := range m.laneCount {
			m.products[lane], factors[lane] = &m.unused, unusedFactor
		}
		for lane := range batch {
			m.products[lane], factors[lane] = batch[lane].Product, batch[lane].Factor
		}
		m.gather(&m.product, &m.products)
		multiplyBatch()
		m.scatter(&m.products, &m.product)
	}
	archsimd.ClearAVXUpperBits()
}

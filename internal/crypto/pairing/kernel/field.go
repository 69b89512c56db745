//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"simd/archsimd"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// fp12 holds the Fp2 coefficients of 1, w, ..., w⁵.
type fp12[E any] = [6][2]E

// scalars holds the lanes of an element as gnark-crypto does.
type scalars = [maxLaneCount]fp.Element

// laneMask has -1 for each selected lane, and 0 for the others.
type laneMask = [maxLaneCount]int64

// laneIndexes selects lane j for lane i with the entries 2j and 2j + 1 at 2i and 2i + 1. AVX2 permutes only halves of lanes.
type laneIndexes = [2 * maxLaneCount]uint32

// arithmetic is the generated code for one instruction set, where E holds one reduced field element in
// each lane. The generated files describe the methods. It is not safe for concurrent use.
type arithmetic[E any] interface {
	setLimbs(z *E, lane int, x limbs)
	getLimbs(x *E, lane int) limbs
	broadcast(z *E, x *limbs)
	set(z, x *E)
	negate(z *E)
	blend(z, x *E, mask *laneMask)
	permute(z, x *E, indexes *laneIndexes)
	clearScratch()
	gather(z *fp12[E], x *packedLanes)
	gather6(z *[3][2]E, x *packedLanes6)
	scatter(z *packedLanes, x *fp12[E])
	scatter6(z *packedLanes6, x *[3][2]E)
	splitWords(z *E, x *laneWords)
	joinWords(z *laneWords, x *E)
	multiply(z, x, y *E)
	square(z, x *E)
	multiply2(z, x, y *[2]E)
	multiply12(z, x, y *fp12[E])
	squareMiller(z *fp12[E])
	sumTerms2(z *[2]E, coefficients *[maxTermCount][2]E, monomials *[maxTermCount]E)
	sumTerms3(z *[2]E, coefficients *[maxTermCount][2]E, monomials *[maxTermCount]E)
	sumTerms4(z *[2]E, coefficients *[maxTermCount][2]E, monomials *[maxTermCount]E)
	multiplyTorus(z *fp12[E], b *[3][2]E)
	startTorusValue(b *[3][2]E, denominator, radix, one *E)
	expandTorusValue(b, odd *[3][2]E, denominator *E)
	finishTorusValue(z *fp12[E], b, odd *[3][2]E, inverse, one *E)
	divideConjugate(z *fp12[E], denominator *E)
	squareCompressed(z *fp12[E])
	squareRemainder(z *fp12[E])
	startDecompression(z *fp12[E], denominator *E)
	finishDecompression(z *fp12[E], inverse, one *E)
	doublePoint(point *[3]E, temporary *E)
	addPoint(point, other *[3]E)
	addProjective(z, x, y *[3]E)
	doublePoint2(point *[3][2]E, temporary *[2]E)
	addPoint2(point, other *[3][2]E)
	addAffinePoint2(point *[3][2]E, other *[2][2]E)
}

// field adds the operations that need no generated code.
type field[E any] struct {
	arithmetic[E]
	*converter
}

// broadcastConstants allocates its result on the heap, which aligns each vector to its size.
//
//go:noinline
func broadcastConstants[V [4]T | [8]T, T int64 | uint64 | float64](values []T) []V {
	vectors := make([]V, len(values))
	for i, value := range values {
		for lane := range len(vectors[i]) {
			vectors[i][lane] = value
		}
	}
	return vectors
}

func (f *field[E]) setLane(z *E, lane int, x *fp.Element) {
	f.setLimbs(z, lane, f.toLimbs(x))
}

func (f *field[E]) getLane(x *E, lane int) fp.Element {
	return f.fromLimbs(f.getLimbs(x, lane))
}

// getLanes also clears the upper halves of the vector registers: scalar code follows, and its SSE
// instructions are slow on Intel CPUs while they are dirty.
func (f *field[E]) getLanes(x *E) (values scalars) {
	archsimd.ClearAVXUpperBits()
	for lane := range f.laneCount {
		values[lane] = f.getLane(x, lane)
	}
	return values
}

func (f *field[E]) set12(z, x *fp12[E]) {
	for i := range z {
		f.set(&z[i][0], &x[i][0])
		f.set(&z[i][1], &x[i][1])
	}
}

// conjugate raises z to p⁶, which inverts a cyclotomic z.
func (f *field[E]) conjugate(z *fp12[E]) {
	for i := 1; i < len(z); i += 2 {
		f.negate(&z[i][0])
		f.negate(&z[i][1])
	}
}

// getCoefficients lists the coefficients of x in the order of fp12.
func getCoefficients(x *bls12381.GT) [6]*bls12381.E2 {
	return [6]*bls12381.E2{&x.C0.B0, &x.C1.B0, &x.C0.B1, &x.C1.B1, &x.C0.B2, &x.C1.B2}
}

func (f *field[E]) getLane12(x *fp12[E], lane int, value *bls12381.GT) {
	for i, coefficient := range getCoefficients(value) {
		coefficient.A0, coefficient.A1 = f.getLane(&x[i][0], lane), f.getLane(&x[i][1], lane)
	}
}

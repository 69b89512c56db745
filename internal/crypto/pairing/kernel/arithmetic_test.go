//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// checker compares the arithmetic of one engine with gnark-crypto.
type checker[E any] struct {
	*pairer[E]
	t      *testing.T
	random *rand.Rand
	prefix []byte // the first limbs, if a fuzzer chose them
}

func newChecker[E any](t *testing.T, e *engine[E], seed uint64, prefix []byte) *checker[E] {
	return &checker[E]{e.newPairerGroup()[0], t, rand.New(rand.NewPCG(seed, 0)), prefix}
}

// drawLimbs returns a reduced element. Random field elements almost never come near the proved bounds,
// so most of the eight patterns put limbs at or next to them.
func (c *checker[E]) drawLimbs(pattern int) (x limbs) {
	sign, hasOneSign := 1-2*c.random.Int64N(2), pattern == 2 && c.random.IntN(2) == 0
	for i, bound := range c.reducedBounds[:c.topLimb+1] {
		nearBound := bound - c.random.Int64N(1<<c.random.IntN(32))
		x[i] = [...]int64{
			bound, nearBound, nearBound * (1 - 2*c.random.Int64N(2)), bound * (c.random.Int64N(3) - 1), c.random.Int64N(3) - 1,
			c.random.Int64N(2*bound+1) - bound, c.random.Int64N(2*bound+1) - bound, -nearBound,
		}[pattern]
		if pattern == 0 && len(c.prefix) >= 8 {
			x[i] = int64(binary.LittleEndian.Uint64(c.prefix)) % (bound + 1)
			c.prefix = c.prefix[8:]
		}
		if hasOneSign {
			x[i] = sign * nearBound
		}
	}
	return x
}

// fill gives the lanes of z consecutive patterns of drawLimbs.
func (c *checker[E]) fill(z *E, firstPattern int) {
	for lane := range c.laneCount {
		c.setLimbs(z, lane, c.drawLimbs(firstPattern+lane))
	}
}

func (c *checker[E]) fill12(z *fp12[E], firstPattern int) (values [maxLaneCount]bls12381.GT) {
	for i := range z {
		c.fill(&z[i][0], firstPattern)
		c.fill(&z[i][1], firstPattern)
	}
	for lane := range c.laneCount {
		c.getLane12(z, lane, &values[lane])
	}
	return values
}

func (c *checker[E]) checkReduced(name string, x *E) {
	c.t.Helper()
	for lane := range c.laneCount {
		for i, limb := range c.getLimbs(x, lane) {
			if max(limb, -limb) > c.reducedBounds[i] {
				c.t.Fatalf("%s: limb %d of lane %d of %d is %d, above the bound %d", name, i, lane, c.laneCount, limb, c.reducedBounds[i])
			}
		}
	}
}

func (c *checker[E]) check12(name string, z *fp12[E], setExpected func(lane int, expected *bls12381.GT)) {
	c.t.Helper()
	for i := range z {
		c.checkReduced(name, &z[i][0])
		c.checkReduced(name, &z[i][1])
	}
	for lane := range c.laneCount {
		var actual, expected bls12381.GT
		c.getLane12(z, lane, &actual)
		if setExpected(lane, &expected); actual != expected {
			c.t.Fatalf("%s: lane %d of %d is %v, expected %v", name, lane, c.laneCount, &actual, &expected)
		}
	}
}

func (c *checker[E]) checkBaseField(firstPattern int) {
	x, y, product, square := &c.coefficients[0][0], &c.coefficients[0][1], &c.coefficients[1][0], &c.coefficients[1][1]
	c.fill(x, firstPattern)
	c.fill(y, firstPattern)
	c.multiply(product, x, y)
	c.square(square, x)
	c.checkReduced("multiply", product)
	c.checkReduced("square", square)
	for lane := range c.laneCount {
		a, b := c.getLane(x, lane), c.getLane(y, lane)
		if c.getLane(product, lane) != *b.Mul(&a, &b) || c.getLane(square, lane) != *a.Square(&a) {
			c.t.Fatalf("lane %d of %d of multiply or square differs from gnark-crypto", lane, c.laneCount)
		}
	}
}

func (c *checker[E]) checkSumsOfTerms(firstPattern int) {
	z, monomials := &c.factor, &c.monomials[0]
	for i := range monomials {
		c.fill(&monomials[i], firstPattern)
		c.fill(&c.coefficients[i][0], firstPattern)
		c.fill(&c.coefficients[i][1], firstPattern)
	}
	for i, sumTerms := range []func(*[2]E, *[maxTermCount][2]E, *[maxTermCount]E){c.sumTerms2, c.sumTerms3, c.sumTerms4} {
		sumTerms(z, &c.coefficients, monomials)
		for part := range z {
			c.checkReduced("sumTerms", &z[part])
			for lane := range c.laneCount {
				var expected fp.Element
				for term := range i + 2 {
					a, b := c.getLane(&c.coefficients[term][part], lane), c.getLane(&monomials[term], lane)
					expected.Add(&expected, a.Mul(&a, &b))
				}
				if c.getLane(&z[part], lane) != expected {
					c.t.Fatalf("lane %d of %d of a sum of %d terms differs from gnark-crypto", lane, c.laneCount, i+2)
				}
			}
		}
	}
}

func (c *checker[E]) checkTower(firstPattern int) {
	x, y := &c.temporaries[0], &c.temporaries[1]
	xs, ys := c.fill12(x, firstPattern), c.fill12(y, firstPattern)
	c.multiply12(x, x, y)
	c.check12("multiply12", x, func(lane int, expected *bls12381.GT) { expected.Mul(&xs[lane], &ys[lane]) })

	xs = c.fill12(x, firstPattern)
	c.squareMiller(x)
	c.check12("squareMiller", x, func(lane int, expected *bls12381.GT) { expected.Double(&xs[lane]).Square(expected) })

	xs = c.fill12(x, firstPattern)
	c.multiplyTorus(x, (*[3][2]E)(y[:3]))
	c.check12("multiplyTorus", x, func(lane int, expected *bls12381.GT) {
		factor := bls12381.GT{C0: bls12381.E6{B0: ys[lane].C0.B0, B1: ys[lane].C1.B0, B2: ys[lane].C0.B1}}
		factor.C1.B1.SetOne()
		expected.Double(&xs[lane]).Double(expected).Mul(expected, &factor)
	})

	// Both sides evaluate the same polynomials, so the input need not be cyclotomic.
	xs = c.fill12(x, firstPattern)
	c.squareCyclotomic(x, 1)
	c.check12("squareCyclotomic", x, func(lane int, expected *bls12381.GT) { expected.CyclotomicSquare(&xs[lane]) })

	xs = c.fill12(x, firstPattern)
	c.divideConjugate(x, &c.denominators[0])
	c.check12("divideConjugate", x, func(lane int, expected *bls12381.GT) {
		var factor bls12381.GT
		factor.C0.B0.A0 = c.getLane(&c.denominators[0], lane)
		expected.Conjugate(&xs[lane]).Div(expected, &xs[lane]).Mul(expected, &factor)
	})
}

func checkArithmetic[E any](t *testing.T, e *engine[E], seed uint64, prefix []byte) {
	for firstPattern := 0; e.isSupported && firstPattern < maxLaneCount; firstPattern += e.laneCount {
		newChecker(t, e, seed, prefix).checkBaseField(firstPattern)
		newChecker(t, e, seed, prefix).checkSumsOfTerms(firstPattern)
		newChecker(t, e, seed, prefix).checkTower(firstPattern)
	}
}

func FuzzArithmetic(f *testing.F) {
	if len(Supported) == 0 {
		f.Skip("this CPU has neither AVX-512 nor AVX2 with FMA")
	}
	for seed := range uint64(200) {
		f.Add(seed, []byte{})
	}
	f.Add(uint64(0), make([]byte, 8*maxLimbCount))
	f.Fuzz(func(t *testing.T, seed uint64, prefix []byte) {
		checkArithmetic(t, engineAVX512, seed, prefix)
		checkArithmetic(t, engineFloat512, seed, prefix)
		checkArithmetic(t, engineAVX2, seed, prefix)
	})
}

func checkConversion[E any](t *testing.T, e *engine[E]) {
	c := newChecker(t, e, 1, nil)
	inverseRadix := new(big.Int).ModInverse(new(big.Int).Lsh(big.NewInt(1), c.radixBits), fp.Modulus())
	x, copied := &c.coefficients[0][0], &c.coefficients[0][1]
	for iteration := range 4000 {
		lane, drawn, value := iteration%c.laneCount, c.drawLimbs(iteration%maxLaneCount), new(big.Int)
		for _, limb := range slices.Backward(drawn[:]) {
			value.Lsh(value, c.limbBits).Add(value, big.NewInt(limb))
		}
		var expected fp.Element
		expected.SetBigInt(value.Mul(value, inverseRadix))
		c.setLimbs(x, lane, drawn)
		c.setLane(copied, lane, &expected)
		if c.getLane(x, lane) != expected || c.getLane(copied, lane) != expected {
			t.Fatalf("%s: limbs %d do not convert to and from %v", e.name, drawn, &expected)
		}
		c.checkReduced("setLane", copied)
	}
}

// getLane is the oracle of the other tests, so this one checks it with big integers.
func TestConversionMatchesBigIntegers(t *testing.T) {
	checkConversion(t, engineAVX512)
	checkConversion(t, engineFloat512)
	checkConversion(t, engineAVX2)
}

func checkAlignment[E any](t *testing.T, e *engine[E], constants ...any) {
	p, d := e.newPairerGroup()[0], e.newDecoder()
	for _, pointer := range append(constants, p.arithmetic, p.pairerState, d.decoderState, e.newSummer().summerState,
		e.newPackedMultiplier().packedState, e.newDecompressor().decompressorState) {
		if offset := reflect.ValueOf(pointer).Pointer() % uintptr(8*e.laneCount); offset != 0 {
			t.Errorf("%s: %T starts %d bytes into a vector", e.name, pointer, offset)
		}
	}
}

func TestVectorsAreAligned(t *testing.T) {
	checkAlignment(t, engineAVX512, integerConstantsAVX512, floatConstantsAVX512)
	checkAlignment(t, engineFloat512, integerConstantsFloat512, floatConstantsFloat512)
	checkAlignment(t, engineAVX2, integerConstantsAVX2, floatConstantsAVX2)
}

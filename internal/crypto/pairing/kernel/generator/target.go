package main

import (
	"math/big"
	"slices"
)

// radixLimbCount sets Montgomery's R, which is 2^(radixLimbCount·limbBits).
const radixLimbCount = 7

// target is an instruction set, with the form that field elements have on it.
type target struct {
	name          string // the suffix of its generated names
	laneCount     int
	limbBits      int
	integerType   string // of the limbs of a product
	elementType   string // of the limbs of an element
	newArithmetic func(e *emitter) arithmetic

	limbCount    int
	topLimb      int
	modulusLimbs []*big.Int

	// reducedBounds is the invariant of every element that a generated function takes or returns:
	// balanced limbs, and a value of smaller magnitude than the modulus.
	reducedBounds []*big.Int
}

var (
	avx512Target = newTarget(target{
		name: "AVX512", laneCount: 8, limbBits: 55, integerType: "int64", elementType: "int64",
		newArithmetic: func(e *emitter) arithmetic { return mixedEmitter{e} },
	}, 0.5+0x1p-30)

	avx2Target = newTarget(target{
		name: "AVX2", laneCount: 4, limbBits: 49, integerType: "uint64", elementType: "float64",
		newArithmetic: func(e *emitter) arithmetic { return floatEmitter{e} },
	}, 0.875)

	// float512Target is the arithmetic of avx2Target on the eight lanes of AVX-512.
	float512Target = newTarget(target{
		name: "Float512", laneCount: 8, limbBits: 49, integerType: "uint64", elementType: "float64", newArithmetic: avx2Target.newArithmetic,
	}, 0.875)

	targets = []*target{avx512Target, float512Target, avx2Target}
)

// newTarget completes t. A reduced element has a magnitude of up to about modulusFraction·p.
func newTarget(t target, modulusFraction float64) *target {
	t.topLimb = modulus.BitLen() / t.limbBits
	t.limbCount = t.topLimb + 1
	t.modulusLimbs = t.splitLimbs(modulus)
	topBound := big.NewInt(int64(modulusFraction * float64(t.modulusLimbs[t.topLimb].Int64())))
	t.reducedBounds = append(slices.Repeat([]*big.Int{powerOfTwo(t.limbBits - 1)}, t.topLimb), topBound)
	return &t
}

func (t *target) hasFloatElements() bool {
	return t.elementType == "float64"
}

func (t *target) getLimbCount(k kind) int {
	if k == wideKind {
		return 2 * t.limbCount
	}
	return t.limbCount
}

// splitLimbs returns the balanced limbs of x, least significant first.
func (t *target) splitLimbs(x *big.Int) []*big.Int {
	limbs := make([]*big.Int, t.limbCount)
	rest := new(big.Int).Set(x)
	for i := range t.topLimb {
		limbs[i] = centerResidue(rest, powerOfTwo(t.limbBits))
		rest = shiftUp(rest.Sub(rest, limbs[i]), -t.limbBits)
	}
	limbs[t.topLimb] = rest
	return limbs
}

// getInversePower returns the residue of 2^(-limbBits·limbCount) modulo p that is nearest to zero.
func (t *target) getInversePower(limbCount int) *big.Int {
	return centerResidue(new(big.Int).ModInverse(powerOfTwo(t.limbBits*limbCount), modulus), modulus)
}

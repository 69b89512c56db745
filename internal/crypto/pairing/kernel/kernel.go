// Package kernel computes BLS12-381 pairings, G1 decompression and G2 multiplications on the 64-bit lanes of AVX-512 or
// AVX2, one point per lane. It needs GOEXPERIMENT=simd, amd64 and Go 1.26 or 1.27, and has no kernels otherwise.
//
// The algorithms are written once, on generated field arithmetic that differs by instruction set. With
// AVX-512 an element has seven signed 55-bit limbs. A sum of limb products is computed modulo 2^64 by
// integer multiplication and approximately by float64 FMA, and the two determine it exactly. With AVX2
// an element has eight signed 49-bit limbs in floats, and two FMAs split each limb product exactly.
// Intel CPUs use that form with AVX-512 too.
//
// Every element outside the generated code is reduced: its limbs are balanced, and its value is between
// -p and p. The generator proves that each function keeps this invariant.
//
// All inputs must be public, except the columns of RunLadders and the signs of SignedSums. No branch and no address depends on those.
package kernel

import (
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

//go:generate go run ./generator

// PairFunc sets results[i] to the pairing of points[i] with a fixed G2 point. It returns the indexes that
// it could not compute because of a division by zero, which occurs for the identity.
type PairFunc func(points []bls12381.G1Affine, results []bls12381.GT) (failedIndexes []int)

const (
	// DigitWidth is the window of the non-adjacent forms that SumG2Multiples takes.
	DigitWidth = 4
	// LadderTableSize is the number of points from which a Column selects.
	LadderTableSize = 8
)

// Column stands for adding or subtracting one table entry. IsNegative is 0 or 1.
type Column struct{ TableIndex, IsNegative uint8 }

// Ladder describes the sum of ±2ⁱ·Table[Columns[i].TableIndex]. No point of Table may be the identity.
type Ladder struct {
	Table   [LadderTableSize]bls12381.G2Affine
	Columns []Column
}

// SignedSumCount is the number of sums in SignedSums.
const SignedSumCount = 64

// SignedSums holds sums of points of the curve of G1, which need not be in the subgroup. It is safe for concurrent use.
type SignedSums interface {
	// AddPoints adds points[i] to sum j if signs[i] has bit j, and subtracts it otherwise. No address depends on signs.
	AddPoints(points []bls12381.G1Affine, signs []uint64)
	ListSums() [SignedSumCount]bls12381.G1Jac
}

// Packed holds one element of Fp12 in the form of one kernel, contiguously.
type Packed [12][8]uint64

// Packed6 is Packed for an element of Fp6.
type Packed6 [6][8]uint64

// Value is an element of Fp12, encoded as by GT.Bytes.
type Value = [bls12381.SizeOfGT]byte

// MaxValueCount values of one call of DecompressValues share their field inversions.
const MaxValueCount = 64

// Multiplication multiplies Product by Factor.
type Multiplication[V, F any] struct {
	Product *V
	Factor  *F
}

// Kernel is the code for one instruction set. Its functions are safe for concurrent use.
type Kernel struct {
	Name string

	// LaneCount is the number of points that the kernel processes at once.
	LaneCount int

	// MinDecodeCount is the smallest number of points for which the next two functions are faster than gnark-crypto.
	MinDecodeCount int

	// DecompressPoints parses compressed points of the curve of G1, which may be outside the
	// subgroup. points[i] is the identity if encoded[i] is the identity, off the curve or not canonical.
	DecompressPoints func(encoded [][fp.Bytes]byte, points []bls12381.G1Affine)

	// KeepSubgroupPoints replaces each point of that curve that is outside G1 by the identity.
	KeepSubgroupPoints func(points []bls12381.G1Affine)

	// NewSignedSums returns sums that all equal start.
	NewSignedSums func(start *bls12381.G1Affine) SignedSums

	// RaiseToQuarterOrder returns each value to the power (p−3)/4, from which square roots follow.
	RaiseToQuarterOrder func(values []fp.Element) []fp.Element

	// MultiplyG2BySeed returns each point of the twist times the absolute value of the curve's seed. The result
	// has Z = 0 if an addition was exceptional, which only the identity and points of small order cause.
	MultiplyG2BySeed func(points []bls12381.G2Jac) []bls12381.G2Jac

	// SumG2Multiples returns, for each of up to LaneCount lanes, the sum of scalar i times terms[i][lane]. digits[i] is the
	// non-adjacent form of scalar i, least significant first, and all have one length. No term may be the identity.
	// A result has Z = 0 if an addition was exceptional, which related terms can cause.
	SumG2Multiples func(terms [][]bls12381.G2Affine, digits [][]int8) []bls12381.G2Jac

	// RunLadders returns the sums of up to LaneCount ladders of one length, with Z = 0 if an addition was exceptional.
	RunLadders func(ladders []Ladder) []bls12381.G2Jac

	// PreparePairing returns the pairing with q, which must be in G2 and not the identity.
	PreparePairing func(q *bls12381.G2Affine) PairFunc

	// Pack and Unpack convert from and to gnark-crypto's form.
	Pack   func(z *Packed, x *bls12381.GT)
	Unpack func(z *bls12381.GT, x *Packed)

	// MultiplyPacked performs multiplications in order, LaneCount at a time. The Product of
	// one must not be an operand of another within such a batch.
	MultiplyPacked func(multiplications []Multiplication[Packed, Packed])

	// DecompressValues is pairing.DecompressValues for up to MaxValueCount values. It
	// also sets factors[i] to the parameters b and −b of values[i], unless that is 1.
	DecompressValues func(values []Value, factors [][2]Packed6, encoded []byte)

	// SetTorus sets z to b + w³.
	SetTorus func(z *Packed, b *Packed6)

	// MultiplyTorus is MultiplyPacked in which a Factor b stands for 4·(b + w³). It takes 30 products in Fp instead of 54.
	MultiplyTorus func(multiplications []Multiplication[Packed, Packed6])
}

// Supported lists the kernels that this build and CPU can run, fastest first. It is set during
// initialization.
var Supported []*Kernel

// GroupSize points of one call of a PairFunc share their field inversions. It is a multiple of every lane count.
const GroupSize = 16

package curve

import (
	"encoding/binary"
	"slices"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// Weights holds a point's sign in each of 64 sums, as the bits of a little-endian number.
// The number b stands for the odd weight 2b − (2⁶⁴ − 1).
type Weights [kernel.SignedSumCount / 8]uint8

// Summer adds points with secret signs to 64 sums. No address depends on a sign. Every sum starts from a secret random
// point of G1, so the variable-time arithmetic that reads it reveals nothing of the signs. It is safe for concurrent use.
type Summer struct {
	blinding bls12381.G1Affine
	sums     kernel.SignedSums
}

// NewSummer returns a Summer without points.
func NewSummer() *Summer { return newSummer(selectKernel(kernel.SignedSumCount)) }

func newSummer(vector *kernel.Kernel) *Summer {
	var seed fp.Element
	seed.MustSetRandom()
	s := &Summer{blinding: bls12381.MapToG1(seed)}
	if vector != nil {
		s.sums = vector.NewSignedSums(&s.blinding)
	} else {
		s.sums = newScalarSums(&s.blinding)
	}
	return s
}

// AddPoints adds each of points, which must be on the curve but may be outside G1, with the signs of its weights.
func (s *Summer) AddPoints(points []bls12381.G1Affine, weights []Weights) {
	signs := make([]uint64, 0, 64)
	for i := range weights {
		signs = append(signs, binary.LittleEndian.Uint64(weights[i][:]))
	}
	s.sums.AddPoints(points, signs)
}

// ListBlindedSums returns the 64 sums. If a point is outside G1, each of them is in G1 for at most one of its two signs.
func (s *Summer) ListBlindedSums() []bls12381.G1Affine {
	sums := s.sums.ListSums()
	return normalizePoints(sums[:])
}

// ComputeSum returns the sum of all points, each times its weight.
func (s *Summer) ComputeSum() bls12381.G1Affine {
	var total, correction bls12381.G1Jac
	sums := s.sums.ListSums()
	for _, sum := range slices.Backward(sums[:]) {
		total.DoubleAssign().AddAssign(&sum)
		correction.DoubleAssign().AddMixed(&s.blinding)
	}
	return *new(bls12381.G1Affine).FromJacobian(total.SubAssign(&correction))
}

// scalarSums is kernel.SignedSums for a CPU without a kernel. The sums start from a secret point, so no addition is exceptional.
type scalarSums struct {
	start bls12381.G1Affine
	mutex sync.Mutex
	sums  [kernel.SignedSumCount]bls12381.G1Jac
}

func newScalarSums(start *bls12381.G1Affine) kernel.SignedSums {
	s := &scalarSums{start: *start}
	for i := range s.sums {
		s.sums[i].FromAffine(start)
	}
	return s
}

func (s *scalarSums) AddPoints(points []bls12381.G1Affine, signs []uint64) {
	sums, terms := slices.Repeat([]bls12381.G1Affine{s.start}, len(s.sums)), make([]bls12381.G1Affine, len(s.sums))
	for i := range points {
		if points[i].IsInfinity() {
			continue
		}
		negated := new(fp.Element).Neg(&points[i].Y)
		for bit := range terms {
			terms[bit].X = points[i].X
			terms[bit].Y.Select(int(signs[i]>>bit&1), negated, &points[i].Y)
		}
		addPointwise(sums, terms)
	}
	negatedStart := new(bls12381.G1Affine).Neg(&s.start)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range sums {
		s.sums[i].AddMixed(&sums[i]).AddMixed(negatedStart)
	}
}

func (s *scalarSums) ListSums() [kernel.SignedSumCount]bls12381.G1Jac {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sums
}

package curve

import (
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// Weights holds a point's weight in each of eight sums. The byte b stands for 2b − 255, an odd number from −255 to 255.
type Weights [8]uint8

// A weight is 16·high + low with odd digits from −15 to 15, where the half n of its byte stands for the digit 2n − 15.
const (
	digitBits  = 4
	digitCount = 2 * len(Weights{})
	// The additions of interleavedCount points share a field inversion.
	interleavedCount = 4
)

// Summer computes sums with secret weights. No address depends on a weight, and every partial
// sum includes a secret random point, so no choice of points makes an addition exceptional.
type Summer struct {
	blinding bls12381.G1Affine
	// correction cancels the multiples of blinding in a sum.
	correction bls12381.G1Jac
}

// NewSummer returns a Summer, which is safe for concurrent use.
func NewSummer() *Summer {
	var seed fp.Element
	seed.MustSetRandom()
	s := &Summer{blinding: bls12381.MapToG1(seed)}
	s.correction = combineDigitSums(s.newDigitSums(), 0)
	s.correction.Neg(&s.correction)
	return s
}

// newDigitSums returns digitCount empty sums for each of interleavedCount points.
func (s *Summer) newDigitSums() []bls12381.G1Affine {
	return slices.Repeat([]bls12381.G1Affine{s.blinding}, interleavedCount*digitCount)
}

// SumPoints returns, at each index k, the sum of weights[i][k] times points[i]. The points must be in the subgroup.
func (s *Summer) SumPoints(points []bls12381.G1Affine, weights []Weights) (sums [len(Weights{})]bls12381.G1Jac) {
	tables := computeOddMultiples(points, 1<<(digitBits-1))
	digitSums, terms := s.newDigitSums(), make([]bls12381.G1Affine, 0, interleavedCount*digitCount)
	for i, table := range tables {
		if points[i].IsInfinity() {
			continue
		}
		for _, weight := range weights[i] {
			terms = append(terms, readMultiple(table, weight%(1<<digitBits), selectEntry), readMultiple(table, weight>>digitBits, selectEntry))
		}
		if len(terms) == len(digitSums) {
			addPointwise(digitSums, terms)
			terms = terms[:0]
		}
	}
	addPointwise(digitSums[:len(terms)], terms)
	for k := range sums {
		sums[k] = combineDigitSums(digitSums, k)
		sums[k].AddAssign(&s.correction)
	}
	return sums
}

func combineDigitSums(digitSums []bls12381.G1Affine, sumIndex int) (sum bls12381.G1Jac) {
	sum.FromAffine(&bls12381.G1Affine{})
	for _, digit := range [...]int{2*sumIndex + 1, 2 * sumIndex} {
		for range digitBits {
			sum.DoubleAssign()
		}
		for i := digit; i < len(digitSums); i += digitCount {
			sum.AddMixed(&digitSums[i])
		}
	}
	return sum
}

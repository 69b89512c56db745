// Package batchcheck verifies many claims z = e(U, K) for one key K, at a small part of the cost of their pairings.
//
// Each of eight tests gives every point its own secret weight w, one of the 256 odd numbers from −255 to 255,
// and compares the product of all z^w with the pairing of the sum of all w·U.
//
// Every decompressed z is cyclotomic, and no prime below 4513 divides the order of that group. So the error
// z / e(U, K) of a wrong value has 256 different powers, of which at most one cancels the errors of all other values.
// A test then passes with probability at most 2⁻⁸, and all eight with 2⁻⁶⁴. One test with long weights would not do:
// an error of order 4513 passes it with probability 1/4513. docs/design/verified-keys.md has the whole argument.
//
// A weight must be secret until its value has arrived. So AddPoints uses no address that depends on one, and AddValues may.
package batchcheck

import (
	"crypto/rand"
	"sync"
	"sync/atomic"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
)

const (
	// TestCount is the number of tests, all of which must pass.
	TestCount = len(curve.Weights{})
	// BatchSize is the largest number of values in one call of AddValues. They share their field inversions.
	BatchSize = 64
)

// Term is what one Check needs of a point after AddPoints. It is small because a client holds millions during an outage.
type Term struct {
	weights    curve.Weights
	isIdentity bool
}

// Check gives one verdict on one set of values, and must not be used again: the verdict reveals something of the weights.
//
// A test's PairSum follows the last AddPoints, and its RunTest follows that and
// the last AddValues. Apart from this order, all calls may be concurrent.
// Until Allocate or AddValues, it takes a few kilobytes.
type Check struct {
	summer   *curve.Summer
	products products
	// missingCount is the number of terms without a value, or with a refused one.
	missingCount atomic.Int64
	expected     [TestCount]bls12381.GT

	mutex sync.Mutex
	sums  [TestCount]bls12381.G1Jac
}

// New returns an empty Check.
func New() *Check { return &Check{summer: curve.NewSummer(), products: newProducts()} }

// AddPoints draws the weights of points, which must be in the G1 subgroup. It needs no key.
// The identity stands for an invalid point, whose value is taken to be 1.
func (c *Check) AddPoints(points []bls12381.G1Affine) []Term {
	terms, weights, random := make([]Term, len(points)), make([]curve.Weights, len(points)), make([]byte, len(points)*TestCount)
	_, _ = rand.Read(random) // Read never returns an error.
	for i := range terms {
		weights[i] = curve.Weights(random[i*TestCount:])
		terms[i] = Term{weights[i], points[i].IsInfinity()}
	}
	sums := c.summer.SumPoints(points, weights)
	c.missingCount.Add(int64(len(terms)))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for test := range sums {
		c.sums[test].AddAssign(&sums[test])
	}
	return terms
}

// Allocate allocates about 1 MB, which AddValues otherwise does.
func (c *Check) Allocate() { c.products.allocate() }

// decodedBatch is the scratch memory of AddValues. indexes lists the terms whose values are not 1.
type decodedBatch struct {
	parameters [BatchSize]bls12381.E6
	indexes    [BatchSize]int
}

var decodedBatches = sync.Pool{New: func() any { return new(decodedBatch) }}

// AddValues decompresses the claimed pairing of each of terms into values, and adds it to the tests. It takes each term once.
func (c *Check) AddValues(terms []Term, encoded []byte, values []bls12381.GT) {
	decoded := decodedBatches.Get().(*decodedBatch)
	defer decodedBatches.Put(decoded)
	pairing.DecompressWithParameters(values, decoded.parameters[:], encoded)
	acceptedCount, indexes := len(terms), decoded.indexes[:0]
	for i := range terms {
		switch {
		case terms[i].isIdentity:
			values[i].SetOne()
		case values[i].IsOne():
			acceptedCount--
		default:
			indexes = append(indexes, i)
		}
	}
	c.products.addValues(terms, decoded.parameters[:], indexes)
	c.missingCount.Add(-int64(acceptedCount))
}

// PairSum computes the expected result of test. It uses gnark-crypto, because the workers run the same kernel as this process.
func (c *Check) PairSum(test int, key *pairing.Fixed) {
	c.expected[test] = key.PairReference(new(bls12381.G1Affine).FromJacobian(&c.sums[test]))
}

// RunTest reports whether the values pass test. It may be called once for each.
func (c *Check) RunTest(test int) bool {
	return c.missingCount.Load() == 0 && c.products.computeProduct(test) == c.expected[test]
}

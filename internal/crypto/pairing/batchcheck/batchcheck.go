// Package batchcheck verifies many claims z = e(U, K) for one key K, at a small part of the cost of their pairings.
//
// Each point U has a secret 64-bit weight W, and the product of all z^W must equal the pairing of the sum of all W·U.
// That finds an error z / e(U, K) in GT except with probability 2⁻⁶⁴. An error outside GT can have the order 4513, and would
// pass far more often. So the weights are split into digits, and the product under each digit alone must lie in GT. An error outside GT
// passes all those tests with probability at most 2⁻⁶⁴ too. docs/design/verified-keys.md has the whole argument.
//
// A weight must be secret until its value has arrived. So AddPoints uses no address that depends on one, and AddValues may.
package batchcheck

import (
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// BatchSize is the largest number of values in one call of AddValues. They share their field inversions.
const BatchSize = kernel.MaxValueCount

// Term is what one Check needs of a point after AddPoints. It is small because a client holds millions during an outage.
type Term struct {
	weights    curve.Weights
	isIdentity bool
}

// IsIdentity reports whether the point is invalid.
func (t Term) IsIdentity() bool { return t.isIdentity }

// Check gives one verdict on one set of values, and must not be used again: the verdict reveals something of the weights.
//
// PairSum follows the last AddPoints. Start precedes AddValues, each RunTest follows the last
// AddValues, and HasPassed follows all of these. Apart from this order, all calls may be concurrent.
// Until Start, it takes about 13 kB.
type Check struct {
	// sum replaces summer after FinishPoints.
	summer *curve.Summer
	sum    bls12381.G1Affine
	// missingCount is the number of terms without a value, or with a refused one.
	missingCount atomic.Int64
	expected     *bls12381.GT
	points       pointCheck

	start    sync.Once
	digits   []digit
	products products
	// runs holds the fold of each shard, and foldedCounts their number in each test.
	runs         []run
	foldedCounts [maxTestCount]atomic.Int32
	// results holds the product of each test that has passed.
	results []*bls12381.GT
}

// New returns an empty Check.
func New() *Check { return &Check{summer: curve.NewSummer()} }

// AddPoints draws the weights of points, which must be on the curve. It needs no key.
// The identity stands for an invalid point, whose value is taken to be 1.
func (c *Check) AddPoints(points []bls12381.G1Affine) []Term {
	terms, weights, random := make([]Term, len(points)), make([]curve.Weights, len(points)), make([]byte, len(points)*weightSize)
	_, _ = rand.Read(random) // Read never returns an error.
	for i := range terms {
		weights[i] = curve.Weights(random[i*weightSize:])
		terms[i] = Term{weights[i], points[i].IsInfinity()}
	}
	c.summer.AddPoints(points, weights)
	c.points.addedCount.Add(int64(len(terms)))
	c.missingCount.Add(int64(len(terms)))
	return terms
}

// FinishPoints follows the last AddPoints, and no other call may be concurrent. It does all
// remaining work that needs no key, after which the Check takes a few hundred bytes until Start.
func (c *Check) FinishPoints() {
	c.VerifyPoints()
	c.sum, c.summer = c.computeSum(), nil
}

func (c *Check) computeSum() bls12381.G1Affine {
	if c.summer == nil {
		return c.sum
	}
	return c.summer.ComputeSum()
}

// Start returns the number of shards of all tests. Its first call chooses the fastest tests for valueCount values, and any choice is sound.
func (c *Check) Start(valueCount int) (shardCount int) {
	c.start.Do(func() {
		c.digits = splitWeight(chooseTestCount(valueCount))
		c.products, c.results = newProducts(c.digits), make([]*bls12381.GT, len(c.digits))
		c.runs = make([]run, len(c.digits)*c.digits[0].getShardCount())
	})
	return len(c.runs)
}

// Allocate is Start for at least LargeValueCount values, and also maps the 14 MB of their buckets, which AddValues otherwise does.
func (c *Check) Allocate() {
	c.Start(LargeValueCount)
	c.products.allocate()
}

// AddValues decompresses the claimed pairing of each of terms into values, and adds it to the tests. It takes each term once.
// The tests do not cover the kernel's conversion of an encoding to its value.
func (c *Check) AddValues(terms []Term, encoded []byte, values []kernel.Value) {
	c.missingCount.Add(int64(c.products.addValues(terms, encoded, values) - len(terms)))
}

// PairSum computes the expected product. It uses gnark-crypto, because the workers run the same kernel as this process.
func (c *Check) PairSum(key *pairing.Fixed) {
	c.expected = new(key.PairReference(new(c.computeSum())))
}

// RunTest folds one shard, and may be called once for each. After the last shard of
// a test, it tests whether the product of the values under that digit of their weights is in GT.
func (c *Check) RunTest(shard int) {
	shardCount := c.digits[0].getShardCount()
	test := shard / shardCount
	if c.runs[shard] = c.products.foldShard(shard); int(c.foldedCounts[test].Add(1)) < shardCount {
		return
	}
	d := c.digits[test]
	all := joinRuns(c.runs[test*shardCount:][:shardCount], d.getShardSize())
	product := divideByConjugate(all.computeWeightedProduct())
	if product.IsInSubGroup() && (d.width <= maxPlainWidth || divideByConjugate(&all.total).IsInSubGroup()) {
		c.results[test] = product
	}
}

// divideByConjugate returns the value that f stands for. No factor of f is 0. If f were, the result would be 0 too, which equals no pairing.
func divideByConjugate(f *bls12381.GT) *bls12381.GT {
	return f.Div(f, new(bls12381.GT).Conjugate(f))
}

// HasPassed returns the verdict.
func (c *Check) HasPassed() bool {
	if c.missingCount.Load() != 0 || slices.Contains(c.results, nil) || !c.VerifyPoints() {
		return false
	}
	product := *c.results[len(c.results)-1]
	for test, result := range slices.Backward(c.results[:len(c.results)-1]) {
		for range c.digits[test].width {
			product.CyclotomicSquare(&product)
		}
		product.Mul(&product, result)
	}
	return product == *c.expected
}

package batchcheck

import (
	"slices"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// Bucket j of a test is the product of the values with the weight 2j + 1, and of the inverses
// of those with the opposite weight. So a value costs one multiplication in each test.
const (
	bucketCount = 128
	// laneCount multiplications run at once, and must be independent.
	laneCount = pairing.BatchSize
	// computeProduct gives each lane 2^runBits consecutive buckets.
	runBits   = 4
	runLength = bucketCount / laneCount
)

// products computes each test's product of weighted values.
type products interface {
	allocate()
	addValues(terms []Term, values []bls12381.GT)
	// computeProduct overwrites the buckets of test.
	computeProduct(test int) bls12381.GT
}

// arithmetic multiplies elements of Fp12 in the form V. Its functions are those of kernel.Kernel.
type arithmetic[V any] struct {
	pack     func(z *V, x *bls12381.GT)
	unpack   func(z *bls12381.GT, x *V)
	multiply func([]kernel.Multiplication[V])
	// buffers holds values of type *buffer[V].
	buffers sync.Pool
}

type buffer[V any] struct {
	// factors has its own allocation, which aligns it to a cache line.
	factors *[BatchSize]V
	lanes   [laneCount]kernel.Multiplication[V]
}

// newProducts uses the fastest arithmetic of this process.
var newProducts = func() func() products {
	if len(kernel.Supported) == 0 {
		return newReferenceArithmetic().newProducts
	}
	return newKernelArithmetic(kernel.Supported[0]).newProducts
}()

func newKernelArithmetic(k *kernel.Kernel) *arithmetic[kernel.Packed] {
	return &arithmetic[kernel.Packed]{pack: k.Pack, unpack: k.Unpack, multiply: k.MultiplyPacked}
}

func newReferenceArithmetic() *arithmetic[bls12381.GT] {
	assign := func(z, x *bls12381.GT) { *z = *x }
	return &arithmetic[bls12381.GT]{pack: assign, unpack: assign, multiply: func(multiplications []kernel.Multiplication[bls12381.GT]) {
		for _, m := range multiplications {
			factor := *m.Factor
			if m.IsConjugate {
				factor.Conjugate(&factor)
			}
			m.Product.Mul(m.Product, &factor)
		}
	}}
}

func (a *arithmetic[V]) newProducts() products { return &bucketProducts[V]{arithmetic: a} }

func (a *arithmetic[V]) getBuffer() *buffer[V] {
	if pooled, found := a.buffers.Get().(*buffer[V]); found {
		return pooled
	}
	return &buffer[V]{factors: new([BatchSize]V)}
}

// bucketProducts shares one set of buckets between all threads. With a set
// for each, the work after the last value would grow with their number.
type bucketProducts[V any] struct {
	*arithmetic[V]
	mutexes [TestCount]sync.Mutex
	buckets [TestCount][]V
}

// getBuckets allocates on first use, because a small round is opened without its check. It requires the mutex of test.
func (p *bucketProducts[V]) getBuckets(test int) []V {
	if p.buckets[test] == nil {
		one := make([]V, 1)
		p.pack(&one[0], new(bls12381.GT).SetOne())
		p.buckets[test] = slices.Repeat(one, bucketCount)
	}
	return p.buckets[test]
}

func (p *bucketProducts[V]) allocate() {
	for test := range TestCount {
		p.mutexes[test].Lock()
		p.getBuckets(test)
		p.mutexes[test].Unlock()
	}
}

func (p *bucketProducts[V]) addValues(terms []Term, values []bls12381.GT) {
	b := p.getBuffer()
	defer p.buffers.Put(b)
	for i := range values {
		p.pack(&b.factors[i], &values[i])
	}
	for pendingTests := appendIndexes(make([]int, 0, TestCount), TestCount); len(pendingTests) > 0; {
		// A thread waits only if all the tests that it still needs are taken.
		position := slices.IndexFunc(pendingTests, func(test int) bool { return p.mutexes[test].TryLock() })
		if position < 0 {
			position = 0
			p.mutexes[pendingTests[0]].Lock()
		}
		test := pendingTests[position]
		p.addToBuckets(test, terms, b)
		p.mutexes[test].Unlock()
		pendingTests = slices.Delete(pendingTests, position, position+1)
	}
}

func appendIndexes(indexes []int, count int) []int {
	for index := range count {
		indexes = append(indexes, index)
	}
	return indexes
}

// addToBuckets fills the lanes with the first pending values that have different buckets, until none is left.
func (p *bucketProducts[V]) addToBuckets(test int, terms []Term, b *buffer[V]) {
	buckets := p.getBuckets(test)
	for pending := appendIndexes(make([]int, 0, BatchSize), len(terms)); len(pending) > 0; {
		var isTaken [bucketCount]bool
		count := 0
		for position := 0; position < len(pending) && count < laneCount; position++ {
			index := pending[position]
			weight := 2*int(terms[index].weights[test]) - 255
			if bucket := max(weight, -weight) / 2; !isTaken[bucket] {
				isTaken[bucket] = true
				b.lanes[count] = kernel.Multiplication[V]{Product: &buckets[bucket], Factor: &b.factors[index], IsConjugate: weight < 0}
				pending[position] = pending[count]
				count++
			}
		}
		p.multiply(b.lanes[:count])
		pending = pending[count:]
	}
}

func (p *bucketProducts[V]) computeProduct(test int) bls12381.GT {
	p.mutexes[test].Lock()
	defer p.mutexes[test].Unlock()
	buckets, lanes := p.getBuckets(test), make([]kernel.Multiplication[V], laneCount)
	// A first pass of suffix products leaves the product of a run in its bucket 0.
	// A second leaves in bucket 1 the product of each bucket to the power of its offset.
	for lastOffset := range 2 {
		for offset := runLength - 2; offset >= lastOffset; offset-- {
			for lane := range lanes {
				run := buckets[lane*runLength:]
				lanes[lane] = kernel.Multiplication[V]{Product: &run[offset], Factor: &run[offset+1]}
			}
			p.multiply(lanes)
		}
	}
	// The weight of a bucket is 2·(runLength·lane + offset) + 1.
	var total, byLane, byOffset, value bls12381.GT
	total.SetOne()
	byLane.SetOne()
	byOffset.SetOne()
	for lane := laneCount - 1; lane >= 0; lane-- {
		byLane.Mul(&byLane, &total)
		p.unpack(&value, &buckets[lane*runLength])
		total.Mul(&total, &value)
		p.unpack(&value, &buckets[lane*runLength+1])
		byOffset.Mul(&byOffset, &value)
	}
	for range runBits {
		byLane.Square(&byLane)
	}
	return *value.Mul(&byLane, &byOffset).Square(&value).Mul(&value, &total)
}

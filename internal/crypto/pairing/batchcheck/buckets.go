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
//
// A bucket holds an element f of Fp12 that stands for f / conjugate(f). That map preserves products, and ignores factors
// in Fp6. It takes b + w³ to the value with the parameter b, and −b + w³ to its inverse, and those factors are sparse.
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
	// addValues adds the value with parameters[i] under the weights of terms[i], for each i in indexes.
	addValues(terms []Term, parameters []bls12381.E6, indexes []int)
	// computeProduct overwrites the buckets of test.
	computeProduct(test int) bls12381.GT
}

// arithmetic multiplies elements of Fp12 in the form V, and has parameters in the form P. Its functions are those of kernel.Kernel.
type arithmetic[V, P any] struct {
	pack          func(z *V, x *bls12381.GT)
	unpack        func(z *bls12381.GT, x *V)
	multiply      func([]kernel.Multiplication[V, V])
	packBothSigns func(z *[2]P, b *bls12381.E6)
	multiplyTorus func([]kernel.Multiplication[V, P])
	// buffers holds values of type *buffer[V, P].
	buffers sync.Pool
}

type buffer[V, P any] struct {
	// factors has its own allocation, which aligns it to a cache line.
	factors *[BatchSize][2]P
	lanes   [laneCount]kernel.Multiplication[V, P]
}

// newProducts uses the fastest arithmetic of this process.
var newProducts = func() func() products {
	if len(kernel.Supported) == 0 {
		return newReferenceArithmetic().newProducts
	}
	return newKernelArithmetic(kernel.Supported[0]).newProducts
}()

func newKernelArithmetic(k *kernel.Kernel) *arithmetic[kernel.Packed, kernel.Packed6] {
	return &arithmetic[kernel.Packed, kernel.Packed6]{
		pack: k.Pack, unpack: k.Unpack, multiply: k.MultiplyPacked, packBothSigns: k.PackBothSigns, multiplyTorus: k.MultiplyTorus,
	}
}

func newReferenceArithmetic() *arithmetic[bls12381.GT, bls12381.GT] {
	assign := func(z, x *bls12381.GT) { *z = *x }
	multiply := func(multiplications []kernel.Multiplication[bls12381.GT, bls12381.GT]) {
		for _, m := range multiplications {
			m.Product.Mul(m.Product, m.Factor)
		}
	}
	packBothSigns := func(z *[2]bls12381.GT, b *bls12381.E6) {
		z[0] = bls12381.GT{C0: *b}
		z[0].C1.B1.SetOne()
		z[1].Conjugate(&z[0])
	}
	return &arithmetic[bls12381.GT, bls12381.GT]{pack: assign, unpack: assign, multiply: multiply, packBothSigns: packBothSigns, multiplyTorus: multiply}
}

func (a *arithmetic[V, P]) newProducts() products { return &bucketProducts[V, P]{arithmetic: a} }

func (a *arithmetic[V, P]) getBuffer() *buffer[V, P] {
	if pooled, found := a.buffers.Get().(*buffer[V, P]); found {
		return pooled
	}
	return &buffer[V, P]{factors: new([BatchSize][2]P)}
}

// bucketProducts shares one set of buckets between all threads. With a set
// for each, the work after the last value would grow with their number.
type bucketProducts[V, P any] struct {
	*arithmetic[V, P]
	mutexes [TestCount]sync.Mutex
	buckets [TestCount][]V
}

// getBuckets allocates on first use, because a small round is opened without its check. It requires the mutex of test.
func (p *bucketProducts[V, P]) getBuckets(test int) []V {
	if p.buckets[test] == nil {
		one := make([]V, 1)
		p.pack(&one[0], new(bls12381.GT).SetOne())
		p.buckets[test] = slices.Repeat(one, bucketCount)
	}
	return p.buckets[test]
}

func (p *bucketProducts[V, P]) allocate() {
	for test := range TestCount {
		p.mutexes[test].Lock()
		p.getBuckets(test)
		p.mutexes[test].Unlock()
	}
}

func (p *bucketProducts[V, P]) addValues(terms []Term, parameters []bls12381.E6, indexes []int) {
	b := p.getBuffer()
	defer p.buffers.Put(b)
	for _, index := range indexes {
		p.packBothSigns(&b.factors[index], &parameters[index])
	}
	for pendingTests := appendIndexes(make([]int, 0, TestCount), TestCount); len(pendingTests) > 0; {
		// A thread waits only if all the tests that it still needs are taken.
		position := slices.IndexFunc(pendingTests, func(test int) bool { return p.mutexes[test].TryLock() })
		if position < 0 {
			position = 0
			p.mutexes[pendingTests[0]].Lock()
		}
		test := pendingTests[position]
		p.addToBuckets(test, terms, indexes, b)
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
func (p *bucketProducts[V, P]) addToBuckets(test int, terms []Term, indexes []int, b *buffer[V, P]) {
	buckets := p.getBuckets(test)
	for pending := append(make([]int, 0, BatchSize), indexes...); len(pending) > 0; {
		var isTaken [bucketCount]bool
		count := 0
		for position := 0; position < len(pending) && count < laneCount; position++ {
			index := pending[position]
			weight, factor := 2*int(terms[index].weights[test])-255, &b.factors[index][0]
			if weight < 0 {
				weight, factor = -weight, &b.factors[index][1]
			}
			if bucket := weight / 2; !isTaken[bucket] {
				isTaken[bucket] = true
				b.lanes[count] = kernel.Multiplication[V, P]{Product: &buckets[bucket], Factor: factor}
				pending[position] = pending[count]
				count++
			}
		}
		p.multiplyTorus(b.lanes[:count])
		pending = pending[count:]
	}
}

func (p *bucketProducts[V, P]) computeProduct(test int) bls12381.GT {
	p.mutexes[test].Lock()
	defer p.mutexes[test].Unlock()
	buckets, lanes := p.getBuckets(test), make([]kernel.Multiplication[V, V], laneCount)
	// A first pass of suffix products leaves the product of a run in its bucket 0.
	// A second leaves in bucket 1 the product of each bucket to the power of its offset.
	for lastOffset := range 2 {
		for offset := runLength - 2; offset >= lastOffset; offset-- {
			for lane := range lanes {
				run := buckets[lane*runLength:]
				lanes[lane] = kernel.Multiplication[V, V]{Product: &run[offset], Factor: &run[offset+1]}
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
	value.Mul(&byLane, &byOffset).Square(&value).Mul(&value, &total)
	// No factor is 0. If value were, the result would be 0 too, which equals no pairing.
	return *value.Div(&value, new(bls12381.GT).Conjugate(&value))
}

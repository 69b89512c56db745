package batchcheck

import (
	"slices"
	"sync"
	"sync/atomic"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// Bucket j of a test is the product of the values with the digit 2j + 1, and of the inverses
// of those with the opposite digit. So a value costs one multiplication in each test.
//
// A bucket holds an element f of Fp12 that stands for f / conjugate(f). That map preserves products, and ignores factors
// in Fp6. It takes b + w³ to the value with the parameter b, and −b + w³ to its inverse, and those factors are sparse.

const (
	// laneCount multiplications run at once, and must be independent.
	laneCount = pairing.BatchSize
	// maxQueueLength buffers take 6 MB, and last eight threads for about 5 ms while the holder of a test's mutex is preempted.
	maxQueueLength = 128
)

// products computes each test's product of weighted values.
type products interface {
	// allocate makes the memory of the buckets resident.
	allocate()
	// addValues is Check.AddValues, and returns the number of refused encodings.
	addValues(terms []Term, encoded []byte, values []kernel.Value) (refusedCount int)
	// computeProducts releases the buckets of test. Its results stand for the products under the digits and under their signs.
	computeProducts(test int) (byDigit, bySign bls12381.GT)
}

// arithmetic multiplies elements of Fp12 in the form V, and has parameters in the form P. Its functions are those of kernel.Kernel.
type arithmetic[V, P any] struct {
	pack          func(z *V, x *bls12381.GT)
	unpack        func(z *bls12381.GT, x *V)
	multiply      func([]kernel.Multiplication[V, V])
	decompress    func(values []kernel.Value, factors [][2]P, encoded []byte)
	setTorus      func(z *V, b *P)
	multiplyTorus func([]kernel.Multiplication[V, P])
	// buffers holds values of type *buffer[P].
	buffers sync.Pool
	// tables holds values of type *table[V], by the width of their digit.
	tables [maxPlainWidth + 2]sync.Pool
}

// buffer holds the values of one call of addValues, until every test has taken them.
type buffer[P any] struct {
	// factors has its own allocation, which aligns it to a cache line.
	factors *[BatchSize][2]P
	weights [BatchSize]curve.Weights
	// indexes lists the values that are not 1.
	indexes        []int
	referenceCount atomic.Int32
}

// newProducts uses the fastest arithmetic of this process.
var newProducts = func() func([]digit) products {
	if len(kernel.Supported) == 0 {
		return newReferenceArithmetic().newProducts
	}
	return newKernelArithmetic(kernel.Supported[0]).newProducts
}()

func newKernelArithmetic(k *kernel.Kernel) *arithmetic[kernel.Packed, kernel.Packed6] {
	return &arithmetic[kernel.Packed, kernel.Packed6]{
		pack: k.Pack, unpack: k.Unpack, multiply: k.MultiplyPacked, decompress: k.DecompressValues,
		setTorus: k.SetTorus, multiplyTorus: k.MultiplyTorus,
	}
}

func newReferenceArithmetic() *arithmetic[bls12381.GT, bls12381.GT] {
	assign := func(z, x *bls12381.GT) { *z = *x }
	multiply := func(multiplications []kernel.Multiplication[bls12381.GT, bls12381.GT]) {
		for _, m := range multiplications {
			m.Product.Mul(m.Product, m.Factor)
		}
	}
	decompress := func(values []kernel.Value, factors [][2]bls12381.GT, encoded []byte) {
		elements, parameters := make([]bls12381.GT, BatchSize), make([]bls12381.E6, BatchSize)
		pairing.DecompressWithParameters(elements[:len(values)], parameters, encoded)
		for i := range values {
			values[i], factors[i][0] = elements[i].Bytes(), bls12381.GT{C0: parameters[i]}
			factors[i][0].C1.B1.SetOne()
			factors[i][1].Conjugate(&factors[i][0])
		}
	}
	return &arithmetic[bls12381.GT, bls12381.GT]{
		pack: assign, unpack: assign, multiply: multiply, decompress: decompress, setTorus: assign, multiplyTorus: multiply,
	}
}

func (a *arithmetic[V, P]) newProducts(digits []digit) products {
	p := &bucketProducts[V, P]{a, make([]testState[V, P], len(digits))}
	for test, d := range digits {
		p.tests[test].digit, p.tests[test].queue = d, make(chan *buffer[P], maxQueueLength)
	}
	return p
}

func (a *arithmetic[V, P]) getBuffer() *buffer[P] {
	if pooled, found := a.buffers.Get().(*buffer[P]); found {
		return pooled
	}
	return &buffer[P]{factors: new([BatchSize][2]P)}
}

// table holds the buckets of one test.
type table[V any] struct {
	buckets []V
	// A bucket that is not used stands for 1, whatever it holds.
	isUsed []bool
}

// testState has one table for all threads. With one for each, the work after the last value would grow with their number.
// A thread that finds mutex taken leaves its buffer in queue, for the next holder.
type testState[V, P any] struct {
	digit digit
	queue chan *buffer[P]

	mutex sync.Mutex
	table *table[V]
	lanes [laneCount]kernel.Multiplication[V, P]
}

type bucketProducts[V, P any] struct {
	*arithmetic[V, P]
	tests []testState[V, P]
}

// getTable requires the mutex of test.
func (p *bucketProducts[V, P]) getTable(test *testState[V, P]) *table[V] {
	if test.table == nil {
		t, found := p.tables[test.digit.width].Get().(*table[V])
		if count := test.digit.getBucketCount(); !found {
			t = &table[V]{make([]V, count), make([]bool, count)}
		}
		clear(t.isUsed)
		test.table = t
	}
	return test.table
}

func (p *bucketProducts[V, P]) allocate() {
	for i := range p.tests {
		test := &p.tests[i]
		if test.mutex.Lock(); test.table == nil {
			clear(p.getTable(test).buckets)
		}
		test.mutex.Unlock()
	}
}

var oneValue = new(bls12381.GT).SetOne().Bytes()

func (p *bucketProducts[V, P]) addValues(terms []Term, encoded []byte, values []kernel.Value) (refusedCount int) {
	b := p.getBuffer()
	p.decompress(values, b.factors[:len(values)], encoded)
	b.indexes = b.indexes[:0]
	for i := range terms {
		switch {
		case terms[i].isIdentity:
			values[i] = oneValue
		case values[i] == oneValue:
			refusedCount++
		default:
			b.indexes, b.weights[i] = append(b.indexes, i), terms[i].weights
		}
	}
	b.referenceCount.Store(int32(len(p.tests)))
	for i := range p.tests {
		p.addBuffer(&p.tests[i], b)
	}
	return refusedCount
}

// addBuffer waits for the mutex of test only if its queue is full.
func (p *bucketProducts[V, P]) addBuffer(test *testState[V, P], b *buffer[P]) {
	if !test.mutex.TryLock() {
		select {
		case test.queue <- b:
			return
		default:
			test.mutex.Lock()
		}
	}
	defer test.mutex.Unlock()
	p.addToBuckets(test, b)
	p.drainQueue(test)
}

// drainQueue requires the mutex of test.
func (p *bucketProducts[V, P]) drainQueue(test *testState[V, P]) {
	for range len(test.queue) {
		p.addToBuckets(test, <-test.queue)
	}
}

// addToBuckets fills the lanes with the first pending values that have different buckets, until none is left.
func (p *bucketProducts[V, P]) addToBuckets(test *testState[V, P], b *buffer[P]) {
	t := p.getTable(test)
	for pending := append(make([]int, 0, BatchSize), b.indexes...); len(pending) > 0; {
		takenBuckets, doneCount := make([]int, 0, laneCount), 0
		for position := 0; position < len(pending) && len(takenBuckets) < laneCount; position++ {
			index := pending[position]
			j, isNegative := test.digit.getBucket(&b.weights[index])
			switch factor := &b.factors[index][isNegative]; {
			case !t.isUsed[j]:
				t.isUsed[j] = true
				p.setTorus(&t.buckets[j], factor)
			case slices.Contains(takenBuckets, j):
				continue
			default:
				test.lanes[len(takenBuckets)] = kernel.Multiplication[V, P]{Product: &t.buckets[j], Factor: factor}
				takenBuckets = append(takenBuckets, j)
			}
			pending[position] = pending[doneCount]
			doneCount++
		}
		p.multiplyTorus(test.lanes[:len(takenBuckets)])
		pending = pending[doneCount:]
	}
	if b.referenceCount.Add(-1) == 0 {
		p.buffers.Put(b)
	}
}

func (p *bucketProducts[V, P]) computeProducts(index int) (byDigit, bySign bls12381.GT) {
	test := &p.tests[index]
	test.mutex.Lock()
	defer test.mutex.Unlock()
	p.drainQueue(test)
	t, one := p.getTable(test), new(V)
	test.table = nil
	defer p.tables[test.digit.width].Put(t)
	p.pack(one, bySign.SetOne())
	for j, isUsed := range t.isUsed {
		if !isUsed {
			t.buckets[j] = *one
		}
	}
	// Each lane has a run of consecutive buckets. A first pass of suffix products leaves the product of a run
	// in its bucket 0. A second leaves in bucket 1 the product of each bucket to the power of its offset.
	runLength, lanes := len(t.buckets)/laneCount, make([]kernel.Multiplication[V, V], laneCount)
	for lastOffset := range 2 {
		for offset := runLength - 2; offset >= lastOffset; offset-- {
			for lane := range lanes {
				run := t.buckets[lane*runLength:]
				lanes[lane] = kernel.Multiplication[V, V]{Product: &run[offset], Factor: &run[offset+1]}
			}
			p.multiply(lanes)
		}
	}
	// The digit of a bucket is 2·(runLength·lane + offset) + 1.
	var byLane, byOffset, value bls12381.GT
	byLane.SetOne()
	byOffset.SetOne()
	for lane := laneCount - 1; lane >= 0; lane-- {
		byLane.Mul(&byLane, &bySign)
		p.unpack(&value, &t.buckets[lane*runLength])
		bySign.Mul(&bySign, &value)
		p.unpack(&value, &t.buckets[lane*runLength+1])
		byOffset.Mul(&byOffset, &value)
	}
	for power := 1; power < runLength; power *= 2 {
		byLane.Square(&byLane)
	}
	byDigit.Mul(&byLane, &byOffset).Square(&byDigit).Mul(&byDigit, &bySign)
	return byDigit, bySign
}

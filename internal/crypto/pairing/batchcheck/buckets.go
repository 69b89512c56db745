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
	// maxQueueLength buffers take 6 MB, and last eight threads for about 5 ms while the holder of a shard's mutex is preempted.
	maxQueueLength = 128
)

// products computes each test's product of weighted values.
type products interface {
	// allocate makes the memory of the buckets resident.
	allocate()
	// addValues is Check.AddValues, and returns the number of refused encodings.
	addValues(terms []Term, encoded []byte, values []kernel.Value) (refusedCount int)
	// foldShard releases the buckets of a shard. Those of one test are numbered consecutively.
	foldShard(index int) run
}

// run stands for consecutive buckets. total is their product, and byOffset the product of each to the power of its offset.
type run struct{ total, byOffset bls12381.GT }

// computeWeightedProduct returns the product of each bucket to the power 2·offset + 1.
func (r *run) computeWeightedProduct() *bls12381.GT {
	product := new(bls12381.GT).Square(&r.byOffset)
	return product.Mul(product, &r.total)
}

// joinRuns returns the run of consecutive runs of length buckets each, which is a power of two.
func joinRuns(runs []run, length int) (joined run) {
	last := len(runs) - 1
	if joined = runs[last]; last == 0 {
		return joined
	}
	byIndex := joined.total
	for i := last - 1; i >= 0; i-- {
		joined.total.Mul(&joined.total, &runs[i].total)
		joined.byOffset.Mul(&joined.byOffset, &runs[i].byOffset)
		if i > 0 {
			byIndex.Mul(&byIndex, &joined.total)
		}
	}
	for power := 1; power < length; power *= 2 {
		byIndex.Square(&byIndex)
	}
	joined.byOffset.Mul(&joined.byOffset, &byIndex)
	return joined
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

// buffer holds the values of one call of addValues, until every shard has taken them.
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
	p := &bucketProducts[V, P]{a, make([]shard[V, P], len(digits)*digits[0].getShardCount())}
	for i := range p.shards {
		s, count := &p.shards[i], digits[0].getShardCount()
		s.digit, s.queue = digits[i/count], make(chan *buffer[P], maxQueueLength)
		s.firstBucket = i % count * s.digit.getShardSize()
	}
	return p
}

func (a *arithmetic[V, P]) getBuffer() *buffer[P] {
	if pooled, found := a.buffers.Get().(*buffer[P]); found {
		return pooled
	}
	return &buffer[P]{factors: new([BatchSize][2]P)}
}

// table holds the buckets of one shard.
type table[V any] struct {
	buckets []V
	// A bucket that is not used stands for 1, whatever it holds.
	isUsed []bool
}

// shard is a range of the buckets of one test, for all threads. With buckets for each, the work after the
// last value would grow with their number. A thread that finds mutex taken leaves its buffer in queue, for the next holder.
type shard[V, P any] struct {
	digit       digit
	firstBucket int
	queue       chan *buffer[P]

	mutex sync.Mutex
	table *table[V]
	lanes [laneCount]kernel.Multiplication[V, P]
}

// entry is a factor with the index of its bucket in a table.
type entry[P any] struct {
	bucket int
	factor *P
}

type bucketProducts[V, P any] struct {
	*arithmetic[V, P]
	shards []shard[V, P]
}

// getTable requires the mutex of s.
func (p *bucketProducts[V, P]) getTable(s *shard[V, P]) *table[V] {
	if s.table == nil {
		t, found := p.tables[s.digit.width].Get().(*table[V])
		if size := s.digit.getShardSize(); !found {
			t = &table[V]{make([]V, size), make([]bool, size)}
		}
		clear(t.isUsed)
		s.table = t
	}
	return s.table
}

func (p *bucketProducts[V, P]) allocate() {
	for i := range p.shards {
		s := &p.shards[i]
		if s.mutex.Lock(); s.table == nil {
			clear(p.getTable(s).buckets)
		}
		s.mutex.Unlock()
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
	b.referenceCount.Store(int32(len(p.shards)))
	for i := range p.shards {
		p.addBuffer(&p.shards[i], b)
	}
	return refusedCount
}

// addBuffer waits for the mutex of s only if its queue is full.
func (p *bucketProducts[V, P]) addBuffer(s *shard[V, P], b *buffer[P]) {
	for isQueued := false; !isQueued; {
		select {
		case s.queue <- b:
			isQueued = true
		default:
			s.mutex.Lock()
			p.drainQueue(s)
			s.mutex.Unlock()
		}
	}
	// A shard has only a part of each buffer's values, and needs about BatchSize to keep the lanes full.
	if len(s.queue) >= s.digit.getShardCount() && s.mutex.TryLock() {
		p.drainQueue(s)
		s.mutex.Unlock()
	}
}

// drainQueue requires the mutex of s.
func (p *bucketProducts[V, P]) drainQueue(s *shard[V, P]) {
	size := s.digit.getShardSize()
	for remainingCount := len(s.queue); remainingCount > 0; {
		buffers, entries := make([]*buffer[P], min(remainingCount, maxShardCount), maxShardCount), make([]entry[P], 0, maxShardCount*BatchSize)
		for i := range buffers {
			b := <-s.queue
			for _, index := range b.indexes {
				if j, isNegative := s.digit.getBucket(&b.weights[index]); j&-size == s.firstBucket {
					entries = append(entries, entry[P]{j - s.firstBucket, &b.factors[index][isNegative]})
				}
			}
			buffers[i] = b
		}
		p.addToBuckets(s, entries)
		for _, b := range buffers {
			if b.referenceCount.Add(-1) == 0 {
				p.buffers.Put(b)
			}
		}
		remainingCount -= len(buffers)
	}
}

// addToBuckets fills the lanes with the first pending entries that have different buckets, until none is left.
func (p *bucketProducts[V, P]) addToBuckets(s *shard[V, P], pending []entry[P]) {
	for t := p.getTable(s); len(pending) > 0; {
		takenBuckets, doneCount := make([]int, 0, laneCount), 0
		for position := 0; position < len(pending) && len(takenBuckets) < laneCount; position++ {
			switch e := pending[position]; {
			case !t.isUsed[e.bucket]:
				t.isUsed[e.bucket] = true
				p.setTorus(&t.buckets[e.bucket], e.factor)
			case slices.Contains(takenBuckets, e.bucket):
				continue
			default:
				s.lanes[len(takenBuckets)] = kernel.Multiplication[V, P]{Product: &t.buckets[e.bucket], Factor: e.factor}
				takenBuckets = append(takenBuckets, e.bucket)
			}
			pending[position] = pending[doneCount]
			doneCount++
		}
		p.multiplyTorus(s.lanes[:len(takenBuckets)])
		pending = pending[doneCount:]
	}
}

func (p *bucketProducts[V, P]) foldShard(index int) run {
	s := &p.shards[index]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.drainQueue(s)
	t, one := p.getTable(s), new(V)
	s.table = nil
	defer p.tables[s.digit.width].Put(t)
	p.pack(one, new(bls12381.GT).SetOne())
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
				buckets := t.buckets[lane*runLength:]
				lanes[lane] = kernel.Multiplication[V, V]{Product: &buckets[offset], Factor: &buckets[offset+1]}
			}
			p.multiply(lanes)
		}
	}
	runs := make([]run, laneCount)
	for lane := range runs {
		p.unpack(&runs[lane].total, &t.buckets[lane*runLength])
		p.unpack(&runs[lane].byOffset, &t.buckets[lane*runLength+1])
	}
	return joinRuns(runs, runLength)
}

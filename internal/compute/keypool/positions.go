package keypool

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/batchcheck"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// block is a run of consecutive positions that one task decodes.
type block struct {
	first          int
	encapsulations []byte
	// Both compute on their first call. A task that needs a result early so computes it, and waits for no queued task.
	getPoints func() []bls12381.G1Affine
	getTerms  func() []batchcheck.Term
}

func (b block) getEnd() int { return b.first + len(b.encapsulations)/EncapsulationSize }

// positionTable numbers the encapsulations of a Verifier. It is safe for concurrent use.
type positionTable struct {
	mutex    sync.Mutex
	blocks   []block
	hasValue []bool
	answers  []answer
}

// answer holds one worker's values for at most VerifyBatchSize consecutive positions.
type answer struct {
	first, worker int
	values        []byte
	// invalidOffsets lists the points outside G1. It is set only after a failed check.
	invalidOffsets []int
}

func (a answer) getEnd() int { return a.first + len(a.values)/ValueSize }

// addBlock sets the first position of added.
func (t *positionTable) addBlock(added block) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added.first = len(t.hasValue)
	t.blocks, t.hasValue = append(t.blocks, added), append(t.hasValue, make([]bool, added.getEnd()-added.first)...)
}

func (t *positionTable) getCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.hasValue)
}

func (t *positionTable) checkRange(first, count int) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if first < 0 || count < 0 || first+count > len(t.hasValue) {
		return fmt.Errorf("%d positions from %d on exceed the %d that were added", count, first, len(t.hasValue))
	}
	return nil
}

// addAnswer refuses a second value for a position: the check would pass the product of the two, and say nothing of either.
func (t *positionTable) addAnswer(added answer) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hasValue := t.hasValue[added.first:added.getEnd()]
	if offset := slices.Index(hasValue, true); offset >= 0 {
		return fmt.Errorf("position %d already has a value", added.first+offset)
	}
	for i := range hasValue {
		hasValue[i] = true
	}
	t.answers = append(t.answers, added)
	return nil
}

// listAnswers fails unless the answers cover all positions.
func (t *positionTable) listAnswers() ([]answer, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if position := slices.Index(t.hasValue, false); position >= 0 {
		return nil, fmt.Errorf("position %d has no value", position)
	}
	return t.answers, nil
}

// batch is a pooled copy of consecutive positions, with room for their values.
type batch struct {
	encapsulations []byte
	terms          []batchcheck.Term
	values         []kernel.Value
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// readBatch returns the positions from first to before end. The caller calls release.
func (t *positionTable) readBatch(first, end int) *batch {
	b := batches.Get().(*batch)
	b.encapsulations, b.terms, b.values = b.encapsulations[:0], b.terms[:0], slices.Grow(b.values[:0], end-first)[:end-first]
	t.visitBlocks(first, end, func(source block, from, to int) {
		b.encapsulations = append(b.encapsulations, source.encapsulations[from*EncapsulationSize:to*EncapsulationSize]...)
		b.terms = append(b.terms, source.getTerms()[from:to]...)
	})
	return b
}

func (t *positionTable) listPoints(first, end int) []bls12381.G1Affine {
	points := make([]bls12381.G1Affine, 0, end-first)
	t.visitBlocks(first, end, func(source block, from, to int) { points = append(points, source.getPoints()[from:to]...) })
	return points
}

// visitBlocks calls visit with the offsets of the positions from first to before end within each of their blocks.
func (t *positionTable) visitBlocks(first, end int, visit func(source block, from, to int)) {
	t.mutex.Lock()
	blocks := t.blocks
	t.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(blocks, first, func(b block, position int) int { return cmp.Compare(b.getEnd()-1, position) })
	for ; index < len(blocks) && blocks[index].first < end; index++ {
		source := blocks[index]
		visit(source, max(first-source.first, 0), min(end, source.getEnd())-source.first)
	}
}

func (b *batch) release() { batches.Put(b) }

// deriveKey returns the key that follows from b.values[index].
func (b *batch) deriveKey(target *bid.Target, index int) bid.Key {
	encapsulation := b.encapsulations[index*EncapsulationSize:]
	return target.DeriveKeyFromBytes(&b.values[index], network.Identity(encapsulation), network.G1(encapsulation[traderSize:]))
}

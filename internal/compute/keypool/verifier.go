package keypool

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/batchcheck"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// VerifyBatchSize is the number of values on whose multiples Verifier.DeriveKeys is fastest.
const VerifyBatchSize = batchcheck.BatchSize

// Verifier derives the bid keys of one round from the pairing values of workers that it does not trust.
// It is safe for concurrent use. A position is the index of an encapsulation among all that were added.
//
//  1. AddEncapsulations runs as the bids arrive, before the trigger.
//  2. StartPairings follows the last of those calls, once the round key is known. In a backlog, JoinGroup does instead.
//  3. DeriveKeys takes one value for each position, and yields provisional keys.
//  4. Verify follows the last of those calls, and corrects the keys that were wrong.
//
// The caller must have verified the round key of every opener that it passes.
type Verifier struct {
	pool      *Pool
	target    bid.Target
	check     *batchcheck.Check
	decode    pointDecoder
	positions positionTable
	// key is set by StartPairings.
	key *pairing.Fixed

	// pendingCount counts the blocks that are not decoded, and the call of StartPairings until it is
	// made. Whoever takes it to zero calls startPairingJob, and sends the result to pairingJob.
	pendingCount    atomic.Int64
	startPairingJob func() *Job
	pairingJob      chan *Job

	// These are set by JoinGroup.
	group          *checkGroup
	mayWait        bool
	stopAbandoning func() bool
}

// NoWorker is the Worker of a Correction for a point outside G1.
const NoWorker = -1

// Correction replaces the provisional key of a position, for which Worker has sent a wrong value.
type Correction struct {
	Position, Worker int
	Key              bid.Key
}

// NewVerifier returns a Verifier without positions.
func (p *Pool) NewVerifier(target bid.Target) *Verifier {
	return p.newVerifier(target, batchcheck.New(), p.selectDecoder())
}

func (p *Pool) newVerifier(target bid.Target, check *batchcheck.Check, decode pointDecoder) *Verifier {
	v := &Verifier{pool: p, target: target, check: check, decode: decode, pairingJob: make(chan *Job, 1)}
	v.pendingCount.Store(1)
	return v
}

// AddEncapsulations gives the next positions to concatenated encapsulations, which it retains, and queues their decoding.
// coordinates has untrusted y coordinates for any number of the first points, which make that faster if they are correct.
func (v *Verifier) AddEncapsulations(ctx context.Context, priority Priority, encapsulations, coordinates []byte) {
	if count := v.positions.getCount(); count < batchcheck.LargeValueCount && count+len(encapsulations)/EncapsulationSize >= batchcheck.LargeValueCount {
		v.pool.StartJob(ctx, priority.forDecoding(), 1, func(int) { v.check.Allocate() })
	}
	var added []block
	for chunk := range slices.Chunk(encapsulations, VerifyBatchSize*EncapsulationSize) {
		v.pendingCount.Add(1)
		chunkCoordinates := skipCoordinates(coordinates, len(added)*VerifyBatchSize)
		getPoints := sync.OnceValue(func() []bls12381.G1Affine { return v.decode(chunk, chunkCoordinates) })
		added = append(added, block{encapsulations: chunk, getPoints: getPoints, getTerms: sync.OnceValue(func() []batchcheck.Term {
			defer v.finishPendingStep()
			return v.check.AddPoints(getPoints())
		})})
		v.positions.addBlock(added[len(added)-1])
	}
	v.pool.StartJob(ctx, priority.forDecoding(), len(added), func(index int) { added[index].getTerms() })
}

// StartPairings queues the pairing of the check, or has it queued once all positions are decoded.
func (v *Verifier) StartPairings(ctx context.Context, priority Priority, opener *bid.Opener) {
	v.key = opener.GetPairing()
	v.startPairingJob = func() *Job { return v.pairSums(ctx, priority, v.check) }
	v.finishPendingStep()
}

func (v *Verifier) finishPendingStep() {
	if v.pendingCount.Add(-1) == 0 {
		v.pairingJob <- v.startPairingJob()
	}
}

func (v *Verifier) pairSums(ctx context.Context, priority Priority, check *batchcheck.Check) *Job {
	tasks := []func(){func() { check.PairSum(v.key) }, func() { check.VerifyPoints() }}
	return v.pool.StartJob(ctx, priority, len(tasks), func(index int) { tasks[index]() })
}

// ComputeValues does a worker's part for count positions from first on, with the points that are already decoded.
func (v *Verifier) ComputeValues(ctx context.Context, priority Priority, first, count int, waitOpener OpenerWaiter) ([]byte, error) {
	if err := v.positions.checkRange(first, count); err != nil {
		return nil, err
	}
	return v.pool.pairPoints(ctx, priority, count, waitOpener, func(from, to int) []bls12381.G1Affine {
		return v.positions.listPoints(first+from, first+to)
	})
}

// DeriveKeys passes to tryKey the provisional keys for the concatenated values that worker has sent for the positions from first on. Nothing
// that they decrypt may be used before Verify. It retains values, runs on the calling goroutine, and may be a task of the pool.
//
// tryKey reports whether the key decrypts the bid. If not, and if the kernel has erred, it gets a second key for that position.
func (v *Verifier) DeriveKeys(first int, values []byte, worker int, tryKey func(position int, key bid.Key) bool) error {
	if len(values)%ValueSize != 0 {
		return fmt.Errorf("values has %d bytes, expected a multiple of %d", len(values), ValueSize)
	}
	if err := v.positions.checkRange(first, len(values)/ValueSize); err != nil {
		return err
	}
	check := v.check
	if v.group != nil {
		check = v.group.check
	}
	check.Start(v.positions.getCount())
	for chunk := range slices.Chunk(values, VerifyBatchSize*ValueSize) {
		added := answer{first: first, worker: worker, values: chunk}
		if err := v.positions.addAnswer(added); err != nil {
			return err
		}
		b := v.positions.readBatch(added.first, added.getEnd())
		check.AddValues(b.terms, chunk, b.values)
		v.tryKeys(added, b, tryKey)
		b.release()
		first = added.getEnd()
	}
	return nil
}

// tryKeys has gnark-crypto decompress each value whose key fails, because an error of the kernel would cost a trader its bid.
func (v *Verifier) tryKeys(received answer, b *batch, tryKey func(position int, key bid.Key) bool) {
	var failedIndexes []int
	var encoded []byte
	for i := range b.values {
		if !tryKey(received.first+i, b.deriveKey(&v.target, i)) && !b.terms[i].IsIdentity() {
			failedIndexes, encoded = append(failedIndexes, i), append(encoded, received.values[i*ValueSize:][:ValueSize]...)
		}
	}
	if len(failedIndexes) == 0 {
		return
	}
	references := make([]bls12381.GT, len(failedIndexes))
	pairing.DecompressValues(references, encoded)
	for j, i := range failedIndexes {
		if reference := references[j].Bytes(); reference != b.values[i] {
			b.values[i] = reference
			tryKey(received.first+i, b.deriveKey(&v.target, i))
		}
	}
}

// Verify returns a correction for each wrong value and each point outside G1. All other keys are then final. It may be called once.
func (v *Verifier) Verify(ctx context.Context, priority Priority) ([]Correction, error) {
	answers, err := v.positions.listAnswers()
	if err != nil {
		return nil, err
	}
	if hasPassed, err := v.runFirstCheck(ctx, priority); hasPassed || err != nil {
		return nil, err
	}
	corrections, err := v.correctInvalidPoints(ctx, priority, answers)
	if err != nil {
		return nil, err
	}
	answersByWorker := map[int][]answer{}
	for _, a := range answers {
		answersByWorker[a.worker] = append(answersByWorker[a.worker], a)
	}
	for _, worker := range slices.Sorted(maps.Keys(answersByWorker)) {
		found, err := v.correctAnswers(ctx, priority, answersByWorker[worker])
		if err != nil {
			return nil, err
		}
		corrections = append(corrections, found...)
	}
	return corrections, nil
}

func (v *Verifier) runFirstCheck(ctx context.Context, priority Priority) (hasPassed bool, err error) {
	if v.group != nil {
		return v.waitForGroup(ctx, priority)
	}
	select {
	case pairings := <-v.pairingJob: // DeriveKeys has decoded every block.
		return v.runTests(ctx, priority, v.check, pairings)
	default:
		return false, errors.New("each call of Verify needs an earlier call of StartPairings")
	}
}

func (v *Verifier) runTests(ctx context.Context, priority Priority, check *batchcheck.Check, pairings *Job) (hasPassed bool, err error) {
	tests := v.pool.StartJob(ctx, priority, check.Start(0), check.RunTest)
	if err := cmp.Or(tests.Wait(), pairings.Wait()); err != nil {
		return false, err
	}
	return check.HasPassed(), nil
}

// correctInvalidPoints sets the invalidOffsets of answers, and gives those positions random keys.
func (v *Verifier) correctInvalidPoints(ctx context.Context, priority Priority, answers []answer) (corrections []Correction, err error) {
	if v.check.VerifyPoints() {
		return nil, nil
	}
	v.pool.recordInvalidPoint()
	err = v.pool.StartJob(ctx, priority, len(answers), func(index int) {
		answers[index].invalidOffsets = pairing.ListOutsideSubgroup(v.listValidPoints(answers[index]))
	}).Wait()
	if err != nil {
		return nil, err
	}
	for _, a := range answers {
		for _, offset := range a.invalidOffsets {
			key := v.target.DeriveKey(new(bls12381.GT).SetOne(), network.Identity{}, network.G1{})
			corrections = append(corrections, Correction{Position: a.first + offset, Worker: NoWorker, Key: key})
		}
	}
	return corrections, nil
}

// listValidPoints returns the points of received, with the identity at its invalidOffsets.
func (v *Verifier) listValidPoints(received answer) []bls12381.G1Affine {
	points := v.positions.listPoints(received.first, received.getEnd())
	for _, offset := range received.invalidOffsets {
		points[offset] = bls12381.G1Affine{}
	}
	return points
}

// correctAnswers accepts answers if they pass a whole check of their own, with fresh weights, and otherwise recomputes them.
func (v *Verifier) correctAnswers(ctx context.Context, priority Priority, answers []answer) ([]Correction, error) {
	processAnswers := func(process func(index int, b *batch)) error {
		return v.pool.StartJob(ctx, priority, len(answers), func(index int) {
			b := v.positions.readBatch(answers[index].first, answers[index].getEnd())
			defer b.release()
			process(index, b)
		}).Wait()
	}
	check := batchcheck.New()
	check.Start(len(answers) * VerifyBatchSize)
	err := processAnswers(func(index int, b *batch) {
		check.AddValues(check.AddPoints(v.listValidPoints(answers[index])), answers[index].values, b.values)
	})
	if err != nil {
		return nil, err
	}
	if hasPassed, err := v.runTests(ctx, priority, check, v.pairSums(ctx, priority, check)); hasPassed || err != nil {
		return nil, err
	}
	corrections := make([][]Correction, len(answers))
	if err := processAnswers(func(index int, b *batch) { corrections[index] = v.recomputeAnswer(answers[index], b) }); err != nil {
		return nil, err
	}
	return slices.Concat(corrections...), nil
}

// recomputeAnswer blames the worker only for a value that differs from the pairing, and never for a failed test alone.
func (v *Verifier) recomputeAnswer(received answer, b *batch) (corrections []Correction) {
	points := v.listValidPoints(received)
	values := make([]bls12381.GT, len(points))
	v.key.PairConfirmed(points, values)
	expected := pairing.CompressValues(nil, values)
	for i := range values {
		if !points[i].IsInfinity() && !bytes.Equal(received.values[i*ValueSize:][:ValueSize], expected[i*ValueSize:][:ValueSize]) {
			b.values[i] = values[i].Bytes()
			corrections = append(corrections, Correction{Position: received.first + i, Worker: received.worker, Key: b.deriveKey(&v.target, i)})
		}
	}
	return corrections
}

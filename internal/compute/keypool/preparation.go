package keypool

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/batchcheck"
)

// Preparation is the compact result of all work on a round's encapsulations that needs no round key.
// A client holds one for each round of an outage. It is safe for concurrent use.
//
// Its weights are secret until it is resumed, and it can be resumed once, with the encapsulations that it was made from.
type Preparation struct {
	digest [sha256.Size]byte
	state  atomic.Pointer[preparedState]
}

// preparedState has either check, decode and terms, or points.
type preparedState struct {
	check  *batchcheck.Check
	decode pointDecoder
	terms  []batchcheck.Term
	points []bls12381.G1Affine
}

func newPreparation(encapsulations []byte, state *preparedState) *Preparation {
	prepared := &Preparation{digest: sha256.Sum256(encapsulations)}
	prepared.state.Store(state)
	return prepared
}

// PrepareVerifier does the work of AddEncapsulations, and keeps no points.
func (p *Pool) PrepareVerifier(ctx context.Context, priority Priority, encapsulations, coordinates []byte) (*Preparation, error) {
	state := &preparedState{check: batchcheck.New(), decode: p.selectDecoder(), terms: make([]batchcheck.Term, len(encapsulations)/EncapsulationSize)}
	err := p.RunRanges(ctx, priority.forDecoding(), len(state.terms), VerifyBatchSize, func(first, end int) {
		points := state.decode(encapsulations[first*EncapsulationSize:end*EncapsulationSize], skipCoordinates(coordinates, first))
		copy(state.terms[first:], state.check.AddPoints(points))
	})
	if err == nil {
		err = p.StartJob(ctx, priority.forDecoding(), 1, func(int) { state.check.FinishPoints() }).Wait()
	}
	if err != nil {
		return nil, err
	}
	if !state.check.VerifyPoints() {
		p.recordInvalidPoint()
	}
	return newPreparation(encapsulations, state), nil
}

// PrepareLocalRound does the work of NewLocalRound.
func (p *Pool) PrepareLocalRound(ctx context.Context, priority Priority, encapsulations []byte) (*Preparation, error) {
	local := p.NewLocalRound(ctx, priority, bid.Target{}, encapsulations)
	if err := local.decoding.Wait(); err != nil {
		return nil, err
	}
	return newPreparation(encapsulations, &preparedState{points: local.points}), nil
}

// Resume returns the Verifier or the LocalRound that has been prepared, with all of encapsulations added.
// Both are nil if prepared was made from other encapsulations, or has been resumed before.
func (p *Pool) Resume(ctx context.Context, prepared *Preparation, target bid.Target, encapsulations []byte) (*Verifier, *LocalRound) {
	state := prepared.state.Swap(nil)
	if state == nil || sha256.Sum256(encapsulations) != prepared.digest {
		return nil, nil
	}
	if state.check == nil {
		return nil, &LocalRound{pool: p, target: target, encapsulations: encapsulations, points: state.points, decoding: p.StartJob(ctx, Priority{}, 0, nil)}
	}
	v, terms := p.newVerifier(target, state.check, state.decode), state.terms
	for chunk := range slices.Chunk(encapsulations, VerifyBatchSize*EncapsulationSize) {
		blockTerms := terms[:len(chunk)/EncapsulationSize]
		terms = terms[len(blockTerms):]
		// Only the client's own pairings and a failed check need the points again.
		getPoints := sync.OnceValue(func() []bls12381.G1Affine { return v.decode(chunk, nil) })
		v.positions.addBlock(block{encapsulations: chunk, getPoints: getPoints, getTerms: func() []batchcheck.Term { return blockTerms }})
	}
	return v, nil
}

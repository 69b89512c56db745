package keypool

import (
	"context"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// LocalRound derives the bid keys of a round that is too small to repay the check of a Verifier.
type LocalRound struct {
	pool           *Pool
	target         bid.Target
	encapsulations []byte
	// points may be read once decoding has ended.
	points   []bls12381.G1Affine
	decoding *Job
}

// NewLocalRound retains concatenated encapsulations and queues their decoding, which needs no round key.
func (p *Pool) NewLocalRound(ctx context.Context, priority Priority, target bid.Target, encapsulations []byte) *LocalRound {
	encoded := listPoints(encapsulations, EncapsulationSize)
	r := &LocalRound{pool: p, target: target, encapsulations: encapsulations, points: make([]bls12381.G1Affine, len(encoded))}
	r.decoding = p.startRanges(ctx, priority.forDecoding(), len(encoded), maxTaskSize, func(first, end int) {
		copy(r.points[first:], pairing.DecodeConfirmed(encoded[first:end]))
	})
	return r
}

// DeriveKeys returns the final key of each encapsulation. The caller must have verified the round key of opener.
func (r *LocalRound) DeriveKeys(ctx context.Context, priority Priority, opener *bid.Opener) ([]bid.Key, error) {
	if err := r.decoding.Wait(); err != nil || len(r.points) == 0 {
		return nil, err
	}
	key, values := opener.GetPairing(), make([]bls12381.GT, len(r.points))
	// One reference pairing confirms all tasks, and runs beside them.
	var sumPairing bls12381.GT
	confirmation := r.pool.StartJob(ctx, priority, 1, func(int) { sumPairing = key.PairSum(r.points) })
	err := r.pool.RunRanges(ctx, priority, len(values), r.pool.GetTaskSize(len(values)), func(first, end int) {
		key.Pair(r.points[first:end], values[first:end])
	})
	if err == nil {
		err = confirmation.Wait()
	}
	if err != nil {
		return nil, err
	}
	key.CorrectResults(r.points, values, sumPairing)
	keys := make([]bid.Key, len(values))
	for i := range keys {
		keys[i] = deriveKey(&r.target, &values[i], r.encapsulations[i*EncapsulationSize:])
	}
	return keys, nil
}

// deriveKey returns the key that follows from value for the first of encapsulations.
func deriveKey(target *bid.Target, value *bls12381.GT, encapsulations []byte) bid.Key {
	return target.DeriveKey(value, network.Identity(encapsulations), network.G1(encapsulations[traderSize:]))
}

package bid

import (
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// FinalBatchSize encapsulations share one reference pairing in DeriveFinalKeys, which adds 5% to their cost.
const FinalBatchSize = 128

// DeriveFinalKeys returns the key of each bid from its bytes alone, with one pairing per distinct
// U. A bid is invalid exactly if Decrypt fails with this key. Since that verdict costs a trader
// its bid, the round key is verified and the fast arithmetic is checked against gnark-crypto's.
func (o *Opener) DeriveFinalKeys(bids []*Sealed) ([]Key, error) {
	if len(bids) == 0 {
		return nil, nil
	}
	var encoded [][48]byte
	bidIndexes := map[network.G1][]int{}
	for i, sealed := range bids {
		if err := o.target.CheckBid(sealed); err != nil {
			return nil, err
		}
		if bidIndexes[sealed.Point] == nil {
			encoded = append(encoded, sealed.Point)
		}
		bidIndexes[sealed.Point] = append(bidIndexes[sealed.Point], i)
	}
	if err := o.verifyRoundKey(); err != nil {
		return nil, err
	}
	keys, values := make([]Key, len(bids)), make([]bls12381.GT, min(len(encoded), FinalBatchSize))
	for batch := range slices.Chunk(encoded, FinalBatchSize) {
		points := pairing.DecodeConfirmed(batch)
		o.fixed.PairConfirmed(points, values[:len(batch)])
		for j, compressed := range batch {
			for _, i := range bidIndexes[compressed] {
				keys[i] = o.target.DeriveKey(&values[j], bids[i].Trader, compressed)
			}
		}
	}
	return keys, nil
}

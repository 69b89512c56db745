package bid

import (
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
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
		if err := o.checkTarget(sealed); err != nil {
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
	points, invalid := decodeChecked(encoded)
	for _, point := range invalid {
		for _, i := range bidIndexes[point] {
			keys[i] = newRandomKey() // A trader could encrypt under any predictable key.
		}
	}
	for start := 0; start < len(points); start += FinalBatchSize {
		batch := points[start:min(start+FinalBatchSize, len(points))]
		o.fixed.Pair(batch, values[:len(batch)])
		correctPairings(o.fixed, batch, values[:len(batch)])
		for j := range batch {
			compressed := batch[j].Bytes()
			for _, i := range bidIndexes[compressed] {
				keys[i] = o.target.deriveKey(&values[j], bids[i].Trader, compressed)
			}
		}
	}
	return keys, nil
}

// decodeChecked returns the valid points, and the encodings that gnark-crypto refuses too.
func decodeChecked(encoded [][48]byte) (points []bls12381.G1Affine, invalid [][48]byte) {
	decoded, isValid := make([]bls12381.G1Affine, len(encoded)), make([]bool, len(encoded))
	pairing.DecodePoints(encoded, decoded, isValid)
	for i, point := range decoded {
		var err error
		if !isValid[i] || !point.IsOnCurve() || point.Bytes() != encoded[i] {
			point, err = curve.ParseG1(encoded[i])
		}
		if err != nil {
			invalid = append(invalid, encoded[i])
		} else {
			points = append(points, point)
		}
	}
	return points, invalid
}

// correctPairings replaces values by gnark-crypto's results unless they pass a check. By
// bilinearity, the product of the points' pairings is the pairing of their sum.
func correctPairings(fixed *pairing.Fixed, points []bls12381.G1Affine, values []bls12381.GT) {
	var sum bls12381.G1Jac
	sum.FromAffine(&points[0])
	product := values[0]
	for i := 1; i < len(points); i++ {
		sum.AddMixed(&points[i])
		product.Mul(&product, &values[i])
	}
	if fixed.PairReference(new(bls12381.G1Affine).FromJacobian(&sum)) == product {
		return
	}
	for i := range points {
		values[i] = fixed.PairReference(&points[i])
	}
}

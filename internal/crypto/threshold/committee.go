package threshold

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrInvalidShare means that at least one of the combined shares is invalid.
// As after a failed Verify, VerifyShare finds which.
var ErrInvalidShare = errors.New("invalid share")

// Committee combines and verifies the shares of one epoch. It is safe for concurrent use.
type Committee struct {
	threshold int
	publicKey bls12381.G1Affine
	// Verification keys are parsed on first use, because only a failed combination needs them.
	verificationKeys []func() (bls12381.G1Affine, error)
}

// NewCommittee validates the public key of epoch.
func NewCommittee(epoch *network.VerifiedEpoch) (*Committee, error) {
	publicKey, err := curve.ParseG1(epoch.Record.PublicKey)
	if err != nil {
		return nil, fmt.Errorf("epoch %d: public key: %w", epoch.Record.Epoch, err)
	}
	committee := &Committee{threshold: epoch.Roster.Threshold, publicKey: publicKey}
	for _, key := range epoch.Record.VerificationKeys {
		committee.verificationKeys = append(committee.verificationKeys, sync.OnceValues(func() (bls12381.G1Affine, error) { return curve.ParseG1(key) }))
	}
	return committee, nil
}

// GetThreshold returns the number of shares that Combine takes.
func (c *Committee) GetThreshold() int { return c.threshold }

// Combine interpolates exactly a threshold of shares, where shares[i] is that of
// keyper indexes[i]. The result is right only if Verify accepts it.
func (c *Committee) Combine(indexes []network.KeyperIndex, shares []Share) (Signature, error) {
	if len(indexes) != c.threshold || len(shares) != c.threshold {
		return Signature{}, fmt.Errorf("%d shares with %d indexes, expected %d of each", len(shares), len(indexes), c.threshold)
	}
	seen := make([]bool, len(c.verificationKeys))
	points := make([]bls12381.G2Affine, len(shares))
	for i, index := range indexes {
		if int(index) >= len(seen) || seen[index] {
			return Signature{}, fmt.Errorf("keyper index %d is repeated or not below the committee size %d", index, len(seen))
		}
		seen[index] = true
		var err error
		if points[i], err = curve.ParseUncompressedG2((*[ShareSize]byte)(&shares[i])); err != nil {
			return Signature{}, fmt.Errorf("%w of keyper %d: %w", ErrInvalidShare, index, err)
		}
	}
	weights, scale := computeLagrangeWeights(indexes)
	sum := curve.SumMultiples(points, weights)
	if sum.Z.IsZero() || !sum.IsInSubGroup() {
		return Signature{}, fmt.Errorf("%w: the combined point is the identity or outside the subgroup", ErrInvalidShare)
	}
	var signature Signature
	signature.point.FromJacobian(sum.ScalarMultiplication(&sum, scale))
	return signature, nil
}

// Verify reports whether signature is the epoch's signature on message.
func (c *Committee) Verify(message *Message, signature Signature) bool {
	return VerifyPoint(&c.publicKey, message, &signature.point)
}

// VerifyShare reports whether share is the share of keyper index on message.
func (c *Committee) VerifyShare(message *Message, index network.KeyperIndex, share Share) bool {
	if int(index) >= len(c.verificationKeys) {
		return false
	}
	point, err := curve.ParseUncompressedG2((*[ShareSize]byte)(&share))
	if err != nil || !point.IsInSubGroup() {
		return false
	}
	key, err := c.verificationKeys[index]()
	return err == nil && VerifyPoint(&key, message, &point)
}

// VerifyBatch reports whether every signatures[i] is the epoch's signature on
// messages[i]. It uses one pairing check and errs with probability 2⁻⁶⁴.
func (c *Committee) VerifyBatch(messages []*Message, signatures []Signature) bool {
	if len(messages) != len(signatures) {
		return false
	}
	if len(messages) == 0 {
		return true
	}
	weights := make([]big.Int, len(messages))
	messagePoints, signaturePoints := make([]bls12381.G2Affine, len(messages)), make([]bls12381.G2Affine, len(messages))
	for i := range messages {
		var weight [8]byte
		_, _ = rand.Read(weight[:]) // Read never returns an error.
		weights[i].SetBytes(weight[:])
		messagePoints[i], signaturePoints[i] = messages[i].point, signatures[i].point
	}
	// Only the ratios of the weights must be unpredictable.
	weights[0].SetInt64(1)
	messageSum, signatureSum := curve.SumMultiples(messagePoints, weights), curve.SumMultiples(signaturePoints, weights)
	var message Message
	message.point.FromJacobian(&messageSum)
	return VerifyPoint(&c.publicKey, &message, new(bls12381.G2Affine).FromJacobian(&signatureSum))
}

// VerifyPoint reports whether e(key, message) = e(G1, signature), for subgroup points.
func VerifyPoint(key *bls12381.G1Affine, message *Message, signature *bls12381.G2Affine) bool {
	_, _, generator, _ := bls12381.Generators()
	valid, err := bls12381.PairingCheck([]bls12381.G1Affine{*key, *generator.Neg(&generator)}, []bls12381.G2Affine{message.point, *signature})
	return err == nil && valid
}

package threshold

import (
	"errors"
	"fmt"
	"slices"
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
	signatures, err := c.CombineAll(indexes, [][]Share{shares})
	if err != nil {
		return Signature{}, err
	}
	return signatures[0], nil
}

// CombineAll is Combine for the shares of the same keypers on several messages, and fails
// if any combination does. A batch is faster than single calls.
func (c *Committee) CombineAll(indexes []network.KeyperIndex, shareLists [][]Share) ([]Signature, error) {
	seen := make([]bool, len(c.verificationKeys))
	for _, index := range indexes {
		if int(index) >= len(seen) || seen[index] {
			return nil, fmt.Errorf("keyper index %d is repeated or not below the committee size %d", index, len(seen))
		}
		seen[index] = true
	}
	lists := make([][]bls12381.G2Affine, len(shareLists))
	for position, shares := range shareLists {
		if len(indexes) != c.threshold || len(shares) != c.threshold {
			return nil, fmt.Errorf("%d shares with %d indexes, expected %d of each", len(shares), len(indexes), c.threshold)
		}
		lists[position] = make([]bls12381.G2Affine, len(shares))
		for i := range shares {
			var err error
			if lists[position][i], err = curve.ParseUncompressedG2((*[ShareSize]byte)(&shares[i])); err != nil {
				return nil, fmt.Errorf("%w of keyper %d: %w", ErrInvalidShare, indexes[i], err)
			}
		}
	}
	weights, scale := ComputeLagrangeWeights(indexes)
	sums := curve.SumAllMultiples(lists, weights)
	if slices.Contains(curve.CheckSubgroup(sums), false) {
		return nil, fmt.Errorf("%w: the combined point is the identity or outside the subgroup", ErrInvalidShare)
	}
	signatures := make([]Signature, len(sums))
	for i, point := range curve.MultiplyAllG2(sums, scale) {
		signatures[i].point = point
	}
	return signatures, nil
}

// Prepare makes a later Verify of message faster.
func (c *Committee) Prepare(message *Message) { message.Prepare(&c.publicKey) }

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
	messagePoints, signaturePoints := make([]bls12381.G2Affine, len(messages)), make([]bls12381.G2Affine, len(messages))
	for i := range messages {
		messagePoints[i], signaturePoints[i] = messages[i].mapped, signatures[i].point
	}
	messageSum, signatureSum := curve.SumRandomMultiples(messagePoints, signaturePoints)
	return VerifyPoint(&c.publicKey, &Message{mapped: messageSum}, &signatureSum)
}

// VerifyBatchWithShares is VerifyBatch without the messages, for the holder of secret. shares[i] must be
// secret's own share on the message of signatures[i], from a source that the caller trusts.
//
// With the epoch's secret s and the secret share x, a valid signature is s/x times that share.
func (c *Committee) VerifyBatchWithShares(secret *SecretShare, shares []*Share, signatures []Signature) bool {
	if len(shares) != len(signatures) || len(shares) == 0 {
		return false
	}
	sharePoints, signaturePoints := make([]bls12381.G2Affine, len(shares)), make([]bls12381.G2Affine, len(shares))
	for i, share := range shares {
		point, err := curve.ParseUncompressedG2((*[ShareSize]byte)(share))
		if err != nil {
			return false
		}
		sharePoints[i], signaturePoints[i] = point, signatures[i].point
	}
	shareSum, signatureSum := curve.SumRandomMultiples(sharePoints, signaturePoints)
	ownKey := curve.MultiplySecretGenerator(secret.scalar)
	valid, err := bls12381.PairingCheck(
		[]bls12381.G1Affine{c.publicKey, *ownKey.Neg(&ownKey)}, []bls12381.G2Affine{shareSum, signatureSum})
	return err == nil && valid
}

// VerifyPoint reports whether e(key, message) = e(G1, signature), for subgroup points.
func VerifyPoint(key *bls12381.G1Affine, message *Message, signature *bls12381.G2Affine) bool {
	_, _, generator, _ := bls12381.Generators()
	generator.Neg(&generator)
	if prepared := message.millerLoop.Load(); prepared != nil && prepared.key == *key {
		product := bls12381.FinalExponentiation(new(runMillerLoop(&generator, signature)), &prepared.value)
		return product.IsOne()
	}
	valid, err := bls12381.PairingCheck([]bls12381.G1Affine{*key, generator}, []bls12381.G2Affine{message.GetPoint(), *signature})
	return err == nil && valid
}

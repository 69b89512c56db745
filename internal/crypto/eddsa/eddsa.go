// Package eddsa verifies Ed25519 signatures under one exact rule.
//
// RFC 8032 leaves choices to a verifier, and libraries make them differently. A signer can therefore craft a
// signature that one accepts and another refuses. The rule here is that of ZIP 215, with one more condition:
//
//   - The public key A and R are encodings of curve points, canonical or not.
//   - S is below the group order.
//   - [8][S]B = [8]R + [8][k]A, where k hashes the encodings as they were given.
//   - A does not have small order, because anyone can sign for such a key.
//
// The factor 8 makes a signature valid in a batch exactly if it is valid alone. testdata/vectors/ed25519.json
// holds the cases that every implementation must agree on.
package eddsa

import (
	"crypto/sha512"
	"encoding/hex"

	"filippo.io/edwards25519"
)

// smallOrderKeys holds, without the sign bit, every encoding of the eight
// points of small order: y = 0, 1 and p − 1, the two y of order 8, and y = p and p + 1.
var smallOrderKeys = func() map[[32]byte]bool {
	keys := map[[32]byte]bool{}
	for _, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		key, err := hex.DecodeString(text)
		if err != nil {
			panic(err)
		}
		keys[[32]byte(key)] = true
	}
	return keys
}()

// HasSmallOrder reports whether publicKey encodes a point whose order divides 8.
func HasSmallOrder(publicKey [32]byte) bool {
	publicKey[31] &= 0x7f
	return smallOrderKeys[publicKey]
}

// Claim states that Signature is PublicKey's signature on Digest.
type Claim struct {
	PublicKey [32]byte
	Digest    [32]byte
	Signature [64]byte
}

// computeChallenge returns the scalar k.
func (c *Claim) computeChallenge() (challenge edwards25519.Scalar) {
	var input [96]byte
	copy(input[:], c.Signature[:32])
	copy(input[32:], c.PublicKey[:])
	copy(input[64:], c.Digest[:])
	hash := sha512.Sum512(input[:])
	_, _ = challenge.SetUniformBytes(hash[:]) // It fails only for another length than 64.
	return challenge
}

// Verify reports whether the claim is true.
func (c *Claim) Verify() bool {
	var publicKey, commitment, difference edwards25519.Point
	var response edwards25519.Scalar
	if _, err := response.SetCanonicalBytes(c.Signature[32:]); err != nil || HasSmallOrder(c.PublicKey) {
		return false
	}
	if _, err := publicKey.SetBytes(c.PublicKey[:]); err != nil {
		return false
	}
	if _, err := commitment.SetBytes(c.Signature[:32]); err != nil {
		return false
	}
	challenge := c.computeChallenge()
	difference.VarTimeDoubleScalarBaseMult(&challenge, publicKey.Negate(&publicKey), &response)
	return isSmallOrderPoint(difference.Subtract(&difference, &commitment))
}

func isSmallOrderPoint(point *edwards25519.Point) bool {
	return new(edwards25519.Point).MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1
}

package dkg

import (
	"errors"
	"fmt"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// complaint lets anyone decrypt its author's share of one dealing. It reveals
// only a point that the dealer has proved it can compute.
type complaint struct {
	dealer network.KeyperIndex
	// ephemeralKey repeats the dealing's, so that the proof verifies without the board.
	ephemeralKey bls12381.G1Affine
	// sharedPoint is the author's decryption key times ephemeralKey.
	sharedPoint bls12381.G1Affine
	// The Chaum-Pedersen proof of that relation.
	challenge, response fr.Element
}

func (s *Session) newComplaint(author, dealer network.KeyperIndex, d *dealing, decryptionKey *fr.Element) *complaint {
	c := &complaint{
		dealer:       dealer,
		ephemeralKey: d.ephemeralKey,
		sharedPoint:  curve.MultiplySecretG1(&d.ephemeralKey, decryptionKey),
	}
	// The nonce is derived from the key and the whole statement, so that a repeated
	// random stream cannot reveal the long-term key.
	nonce := hashToScalar(
		s.startDigest("tuvalo/dkg-complaint-nonce/v1", author).AddUint64(uint64(dealer)).AddFixed(decryptionKey.Marshal()),
		c.ephemeralKey,
	)
	c.challenge = s.computeComplaintChallenge(
		author,
		c,
		curve.MultiplySecretGenerator(&nonce),
		curve.MultiplySecretG1(&c.ephemeralKey, &nonce),
	)
	c.response = computeResponse(&nonce, &c.challenge, decryptionKey)
	return c
}

func (s *Session) verifyComplaint(author network.KeyperIndex, c *complaint) error {
	encryptionKey, err := s.encryptionKeys[author]()
	if err != nil {
		return fmt.Errorf("author's encryption key: %w", err)
	}
	// A small-order component in sharedPoint would pass the proof for some
	// challenges and change the pad, which would exclude an honest dealer.
	if !c.ephemeralKey.IsInSubGroup() || !c.sharedPoint.IsInSubGroup() {
		return errors.New("ephemeral key or shared point is outside the subgroup")
	}
	var responsePoint bls12381.G1Affine
	responsePoint.ScalarMultiplication(&c.ephemeralKey, curve.ToInteger(&c.response))
	generatorPoint := recoverNoncePoint(curve.MultiplyGenerator(&c.response), &c.challenge, &encryptionKey)
	ephemeralPoint := recoverNoncePoint(responsePoint, &c.challenge, &c.sharedPoint)
	if s.computeComplaintChallenge(author, c, generatorPoint, ephemeralPoint) != c.challenge {
		return errors.New("invalid proof of the shared point")
	}
	return nil
}

// computeComplaintChallenge covers the author's encryption key through the session ID.
func (s *Session) computeComplaintChallenge(
	author network.KeyperIndex,
	c *complaint,
	generatorPoint, ephemeralPoint bls12381.G1Affine,
) fr.Element {
	builder := s.startDigest("tuvalo/dkg-complaint-proof/v1", author).AddUint64(uint64(c.dealer))
	return hashToScalar(builder, c.ephemeralKey, c.sharedPoint, generatorPoint, ephemeralPoint)
}

func (c *complaint) encode() []byte {
	return appendScalars(appendPoints(appendIndex(nil, c.dealer), c.ephemeralKey, c.sharedPoint), c.challenge, c.response)
}

func parseComplaint(dealer network.KeyperIndex, input *decoder) complaint {
	return complaint{
		dealer:       dealer,
		ephemeralKey: input.readPoint(),
		sharedPoint:  input.readPoint(),
		challenge:    input.readScalar(),
		response:     input.readScalar(),
	}
}

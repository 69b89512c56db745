package dkg

import (
	"errors"
	"fmt"
	"io"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr/polynomial"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// dealing shares one random polynomial with the whole committee.
type dealing struct {
	commitments commitments
	// ephemeralKey is the dealer's side of a Diffie-Hellman exchange with every member.
	ephemeralKey bls12381.G1Affine
	// ciphertexts[i] is the share of member i plus a pad.
	ciphertexts []fr.Element
	// logHead is nil except in a resharing.
	logHead *LogHead
	// The proof of knowledge of the constant term and of the ephemeral scalar. The
	// first excludes a rogue key. Without the second, a dealer could reuse an
	// honest dealer's ephemeral key and decrypt that dealing from the complaints.
	challenge, constantResponse, ephemeralResponse fr.Element
}

// dealerSecrets is the randomness of one dealing.
type dealerSecrets struct {
	coefficients                             polynomial.Polynomial
	ephemeral, constantNonce, ephemeralNonce fr.Element
}

func (s *Session) readDealerSecrets(random io.Reader) (*dealerSecrets, error) {
	scalars := make([]fr.Element, 3+s.roster.Threshold)
	for i := range scalars {
		var err error
		if scalars[i], err = curve.ReadScalar(random); err != nil {
			return nil, err
		}
	}
	return &dealerSecrets{
		ephemeral:      scalars[0],
		constantNonce:  scalars[1],
		ephemeralNonce: scalars[2],
		coefficients:   scalars[3:],
	}, nil
}

func (d *dealerSecrets) computeShares(recipients []recipient) (shares []fr.Element) {
	for i := range recipients {
		shares = append(shares, d.coefficients.Eval(new(getEvaluationPoint(recipients[i].index))))
	}
	return shares
}

// newDealing returns a dealing that still lacks its proof.
func (s *Session) newDealing(dealer network.KeyperIndex, secrets *dealerSecrets, yield func()) *dealing {
	d := &dealing{
		ephemeralKey: curve.MultiplyGenerator(&secrets.ephemeral),
		ciphertexts:  make([]fr.Element, len(s.roster.Keypers)),
	}
	for degree := range secrets.coefficients {
		yield()
		multiply := curve.MultiplyGenerator
		if degree == 0 && s.IsResharing() {
			multiply = curve.MultiplySecretGenerator // This coefficient is a long-term secret.
		}
		d.commitments = append(d.commitments, multiply(&secrets.coefficients[degree]))
	}
	for i, getKey := range s.encryptionKeys {
		yield()
		// A member with an invalid key gets the ciphertext 0, and cannot complain.
		if key, err := getKey(); err == nil {
			recipient := network.KeyperIndex(i)
			point := getEvaluationPoint(recipient)
			share := secrets.coefficients.Eval(&point)
			pad := s.computePad(dealer, recipient, d, curve.MultiplySecretG1(&key, &secrets.ephemeral))
			d.ciphertexts[i].Add(&share, &pad)
		}
	}
	return d
}

func (s *Session) proveDealing(dealer network.KeyperIndex, d *dealing, secrets *dealerSecrets) {
	d.challenge = s.computeDealingChallenge(
		dealer,
		d,
		curve.MultiplyGenerator(&secrets.constantNonce),
		curve.MultiplyGenerator(&secrets.ephemeralNonce),
	)
	d.constantResponse = computeResponse(&secrets.constantNonce, &d.challenge, &secrets.coefficients[0])
	d.ephemeralResponse = computeResponse(&secrets.ephemeralNonce, &d.challenge, &secrets.ephemeral)
}

func (s *Session) verifyDealing(dealer network.KeyperIndex, d *dealing) error {
	if !d.commitments[0].IsInSubGroup() || !d.ephemeralKey.IsInSubGroup() {
		return errors.New("constant term or ephemeral key is outside the subgroup")
	}
	if s.IsResharing() && d.commitments[0].Bytes() != s.previous.Record.VerificationKeys[dealer] {
		return fmt.Errorf("constant term is not the dealer's verification key of epoch %d", s.previous.Record.Epoch)
	}
	constantPoint := recoverNoncePoint(curve.MultiplyGenerator(&d.constantResponse), &d.challenge, &d.commitments[0])
	ephemeralPoint := recoverNoncePoint(curve.MultiplyGenerator(&d.ephemeralResponse), &d.challenge, &d.ephemeralKey)
	if s.computeDealingChallenge(dealer, d, constantPoint, ephemeralPoint) != d.challenge {
		return errors.New("invalid proof of knowledge of the constant term and the ephemeral scalar")
	}
	return nil
}

func (s *Session) computeDealingChallenge(
	dealer network.KeyperIndex,
	d *dealing,
	constantPoint, ephemeralPoint bls12381.G1Affine,
) fr.Element {
	return hashToScalar(
		s.startDigest("tuvalo/dkg-dealing-proof/v1", dealer).AddVariable(d.encodeStatement()),
		constantPoint,
		ephemeralPoint,
	)
}

func (s *Session) computePad(dealer, recipient network.KeyperIndex, d *dealing, sharedPoint bls12381.G1Affine) fr.Element {
	return hashToScalar(s.startDigest("tuvalo/dkg-pad/v1", dealer).AddUint64(uint64(recipient)), d.ephemeralKey, sharedPoint)
}

// decryptShare returns the recipient's share and whether it matches the commitments.
func (s *Session) decryptShare(
	dealer, recipient network.KeyperIndex,
	d *dealing,
	sharedPoint bls12381.G1Affine,
) (share fr.Element, valid bool) {
	pad := s.computePad(dealer, recipient, d, sharedPoint)
	share.Sub(&d.ciphertexts[recipient], &pad)
	return share, d.commitments.verifyShare(recipient, &share)
}

func (d *dealing) encodeStatement() []byte {
	points := appendPoints(appendPoints(nil, d.commitments...), d.ephemeralKey)
	return append(appendScalars(points, d.ciphertexts...), d.logHead.encode()...)
}

func (d *dealing) encode() []byte {
	return appendScalars(d.encodeStatement(), d.challenge, d.constantResponse, d.ephemeralResponse)
}

// parseDealing takes both lengths from the roster, so a polynomial of another degree has no encoding.
func (s *Session) parseDealing(input *decoder) *dealing {
	d := &dealing{commitments: make(commitments, s.roster.Threshold), ciphertexts: make([]fr.Element, len(s.roster.Keypers))}
	for i := range d.commitments {
		d.commitments[i] = input.readPoint()
	}
	d.ephemeralKey = input.readPoint()
	for i := range d.ciphertexts {
		d.ciphertexts[i] = input.readScalar()
	}
	if s.IsResharing() {
		d.logHead = parseLogHead(input)
	}
	d.challenge, d.constantResponse, d.ephemeralResponse = input.readScalar(), input.readScalar(), input.readScalar()
	return d
}

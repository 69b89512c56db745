package dkg

import (
	"errors"
	"fmt"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A coverage proof is a publicly verifiable encryption of the covered members' shares of one dealing.
//
// It is a cut-and-choose proof. Each repetition encrypts every share under the sum of two pads, which come
// from two ephemeral keys. The challenge opens one of the two keys. A repetition that would pass with either
// key opened holds the right shares, so a dealer with no such repetition has to guess the whole challenge.
// The package comment has the argument.

// repetitionCount is the security level in bits: a dealer can try challenges offline.
const repetitionCount = 128

type coverageProof struct {
	challenge   network.Hash
	repetitions [repetitionCount]repetition
}

type repetition struct {
	// openedScalar is the secret of the ephemeral key that the challenge selects, and closedKey is the other key.
	openedScalar fr.Element
	closedKey    bls12381.G1Affine
	// ciphertexts holds each recipient's share plus both of its pads.
	ciphertexts []fr.Element
}

// recipient is a covered member with a valid encryption key.
type recipient struct {
	index network.KeyperIndex
	key   bls12381.G1Affine
}

// coverageStatement is what a coverage proof is about. Every hash in the proof includes its id.
type coverageStatement struct {
	id         network.Hash
	dealing    *dealing
	recipients []recipient
}

var _, _, generator, _ = bls12381.Generators()

func (s *Session) newCoverageStatement(dealer network.KeyperIndex, d *dealing) *coverageStatement {
	builder := s.startDigest("tuvalo/dkg-coverage/v1", dealer).AddVariable(d.encodeStatement())
	recipients := s.getRecipients()
	for i := range recipients {
		builder.AddUint64(uint64(recipients[i].index))
	}
	return &coverageStatement{id: builder.Sum(), dealing: d, recipients: recipients}
}

// getOpenedKeyIndex returns the index of a repetition's opened key. Repetition j has the keys 2j and 2j + 1.
func (p *coverageProof) getOpenedKeyIndex(repetitionIndex int) int {
	return 2*repetitionIndex + int(p.challenge[repetitionIndex/8]>>(repetitionIndex%8)&1)
}

func (c *coverageStatement) startDigest(domain string) *digest.Builder {
	return digest.New(domain).AddFixed(c.id[:])
}

func (c *coverageStatement) computePad(member network.KeyperIndex, keyIndex int, shared bls12381.G1Affine) fr.Element {
	builder := c.startDigest("tuvalo/dkg-coverage-pad/v1").AddUint64(uint64(member)).AddUint64(uint64(keyIndex))
	return hashToScalar(builder, shared)
}

// computeWeights returns one weight per recipient, with which one check covers them all. The weights
// depend on everything that determines the plaintexts, so a dealer cannot choose errors that cancel.
func (c *coverageStatement) computeWeights(ephemeralKeys []bls12381.G1Affine, proof *coverageProof) fr.Vector {
	builder := c.startDigest("tuvalo/dkg-coverage-ciphertexts/v1").AddFixed(appendPoints(nil, ephemeralKeys...))
	for j := range proof.repetitions {
		builder.AddFixed(appendScalars(nil, proof.repetitions[j].ciphertexts...))
	}
	sum, weights := builder.Sum(), make(fr.Vector, len(c.recipients))
	for i := range weights {
		weights[i] = hashToScalar(
			digest.New("tuvalo/dkg-coverage-weight/v1").AddFixed(sum[:]).AddUint64(uint64(c.recipients[i].index)),
		)
	}
	return weights
}

// computeChallenge covers the ephemeral keys and the ciphertexts through weights.
func (c *coverageStatement) computeChallenge(weights fr.Vector, padCommitments []bls12381.G1Affine) network.Hash {
	builder := c.startDigest("tuvalo/dkg-coverage-challenge/v1").AddFixed(appendScalars(nil, weights...))
	return builder.AddFixed(appendPoints(nil, padCommitments...)).Sum()
}

// prove encrypts one share for each recipient. It calls yield before the work for each, which takes about 5 ms.
//
// Both scalars of one repetition would reveal the shares. They are derived from secret and the statement, so that
// the same scalars never meet two challenges, even if the dealer's random stream repeats.
func (c *coverageStatement) prove(shares []fr.Element, secret *fr.Element, yield func()) *coverageProof {
	scalars := make([]fr.Element, 2*repetitionCount)
	for k := range scalars {
		builder := c.startDigest("tuvalo/dkg-coverage-nonce/v1").AddFixed(secret.Marshal()).AddUint64(uint64(k))
		scalars[k] = hashToScalar(builder)
	}
	proof := &coverageProof{}
	var firstPads [repetitionCount]fr.Vector
	for i, member := range c.recipients {
		yield()
		sharedPoints := curve.MultiplyBySecretScalars(&member.key, scalars)
		for j := range proof.repetitions {
			firstPad := c.computePad(member.index, 2*j, sharedPoints[2*j])
			secondPad := c.computePad(member.index, 2*j+1, sharedPoints[2*j+1])
			var ciphertext fr.Element
			ciphertext.Add(&shares[i], &firstPad).Add(&ciphertext, &secondPad)
			firstPads[j] = append(firstPads[j], firstPad)
			proof.repetitions[j].ciphertexts = append(proof.repetitions[j].ciphertexts, ciphertext)
		}
	}

	yield()
	ephemeralKeys := curve.MultiplyBySecretScalars(&generator, scalars)
	weights, padSums := c.computeWeights(ephemeralKeys, proof), make([]fr.Element, repetitionCount)
	for j := range padSums {
		padSums[j] = weights.InnerProduct(firstPads[j])
	}
	yield()
	proof.challenge = c.computeChallenge(weights, curve.MultiplyBySecretScalars(&generator, padSums))
	for j := range proof.repetitions {
		opened := proof.getOpenedKeyIndex(j)
		proof.repetitions[j].openedScalar, proof.repetitions[j].closedKey = scalars[opened], ephemeralKeys[opened^1]
	}
	return proof
}

// verify recomputes each repetition's commitment to its first pads, and from those the challenge.
//
// A closed key needs no subgroup check. One outside the subgroup could not have been opened, so
// its repetition is one of those whose challenge bit the dealer had to guess.
func (c *coverageStatement) verify(proof *coverageProof, yield func()) error {
	yield()
	scalars := make([]fr.Element, repetitionCount)
	for j := range scalars {
		scalars[j] = proof.repetitions[j].openedScalar
	}
	ephemeralKeys := make([]bls12381.G1Affine, 2*repetitionCount)
	for j, openedKey := range curve.MultiplyByPublicScalars(&generator, scalars) {
		opened := proof.getOpenedKeyIndex(j)
		ephemeralKeys[opened], ephemeralKeys[opened^1] = openedKey, proof.repetitions[j].closedKey
	}
	weights := c.computeWeights(ephemeralKeys, proof)

	// An opened first key gives the first pads. An opened second key gives the first pads plus the shares.
	sums := make([]fr.Element, repetitionCount)
	var shareCommitment bls12381.G1Affine
	for i, member := range c.recipients {
		yield()
		for j, sharedPoint := range curve.MultiplyByPublicScalars(&member.key, scalars) {
			opened := proof.getOpenedKeyIndex(j)
			term := c.computePad(member.index, opened, sharedPoint)
			if opened%2 == 1 {
				term.Sub(&proof.repetitions[j].ciphertexts[i], &term)
			}
			sums[j].Add(&sums[j], term.Mul(&term, &weights[i]))
		}
		weighted := c.dealing.commitments.evaluateScaled(member.index, &weights[i])
		shareCommitment.Add(&shareCommitment, &weighted)
	}
	yield()
	padCommitments := curve.MultiplyByPublicScalars(&generator, sums)
	for j := range padCommitments {
		if proof.getOpenedKeyIndex(j)%2 == 1 {
			padCommitments[j].Sub(&padCommitments[j], &shareCommitment)
		}
	}
	if c.computeChallenge(weights, padCommitments) != proof.challenge {
		return errors.New("invalid coverage proof")
	}
	return nil
}

// decrypt returns the share of member from the first repetition whose plaintext matches the commitments.
func (c *coverageStatement) decrypt(proof *coverageProof, member network.KeyperIndex, key *fr.Element) (fr.Element, error) {
	i := slices.IndexFunc(c.recipients, func(candidate recipient) bool { return candidate.index == member })
	if i < 0 {
		return fr.Element{}, fmt.Errorf("keyper %d is not covered", member)
	}
	for j := range proof.repetitions {
		current, opened := &proof.repetitions[j], proof.getOpenedKeyIndex(j)
		// Whether a point outside the subgroup decrypts would depend on a residue of key.
		if !current.closedKey.IsInSubGroup() {
			continue
		}
		var openedPoint bls12381.G1Affine
		openedPoint.ScalarMultiplication(&c.recipients[i].key, curve.ToInteger(&current.openedScalar))
		openedPad := c.computePad(member, opened, openedPoint)
		closedPad := c.computePad(member, opened^1, curve.MultiplySecretG1(&current.closedKey, key))
		var share fr.Element
		share.Sub(&current.ciphertexts[i], &openedPad).Sub(&share, &closedPad)
		if c.dealing.commitments.verifyShare(member, &share) {
			return share, nil
		}
	}
	return fr.Element{}, fmt.Errorf("no repetition of the coverage proof holds the share of keyper %d", member)
}

func (p *coverageProof) encode() []byte {
	output := slices.Clone(p.challenge[:])
	for j := range p.repetitions {
		current := &p.repetitions[j]
		output = appendPoints(appendScalars(output, current.openedScalar), current.closedKey)
		output = appendScalars(output, current.ciphertexts...)
	}
	return output
}

func (c *coverageStatement) parseProof(data []byte) (*coverageProof, error) {
	proof := &coverageProof{}
	size := len(proof.challenge) + repetitionCount*(curve.UncompressedG1Size+(1+len(c.recipients))*curve.ScalarSize)
	if len(data) != size {
		return nil, fmt.Errorf("coverage proof has %d bytes, expected %d for %d keypers", len(data), size, len(c.recipients))
	}
	input := &decoder{remaining: data}
	copy(proof.challenge[:], input.readBytes(len(proof.challenge)))
	for j := range proof.repetitions {
		current := &proof.repetitions[j]
		current.openedScalar, current.closedKey = input.readScalar(), input.readPoint()
		current.ciphertexts = make([]fr.Element, len(c.recipients))
		for i := range current.ciphertexts {
			current.ciphertexts[i] = input.readScalar()
		}
	}
	if err := input.finish(); err != nil {
		return nil, fmt.Errorf("parse coverage proof: %w", err)
	}
	return proof, nil
}

// VerifyCoverage checks that every covered member can decrypt its share of a dealing from the encoded
// proof. It needs no secret. It calls yield before the work for each covered member, which takes about 2 ms.
func (s *Session) VerifyCoverage(entry *Entry, encoded []byte, yield func()) error {
	if entry.Kind != KindDealing || entry.sessionID != s.id {
		return fmt.Errorf("epoch %d: a coverage proof belongs to a dealing of that epoch, not to this %s", s.epoch, entry.Kind)
	}
	statement := s.newCoverageStatement(entry.Author, entry.dealing)
	proof, err := statement.parseProof(encoded)
	if err == nil {
		err = statement.verify(proof, yield)
	}
	if err != nil {
		return s.wrapError(entry, err)
	}
	return nil
}

package dkg

import (
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// DeriveScheduledShare returns the participant's secret share of a verified record from the unverified entries of
// its board, at a fifth of the cost of verifying them. It returns nil if they do not add up to that share.
// coverageProofs[i], if it exists, is that of entries[i]. It replaces a bad share of a covered participant.
//
// The verification key proves the result, so no signature or proof needs a check. Nothing that depends on the
// entries is published, so a forged ephemeral key is no decryption oracle.
func (p *Participant) DeriveScheduledShare(record *network.EpochRecord, entries, coverageProofs [][]byte) *threshold.SecretShare {
	session := p.board.session
	if record.RosterHash != session.rosterHash {
		return nil
	}
	dealings, proofs := make([]*dealing, len(p.board.dealers)), make([][]byte, len(p.board.dealers))
	for index, data := range entries {
		entry, err := session.Parse(data)
		if err != nil {
			return nil
		}
		if entry.Kind == KindDealing {
			dealings[entry.Author] = entry.dealing
			if index < len(coverageProofs) && session.IsCovered(p.index) {
				proofs[entry.Author] = coverageProofs[index]
			}
		}
		for i := 0; entry.Kind == KindReview && i < len(entry.complaints); i++ {
			dealings[entry.complaints[i].dealer] = nil
		}
	}
	var qualified []network.KeyperIndex
	for dealer, d := range dealings {
		if d == nil {
			continue
		}
		if p.Yield(); !d.ephemeralKey.IsInSubGroup() {
			return nil
		}
		qualified = append(qualified, network.KeyperIndex(dealer))
	}
	share, err := session.newCombination(qualified).combineShares(func(dealer network.KeyperIndex) fr.Element {
		p.Yield()
		d := dealings[dealer]
		pad := session.computePad(dealer, p.index, d, curve.MultiplySecretG1(&d.ephemeralKey, &p.decryptionKey))
		dealt := *pad.Sub(&d.ciphertexts[p.index], &pad)
		if len(proofs[dealer]) > 0 && !d.commitments.verifyShare(p.index, &dealt) {
			dealt, _ = p.decryptCoverage(dealer, d, proofs[dealer]) // After a failure the sum is wrong.
		}
		return dealt
	})
	if err != nil || share.ComputeVerificationKey() != record.VerificationKeys[p.index] {
		return nil
	}
	return share
}

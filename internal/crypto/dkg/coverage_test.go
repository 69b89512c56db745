package dkg

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func newCoverageHarness(t testing.TB, size, threshold int, covered ...index) *harness {
	h := newHarness(t, size, threshold)
	h.setCovered(covered...)
	return h
}

func (h *harness) setCovered(covered ...index) {
	session, err := NewCoverageSession(h.session.networkID, h.session.epoch, h.session.roster, covered)
	require.NoError(h, err)
	h.session, h.board = session, NewBoard(session)
}

type coveredDealing struct {
	entry     *Entry
	statement *coverageStatement
	secrets   *dealerSecrets
	// shares is what prove encrypts.
	shares []fr.Element
}

// buildCoveredDealing returns a dealing that edit has changed before its proof of knowledge is made.
func (h *harness) buildCoveredDealing(dealer index, edit func(*dealing)) *coveredDealing {
	secrets, err := h.session.readDealerSecrets(rand.Reader)
	require.NoError(h, err)
	d := h.session.newDealing(dealer, secrets, func() {})
	edit(d)
	h.session.proveDealing(dealer, d, secrets)
	entry, err := h.session.Verify(h.signEntry(dealer, KindDealing, d.encode()))
	require.NoError(h, err)
	statement := h.session.newCoverageStatement(dealer, d)
	return &coveredDealing{entry, statement, secrets, secrets.computeShares(statement.recipients)}
}

func (d *coveredDealing) prove() *coverageProof {
	return d.statement.prove(d.shares, &d.secrets.ephemeral, func() {})
}

func (h *harness) verifyCoverage(d *coveredDealing, proof []byte) error {
	return h.session.VerifyCoverage(d.entry, proof, func() {})
}

// The cheater endorses and disappears, which leaves 4 keypers with shares at threshold 5.
func TestCheatedAbsentKeypersRecoverTheirSharesAlone(t *testing.T) {
	h := newCoverageHarness(t, 7, 5, 5, 6)
	bad := h.buildCoveredDealing(0, func(d *dealing) {
		d.ciphertexts[5].SetOne()
		d.ciphertexts[6].SetOne()
		d.commitments[1].Add(&d.commitments[1], getTorsionPoint())
	})
	proof := bad.prove().encode()
	require.NoError(t, h.verifyCoverage(bad, proof))
	require.NoError(t, h.board.Apply(bad.entry))
	otherProof := h.computeStep(1).CoverageProof
	h.runUntil(PhaseActive, listRange(0, 4)...)

	for _, victim := range []index{5, 6} {
		require.Equal(t, Step{BadDealers: []index{0}}, h.computeStep(victim))
		require.ErrorContains(t, h.participants[victim].RecoverShare(0, otherProof), "no repetition")
		require.NoError(t, h.participants[victim].RecoverShare(0, proof))
	}
	h.requireWorkingShares(listRange(2, 6)...)
}

func TestComplaintPhaseNeedsTheReviewOfEveryUncoveredMember(t *testing.T) {
	h := newCoverageHarness(t, 7, 5, 6)
	h.runUntil(PhaseComplaints, listRange(0, 4)...)
	h.runMembers(listRange(0, 4)...)
	require.Equal(t, []index{5}, h.board.ListMissingReviews())
	require.ErrorIs(t, h.board.Apply(h.session.NewLeaderEntry(KindCloseComplaints)), ErrMissingReview)
	h.runUntil(PhaseActive, listRange(0, 5)...)
	h.requireWorkingShares(listRange(2, 6)...)
}

func TestNoCoverageProofIsMadeWithEveryonePresent(t *testing.T) {
	require.Nil(t, newCoverageHarness(t, 4, 3).computeStep(0).CoverageProof)
}

func TestCoverageProofOfWrongSharesIsRefused(t *testing.T) {
	h := newCoverageHarness(t, 7, 5, 5, 6)
	for _, offsets := range [][2]int64{{1, 0}, {0, 1}, {1, -1}} {
		d := h.buildCoveredDealing(0, func(*dealing) {})
		for i, offset := range offsets {
			d.shares[i].Add(&d.shares[i], new(fr.Element).SetInt64(offset))
		}
		require.ErrorContains(t, h.verifyCoverage(d, d.prove().encode()), "invalid coverage proof", "offsets %v", offsets)
	}
}

// The fields that the pad commitments leave out must be bound by the weights.
func TestEveryFieldOfACoverageProofIsBound(t *testing.T) {
	h := newCoverageHarness(t, 7, 5, 5, 6)
	d := h.buildCoveredDealing(0, func(*dealing) {})
	encoded := d.prove().encode()
	for name, edit := range map[string]func(*repetition){
		"opened scalar": func(r *repetition) { r.openedScalar.SetZero() },
		"closed key":    func(r *repetition) { r.closedKey.Add(&r.closedKey, getTorsionPoint()) },
		"ciphertext":    func(r *repetition) { r.ciphertexts[1].SetOne() },
	} {
		for challengeBit := range 2 {
			proof, err := d.statement.parseProof(encoded)
			require.NoError(t, err)
			j := repetitionCount - 1
			for proof.getOpenedKeyIndex(j)%2 != challengeBit {
				j--
			}
			edit(&proof.repetitions[j])
			require.ErrorContains(t, h.verifyCoverage(d, proof.encode()), "invalid coverage proof", "%s, bit %d", name, challengeBit)
		}
	}
	require.ErrorContains(t, h.verifyCoverage(d, encoded[1:]), "expected 24608 for 2 keypers")
	require.ErrorContains(t, h.verifyCoverage(h.buildCoveredDealing(0, func(*dealing) {}), encoded), "invalid coverage proof")
	h.setCovered(4, 6)
	require.ErrorContains(t, h.verifyCoverage(d, encoded), "invalid coverage proof")
}

// A dealer that tries 2^k challenges can get k bad repetitions accepted.
func TestOneGoodRepetitionIsEnoughToDecrypt(t *testing.T) {
	d := newCoverageHarness(t, 4, 3, 3).buildCoveredDealing(0, func(*dealing) {})
	proof := d.prove()
	for j := range repetitionCount - 1 {
		if j%2 == 0 {
			proof.repetitions[j].ciphertexts[0].SetOne()
		} else {
			proof.repetitions[j].closedKey = *getTorsionPoint()
		}
	}
	share, err := d.statement.decrypt(proof, 3, new(deriveDecryptionKey(getSeed(3))))
	require.NoError(t, err)
	require.Equal(t, d.shares[0], share)
}

// A registry that shows a dealer two sets of covered members must not get both scalars of a repetition.
func TestTwoProofsOfOneDealingShareNoEphemeralKey(t *testing.T) {
	h := newCoverageHarness(t, 7, 5, 6)
	d := h.buildCoveredDealing(0, func(*dealing) {})
	first := d.prove()
	require.Equal(t, first, d.prove())
	h.setCovered(5, 6)
	d.statement = h.session.newCoverageStatement(0, d.entry.dealing)
	d.shares = d.secrets.computeShares(d.statement.recipients)
	keys := map[network.G1]bool{}
	for _, proof := range []*coverageProof{first, d.prove()} {
		for _, r := range proof.repetitions {
			openedKey := curve.MultiplyGenerator(&r.openedScalar)
			keys[openedKey.Bytes()], keys[r.closedKey.Bytes()] = true, true
		}
	}
	require.Len(t, keys, 4*repetitionCount)
}

func TestCoveredMemberWithAnInvalidKeyDoesNotBlock(t *testing.T) {
	h := newHarness(t, 4, 3, func(roster *network.Roster) { roster.Keypers[3].EncryptionKey = getTorsionPoint().Bytes() })
	h.setCovered(3)
	d := h.buildCoveredDealing(0, func(*dealing) {})
	require.NoError(t, h.verifyCoverage(d, d.prove().encode()))
	h.runUntil(PhaseActive, 0, 1, 2)
}

func TestCoveredMembersMustBeAscendingAndInTheCommittee(t *testing.T) {
	roster := newHarness(t, 4, 3).session.roster
	for _, covered := range [][]index{{4}, {1, 1}, {2, 1}} {
		_, err := NewCoverageSession(network.Hash{}, 1, roster, covered)
		require.ErrorContains(t, err, "expected ascending indexes below 4")
	}
}

func FuzzCoverageProof(f *testing.F) {
	h := newCoverageHarness(f, 4, 3, 3)
	d := h.buildCoveredDealing(0, func(*dealing) {})
	valid := d.prove().encode()
	f.Add(uint16(0), []byte{})
	f.Add(uint16(32), make([]byte, 128))
	f.Add(uint16(len(valid)-1), []byte{1, 2})
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte) {
		data := append(bytes.Clone(valid[:int(offset)%len(valid)]), patch...)
		data = append(data, valid[min(len(data), len(valid)):]...)
		require.Equal(t, bytes.Equal(data, valid), h.verifyCoverage(d, data) == nil)
	})
}

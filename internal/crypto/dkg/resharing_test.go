package dkg

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var testHead = LogHead{Index: 9, Hash: network.Hash{9}}

func hasTestHead(head LogHead) bool { return head == testHead }

// sharing is a finished epoch with its members' secrets.
type sharing struct {
	epoch  *network.VerifiedEpoch
	keys   []ed25519.PrivateKey
	shares []*threshold.SecretShare
}

func (h *harness) listMembers() []index { return listRange(0, index(len(h.keys)-1)) }

func (h *harness) getSharing() *sharing {
	record, hash, _ := h.board.GetRecord()
	result := &sharing{keys: h.keys}
	result.epoch = &network.VerifiedEpoch{EndorsedEpoch: network.EndorsedEpoch{Record: record}, Hash: hash, Roster: h.session.roster}
	for _, member := range h.listMembers() {
		result.shares = append(result.shares, h.computeStep(member).SecretShare)
	}
	return result
}

func generateSharing(t testing.TB, size, threshold int) *sharing {
	h := newCoverageHarness(t, size, threshold)
	h.runUntil(PhaseActive, h.listMembers()...)
	return h.getSharing()
}

type resharingHarness struct {
	*harness
	previous *sharing
	proofs   map[index][]byte
}

// newResharingHarness reverses the order of the identities, so a keyper of both committees has two indexes.
func newResharingHarness(t testing.TB, previous *sharing, size, threshold int, covered ...index) *resharingHarness {
	h := &resharingHarness{newHarness(t, size, threshold), previous, map[index][]byte{}}
	roster := h.session.roster
	if roster.Version = previous.epoch.Roster.Version + 1; roster.Version%2 == 1 {
		slices.Reverse(h.keys)
	}
	for i, key := range h.keys {
		roster.Keypers[i].Identity = network.GetIdentity(key)
	}
	session, err := NewResharingSession(h.session.networkID, previous.epoch.Record.Epoch+1, previous.epoch, roster, covered)
	require.NoError(t, err)
	h.session, h.board = session, NewBoard(session)
	return h
}

func (h *resharingHarness) postDealings(dealers ...index) {
	for _, dealer := range dealers {
		step, err := h.session.Reshare(h.previous.keys[dealer], h.previous.shares[dealer], testHead, rand.Reader, func() {})
		require.NoError(h, err)
		require.NoError(h, h.postEntry(step.Entry))
		h.proofs[dealer] = step.CoverageProof
	}
}

// postEditedDealing deals share, and lets edit change the dealing before its proofs are made.
func (h *resharingHarness) postEditedDealing(dealer index, share *threshold.SecretShare, edit func(*dealing)) error {
	secrets, err := h.session.readResharingSecrets(dealer, share, &testHead, rand.Reader)
	require.NoError(h, err)
	d := h.session.newDealing(dealer, secrets, func() {})
	d.logHead = new(testHead)
	edit(d)
	h.session.proveDealing(dealer, d, secrets)
	statement := h.session.newCoverageStatement(dealer, d)
	h.proofs[dealer] = statement.prove(secrets.computeShares(statement.recipients), &secrets.ephemeral, func() {}).encode()
	return h.postEntry(h.session.signEntry(h.previous.keys[dealer], dealer, KindDealing, d.encode()))
}

func (h *resharingHarness) confirmDealings(member index) {
	for _, dealer := range h.computeStep(member).UnconfirmedDealers {
		require.NoError(h, h.participants[member].ConfirmDealing(dealer, h.proofs[dealer], hasTestHead))
	}
}

func (h *resharingHarness) activateBoard(members ...index) {
	h.runUntil(PhaseEndorsing, members...)
	for _, member := range members {
		h.confirmDealings(member)
	}
	h.runUntil(PhaseActive, members...)
	record, _, _ := h.board.GetRecord()
	require.Equal(h, h.previous.epoch.Record.PublicKey, record.PublicKey)
	h.requireWorkingShares(members...)
}

func (h *harness) encodeEntries() (entries [][]byte) {
	for _, entry := range h.board.GetEntries() {
		entries = append(entries, entry.Bytes())
	}
	return entries
}

func TestRepeatedResharingKeepsTheKeyAcrossCommitteeSizes(t *testing.T) {
	current := generateSharing(t, 4, 3)
	for _, size := range [][2]int{{10, 7}, {10, 7}, {3, 2}, {1, 1}, {5, 5}, {7, 4}} {
		h := newResharingHarness(t, current, size[0], size[1])
		dealerCount := len(current.keys)
		h.postDealings(listRange(index(dealerCount-current.epoch.Roster.Threshold), index(dealerCount-1))...)
		h.activateBoard(h.listMembers()...)
		next := h.getSharing()
		for _, key := range next.epoch.Record.VerificationKeys {
			require.NotContains(t, current.epoch.Record.VerificationKeys, key)
		}
		current = next
	}
}

func TestResharingNeedsThePreviousThresholdOfDealers(t *testing.T) {
	h := newResharingHarness(t, generateSharing(t, 7, 5), 4, 3)
	h.postDealings(0, 2, 4, 5)
	require.ErrorIs(t, h.board.Check(h.session.NewLeaderEntry(KindCloseDealing)), ErrBelowThreshold)
	require.NoError(t, h.postEditedDealing(6, h.previous.shares[6], func(d *dealing) { d.ciphertexts[1].SetOne() }))
	h.closePhase()
	h.runMembers(h.listMembers()...)
	require.ErrorContains(t, h.board.Check(h.session.NewLeaderEntry(KindCloseComplaints)), "4 qualified dealers are below the threshold 5")
}

func TestResharingExcludesCheatingDealers(t *testing.T) {
	h := newResharingHarness(t, generateSharing(t, 9, 5), 4, 3)
	shares := h.previous.shares
	require.ErrorContains(t, h.postEditedDealing(0, shares[1], func(*dealing) {}), "not the dealer's verification key")
	require.NoError(t, h.postEditedDealing(1, shares[1], func(d *dealing) { d.ciphertexts[3].SetOne() }))
	require.NoError(t, h.postEditedDealing(5, shares[5], func(d *dealing) { d.commitments[2] = generator }))
	// A cofactor component has no effect, so this dealer stays.
	require.NoError(t, h.postEditedDealing(2, shares[2], func(d *dealing) { d.commitments[1].Add(&d.commitments[1], getTorsionPoint()) }))
	h.postDealings(8, 7, 6, 4, 3)
	h.activateBoard(h.listMembers()...)
	require.Equal(t, []index{2, 3, 4, 6, 7}, h.board.GetQualifiedDealers())

	record, _, _ := h.board.GetRecord()
	wiped, err := NewParticipant(NewBoard(h.session), h.keys[3], getSeed(3), rand.Reader)
	require.NoError(t, err)
	require.Equal(t, h.computeStep(3).SecretShare, wiped.DeriveScheduledShare(&record, h.encodeEntries(), nil))
	for _, entryCount := range []int{0, 3} {
		require.Nil(t, wiped.DeriveScheduledShare(&record, h.encodeEntries()[:entryCount], nil))
	}
}

func TestCheatedAbsentSuccessorRecoversItsShareWithoutRepairs(t *testing.T) {
	h := newResharingHarness(t, generateSharing(t, 7, 5), 4, 3, 3)
	h.postDealings(0, 1, 2, 3)
	require.NoError(t, h.postEditedDealing(6, h.previous.shares[6], func(d *dealing) { d.ciphertexts[3].SetOne() }))
	h.activateBoard(0, 1, 2)

	require.Equal(t, Step{BadDealers: []index{6}}, h.computeStep(3))
	complaint := h.signEntry(3, KindLateComplaint, encodeDealerList(h.participants[3].listComplaints()))
	require.ErrorContains(t, h.postEntry(complaint), "a resharing accepts no late_complaint")
	repair := h.signEntry(0, KindRepair, encodeDealerList([][]byte{appendScalars(appendIndex(nil, 6), h.participants[0].received[6].value)}))
	require.ErrorContains(t, h.postEntry(repair), "a resharing accepts no repair")

	require.ErrorContains(t, h.participants[3].RecoverShare(6, h.proofs[0]), "from keyper-6")
	require.NoError(t, h.participants[3].RecoverShare(6, h.proofs[6]))
	h.requireWorkingShares(3, 2, 1)
}

func TestSuccessorEndorsesOnlyWithEachDealersRecordAndCoverageProof(t *testing.T) {
	h := newResharingHarness(t, generateSharing(t, 3, 2), 4, 3, 3)
	laterHead := LogHead{Index: 10, Hash: network.Hash{10}}
	require.NoError(t, h.postEditedDealing(2, h.previous.shares[2], func(d *dealing) { d.logHead = &laterHead }))
	h.postDealings(0)
	head, exists := h.board.GetEntries()[0].GetLogHead()
	require.True(t, exists)
	require.Equal(t, laterHead, head)
	h.runUntil(PhaseEndorsing, 0, 1, 2)

	participant, hasEveryHead := h.participants[1], func(LogHead) bool { return true }
	require.NoError(t, participant.ConfirmDealing(0, h.proofs[0], hasTestHead))
	require.ErrorContains(t, participant.ConfirmDealing(1, nil, hasEveryHead), "dealer 1 needs no confirmation")
	require.ErrorContains(t, participant.ConfirmDealing(2, h.proofs[2], hasTestHead), "auction record 10")
	require.ErrorContains(t, participant.ConfirmDealing(2, h.proofs[0], hasEveryHead), "invalid coverage proof")
	step := h.computeStep(1)
	require.Nil(t, step.Entry)
	require.Equal(t, []index{2}, step.UnconfirmedDealers)
	require.NoError(t, participant.ConfirmDealing(2, h.proofs[2], hasEveryHead))
	require.NoError(t, h.postEntry(h.computeStep(1).Entry))
	require.True(t, h.board.HasAnswered(1))
}

func TestRepeatedRandomStreamRepeatsNoSecretOfAResharing(t *testing.T) {
	previous, seen := generateSharing(t, 4, 3), map[fr.Element]bool{}
	first, second := newResharingHarness(t, previous, 4, 3), newResharingHarness(t, previous, 4, 3, 2)
	for _, attempt := range []struct {
		session *Session
		head    LogHead
		share   *threshold.SecretShare
		entropy byte
	}{
		{first.session, testHead, previous.shares[0], 0},
		{second.session, testHead, previous.shares[0], 0},
		{first.session, LogHead{}, previous.shares[0], 0},
		{first.session, testHead, previous.shares[1], 0},
		{first.session, testHead, previous.shares[0], 1},
	} {
		secrets, err := attempt.session.readResharingSecrets(0, attempt.share, &attempt.head, bytes.NewReader(bytes.Repeat([]byte{attempt.entropy}, 32)))
		require.NoError(t, err)
		for _, secret := range append(secrets.coefficients[1:], secrets.ephemeral, secrets.constantNonce, secrets.ephemeralNonce) {
			require.False(t, seen[secret])
			seen[secret] = true
		}
	}
}

func TestResharingRefusesWrongInputs(t *testing.T) {
	previous := generateSharing(t, 4, 3)
	h := newResharingHarness(t, previous, 5, 4)
	networkID, epoch, successor := h.session.networkID, h.session.epoch, h.session.roster
	_, err := NewResharingSession(networkID, epoch, previous.epoch, previous.epoch.Roster, nil)
	require.ErrorContains(t, err, "both must increase")
	_, err = NewResharingSession(networkID, epoch-1, previous.epoch, successor, nil)
	require.ErrorContains(t, err, "both must increase")
	_, err = h.session.Reshare(previous.keys[0], previous.shares[1], testHead, rand.Reader, func() {})
	require.ErrorContains(t, err, "the secret share is not that of identity")
	_, err = h.session.Reshare(h.keys[0], previous.shares[0], testHead, rand.Reader, func() {})
	require.ErrorContains(t, err, "the secret share is not that of identity")
	_, err = NewSession(networkID, epoch, successor).Reshare(previous.keys[0], previous.shares[0], testHead, rand.Reader, func() {})
	require.ErrorContains(t, err, "not a resharing")

	h.postDealings(0)
	for _, other := range []*resharingHarness{newResharingHarness(t, previous, 5, 4, 1), newResharingHarness(t, generateSharing(t, 4, 3), 5, 4)} {
		require.ErrorContains(t, other.postEntry(h.encodeEntries()[0]), "invalid signature")
	}
}

// The two committees differ in size, so an index that is checked against the wrong one is out of range.
func FuzzResharingEntry(f *testing.F) {
	var harnesses []*resharingHarness
	previous := generateSharing(f, 4, 3)
	for i, size := range []int{2, 6} {
		h := newResharingHarness(f, previous, size, size/2+1)
		h.postDealings(0, 1, 2)
		require.NoError(f, h.postEditedDealing(3, previous.shares[3], func(d *dealing) { d.ciphertexts[0].SetOne() }))
		h.activateBoard(h.listMembers()...)
		for prefixLength, data := range h.encodeEntries() {
			f.Add(data, uint8(i), uint8(prefixLength))
		}
		harnesses = append(harnesses, h)
	}
	f.Fuzz(func(t *testing.T, data []byte, harnessIndex, prefixLength uint8) {
		harnesses[harnessIndex%2].checkFuzzedEntry(t, data, prefixLength)
	})
}

// BenchmarkResharing measures all work of one keyper for one key, from 43 of 64 to 43 of 64.
func BenchmarkResharing(b *testing.B) {
	previous := generateSharing(b, 64, 43)
	for _, covered := range [][]index{nil, listRange(43, 63)} {
		h := newResharingHarness(b, previous, 64, 43, covered...)
		h.postDealings(listRange(0, 63)...)
		h.activateBoard(listRange(0, index(63-len(covered)))...)
		b.Run(fmt.Sprintf("%d-covered/dealer", len(covered)), func(b *testing.B) {
			for b.Loop() {
				_, err := h.session.Reshare(previous.keys[0], previous.shares[0], testHead, rand.Reader, func() {})
				require.NoError(b, err)
			}
		})
		b.Run(fmt.Sprintf("%d-covered/successor", len(covered)), func(b *testing.B) {
			entries := h.encodeEntries()
			for b.Loop() {
				node := *h
				node.harness = &harness{TB: b, session: h.session, board: NewBoard(h.session), keys: h.keys, participants: map[index]*Participant{}}
				for _, data := range entries {
					node.confirmDealings(42)
					require.NoError(b, node.postEntry(data))
				}
			}
			b.ReportMetric(float64(len(slices.Concat(entries...))), "board-bytes")
		})
	}
}

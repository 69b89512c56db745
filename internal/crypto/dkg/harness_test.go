package dkg

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type index = network.KeyperIndex

// harness is one board with every member's keys. It cannot use networktest, which imports this package.
type harness struct {
	testing.TB
	session      *Session
	board        *Board
	keys         []ed25519.PrivateKey
	participants map[index]*Participant
}

func getSeed(member index) [32]byte { return [32]byte{1, byte(member), byte(member >> 8)} }

func newHarness(t testing.TB, size, threshold int, editRoster ...func(*network.Roster)) *harness {
	h := &harness{TB: t, participants: map[index]*Participant{}}
	roster := &network.Roster{Threshold: threshold}
	for member := range index(size) {
		seed := getSeed(member)
		h.keys = append(h.keys, ed25519.NewKeyFromSeed(seed[:]))
		roster.Keypers = append(roster.Keypers, network.Member{
			Name: fmt.Sprint("keyper-", member), Identity: network.GetIdentity(h.keys[member]), EncryptionKey: DeriveEncryptionKey(seed),
		})
	}
	for _, edit := range editRoster {
		edit(roster)
	}
	h.session = NewSession(network.Hash{1}, 5, roster)
	h.board = NewBoard(h.session)
	return h
}

func listRange(first, last index) (members []index) {
	for member := first; member <= last; member++ {
		members = append(members, member)
	}
	return members
}

func (h *harness) computeStep(member index) Step {
	h.Helper()
	if h.participants[member] == nil {
		participant, err := NewParticipant(h.board, h.keys[member], getSeed(member), rand.Reader)
		require.NoError(h, err)
		h.participants[member] = participant
	}
	step, err := h.participants[member].ComputeStep()
	require.NoError(h, err)
	return step
}

func (h *harness) postEntry(data []byte) error {
	entry, err := h.session.Verify(data)
	if err != nil {
		return err
	}
	return h.board.Apply(entry)
}

// runMembers lets members post until none has anything left to post.
func (h *harness) runMembers(members ...index) {
	h.Helper()
	for posted := true; posted; {
		posted = false
		for _, member := range members {
			if step := h.computeStep(member); step.Entry != nil {
				require.NoError(h, h.postEntry(step.Entry))
				posted = true
			}
		}
	}
}

func (h *harness) closePhase() {
	h.Helper()
	entry := h.board.GetClosingEntry()
	if entry == nil {
		h.Fatalf("phase %s cannot be closed", h.board.GetPhase())
	}
	require.NoError(h, h.board.Apply(entry))
}

func (h *harness) runUntil(phase Phase, members ...index) {
	h.Helper()
	for h.board.GetPhase() != phase {
		h.runMembers(members...)
		h.closePhase()
	}
}

func (h *harness) signEntry(author index, kind Kind, body []byte) []byte {
	return h.session.signEntry(h.keys[author], author, kind, body)
}

// buildDealing returns a signed dealing that edit has changed before its proof is made.
func (h *harness) buildDealing(dealer index, edit func(*dealing)) []byte {
	secrets, err := h.session.readDealerSecrets(rand.Reader)
	require.NoError(h, err)
	d := h.session.newDealing(dealer, secrets, func() {})
	edit(d)
	h.session.proveDealing(dealer, d, secrets)
	return h.signEntry(dealer, KindDealing, d.encode())
}

// postBadDealing posts a dealing in which each victim's share is off by offset.
func (h *harness) postBadDealing(dealer index, offset int64, victims ...index) {
	h.Helper()
	require.NoError(h, h.postEntry(h.buildDealing(dealer, func(d *dealing) {
		for _, victim := range victims {
			d.ciphertexts[victim].Add(&d.ciphertexts[victim], new(fr.Element).SetInt64(offset))
		}
	})))
}

// requireWorkingShares checks each member's secret share against the record, and
// that the first threshold of them sign under the public key.
func (h *harness) requireWorkingShares(members ...index) {
	h.Helper()
	record, _, _ := h.board.GetRecord()
	message := threshold.HashRound(1)
	var shares []threshold.Share
	for _, member := range members {
		secret := h.computeStep(member).SecretShare
		if secret == nil || secret.ComputeVerificationKey() != record.VerificationKeys[member] {
			h.Fatalf("keyper %d has no secret share that matches its verification key", member)
		}
		shares = append(shares, secret.Sign(message))
	}
	committee, err := threshold.NewCommittee(&network.VerifiedEpoch{EndorsedEpoch: network.EndorsedEpoch{Record: record}, Roster: h.session.roster})
	require.NoError(h, err)
	signature, err := committee.Combine(members[:committee.GetThreshold()], shares[:committee.GetThreshold()])
	if err != nil || !committee.Verify(message, signature) {
		h.Fatalf("keypers %v do not sign under the public key (error %v)", members, err)
	}
}

// getTorsionPoint returns (0, 2), which has order 3.
func getTorsionPoint() *bls12381.G1Affine { return &bls12381.G1Affine{Y: fp.NewElement(2)} }

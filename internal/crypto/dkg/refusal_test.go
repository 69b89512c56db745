package dkg

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (h *harness) buildComplaint(author, dealer index) *complaint {
	key := deriveDecryptionKey(getSeed(author))
	return h.session.newComplaint(author, dealer, h.board.dealers[dealer].dealing, &key)
}

func (h *harness) buildReview(author index, complaints ...*complaint) []byte {
	var items [][]byte
	for _, c := range complaints {
		items = append(items, c.encode())
	}
	return h.signEntry(author, KindReview, encodeDealerList(items))
}

func (h *harness) requireRefusal(name string, data []byte, cause string) {
	h.Helper()
	if err := h.postEntry(data); err == nil || !strings.Contains(err.Error(), cause) {
		h.Errorf("%s: error %v, expected %q", name, err, cause)
	}
}

func TestInvalidDealingsAreRefused(t *testing.T) {
	h := newHarness(t, 4, 3)
	h.runMembers(0, 1)
	honest := h.board.dealers[0].dealing
	for name, test := range map[string]struct {
		edit  func(*dealing)
		cause string
	}{
		"rogue key that cancels the others": {func(d *dealing) {
			d.commitments[0].Sub(&d.commitments[0], &honest.commitments[0]).Sub(&d.commitments[0], &h.board.dealers[1].dealing.commitments[0])
		}, "invalid proof"},
		// A complaint against either dealing would reveal the pad of the honest one.
		"decryption oracle: copied ephemeral key":  {func(d *dealing) { d.ephemeralKey = honest.ephemeralKey }, "invalid proof"},
		"decryption oracle: related ephemeral key": {func(d *dealing) { d.ephemeralKey.Add(&d.ephemeralKey, &honest.ephemeralKey) }, "invalid proof"},
		"one commitment too few":                   {func(d *dealing) { d.commitments = d.commitments[:2] }, "parse dealing"},
		"one commitment too many":                  {func(d *dealing) { d.commitments = append(d.commitments, d.ephemeralKey) }, "parse dealing"},
		"one ciphertext too few":                   {func(d *dealing) { d.ciphertexts = d.ciphertexts[:3] }, "parse dealing"},
		"identity as constant term":                {func(d *dealing) { d.commitments[0].SetInfinity() }, "parse dealing"},
		"identity as leading term":                 {func(d *dealing) { d.commitments[2].SetInfinity() }, "parse dealing"},
		"identity as ephemeral key":                {func(d *dealing) { d.ephemeralKey.SetInfinity() }, "parse dealing"},
		"commitment off the curve":                 {func(d *dealing) { d.commitments[1].Y.SetOne() }, "not on the curve"},
		"constant term outside the subgroup":       {func(d *dealing) { d.commitments[0].Add(&d.commitments[0], getTorsionPoint()) }, "outside the subgroup"},
		"ephemeral key outside the subgroup":       {func(d *dealing) { d.ephemeralKey.Add(&d.ephemeralKey, getTorsionPoint()) }, "outside the subgroup"},
	} {
		h.requireRefusal(name, h.buildDealing(3, test.edit), test.cause)
	}
	// gnark-crypto also takes two zero coordinates, without the flag bit, for the identity.
	zeroed := honest.encode()
	clear(zeroed[:curve.UncompressedG1Size])
	h.requireRefusal("zeros as constant term", h.signEntry(3, KindDealing, zeroed), "point is the identity")
	h.requireRefusal("another dealer's dealing with its proof", h.signEntry(3, KindDealing, honest.encode()), "invalid proof")

	for name, session := range map[string]*Session{
		"epoch": NewSession(network.Hash{1}, 6, h.session.roster), "network": NewSession(network.Hash{2}, 5, h.session.roster),
	} {
		if _, err := session.Verify(session.signEntry(h.keys[0], 0, KindDealing, honest.encode())); err == nil {
			t.Errorf("accepted a dealing's proof in another %s", name)
		}
		if NewBoard(session).Apply(h.board.GetEntries()[0]) == nil {
			t.Errorf("applied an entry to the board of another %s", name)
		}
	}
}

func TestCofactorComponentOfACommitmentHasNoEffect(t *testing.T) {
	h := newHarness(t, 4, 3)
	require.NoError(h, h.postEntry(h.buildDealing(0, func(d *dealing) { d.commitments[1].Add(&d.commitments[1], getTorsionPoint()) })))
	h.runUntil(PhaseActive, 0, 1, 2, 3)
	h.requireWorkingShares(0, 1, 2, 3)
	if len(h.board.GetQualifiedDealers()) != 4 {
		t.Error("keypers disagree on the dealing")
	}
}

func TestHonestDealerCannotBeExcluded(t *testing.T) {
	h := newHarness(t, 4, 3)
	h.runUntil(PhaseComplaints, 0, 1, 2)
	h.requireRefusal("valid share", h.buildReview(3, h.buildComplaint(3, 0)), "share matches")
	h.requireRefusal("another member's complaint", h.buildReview(3, h.buildComplaint(2, 0)), "invalid proof")
	h.requireRefusal("descending order", h.buildReview(3, h.buildComplaint(3, 1), h.buildComplaint(3, 0)), "ascending")

	key := deriveDecryptionKey(getSeed(3))
	h.requireRefusal("another ephemeral key", h.buildReview(3, h.session.newComplaint(3, 0, h.board.dealers[1].dealing, &key)), "not that of the dealing")
	h.requireRefusal("member that has not dealt", h.buildReview(3, h.session.newComplaint(3, 3, h.board.dealers[1].dealing, &key)), "not qualified")
	for cause, offset := range map[string]*bls12381.G1Affine{"invalid proof": &h.board.dealers[1].dealing.ephemeralKey, "outside the subgroup": getTorsionPoint()} {
		c, nonce := h.buildComplaint(3, 0), curve.NewScalar()
		c.sharedPoint.Add(&c.sharedPoint, offset)
		c.challenge = h.session.computeComplaintChallenge(3, c, curve.MultiplyGenerator(&nonce), curve.MultiplySecretG1(&c.ephemeralKey, &nonce))
		c.response = computeResponse(&nonce, &c.challenge, &key)
		h.requireRefusal("wrong shared point", h.buildReview(3, c), cause)
	}

	h.runUntil(PhaseEndorsing, 0, 1, 2)
	h.requireRefusal("late, valid share", h.signEntry(3, KindLateComplaint, encodeDealerList([][]byte{h.buildComplaint(3, 0).encode()})), "share matches")
	h.requireRefusal("late, empty", h.signEntry(3, KindLateComplaint, encodeDealerList(nil)), "0 dealers")
	other := network.Hash{9}
	signature := network.Sign(h.keys[3], other)
	h.requireRefusal("endorsement of another record", h.signEntry(3, KindEndorsement, slices.Concat(other[:], signature[:])), "endorses epoch hash")
	h.requireRefusal("endorsement with a wrong signature", h.signEntry(3, KindEndorsement, slices.Concat(h.board.epochHash[:], signature[:])), "invalid signature on")
}

// newHarnessWithEveryKind returns an active board with a complaint, a late complaint and a repair.
func newHarnessWithEveryKind(t testing.TB) *harness {
	h := newHarness(t, 4, 3)
	h.postBadDealing(3, 1, 0)
	h.postBadDealing(2, 1, 3)
	h.runUntil(PhaseActive, 0, 1, 2)
	h.runMembers(3, 0, 1, 2)
	return h
}

func TestAnyChangedByteOfASignedEntryIsRefused(t *testing.T) {
	h := newHarnessWithEveryKind(t)
	seen := map[Kind]bool{}
	for _, entry := range h.board.GetEntries() {
		if entry.Kind.IsLeaderKind() || seen[entry.Kind] {
			continue
		}
		seen[entry.Kind] = true
		for offset := range entry.Bytes() {
			changed := bytes.Clone(entry.Bytes())
			changed[offset] ^= 1 << (offset % 8)
			for _, data := range [][]byte{changed, entry.Bytes()[:offset]} {
				if _, err := h.session.Verify(data); err == nil {
					t.Fatalf("accepted a %s changed or truncated at offset %d", entry.Kind, offset)
				}
			}
		}
	}
	if len(seen) != 5 {
		t.Errorf("covered %d signed kinds, expected 5", len(seen))
	}
}

// FuzzEntry applies an entry, with no signature check, after any prefix of a real board.
func FuzzEntry(f *testing.F) {
	h := newHarnessWithEveryKind(f)
	entries := h.board.GetEntries()
	for i, entry := range entries {
		f.Add(entry.Bytes(), uint8(i))
	}
	f.Fuzz(h.checkFuzzedEntry)
}

func (h *harness) checkFuzzedEntry(t *testing.T, data []byte, prefixLength uint8) {
	entries := h.board.GetEntries()
	entry, err := h.session.Parse(data)
	if err != nil {
		return
	}
	if _, err := h.session.Parse(append(bytes.Clone(data), 0)); err == nil {
		t.Fatal("accepted a trailing byte")
	}
	if entry.dealing != nil && !bytes.Contains(data, entry.dealing.encode()) {
		t.Fatal("accepted a second encoding of a dealing")
	}
	board := NewBoard(h.session)
	for _, previous := range entries[:int(prefixLength)%len(entries)] {
		if err := board.Apply(previous); err != nil {
			t.Fatal(err)
		}
	}
	if board.Apply(entry) == nil && board.Check(entry) == nil {
		t.Fatalf("the board accepts a %s twice", entry.Kind)
	}
}

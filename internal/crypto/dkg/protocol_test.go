package dkg

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestAbsentKeypersDeriveWorkingShares(t *testing.T) {
	h := newHarness(t, 64, 43)
	h.runUntil(PhaseActive, listRange(0, 42)...)
	h.requireWorkingShares(listRange(21, 63)...)
}

func TestPhasesDoNotCloseBelowTheThreshold(t *testing.T) {
	h := newHarness(t, 4, 3)
	requireRefusal := func(kind Kind) {
		t.Helper()
		if err := h.board.Apply(h.session.NewLeaderEntry(kind)); !errors.Is(err, ErrBelowThreshold) || h.board.GetClosingEntry() != nil {
			t.Fatalf("%s: error %v, expected ErrBelowThreshold", kind, err)
		}
	}
	h.runMembers(0, 1)
	requireRefusal(KindCloseDealing)
	h.postBadDealing(2, 1, 0)
	h.closePhase()
	h.runMembers(0)
	requireRefusal(KindCloseComplaints)
	require.NoError(h, h.board.Apply(h.session.NewLeaderEntry(KindAbort)))
	if _, _, exists := h.board.GetRecord(); exists || h.computeStep(1).Entry != nil {
		t.Error("an aborted board has a record or asks for an entry")
	}

	h = newHarness(t, 4, 3)
	h.runUntil(PhaseEndorsing, 0, 1, 2)
	h.runMembers(0, 1)
	requireRefusal(KindActivate)
}

func TestRepeatedAndLateEntriesChangeNothing(t *testing.T) {
	h := newHarness(t, 4, 3)
	first, lateDealing := h.computeStep(0).Entry, h.computeStep(3).Entry
	if !bytes.Equal(first, h.computeStep(0).Entry) {
		t.Error("a repeated step has other bytes")
	}
	require.NoError(h, h.postEntry(first))
	if err := h.postEntry(h.buildDealing(0, func(*dealing) {})); !errors.Is(err, ErrDuplicate) {
		t.Errorf("second dealing: error %v, expected ErrDuplicate", err)
	}
	h.runUntil(PhaseActive, 0, 1, 2)
	entries := h.board.GetEntries()
	for _, data := range [][]byte{lateDealing, h.session.NewLeaderEntry(KindAbort).Bytes(), entries[len(entries)-1].Bytes(), entries[len(entries)-2].Bytes()} {
		if err := h.postEntry(data); !errors.Is(err, ErrWrongPhase) || len(h.board.GetEntries()) != len(entries) {
			t.Errorf("%s on an active board: error %v, expected ErrWrongPhase", Kind(data[1]), err)
		}
	}
}

func TestComplaintExcludesDealersWhoseErrorsCancel(t *testing.T) {
	h := newHarness(t, 7, 5)
	h.postBadDealing(5, 1, 0, 1)
	h.postBadDealing(6, -1, 0, 1)
	h.runUntil(PhaseActive, listRange(0, 4)...)
	if dealers := h.board.GetQualifiedDealers(); !slices.Equal(dealers, listRange(0, 4)) {
		t.Errorf("qualified dealers are %v, expected 0 to 4", dealers)
	}
	h.requireWorkingShares(listRange(0, 6)...)
}

func TestRepairAfterDealerCheatsOnlyAbsentKeypers(t *testing.T) {
	h := newHarness(t, 10, 7)
	h.postBadDealing(0, 1, 8, 9)
	h.postBadDealing(1, 1, 9)
	h.runUntil(PhaseActive, append(listRange(2, 7), 0)...)
	_, hash, _ := h.board.GetRecord()

	h.runMembers(9, 8)
	h.runMembers(listRange(2, 7)...)
	if h.computeStep(8).SecretShare != nil || h.computeStep(9).SecretShare != nil {
		t.Fatal("derived a secret share from 6 repair shares at threshold 7")
	}
	for name, item := range map[string][]byte{
		"a wrong share":            appendScalars(appendIndex(nil, 0), h.participants[0].received[1].value),
		"an honest dealer's share": appendScalars(appendIndex(nil, 2), h.participants[0].received[2].value),
	} {
		if h.postEntry(h.signEntry(0, KindRepair, encodeDealerList([][]byte{item}))) == nil {
			t.Errorf("accepted %s as a repair", name)
		}
	}
	h.runMembers(listRange(0, 9)...)
	h.requireWorkingShares(listRange(3, 9)...)

	if _, after, _ := h.board.GetRecord(); after != hash {
		t.Error("the repair changed the epoch record")
	}
	for dealer, state := range h.board.dealers {
		if expected := map[int]int{0: 7, 1: 7}[dealer]; len(state.repairs) != expected {
			t.Errorf("%d published shares of dealer %d, expected %d", len(state.repairs), dealer, expected)
		}
	}
}

func TestRepairedKeyperEndorses(t *testing.T) {
	h := newHarness(t, 4, 3)
	h.postBadDealing(0, 1, 3)
	h.runUntil(PhaseEndorsing, 0, 1, 2)
	h.runMembers(3, 0, 1, 2)
	if !h.board.HasAnswered(3) || h.board.GetAnswerCount() != 4 {
		t.Errorf("%d endorsements, expected 4", h.board.GetAnswerCount())
	}
}

func TestInvalidEncryptionKeyDoesNotBlock(t *testing.T) {
	for _, key := range []network.G1{{0xc0}, {1, 2, 3}, getTorsionPoint().Bytes()} {
		h := newHarness(t, 4, 3, func(roster *network.Roster) { roster.Keypers[3].EncryptionKey = key })
		h.runUntil(PhaseComplaints, 0, 1, 2)
		if _, err := NewParticipant(h.board, h.keys[3], getSeed(3), rand.Reader); err == nil {
			t.Error("made a participant whose keys differ from the roster's")
		}
		if h.postEntry(h.buildReview(3, h.buildComplaint(3, 0))) == nil {
			t.Error("accepted a complaint of the member with the invalid key")
		}
		h.runUntil(PhaseActive, 0, 1, 2)
		h.requireWorkingShares(0, 1, 2)
	}
}

// Members act in any order, restart at any step and post stale entries, and a dealer may cheat.
func TestAnyInterleavingEndsWithWorkingShares(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		h := newHarness(t, 4, 3)
		h.postBadDealing(0, rapid.Int64Range(0, 1).Draw(r, "offset"), index(rapid.IntRange(1, 3).Draw(r, "victim")))
		h.runMembers(1, 2, 3)
		var delayed [][]byte
		for _, action := range rapid.SliceOfN(rapid.IntRange(0, 15), 0, 24).Draw(r, "actions") {
			switch member := index(action % 4); {
			case action < 8:
				delayed = append(delayed, h.computeStep(member).Entry)
			case action < 10:
				clear(h.participants)
			case action < 12 && h.board.GetClosingEntry() != nil:
				h.closePhase()
			case len(delayed) > 0:
				data := delayed[int(member)%len(delayed)]
				if err := h.postEntry(data); data != nil && err != nil && !errors.Is(err, ErrDuplicate) && !errors.Is(err, ErrWrongPhase) {
					r.Fatalf("an honest entry was refused: %v", err)
				}
			}
		}
		h.runUntil(PhaseActive, 0, 1, 2, 3)
		h.runMembers(0, 1, 2, 3)
		h.requireWorkingShares(3, 2, 1, 0)
	})
}

func TestReplayGivesTheSameOutcomeButNoParticipantTrustsIt(t *testing.T) {
	h := newHarness(t, 4, 3)
	h.postBadDealing(3, 1, 0)
	h.runUntil(PhaseActive, 0, 1, 2)
	replayed := NewBoard(h.session)
	for _, entry := range h.board.GetEntries() {
		parsed, err := h.session.Parse(entry.Bytes())
		require.NoError(h, err)
		require.NoError(h, replayed.Apply(parsed))
	}
	if replayed.GetPhase() != PhaseActive || replayed.epochHash != h.board.epochHash || !slices.Equal(replayed.outcome.Endorsements, h.board.outcome.Endorsements) {
		t.Error("the replayed board has another outcome")
	}
	participant, err := NewParticipant(replayed, h.keys[0], getSeed(0), rand.Reader)
	require.NoError(h, err)
	if _, err := participant.ComputeStep(); err == nil {
		t.Error("a participant acted on unverified entries")
	}
}

func TestOneShareOfADKGBelowTheThresholdFails(t *testing.T) {
	h := newHarness(t, 7, 5)
	h.runUntil(PhaseActive, listRange(0, 6)...)
	record, _, _ := h.board.GetRecord()
	for count, expected := range map[int]bool{4: false, 5: true} {
		shares := map[index]fr.Element{}
		for _, member := range listRange(1, index(count)) {
			shares[member] = *new(fr.Element).SetBytes(h.computeStep(member).SecretShare.Bytes())
		}
		share := interpolateShare(shares, 0)
		if key := curve.MultiplyGenerator(&share); (key.Bytes() == record.VerificationKeys[0]) != expected {
			t.Errorf("%d shares at threshold 5 determine another keyper's: %t, expected %t", count, !expected, expected)
		}
	}
}

func TestScheduledShareIsDerivedFromUnverifiedEntriesOnlyIfItIsRight(t *testing.T) {
	h := newHarness(t, 7, 5)
	h.postBadDealing(0, 1, 1)
	h.postBadDealing(2, 1, 6)
	h.runUntil(PhaseActive, listRange(0, 5)...)
	record, _, _ := h.board.GetRecord()
	var entries [][]byte
	for _, entry := range h.board.GetEntries() {
		entries = append(entries, entry.Bytes())
	}
	expected := h.computeStep(1).SecretShare
	require.NotNil(t, expected)
	require.Equal(t, expected, h.participants[1].DeriveScheduledShare(&record, entries, nil))
	require.Nil(t, h.participants[1].DeriveScheduledShare(&record, entries[2:], nil), "a dealing is missing")
	h.computeStep(6)
	require.Nil(t, h.participants[6].DeriveScheduledShare(&record, entries, nil), "dealer 2 has cheated keyper 6")
}

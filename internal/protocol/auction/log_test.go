package auction

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// newPostponedFixture also returns the record that would lock the auction "tender".
func newPostponedFixture(t testing.TB) (*fixture, *Record) {
	f := newFixture(t)
	require.NoError(t, f.commitCommand(1, f.newCreate("tender", 100, 200)))
	require.NoError(t, f.commitCommand(50, f.newChange("tender", ActionPostpone, 150, 300)))
	draft := f.newDraft(290)
	require.NoError(t, draft.AddLock())
	return f, draft.GetRecord()
}

func TestVotesDoNotMakeAWrongLockValid(t *testing.T) {
	for name, edit := range map[string]func(*Record, *Lock){
		"round":          func(r *Record, _ *Lock) { r.Round-- },
		"repetition":     func(r *Record, l *Lock) { r.Operations = append(r.Operations, l) },
		"opening round":  func(_ *Record, l *Lock) { l.OpeningRound = 200 },
		"closing rounds": func(_ *Record, l *Lock) { l.ClosingRounds = l.ClosingRounds[1:] },
		"version":        func(_ *Record, l *Lock) { l.Version-- },
		"identity":       func(_ *Record, l *Lock) { l.Identity[0]++ },
	} {
		f, record := newPostponedFixture(t)
		edit(record, record.Operations[0].(*Lock))
		require.Error(t, f.state.Apply(f.Chain, f.finalizeRecord(record)), name)
		require.Equal(t, StatusScheduled, f.findAuction("tender").Status)
		_, err := VerifyHistory(f.Chain, "tender", append(f.listExcerpts("tender"), f.finalizeRecord(record)))
		require.Error(t, err, name)
	}
}

func TestHistoryRefusesAGapAnotherNameAndEveryChangedByte(t *testing.T) {
	t.Parallel()
	f, _ := newPostponedFixture(t)
	f.commitLocks(290)
	excerpts := f.listExcerpts("tender")
	for _, incomplete := range [][]*Certificate{nil, excerpts[1:], excerpts[2:], {excerpts[0], excerpts[2]}} {
		_, err := VerifyHistory(f.Chain, "tender", incomplete)
		require.Error(t, err)
	}
	_, err := VerifyHistory(f.Chain, "other", excerpts)
	require.ErrorContains(t, err, `do not show auction "other"`)
	for _, record := range f.records {
		for offset := range record.Encode() {
			data := record.Encode()
			data[offset] ^= 1
			if changed, err := ParseCertificate(data); err == nil {
				require.Error(t, changed.VerifyFinal(f.Chain), "record %d, offset %d", record.Index, offset)
			}
		}
	}
}

func TestHandoverNeedsBothCommitteesUntilEveryLiveKeyIsReshared(t *testing.T) {
	f, _ := newPostponedFixture(t)
	require.NoError(t, f.commitCommand(50, f.newCreate("later", 100, 500)))
	require.ErrorContains(t, f.commitSharing(f.newSharing(5, 2)), "expected one above")
	require.ErrorContains(t, f.commitSharing(f.newSharing(FirstEpoch+1, 1)), "needs no resharing")
	require.NoError(t, f.commitSharing(f.newSharing(FirstEpoch+1, 2)))
	stale := f.newSharing(FirstEpoch+9, 9)

	f.replaceCommittee(10)
	resharing := f.newSharing(FirstEpoch+3, 1)
	require.ErrorContains(t, f.commitSharing(resharing), "needs no resharing")
	require.NoError(t, f.commitSharing(f.newSharing(FirstEpoch+2, 3)))
	require.ErrorContains(t, f.commitSharing(stale), "returns to roster version 0")
	f.replaceCommittee(20)
	require.ErrorContains(t, f.commitSharing(f.newSharing(FirstEpoch+4, 4)), "the handover to version 1 is not finished")
	successor, keys := f.state.GetHandover()
	require.Equal(t, uint64(1), successor.Version)
	require.Len(t, keys, 1)
	require.Equal(t, network.G1{1}, keys[0].Sharing.Record.PublicKey)
	f.commitLocks(290)
	require.NoError(t, f.commitSharing(resharing))

	for _, record := range f.records[len(f.records)-3:] {
		withoutOld, withoutNew := *record, *record
		withoutOld.CommitteeVotes, withoutNew.SuccessorVotes = record.CommitteeVotes[1:], record.SuccessorVotes[1:]
		require.ErrorContains(t, withoutOld.VerifyFinal(f.Chain), "committee votes: 2 signatures")
		require.ErrorContains(t, withoutNew.VerifyFinal(f.Chain), "successor votes: 2 signatures")
	}
	draft := f.newDraft(490)
	require.NoError(t, draft.AddLock())
	byOldCommittee := draft.GetRecord()
	require.Equal(t, []uint64{1, 1}, []uint64{byOldCommittee.CommitteeVersion, byOldCommittee.SuccessorVersion})
	byOldCommittee.CommitteeVersion, byOldCommittee.SuccessorVersion = 0, 0
	require.ErrorIs(t, f.state.Apply(f.Chain, f.finalizeRecord(byOldCommittee)), ErrMalformed)
	f.commitDraft(draft)
	for version, name := range []string{"tender", "later"} {
		require.Equal(t, uint64(version), f.state.FindSharing(f.findAuction(name).Lock.Epoch).Roster.Version)
		f.requireValidHistory(name)
	}
	require.Len(t, f.state.ListLiveKeys(), 1)
	require.NoError(t, f.commitSharing(f.newSharing(FirstEpoch+4, 4)))
}

func TestVoterSignsOneSavedRecordPerIndex(t *testing.T) {
	f, record := newPostponedFixture(t)
	var saved *Certificate
	saveError := io.ErrShortWrite
	save := func(signed *Certificate) error { saved = signed; return saveError }
	voter, lock := NewVoter(f.Keypers[0].Key, &f.state, nil, save), f.signRecord(record)
	vote := func(signed *Certificate, triggered network.Round) error {
		signature, err := voter.Vote(f.Chain, signed, triggered)
		require.Equal(t, err == nil, f.committees[0][0].Member.Identity.Verify(signed.ComputeHash(f.Chain.ID), signature))
		return err
	}
	backdated := *lock
	backdated.ProbeVotes = lock.ProbeVotes[:1]
	require.ErrorContains(t, backdated.VerifyProbed(f.Chain), "probe votes")
	require.ErrorContains(t, vote(&backdated, 290), "probe votes")
	require.ErrorContains(t, vote(lock, 289), "above the latest trigger")
	require.ErrorIs(t, vote(lock, 290), saveError)
	saved, saveError = nil, nil
	require.NoError(t, vote(lock, 290))

	voter = NewVoter(f.Keypers[0].Key, &f.state, saved, save)
	f.replaceCommittee(10)
	require.ErrorContains(t, vote(lock, 290), "registry of roster version 0, expected 1")
	require.NoError(t, vote(f.signRecord(record), 290))
	root, draft := credential.Credential{Key: f.ExchangeKey}, f.newDraft(289)
	require.NoError(t, draft.AddCommand(f.signCommand(f.newChange("tender", ActionCancel, 0, 0), root)))
	require.ErrorIs(t, vote(f.signRecord(draft.GetRecord()), 290), ErrAlreadyVoted)

	f.commitDraft(draft)
	draft = f.newDraft(290)
	require.NoError(t, draft.AddCommand(f.signCommand(f.newCreate("next", 400, 400), root)))
	require.NoError(t, vote(f.signRecord(draft.GetRecord()), 290))
}

func FuzzCertificate(fuzz *testing.F) {
	f, record := newPostponedFixture(fuzz)
	for _, final := range append(slices.Clone(f.records), f.finalizeRecord(record), f.records[1].MakeExcerpt(2)) {
		fuzz.Add(final.Encode())
	}
	fuzz.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := ParseCertificate(data); err == nil {
			require.Equal(t, data, parsed.Encode())
			if f.state.Check(f.Chain, &parsed.Record) == nil {
				require.Equal(t, record.Operations, parsed.Operations)
			}
		}
	})
}

func FuzzCommand(fuzz *testing.F) {
	f, _ := newPostponedFixture(fuzz)
	root := credential.Credential{Key: f.ExchangeKey}
	for _, command := range []Command{f.newCreate("other", 100, 200), f.newChange("tender", ActionPostpone, 160, 400), f.newChange("tender", ActionHalt, 0, 0)} {
		fuzz.Add(new(f.signCommand(command, root)).Encode())
	}
	fuzz.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := ParseCommand(data)
		if err != nil {
			return
		}
		require.Equal(t, data, parsed.Encode())
		draft, err := f.state.NewDraft(f.Chain, 0, 60)
		require.NoError(t, err)
		if draft.AddCommand(f.signCommand(parsed.Command, root)) == nil {
			result := draft.results[0]
			require.True(t, slices.IsSorted([]network.Round{result.Terms.EarliestRound, result.GetOpeningRound(), result.Terms.LatestRound}))
			require.LessOrEqual(t, result.GetClosingRound(), result.GetOpeningRound())
		}
	})
}

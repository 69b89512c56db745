package auction

import (
	"fmt"
	"slices"
	"testing"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Each auction is created to close at round 100 and open at round 200.
func TestChanges(t *testing.T) {
	type step struct {
		round            network.Round
		action           Action
		closing, opening network.Round
		expected         error
	}
	for name, test := range map[string]struct {
		before, after Permissions
		steps         []step
		// locked holds the lock's closing rounds and then its opening round.
		locked []network.Round
	}{
		"postpone": {MayPostpone, MayPostpone, []step{
			{50, ActionPostpone, 100, 200, ErrConflict}, {50, ActionPostpone, 99, 300, ErrAgainstTerms}, {50, ActionPostpone, 110, 199, ErrAgainstTerms},
			{50, ActionPostpone, 110, 1001, ErrAgainstTerms}, {50, ActionPostpone, 301, 300, ErrMalformed}, {50, ActionResume, 110, 300, ErrConflict},
			{99, ActionPostpone, 110, 300, nil}, {110, ActionPostpone, 120, 300, ErrTooLate}, {289, ActionPostpone, 110, 400, nil},
			{390, ActionPostpone, 110, 500, ErrTooLate},
		}, []network.Round{100, 110, 400}},
		"halt before the close": {MayHalt, MayPostpone, []step{
			{99, ActionHalt, 0, 0, nil}, {99, ActionHalt, 0, 0, ErrConflict}, {99, ActionResume, 100, 199, ErrAgainstTerms},
			{500, ActionResume, 500, 600, ErrTooLate}, {500, ActionResume, 510, 510, ErrTooLate}, {500, ActionResume, 511, 511, nil},
		}, []network.Round{100, 511, 511}},
		"halt beyond a final close": {AllPermissions, 0, []step{
			{50, ActionHalt, 0, 0, nil}, {99, ActionResume, 110, 300, nil}, {109, ActionHalt, 0, 0, nil},
			{110, ActionResume, 120, 300, ErrAgainstTerms}, {110, ActionResume, 110, 300, ErrAgainstTerms},
		}, []network.Round{100, 110, 1000}},
		"halt beyond a close that cannot be postponed": {AllPermissions, MayHalt, []step{
			{99, ActionHalt, 0, 0, nil}, {100, ActionResume, 120, 300, ErrAgainstTerms}, {100, ActionResume, 100, 300, nil},
		}, []network.Round{100, 300}},
		"halt after the close": {0, MayHalt, []step{
			{99, ActionHalt, 0, 0, ErrAgainstTerms}, {100, ActionHalt, 0, 0, nil}, {150, ActionResume, 160, 300, ErrTooLate}, {150, ActionResume, 100, 300, nil},
		}, []network.Round{100, 300}},
		"halt without an end": {MayHalt, MayHalt, []step{
			{50, ActionHalt, 0, 0, nil}, {60, ActionCancel, 0, 0, ErrAgainstTerms}, {990, ActionResume, 100, 1000, ErrTooLate},
		}, []network.Round{100, 1000}},
		"cancel":                 {0, AllPermissions, []step{{150, ActionCancel, 0, 5, ErrMalformed}, {189, ActionCancel, 0, 0, nil}, {189, ActionPostpone, 100, 300, ErrTooLate}}, nil},
		"cancel while halted":    {MayHalt, MayCancel, []step{{50, ActionHalt, 0, 0, nil}, {989, ActionCancel, 0, 0, nil}}, nil},
		"cancel after the close": {MayCancel, 0, []step{{100, ActionCancel, 0, 0, ErrAgainstTerms}}, []network.Round{100, 200}},
		"cancel at the deadline": {0, MayCancel, []step{{190, ActionCancel, 0, 0, ErrTooLate}}, []network.Round{100, 200}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			create := f.newCreate("tender", 100, 200)
			create.Terms.BeforeClose, create.Terms.AfterClose = test.before, test.after
			require.NoError(t, f.commitCommand(1, create))
			for i, step := range test.steps {
				require.ErrorIs(t, f.commitCommand(step.round, f.newChange("tender", step.action, step.closing, step.opening)), step.expected, "step %d", i)
			}
			f.commitLocks(1000)
			var locked []network.Round
			if lock := f.state.GetLock(1); lock != nil {
				locked = append(slices.Clone(lock.ClosingRounds), lock.OpeningRound)
			}
			require.Equal(t, test.locked, locked)
			f.requireValidHistory("tender")
		})
	}
}

func TestRefusedCreationNamesItsCause(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.commitCommand(1, f.newCreate("used", 100, 200)))
	halt := f.newChange("used", ActionHalt, 0, 0)
	require.NoError(t, f.commitCommand(1, halt))
	require.ErrorContains(t, f.commitCommand(1, halt), "has version 2, expected 3")
	require.NoError(t, f.commitCommand(1, f.newChange("used", ActionCancel, 0, 0)))
	for expected, edit := range map[string]func(*Command){
		"the name must match":                 func(c *Command) { c.Name = "a b" },
		"already used this name":              func(c *Command) { c.Name = "used" },
		"unknown action":                      func(c *Command) { c.Action = 9 },
		"no such auction":                     func(c *Command) { c.Action = ActionPostpone },
		"unknown permissions":                 func(c *Command) { c.Terms.AfterClose = 8 },
		"is absent or retiring":               func(c *Command) { c.MarketID[0]++ },
		"is not the newest long-term key":     func(c *Command) { c.PublicKey[0]++ },
		"valid through round 9":               func(c *Command) { c.LastRound = 9 },
		"and the earliest round 201":          func(c *Command) { c.Terms.EarliestRound++ },
		"after the latest round 199":          func(c *Command) { c.Terms.LatestRound = 199 },
		"90 days ahead":                       func(c *Command) { c.Terms.LatestRound = 11 + 90*86400 },
		"closing round 10 is not after round": func(c *Command) { c.ClosingRound = 10 },
	} {
		create := f.newCreate("tender", 100, 200)
		edit(&create)
		require.ErrorContains(t, f.commitCommand(10, create), expected)
	}
	require.Len(t, slices.Collect(f.state.ListAuctions(0)), 1)
}

func TestCommandNeedsTheRootKeyOrItsGrant(t *testing.T) {
	f := newFixture(t)
	delegate := f.DeriveKey("delegate")
	signWithGrant := func(scope credential.Scope) SignedCommand {
		grant, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
			"iss": f.Chain.GetExchange(), "sub": network.GetIdentity(delegate), "aud": "tuvalo/grant/v1/" + f.Chain.ID.String(),
			"exp": f.Genesis.GetTriggerTime(50).Unix(), "name": "desk", "scopes": []credential.Scope{scope},
		}).SignedString(f.ExchangeKey)
		require.NoError(t, err)
		signed, err := f.newCreate("tender", 100, 200).Sign(f.Chain.ID, credential.Credential{Key: delegate, SignedGrant: grant})
		require.NoError(t, err)
		return signed
	}
	valid, draft := signWithGrant(credential.ScopeManageAuctions), f.newDraft(50)
	require.ErrorIs(t, draft.AddCommand(SignedCommand{valid.Command, "", valid.Signature}), ErrUnauthorized)
	require.ErrorContains(t, draft.AddCommand(signWithGrant(credential.ScopeReadBids)), "lacks the scope manage-auctions")
	require.ErrorContains(t, f.newDraft(51).AddCommand(valid), "expired")
	require.NoError(t, draft.AddCommand(valid))
	f.commitDraft(draft)

	f.EditRoster(func(next *network.Roster) { next.Exchange = network.GetIdentity(f.DeriveKey("new root")) })
	require.ErrorIs(t, f.commitCommand(60, f.newChange("tender", ActionCancel, 0, 0)), ErrUnauthorized)
	f.commitLocks(190)
	require.Equal(t, StatusLocked, f.findAuction("tender").Status)
	f.requireValidHistory("tender")
}

func TestLimitsOfOneAuctionNeverRefuseItsCancellation(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.commitCommand(1, f.newCreate("tender", 101, 200)))
	for version := network.Round(2); version <= MaxVersion; version++ {
		if version == MaxClosingRounds+1 {
			require.ErrorIs(t, f.commitCommand(1, f.newChange("tender", ActionPostpone, 900, 900)), ErrLimit)
		}
		require.NoError(t, f.commitCommand(1, f.newChange("tender", ActionPostpone, 100+min(version, MaxClosingRounds), 200+version)))
	}
	require.ErrorIs(t, f.commitCommand(1, f.newChange("tender", ActionHalt, 0, 0)), ErrLimit)
	require.NoError(t, f.commitCommand(1, f.newChange("tender", ActionCancel, 0, 0)))
}

// createAuctions creates MaxPendingCount auctions, which open at the rounds 299 down to 200. It ignores the quotas, as an earlier release did.
func (f *fixture) createAuctions() {
	for round := network.Round(299); round >= 200; round-- {
		draft := f.newDraft(1)
		draft.isRebuilt = true
		for i := range MaxCountPerRound {
			require.NoError(f, draft.AddCommand(f.signCommand(f.newCreate(fmt.Sprint(round, "-", i), round, round), credential.Credential{Key: f.ExchangeKey})))
		}
		f.commitDraft(draft)
	}
}

func TestFullLogLocksInOpeningOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.createAuctions()
	require.ErrorContains(t, f.commitCommand(1, f.newCreate("extra", 500, 500)), "10000 auctions are pending")
	require.NoError(t, f.commitCommand(1, f.newChange("201-7", ActionCancel, 0, 0)))
	require.ErrorContains(t, f.commitCommand(1, f.newCreate("extra", 100, 200)), "100 auctions already open at round 200")
	require.ErrorContains(t, f.commitCommand(1, f.newCreate("extra", 200, 500)), "100 auctions already close at round 200")
	draft := f.newDraft(1)
	draft.isRebuilt = true
	require.NoError(t, draft.AddCommand(f.signCommand(f.newCreate("extra", 201, 201), credential.Credential{Key: f.ExchangeKey})))
	f.commitDraft(draft)
	require.NoError(t, f.commitCommand(1, f.newChange("299-0", ActionHalt, 0, 0)), "a log beyond the quotas refuses no halt")

	for _, round := range []network.Round{189, 191, 191} {
		f.commitLocks(round)
	}
	for number, expected := range map[LockNumber]network.Round{1: 200, 100: 200, 101: 201, 200: 201} {
		require.Equal(t, expected, f.state.GetLock(number).OpeningRound)
	}
	require.Nil(t, f.state.GetLock(201))
	require.Equal(t, LockNumber(200), f.findAuction("extra").Lock.Number)
	f.requireValidHistory("200-5")
	require.NotContains(t, string(f.listExcerpts("200-5")[0].Encode()), "200-6")
}

// BenchmarkReplay verifies and applies the creation of MaxPendingCount auctions.
func BenchmarkReplay(b *testing.B) {
	f := newFixture(b)
	f.createAuctions()
	for b.Loop() {
		var state State
		for _, record := range f.records {
			require.NoError(b, state.Apply(f.Chain, record))
		}
	}
}

func TestLateResumptionGetsNoVoteButAnEarlierReleasesRecordStaysValid(t *testing.T) {
	f := newFixture(t)
	create := f.newCreate("tender", 100, 200)
	create.Terms.AfterClose = 0
	require.NoError(t, f.commitCommand(1, create))
	require.NoError(t, f.commitCommand(50, f.newChange("tender", ActionHalt, 0, 0)))
	draft := f.newDraft(150)
	draft.isRebuilt = true
	require.NoError(t, draft.AddCommand(f.signCommand(f.newChange("tender", ActionResume, 160, 300), credential.Credential{Key: f.ExchangeKey})))

	voter, signed := NewVoter(f.Keypers[0].Key, &f.state, nil, func(*Certificate) error { return nil }), f.signRecord(draft.GetRecord())
	voter.LastLenientRound = 149
	_, err := voter.Vote(f.Chain, signed, 150)
	require.ErrorIs(t, err, ErrAgainstTerms)
	voter.LastLenientRound = 150
	_, err = voter.Vote(f.Chain, signed, 150)
	require.NoError(t, err)

	f.commitDraft(draft)
	f.commitLocks(290)
	require.Equal(t, []network.Round{100, 160}, f.state.GetLock(1).ClosingRounds)
	f.requireValidHistory("tender")
}

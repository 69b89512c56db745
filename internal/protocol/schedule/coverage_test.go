package schedule_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// runKeyChange returns the session of the next epoch that is scheduled.
func (d *driver) runKeyChange() *dkg.Session {
	d.t.Helper()
	before, _ := d.state.GetScheduleEnd()
	for deadline := d.uptime + time.Minute; d.uptime < deadline; d.run(stepDuration, nil) {
		if epoch, _ := d.state.GetScheduleEnd(); epoch > before {
			return d.board.GetSession()
		}
	}
	require.FailNow(d.t, "no key change within a minute")
	return nil
}

func TestOnlyAbsentAndSilentKeypersAreCovered(t *testing.T) {
	d := newDriver(t, 10, 1)
	require.Zero(t, d.runKeyChange().GetCoveredCount())

	d.answeringCount = 3
	retry := d.runKeyChange()
	require.EqualValues(t, 3, retry.GetEpoch(), "the DKG that keyper 3 has not reviewed must be aborted")
	require.True(t, retry.IsCovered(3))

	d.connectedCount = 3
	absent := d.runKeyChange()
	require.EqualValues(t, 4, absent.GetEpoch())
	require.True(t, absent.IsCovered(3))

	d.connectedCount, d.answeringCount = 4, 4
	require.Zero(t, d.runKeyChange().GetCoveredCount())
}

func TestBoardOfVersion1IsFollowedOnlyByBoardsWithCoverage(t *testing.T) {
	d := newDriver(t, 10, 1)
	d.connectedCount, d.answeringCount, d.hasOldRegistry = 3, 3, true
	require.Equal(t, dkg.VersionRepair, d.runKeyChange().GetVersion())
	d.hasOldRegistry, d.state = false, d.load(d.store)
	require.True(t, d.runKeyChange().IsCovered(3))

	// A stale command must not bring back a board on which a dealer can cheat keyper 3.
	d.state = d.load(d.store)
	require.ErrorContains(t, d.state.Check(newStart(d.state.GetNextEpoch())), "board version 2 is required")
}

func TestCoverageProofIsRequiredStoredAndPruned(t *testing.T) {
	h := newHarness(t, networktest.Options{})
	newCoveredStart := func(rosterVersion uint64, covered ...uint32) *command {
		start := &peerpb.RegistryCoveredStart{Epoch: 1, RosterVersion: rosterVersion, Coverage: &peerpb.BoardCoverage{KeyperIndexes: covered}}
		return &command{Kind: &peerpb.RegistryCommand_CoveredStart{CoveredStart: start}}
	}
	h.refuse(newCoveredStart(1, 3), newCoveredStart(0, 4), newCoveredStart(0, 1<<16))
	h.accept(newCoveredStart(0, 3))
	board, err := h.state.GetBoard(1)
	require.NoError(t, err)
	dealer, err := dkg.NewParticipant(dkg.NewBoard(board.GetSession()), h.Keypers[2].Key, h.Keypers[2].DecryptionSeed, h.NewRandom("dealing"))
	require.NoError(t, err)
	step, err := dealer.ComputeStep()
	require.NoError(t, err)

	require.ErrorContains(t, h.apply(schedule.NewEntryCommand(step.Entry, nil)), "no coverage proof")
	require.Error(t, schedule.VerifyPostedEntry(board.GetSession(), schedule.NewEntryCommand(step.Entry, []byte{1}), func() {}))
	h.accept(schedule.NewEntryCommand(step.Entry, step.CoverageProof))
	response, err := schedule.ReadCoverageProof(h.store, &peerpb.BoardRequest{Epoch: 1, CoverageDealer: new(uint32(2))})
	require.NoError(t, err)
	require.Equal(t, step.CoverageProof, response.GetCoverageProof())

	h.accept(h.newAbort(1))
	require.Equal(t, []string{"header"}, slices.Collect(maps.Keys(h.store)))
}

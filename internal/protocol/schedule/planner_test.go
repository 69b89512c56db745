package schedule_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/entrycache"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const stepDuration = 20 * time.Millisecond

// driver runs a planner in virtual time, against real participants that read the registry's boards directly.
type driver struct {
	*harness
	planner schedule.Planner
	uptime  time.Duration
	// The first connectedCount keypers are connected, and the first answeringCount answer.
	connectedCount, answeringCount int
	// hasOldRegistry starts boards of dkg.VersionRepair, as the first version did.
	hasOldRegistry bool
	board          *dkg.Board
	participants   []*dkg.Participant
	startTimes     []time.Duration
}

func newDriver(t *testing.T, epochRounds, epochsAhead uint64) *driver {
	return &driver{harness: newHarness(t, networktest.Options{EpochRounds: epochRounds}), planner: schedule.Planner{EpochsAhead: epochsAhead}, connectedCount: 4, answeringCount: 4}
}

func (d *driver) getNow() time.Time { return d.Genesis.Time.Add(time.Hour + d.uptime) }

func (d *driver) getHorizon() int {
	_, last := d.state.GetScheduleEnd()
	return int(last) - int(d.Genesis.GetDueRound(d.getNow()))
}

func (d *driver) applyOnce(request *command) {
	refusal, err := d.state.Apply(d.store, request)
	require.NoError(d.t, refusal)
	require.NoError(d.t, err)
	if data, _ := schedule.GetPostedEntry(request); data != nil {
		entry, err := d.board.GetSession().Verify(data)
		require.NoError(d.t, err)
		require.NoError(d.t, d.board.Apply(entry))
	}
	if epoch := network.Epoch(max(request.GetStartDkg(), request.GetCoveredStart().GetEpoch())); epoch != 0 {
		started, err := d.state.GetBoard(epoch)
		require.NoError(d.t, err)
		d.board, d.participants = dkg.NewBoard(started.GetSession()), nil
		d.startTimes = append(d.startTimes, d.uptime)
		for index, keyper := range d.Keypers {
			participant, err := dkg.NewParticipant(d.board, keyper.Key, keyper.DecryptionSeed, d.NewRandom(fmt.Sprint(epoch, index)))
			require.NoError(d.t, err)
			d.participants = append(d.participants, participant)
		}
	}
}

// run calls check, if it is not nil, before each step.
func (d *driver) run(duration time.Duration, check func()) {
	findIndex := func(identity network.Identity) int {
		return slices.IndexFunc(d.Keypers, func(keyper networktest.Node) bool { return keyper.Member.Identity == identity })
	}
	for end := d.uptime + duration; d.uptime < end; d.uptime += stepDuration {
		if check != nil {
			check()
		}
		observation := schedule.Observation{
			Now: d.getNow(), Uptime: d.uptime,
			IsConnected: func(keyper network.Identity) bool { return findIndex(keyper) < d.connectedCount },
		}
		for _, request := range d.planner.Plan(d.state, observation) {
			if start := request.GetCoveredStart(); start != nil && d.hasOldRegistry {
				request = newStart(network.Epoch(start.GetEpoch()))
			}
			d.applyOnce(request)
		}
		for _, participant := range d.participants[:min(len(d.participants), d.answeringCount)] {
			step, err := participant.ComputeStep()
			if require.NoError(d.t, err); step.Entry != nil {
				d.applyOnce(schedule.NewEntryCommand(step.Entry, step.CoverageProof))
			}
		}
		for _, signer := range d.Registries {
			if vote := d.state.SignPending(signer.Key); vote != nil {
				d.applyOnce(vote)
			}
		}
	}
}

func (d *driver) requireHorizon(minimum, maximum int) func() {
	return func() {
		if horizon := d.getHorizon(); horizon < minimum || horizon > maximum {
			d.t.Fatalf("at %s the horizon is %d rounds, expected %d to %d", d.uptime, horizon, minimum, maximum)
		}
	}
}

func TestEpochsHaveTheirExactLengthAndKeepTheHorizon(t *testing.T) {
	for _, test := range []struct{ rounds, ahead, answeringCount, firstRound int }{{2, 1, 4, 3603}, {2, 1, 3, 3604}, {10, 1, 3, 3604}, {10, 3, 4, 3603}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			d := newDriver(t, uint64(test.rounds), uint64(test.ahead))
			d.connectedCount, d.answeringCount = test.answeringCount, test.answeringCount
			d.run(4*time.Second, nil)
			d.run(time.Duration(4*test.rounds)*time.Second, d.requireHorizon(test.ahead*test.rounds, (test.ahead+2)*test.rounds))
			entries := d.listEntries()
			if first := entries[0].Assignment.FirstRound; int(first) != test.firstRound {
				t.Errorf("the first round is %d, expected %d", first, test.firstRound)
			}
			for index, entry := range entries {
				if assignment := entry.Assignment; int(assignment.Epoch) != index+1 || int(assignment.LastRound-assignment.FirstRound)+1 != test.rounds {
					t.Errorf("assignment %+v, expected epoch %d with %d rounds", assignment.Assignment, index+1, test.rounds)
				}
			}
			for _, start := range d.startTimes[1:] {
				if offset := start % time.Second; offset < time.Second/10 || offset > time.Second/4 {
					t.Errorf("a DKG started %s after a trigger", offset)
				}
			}
		})
	}
}

func TestLateDKGExtendsTheEpochAndRetriesWithGrowingTimeouts(t *testing.T) {
	d := newDriver(t, 20, 1)
	d.run(4*time.Second, nil)
	scheduled, _ := d.state.GetScheduleEnd()
	d.answeringCount, d.startTimes = 2, nil
	d.run(25*time.Second, d.requireHorizon(20, 60))
	d.run(30*time.Second, d.requireHorizon(20, 23))
	if starts := d.startTimes; len(starts) < 3 || starts[2]-starts[1] < (starts[1]-starts[0])*3/2 {
		t.Fatalf("DKGs started at %v, expected growing gaps", starts)
	}
	if epoch, _ := d.state.GetScheduleEnd(); epoch != scheduled {
		t.Fatalf("epoch %d was scheduled with 2 of 3 required keypers", epoch)
	}
	d.connectedCount, d.answeringCount = 3, 3
	d.run(5*time.Second, d.requireHorizon(20, 60))
	if epoch, _ := d.state.GetScheduleEnd(); epoch <= scheduled || d.state.GetFailureCount() != 0 {
		t.Fatalf("epoch %d and %d failures after the threshold returned", epoch, d.state.GetFailureCount())
	}
}

func TestNoDKGStartsBelowTheThresholdAndNoRoundIsSkipped(t *testing.T) {
	d := newDriver(t, 10, 1)
	d.run(4*time.Second, nil)
	next := d.state.GetNextEpoch()
	d.connectedCount, d.answeringCount, d.planner = 2, 2, schedule.Planner{EpochsAhead: 1}
	d.uptime += 10 * time.Minute
	d.run(stepDuration, nil)
	d.run(10*time.Second, d.requireHorizon(10, 12))
	if d.state.GetNextEpoch() != next {
		t.Fatal("a DKG started with 2 of 3 required keypers connected")
	}
	entries := d.listEntries()
	for index := 1; index < len(entries); index++ {
		if entries[index].Assignment.FirstRound != entries[index-1].Assignment.LastRound+1 {
			t.Fatalf("assignment %d does not follow its predecessor", index)
		}
	}
}

func TestPlannerGivesTheRoundsOfLostExtensionsTheSameEpoch(t *testing.T) {
	for name, test := range map[string]struct{ registryOutage, keyperOutage time.Duration }{
		"steps": {0, 5 * time.Minute}, "a long extension": {10 * time.Minute, stepDuration},
	} {
		t.Run(name, func(t *testing.T) {
			lost, restored := newDriver(t, 100, 1), newDriver(t, 100, 1)
			for _, d := range []*driver{lost, restored} {
				d.run(4*time.Second, nil)
			}
			lost.connectedCount, lost.answeringCount, lost.uptime = 0, 0, lost.uptime+test.registryOutage
			lost.run(test.keyperOutage, nil)
			restored.planner, restored.uptime = schedule.Planner{EpochsAhead: 1}, lost.uptime
			restored.run(time.Minute, nil)

			published, signed := lost.listEntries(), restored.listEntries()
			require.Greater(t, signed[len(signed)-1].Assignment.Epoch, published[len(published)-1].Assignment.Epoch)
			for _, entry := range published {
				require.Equal(t, entry.Assignment.Epoch, entrycache.FindEntry(signed, entry.Assignment.LastRound).Assignment.Epoch)
			}
		})
	}
}

func TestRepeatedRequestsAddOneEpochAtMost(t *testing.T) {
	d := newDriver(t, 3600, 1)
	d.run(4*time.Second, nil)
	before := d.getHorizon()
	for range 3 {
		_, err := d.state.Apply(d.store, &command{Kind: &peerpb.RegistryCommand_RequestDkg{RequestDkg: uint64(d.state.GetNextEpoch())}})
		require.NoError(d.t, err)
		d.run(2*time.Second, nil)
	}
	if added := d.getHorizon() + 6 - before; added != 3600 {
		t.Fatalf("3 requests added %d rounds, expected 3600", added)
	}
}

func TestShortEpochKeepsItsHorizonDespiteADeliveryDelay(t *testing.T) {
	const epochRounds, deliveryDelay = 2, 400 * time.Millisecond
	d := newDriver(t, epochRounds, 1)
	d.run(2*time.Second, nil)
	d.connectedCount, d.answeringCount = 2, 2
	d.run(10*time.Second, func() {
		_, last := d.state.GetScheduleEnd()
		require.GreaterOrEqual(t, last, d.Genesis.GetDueRound(d.getNow().Add(deliveryDelay))+epochRounds)
	})
}

// A busy registry may take longer to commit and sign an extension than its step lasts.
func TestSlowRegistryRestoresTheHorizonWithEachExtension(t *testing.T) {
	d := newDriver(t, 20, 1)
	d.run(4*time.Second, nil)
	d.connectedCount, d.answeringCount = 2, 2
	for range 30 {
		d.uptime += 3 * d.Genesis.GetPeriod()
		d.run(stepDuration, nil)
		require.GreaterOrEqual(t, d.getHorizon(), 20)
	}
}

// The horizon is the slack for a slow DKG, and for an extension that slow keypers confirm.
func TestHorizonOfShortEpochsGrowsWithTheCommittee(t *testing.T) {
	const keyperCount, epochRounds, period = 12, 4, 100 * time.Millisecond
	d := newDriver(t, epochRounds, 1)
	d.harness = newHarness(t, networktest.Options{EpochRounds: epochRounds, Keypers: keyperCount, Period: period})
	d.connectedCount, d.answeringCount = keyperCount, keyperCount
	d.run(3*time.Second, nil)
	d.run(time.Second, d.requireHorizon(keyperCount, keyperCount+2*epochRounds))
	entries := d.listEntries()
	previous, last := entries[len(entries)-2].Assignment, entries[len(entries)-1].Assignment
	require.Equal(t, previous.Epoch+1, last.Epoch)
	require.EqualValues(t, epochRounds, last.LastRound-previous.LastRound, "a punctual DKG needs no extension")
	d.connectedCount, d.answeringCount = 0, 0
	d.run(3*time.Second, d.requireHorizon(keyperCount, keyperCount+2*epochRounds))
}

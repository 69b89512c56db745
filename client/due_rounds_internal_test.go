package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Each node answers at the trigger time of round 100, and round 104 is due 4 s later.
func TestBadTimeSampleDoesNotHideALaterDueRound(t *testing.T) {
	for name, sample := range map[string]struct {
		clockError, answerDelay time.Duration
		round, ageMs            uint64
	}{
		"an understated age":           {0, 0, 99, 300},
		"a slow clock and late answer": {-30 * time.Second, 700 * time.Millisecond, 100, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sentAt := time.Now()
				genesis := &network.Genesis{Time: sentAt.Add(-99*time.Second - sample.clockError), PeriodMillis: 1000}
				var tracker triggerTracker
				time.Sleep(sample.answerDelay) // In virtual time.
				tracker.recordObservation(genesis, newTriggerObservation(genesis, &tuvalov1.NodeStatus{TriggeredRound: sample.round, TriggerAgeMs: &sample.ageMs}, sentAt))
				time.Sleep(4*time.Second - sample.answerDelay)
				require.True(t, tracker.isDueNow(genesis, 104))
				require.False(t, tracker.isDueNow(genesis, 105))
			})
		})
	}
}

func TestClockOffsetSurvivesABackwardStepAndASuspension(t *testing.T) {
	o := &triggerObservation{receivedAt: time.Unix(1000, 0)}
	require.EqualValues(t, 1005, o.undoBackwardStep(time.Unix(975, 0), 5*time.Second).Unix())
	require.EqualValues(t, 1060, o.undoBackwardStep(time.Unix(1060, 0), 5*time.Second).Unix())
}

func TestStartTimeSurvivesABackwardStepAndASuspension(t *testing.T) {
	reportedAt := time.Unix(1_000_000, 0)
	observation := &triggerObservation{receivedAt: reportedAt, clockOffset: time.Second}
	expected := reportedAt.Add(time.Second - 12*time.Second)
	require.Equal(t, expected, observation.convertEarlierTime(reportedAt.Add(48*time.Second), 12*time.Second), "a step of -60 s")
	require.Equal(t, expected, observation.convertEarlierTime(reportedAt.Add(-12*time.Second), 2*time.Second), "a suspension of 10 s")
}

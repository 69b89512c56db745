package schedule_test

import (
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The leader's memory is lost before every step, so also between the activation
// of an epoch and its assignment.
func TestLeaderCrashAtEveryStepStillSchedulesTheEpoch(t *testing.T) {
	d := newDriver(t, 100, 1)
	d.run(time.Second, func() {
		d.state, d.planner = d.load(d.store), schedule.Planner{EpochsAhead: 1}
	})
	if entries := d.listEntries(); len(entries) == 0 || entries[0].Assignment.Epoch != 1 {
		t.Fatalf("schedule %+v, expected it to start with epoch 1", entries)
	}
}

func TestReviewOfAConnectedKeyperIsAwaitedUntilTheTimeout(t *testing.T) {
	t.Run("version 1 closes", func(t *testing.T) { requireReviewIsAwaited(t, true, 0) })
	t.Run("version 2 retries with coverage", func(t *testing.T) { requireReviewIsAwaited(t, false, 1) })
}

func requireReviewIsAwaited(t *testing.T, hasOldRegistry bool, retryCount network.Epoch) {
	d := newDriver(t, 2, 1)
	d.hasOldRegistry = hasOldRegistry
	d.run(4*time.Second, nil)
	next := d.state.GetNextEpoch()
	d.answeringCount = 3
	// The fourth keyper is silent. The schedule keeps its horizon by extensions.
	d.run(5*time.Second, d.requireHorizon(2, 6))
	if epoch, phase := d.board.GetSession().GetEpoch(), d.board.GetPhase(); epoch != next || phase != dkg.PhaseComplaints {
		t.Fatalf("epoch %d is in phase %s, expected epoch %d to await the last review", epoch, phase, next)
	}
	d.run(3*time.Second, d.requireHorizon(2, 6))
	if epoch, _ := d.state.GetScheduleEnd(); epoch != next+retryCount || d.state.GetFailureCount() != 0 {
		t.Fatalf("epoch %d is the last scheduled one after %d failures, expected %d and none", epoch, d.state.GetFailureCount(), next+retryCount)
	}
}

package keypool

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestLiveRoundsOvertakeReplayedOnes(t *testing.T) {
	pool, now := New(1), time.Now()
	var thread sync.WaitGroup
	thread.Go(func() { pool.Run(t.Context()) })
	t.Cleanup(thread.Wait)

	var order []string
	isRunning, mayContinue := make(chan struct{}), make(chan struct{})
	pool.StartJob(t.Context(), NewPriority(3, false, 5000, now).WithSequence(1), 2, func(index int) {
		if order = append(order, "running replay"); index == 0 {
			close(isRunning)
			<-mayContinue
		}
	})
	<-isRunning
	startJob := func(ctx context.Context, name string, priority Priority) *Job {
		return pool.StartJob(ctx, priority, 1, func(int) { order = append(order, name) })
	}
	later := now.Add(time.Second)
	last := startJob(t.Context(), "later replay", NewPriority(1, false, 5000, later))
	startJob(t.Context(), "one old bid", NewPriority(2, false, 1, later))
	startJob(t.Context(), "third part of round 9", NewPriority(9, true, 64, now).WithSequence(1))
	startJob(t.Context(), "second part of round 9", NewPriority(9, true, 64, later))
	startJob(t.Context(), "first part of round 9", NewPriority(9, true, 64, now))
	startJob(t.Context(), "round 10", NewPriority(10, true, 64, later))
	ctx, cancel := context.WithCancel(t.Context())
	cancelled := startJob(ctx, "cancelled", NewPriority(10, true, 64, now))
	cancel()
	require.ErrorIs(t, cancelled.Wait(), context.Canceled)

	close(mayContinue)
	require.NoError(t, last.Wait())
	require.Equal(t, []string{
		"running replay", "round 10", "first part of round 9", "second part of round 9", "third part of round 9",
		"one old bid", "running replay", "later replay",
	}, order)
	require.Zero(t, pool.CountQueuedTasks())
}

func TestOwnPairingsGoBehindTheChecksOfLaterRounds(t *testing.T) {
	pool, now := New(1), time.Now()
	var order []string
	startJob := func(name string, priority Priority) *Job {
		return pool.StartJob(t.Context(), priority, 1, func(int) { order = append(order, name) })
	}
	live, replayed := NewPriority(9, true, 1024, now), NewPriority(1, false, 1024, now)
	last := startJob("replayed pairings", replayed.ForOwnPairings(0))
	startJob("second live pairings", live.ForOwnPairings(1))
	startJob("first live pairings", live.ForOwnPairings(0))
	startJob("later decoding", NewPriority(10, true, 1024, now.Add(time.Second)).forDecoding())
	startJob("later replayed check", NewPriority(2, false, 1024, now.Add(time.Second)))
	require.False(t, pool.HasTasksBefore(live.ForOwnPairings(2)))
	require.True(t, pool.HasTasksBefore(replayed.ForOwnPairings(1)))
	startJob("later live check", NewPriority(0, true, 1024, now.Add(time.Second)))
	require.True(t, pool.HasTasksBefore(live.ForOwnPairings(2)))

	var thread sync.WaitGroup
	thread.Go(func() { pool.Run(t.Context()) })
	t.Cleanup(thread.Wait)
	require.NoError(t, last.Wait())
	require.Equal(t, []string{
		"later live check", "first live pairings", "second live pairings", "later decoding", "later replayed check", "replayed pairings",
	}, order)
}

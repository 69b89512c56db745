package keyper_test

import (
	"context"
	"errors"
	"runtime/pprof"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/roundlog"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// requireHistory checks that target streams every round up to last, in order,
// verified and equal to the observer's, and returns the first round.
func (c *fixture) requireHistory(target *testNode, last network.Round) network.Round {
	c.t.Helper()
	first, _ := c.follower.GetScheduledRange()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	stream, err := c.newRoundClient(target).WatchRounds(ctx, connect.NewRequest(&tuvalov1.WatchRoundsRequest{FirstRound: uint64(first)}))
	require.NoError(c.t, err)
	for next := first; next <= last; {
		if !stream.Receive() {
			c.t.Fatalf("%s: stream ended before round %d: %v", target.Name, next, stream.Err())
		}
		for _, actual := range convert.Map(stream.Msg().Releases, new(convert.Reader).ReadRelease) {
			expected, err := c.observer.WaitRelease(ctx, next)
			require.NoError(c.t, err)
			entry, err := c.follower.FetchEntry(ctx, next)
			require.NoError(c.t, err)
			require.NoError(c.t, proof.VerifyRelease(c.follower.GetChain(), entry, &actual))
			if key, err := c.observer.WaitKey(ctx, next); err != nil || actual != expected || key != expected.Key {
				c.t.Fatalf("%s: got %+v, expected %+v with key %s (%v)", target.Name, actual, expected, key, err)
			}
			next++
		}
	}
	return first
}

// readSyncedRecord requires that target would have round after a power loss.
func (c *fixture) readSyncedRecord(target *testNode, round network.Round) roundlog.Record {
	data, err := datadir.OpenStopped(target.getDisk().LosePowerKeeping(0), target.Config.DataDirectory)
	require.NoError(c.t, err)
	defer data.Close()
	rounds, err := roundlog.Open(data)
	require.NoError(c.t, err)
	records, err := rounds.ReadRange(round, 1)
	require.NoError(c.t, err)
	require.Len(c.t, records, 1, "round %d is not synced", round)
	return records[0]
}

func TestOutageAndPowerLossAcrossKeyChanges(t *testing.T) {
	t.Parallel()
	c := startFixture(t, 2*time.Second)
	var attested network.Round
	var sent network.Attestation
	// After the timeout of a clock query, a release is saved without a time, and each process gives it its own.
	c.WaitUntil("a release that was saved with its time", func() bool {
		attested = c.waitForRounds(3)
		c.WaitUntil("attestation", func() (found bool) { sent, found = c.getAttestation(c.keypers[0], attested); return found })
		return c.readSyncedRecord(c.keypers[0], attested).HeldAtMillis != 0
	})

	for _, target := range c.keypers {
		survived := target.getDisk().LosePowerKeeping(0)
		target.Stop()
		target.Environment.FS = survived
	}
	firstOutageRound := c.waitForTriggers(2)
	c.keypers[0].Start()
	c.keypers[1].Start()
	last := c.waitForTriggers(45)
	if released := c.observer.GetReleasedThrough(); released >= firstOutageRound {
		t.Fatalf("round %d was released by 2 keypers", released)
	}
	c.keypers[3].Start()
	c.requireHistory(c.keypers[0], last)
	c.requireHistory(c.keypers[3], last)
	saved, err := c.observer.FetchAttestations(c.ctx, c.keypers[0].Identity, attested, 1)
	if err != nil || saved[attested] != sent {
		t.Fatalf("attestation after the power loss is %+v (%v), but %+v was sent", saved, err, sent)
	}
	c.WaitUntil("late attestation", func() (found bool) { sent, found = c.getAttestation(c.keypers[0], firstOutageRound); return found })
	if earliest := c.follower.GetChain().Genesis.GetTriggerTime(last - 1); sent.GetHeldAt().Before(earliest) || sent.GetHeldAt().After(time.Now()) {
		t.Fatalf("round %d is attested at %v, expected %v or later", firstOutageRound, sent.GetHeldAt(), earliest)
	}
}

func TestWipedKeyperBackfillsAndAttestsWithoutKeyShares(t *testing.T) {
	t.Parallel()
	c := startFixture(t, 2*time.Second)
	target := c.keypers[2]
	target.Stop()
	target.Environment.FS = faultfs.NewCrashFS(2)
	last := c.waitForRounds(50)
	target.Start()
	first := c.requireHistory(target, last)
	for round := first; round <= last; round++ {
		var attestation network.Attestation
		c.WaitUntil("attestation", func() (found bool) { attestation, found = c.getAttestation(target, round); return found })
		release, err := c.observer.WaitRelease(c.ctx, round)
		require.NoError(c.t, err)
		if chain := c.follower.GetChain(); attestation.Keyper != 2 || !attestation.Verify(chain.ID, chain.GetLatestRoster(), &release) {
			t.Fatalf("invalid attestation %+v of round %d", attestation, round)
		}
	}
	// Only a round that fell due since the restart can have been unfinished.
	if count := c.readMetric(target, "tuvalo_key_shares_computed_total", "on_demand"); count > float64(c.getTrigger()-last) {
		t.Fatalf("%v key shares were computed on demand in %d rounds", count, c.getTrigger()-last)
	}
	c.keypers[0].Stop()
	c.waitForRounds(3)
}

// waitForLead returns once target has computed the key shares of roundCount rounds that are not due.
func (c *fixture) waitForLead(target *testNode, roundCount network.Round) {
	firstRound, _ := c.follower.GetScheduledRange()
	c.WaitUntil("a lead of key shares", func() bool {
		aheadCount := c.readMetric(target, "tuvalo_key_shares_computed_total", "ahead")
		return firstRound+network.Round(aheadCount) >= c.getTrigger()+roundCount
	})
}

func TestNothingUnsavedIsSentAndRoundsDoNotWaitForTheDisk(t *testing.T) {
	t.Parallel()
	c := startFixture(t, time.Hour)
	target := c.keypers[0]
	c.keypers[3].Stop()
	c.waitForLead(target, 48)
	blocked := make(chan struct{})
	unblock := sync.OnceFunc(func() { close(blocked) })
	defer unblock()
	target.getDisk().SetHook(func(operation errorfs.Op) error {
		if faultfs.IsSync(operation) {
			<-blocked
		}
		return nil
	})
	unsaved := c.waitForTriggers(2)
	_, err := c.observer.WaitRelease(c.ctx, unsaved)
	require.NoError(c.t, err)
	// The lead cannot exceed the number of key shares that were ever computed ahead.
	aheadCount := c.readMetric(target, "tuvalo_key_shares_computed_total", "ahead")
	beyondSaved := c.waitForTriggers(network.Round(aheadCount) + 2)
	c.waitForTriggers(3)
	if _, isAttested := c.getAttestation(target, unsaved); isAttested || c.observer.GetReleasedThrough() >= beyondSaved {
		t.Fatalf("with a blocked fsync: attested is %t, released through %d, expected below %d", isAttested, c.observer.GetReleasedThrough(), beyondSaved)
	}
	unblock()
	c.requireHistory(target, beyondSaved)
	c.WaitUntil("attestation", func() (found bool) { _, found = c.getAttestation(target, unsaved); return found })

	target.getDisk().SetHook(func(operation errorfs.Op) error {
		if faultfs.IsSync(operation) {
			return syscall.EIO
		}
		return nil
	})
	if err := target.Server.Wait(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("after a failed fsync the keyper exited with %v", err)
	}
	require.ErrorIs(t, target.Shutdown(), syscall.EIO)
}

func TestReturningKeyperHasTheKeySharesOfTheOutage(t *testing.T) {
	t.Parallel()
	const outageRounds = 60
	c := startFixture(t, time.Hour)
	target := c.keypers[0]
	c.keypers[3].Stop()
	c.waitForLead(target, 3*outageRounds)
	target.Stop()
	last := c.waitForTriggers(outageRounds)
	target.Start()
	_, err := c.observer.WaitRelease(c.ctx, last)
	require.NoError(t, err)
	require.Zero(t, c.readMetric(target, "tuvalo_key_shares_computed_total", "on_demand"))
}

func TestScrubberRepairsDamagedRecords(t *testing.T) {
	t.Parallel()
	c := startFixture(t, time.Hour)
	target, last := c.keypers[1], c.waitForRounds(20)
	c.WaitUntil("attestation", func() (found bool) { _, found = c.getAttestation(target, last); return found })
	target.Stop()
	directory := target.getDisk().PathJoin(target.Config.DataDirectory, "rounds")
	names, err := target.getDisk().List(directory)
	require.NoError(c.t, err)
	release, err := c.observer.WaitRelease(c.ctx, last)
	require.NoError(c.t, err)
	for _, name := range names {
		require.NoError(c.t, faultfs.RewriteFile(target.getDisk(), target.getDisk().PathJoin(directory, name), func(data []byte) []byte {
			return []byte(strings.Replace(string(data), string(release.Key[:]), string(release.Signature[:]), 1))
		}))
	}
	target.Start()
	c.WaitUntil("detection", func() bool { return c.readMetric(target, "tuvalo_round_log_damaged_total") == 1 })
	c.requireHistory(target, last)
}

func TestRoundServiceErrorsAndReports(t *testing.T) {
	t.Parallel()
	c := startFixture(t, time.Hour)
	client := c.newRoundClient(c.keypers[0])
	getRound := func(ctx context.Context, round network.Round) (*connect.Response[tuvalov1.GetRoundResponse], error) {
		return client.GetRound(ctx, connect.NewRequest(&tuvalov1.GetRoundRequest{Selector: &tuvalov1.GetRoundRequest_Round{Round: uint64(round)}}))
	}
	for _, round := range []network.Round{0, 1 << 63, 1<<64 - 1} {
		if _, err := getRound(c.ctx, round); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("round %d: %v, expected INVALID_ARGUMENT", round, err)
		}
	}
	if first, _ := c.follower.GetScheduledRange(); first > 1 {
		if _, err := getRound(c.ctx, first-1); connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("round %d: %v, expected NOT_FOUND", first-1, err)
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
	defer cancel()
	if _, err := getRound(ctx, 1_000_000); connect.CodeOf(err) != connect.CodeUnavailable && connect.CodeOf(err) != connect.CodeDeadlineExceeded {
		t.Errorf("future round: %v, expected a retryable error", err)
	}
	coming := c.getTrigger() + 3
	if response, err := getRound(c.ctx, coming); err != nil || response.Msg.Release.Round != uint64(coming) {
		t.Errorf("round %d: %v, %v", coming, response, err)
	}
	latest, err := client.GetRound(c.ctx, connect.NewRequest(&tuvalov1.GetRoundRequest{Selector: &tuvalov1.GetRoundRequest_Latest{Latest: true}}))
	if err != nil || latest.Msg.Release.Round < uint64(coming) {
		t.Errorf("latest round: %v, %v", latest, err)
	}
	c.WaitUntil("a complete report", func() bool {
		for _, report := range c.observer.GetReports(10) {
			if report.Released && report.Latency > 0 && report.Arrivals[c.keypers[1].Identity] == releasedriver.ArrivalKeyShare|releasedriver.ArrivalSignatureShare|releasedriver.ArrivalAttestation {
				return c.observer.GetStatus().CountSpareKeypers() == 1
			}
		}
		return false
	})
}

// countGoroutines omits the mesh's goroutines and the release jobs. Their number does not depend on
// clients, and rises whenever a node first uses a lane to a peer.
func (c *fixture) countGoroutines() (count int) {
	var stacks strings.Builder
	require.NoError(c.t, pprof.Lookup("goroutine").WriteTo(&stacks, 2))
	for stack := range strings.SplitSeq(stacks.String(), "\n\n") {
		if !strings.Contains(stack, "internal/node/transport.") && !strings.Contains(stack, "releasedriver.(*Releaser).update.") {
			count++
		}
	}
	return count
}

// This test counts goroutines, so it does not run in parallel.
func TestStalledAndAbandonedStreamsBlockAndLeakNothing(t *testing.T) {
	const streamCount = 1000
	c := startFixture(t, time.Hour)
	target := c.keypers[0]
	c.requireHistory(target, c.waitForRounds(3))
	goroutineCount := c.countGoroutines()
	ctx, abandon := context.WithCancel(c.ctx)
	defer abandon()
	client := c.newRoundClient(target)
	var streams []*connect.ServerStreamForClient[tuvalov1.WatchRoundsResponse]
	for range streamCount {
		stream, err := client.WatchRounds(ctx, connect.NewRequest(&tuvalov1.WatchRoundsRequest{}))
		require.NoError(c.t, err)
		streams = append(streams, stream)
	}
	c.WaitUntil("open streams", func() bool { return c.readMetric(target, "tuvalo_round_requests_open") == streamCount })
	c.requireHistory(target, c.waitForRounds(5))
	if count := c.countGoroutines(); count < streamCount {
		t.Fatalf("counted %d goroutines with %d open streams", count, streamCount)
	}
	abandon()
	for _, stream := range streams {
		_ = stream.Close()
	}
	c.WaitUntil("the streams' end", func() bool {
		return c.readMetric(target, "tuvalo_round_requests_open") == 0 && c.countGoroutines() < goroutineCount+streamCount/20
	})
}

func TestKeyperWithAHungDiskIsNotReady(t *testing.T) {
	t.Parallel()
	c := startFixture(t, time.Hour)
	target, blocked := c.keypers[0], make(chan struct{})
	unblock := sync.OnceFunc(func() { close(blocked) })
	defer unblock()
	target.getDisk().SetHook(func(operation errorfs.Op) error {
		if faultfs.IsSync(operation) {
			<-blocked
		}
		return nil
	})
	listProblems := func() string { return strings.Join(target.Server.Runtime.GetStatus().GetProblems(), "\n") }
	require.NoError(t, wait.Poll(30*time.Second, wait.NewCheck("a report of the disk", func() bool {
		return strings.Contains(listProblems(), "a write of the round log has not finished")
	})))
	unblock()
	c.WaitUntil("readiness", func() bool { return listProblems() == "" })
}

func TestErasureGoesOnAfterAnErasedReleaseIsLostEverywhere(t *testing.T) {
	t.Parallel()
	c := startFixture(t, time.Second)
	first, _ := c.follower.GetScheduledRange()
	c.WaitUntil("an erasure", func() bool { return c.follower.GetErasure().LastRound > first+10 })
	_, last := c.follower.GetScheduledRange()
	nodes := append(c.keypers[:4:4], c.gateway)
	for _, target := range nodes {
		target.Stop()
	}
	for _, target := range nodes {
		require.NoError(t, target.getDisk().RemoveAll(target.getDisk().PathJoin(target.Config.DataDirectory, "rounds")))
		target.Start()
	}
	require.NoError(t, wait.Poll(time.Minute, wait.NewCheck("a further erasure", func() bool {
		return c.follower.GetErasure().LastRound > last
	})))
	require.NotZero(t, c.observer.GetStatus().MissingRounds, "round %d is lost", first)
}

package archive

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// fixture is a leader's archive and four keypers, of which three are a threshold.
type fixture struct {
	*bidlogtest.Cluster
	archive         *Archive
	releasedThrough network.Round
	// holds reports whether a keyper can return its attestation of a round.
	holds        func(keyper int, round network.Round) bool
	requestCount atomic.Int64
}

// WaitRelease returns a placeholder key, because the archive verifies only attestations.
func (f *fixture) WaitRelease(_ context.Context, round network.Round) (network.Release, error) {
	return network.Release{Round: round, Epoch: 1, Key: network.G2{byte(round)}}, nil
}
func (f *fixture) GetReleasedThrough() network.Round { return f.releasedThrough }
func (f *fixture) GetChain() *network.Chain          { return f.Chain }
func (f *fixture) GetOldestRosterVersion() uint64    { return 0 }

func (f *fixture) GetScheduledRange() (first, last network.Round) { return 1, 10_000 }
func (f *fixture) FetchEntry(context.Context, network.Round) (*network.ScheduleEntry, error) {
	return &network.ScheduleEntry{Epoch: f.GetEpoch(1).Verified}, nil
}

func (f *fixture) makeAttestation(keyper int, round network.Round, heldAtMillis uint64) network.Attestation {
	release, _ := f.WaitRelease(context.Background(), round)
	return network.Attest(f.Keypers[keyper].Key, network.KeyperIndex(keyper), f.Chain.ID, &release, heldAtMillis)
}

func (f *fixture) FetchAttestations(_ context.Context, identity network.Identity, first network.Round, count int) (map[network.Round]network.Attestation, error) {
	f.requestCount.Add(1)
	keyper, _ := f.Genesis.Roster.FindMember(network.RoleKeyper, identity)
	fetched := map[network.Round]network.Attestation{}
	for round := first; round < first+network.Round(count); round++ {
		if f.holds(keyper, round) {
			fetched[round] = f.makeAttestation(keyper, round, 1)
		}
	}
	return fetched, nil
}

func startFixture(t *testing.T, releasedThrough network.Round, holds func(int, network.Round) bool) *fixture {
	f := &fixture{Cluster: bidlogtest.NewCluster(t), releasedThrough: releasedThrough, holds: holds}
	f.archive = f.startArchive(t, f.Leader, func(network.Identity) bool { return true })
	return f
}

func (f *fixture) startArchive(t *testing.T, replica *bidlogtest.Replica, isConnected func(network.Identity) bool) *Archive {
	archive := New(Config{
		Log: replica.Log, Releases: f, Schedule: f, Rosters: f, AttestationID: f.Chain.ID, Logger: slog.New(slog.DiscardHandler),
		IsLeader: func() bool { return replica == f.Leader }, IsConnected: isConnected,
	})
	var tasks sync.WaitGroup
	tasks.Go(func() { require.NoError(t, archive.RunCommitter(t.Context())) })
	tasks.Go(func() { require.NoError(t, archive.RunPuller(t.Context())) })
	t.Cleanup(tasks.Wait)
	return archive
}

// startWithConnections starts a leader and a follower that are connected only to the given keypers.
func startWithConnections(t *testing.T, leaderKeypers, followerKeypers []int) *fixture {
	f := &fixture{Cluster: bidlogtest.NewCluster(t), releasedThrough: 10, holds: func(int, network.Round) bool { return true }}
	connectTo := func(keypers []int) func(network.Identity) bool {
		return func(identity network.Identity) bool {
			index, _ := f.Genesis.Roster.FindMember(network.RoleKeyper, identity)
			return slices.Contains(keypers, index)
		}
	}
	follower := f.AddReplica()
	f.archive = f.startArchive(t, f.Leader, connectTo(leaderKeypers))
	f.startArchive(t, follower, connectTo(followerKeypers))
	return f
}

func TestFollowerCompletesTheProofsOfALeaderBelowTheThreshold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWithConnections(t, []int{0, 1}, []int{1, 2})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		proofs, err := f.archive.WaitProofs(ctx, 1, 10)
		require.NoError(t, err)
		require.Len(t, proofs, 10)
	})
}

func TestFollowerCollectsNothingWhileProofsArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWithConnections(t, []int{0, 1, 2}, []int{0, 1, 2, 3})
		time.Sleep(time.Minute)
		rounds, err := f.Leader.ReadAttestations(10, 1)
		require.NoError(t, err)
		require.Len(t, rounds[0], 3)
	})
}

func (f *fixture) pushAttestation(sender int, attestation network.Attestation) {
	f.archive.AddAttestations(f.Keypers[sender].Member.Identity, 1, []network.Attestation{attestation})
	time.Sleep(time.Second)
}

func TestProofIsTheFirstThresholdOfValidAttestations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 2, func(int, network.Round) bool { return false })
		expected := []network.Attestation{f.makeAttestation(3, 1, 30), f.makeAttestation(1, 1, 20), f.makeAttestation(2, 1, 40)}
		f.pushAttestation(0, f.makeAttestation(0, 2, 10)) // It signs another round.
		f.pushAttestation(0, expected[2])                 // It is another keyper's.
		f.pushAttestation(3, expected[0])
		f.pushAttestation(3, f.makeAttestation(3, 1, 5)) // The keyper's first one counts.
		f.pushAttestation(1, expected[1])
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if proofs, err := f.archive.WaitProofs(ctx, 1, 1); err == nil {
			t.Fatalf("got %+v from 2 valid attestations, expected a timeout", proofs)
		}
		f.pushAttestation(2, expected[2])
		later := f.makeAttestation(0, 1, 1)
		f.pushAttestation(0, later)
		proofs, err := f.archive.WaitProofs(t.Context(), 1, 2)
		if err != nil || len(proofs) != 1 || !slices.Equal(proofs[0].Attestations, expected) || !slices.Equal(proofs[0].LaterAttestations, []network.Attestation{later}) {
			t.Fatalf("got %+v, %v, expected one proof with %+v", proofs, err, expected)
		}
	})
}

func TestBacklogIsProvenOldestFirstInFewCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// These need two commands for their thresholds.
		const roundCount, threshold = maxCommandAttestations/3 + 10, 3
		f := startFixture(t, 0, func(int, network.Round) bool { return false })
		f.CommitLatency = 10 * time.Millisecond
		inbox := map[network.Round]map[network.Identity]network.Attestation{}
		for round := network.Round(1); round <= roundCount; round++ {
			inbox[round] = map[network.Identity]network.Attestation{}
			for keyper := range f.Keypers {
				inbox[round][f.Keypers[keyper].Member.Identity] = f.makeAttestation(keyper, round, 1)
			}
		}
		var commit errgroup.Group
		commit.Go(func() error { return f.archive.commitInbox(t.Context(), inbox) })
		for _, expected := range [][2]int{{threshold, 0}, {threshold, threshold}, {4, 4}} {
			time.Sleep(f.CommitLatency)
			synctest.Wait()
			rounds, err := f.Leader.ReadAttestations(1, roundCount)
			require.NoError(t, err)
			require.Equal(t, expected, [2]int{len(rounds[0]), len(rounds[roundCount-1])}, "oldest and newest round")
		}
		require.NoError(t, commit.Wait())
	})
}

func TestHolesArePulledPastOneThatStaysWithBoundedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount = 3*windowRounds + 10
		f := startFixture(t, roundCount, func(keyper int, round network.Round) bool { return keyper != 0 || round != 2 })
		time.Sleep(10 * time.Second)
		rounds, err := f.Leader.ReadAttestations(1, roundCount)
		require.NoError(t, err)
		for i, attestations := range rounds {
			if expected := 4; len(attestations) != expected && (i != 1 || len(attestations) != expected-1) {
				t.Fatalf("round %d has %d attestations", i+1, len(attestations))
			}
		}
		before := f.requestCount.Load()
		time.Sleep(2 * checkpointInterval)
		if count, limit := f.requestCount.Load()-before, int64(2*checkpointInterval/(maxPullBackoff/2)); count == 0 || count > limit {
			t.Fatalf("got %d requests for the hole that stays, expected 1 to %d", count, limit)
		}
		if cursor, err := f.Leader.ReadCursor(f.Keypers[1].Member.Identity); err != nil || cursor != roundCount {
			t.Fatalf("stored cursor is %d, %v, expected %d", cursor, err, roundCount)
		}
	})
}

func TestFloodOfFutureAttestationsIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 1, func(int, network.Round) bool { return true })
		for first := network.Round(2); first < 100_000; first += 500 {
			f.archive.AddAttestations(f.Keypers[0].Member.Identity, first, make([]network.Attestation, 500))
		}
		if length := f.archive.GetQueueLength(); length > maxInboxRounds {
			t.Fatalf("inbox holds %d attestations, expected at most %d", length, maxInboxRounds)
		}
		if _, err := f.archive.WaitProofs(t.Context(), 1, 1); err != nil {
			t.Fatal(err)
		}
	})
}

func TestRoundIsArchivedOnceAThresholdHasNoEarlierHole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Round 5 has a proof without keyper 0. Round 8 has none.
		firstHoles := map[int]network.Round{0: 5, 1: 8}
		f := startFixture(t, 10, func(keyper int, round network.Round) bool {
			return firstHoles[keyper] == 0 || round < firstHoles[keyper] || round > 8
		})
		time.Sleep(2 * checkpointInterval)
		for round := network.Round(1); round <= 11; round++ {
			if err := f.archive.CheckArchived(t.Context(), round); (err == nil) != (round < 8) {
				t.Errorf("round %d: error %v, expected one only from round 8 on", round, err)
			}
		}
	})
}

// BenchmarkVerifyBacklog times the verification that the proofs of a backlog of 640 rounds wait for, at 64 keypers.
func BenchmarkVerifyBacklog(b *testing.B) {
	fixture := networktest.New(b, networktest.Options{Keypers: 64})
	for _, batchSize := range []int{1, network.MaxBatchRounds} {
		backlog := make([]pendingRound, 640/batchSize)
		for i := range backlog {
			releases := make([]network.Release, batchSize)
			for offset := range releases {
				releases[offset].Round = network.Round(i*batchSize + offset + 1)
			}
			pending := &backlog[i]
			pending.batch, pending.committee = network.NewReleaseBatch(releases), &fixture.Genesis.Roster
			for index, keyper := range fixture.Keypers {
				attestation := pending.batch.Attest(keyper.Key, network.KeyperIndex(index), fixture.Chain.ID, 0, make([]uint64, batchSize))
				pending.queued = append(pending.queued, attestation)
			}
		}
		b.Run(fmt.Sprint("batch_size=", batchSize), func(b *testing.B) {
			for b.Loop() {
				var rounds []*pendingRound
				for _, pending := range backlog {
					rounds = append(rounds, &pending)
				}
				v := &verifier{attestationID: fixture.Chain.ID}
				require.Len(b, v.verifyRounds(rounds, func(committee *network.Roster) int { return committee.Threshold }), len(backlog)*43)
			}
		})
	}
}

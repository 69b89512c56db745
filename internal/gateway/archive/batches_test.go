package archive

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The rounds from firstBatchedRound on have proof version 2, so the batches are 6 to 8, 9 to 16, 17 to 24 and so on.
const testBatchSize, firstBatchedRound = 8, 6

type batchFixture struct {
	fixture
	releasedThrough atomic.Uint64
}

func (f *batchFixture) GetReleasedThrough() network.Round {
	return network.Round(f.releasedThrough.Load())
}

func (f *batchFixture) WaitRelease(ctx context.Context, round network.Round) (network.Release, error) {
	if round > f.GetReleasedThrough() {
		<-ctx.Done()
		return network.Release{}, ctx.Err()
	}
	return f.fixture.WaitRelease(ctx, round)
}

func (f *batchFixture) FetchEntry(_ context.Context, round network.Round) (*network.ScheduleEntry, error) {
	roster := f.Genesis.Roster
	entry := &network.ScheduleEntry{Epoch: &network.VerifiedEpoch{Roster: &roster}}
	entry.Assignment.FirstRound, entry.Assignment.LastRound = 1, firstBatchedRound-1
	if round >= firstBatchedRound {
		roster.ProofVersion, entry.Assignment.FirstRound, entry.Assignment.LastRound = network.BatchedProofVersion, firstBatchedRound, 10_000
	}
	return entry, nil
}

func computeHeldAt(keyper int, round network.Round) uint64 {
	return uint64(round)*100 + uint64(keyper) + uint64(round%3)
}

func (f *batchFixture) attestBatch(keyper int, first, last network.Round) network.Attestation {
	var releases []network.Release
	var times []uint64
	for round := first; round <= last; round++ {
		release, _ := f.fixture.WaitRelease(context.Background(), round)
		releases, times = append(releases, release), append(times, computeHeldAt(keyper, round))
	}
	return network.NewReleaseBatch(releases).Attest(f.Keypers[keyper].Key, network.KeyperIndex(keyper), f.Chain.ID, 100*time.Millisecond, times)
}

func (f *batchFixture) FetchAttestations(ctx context.Context, identity network.Identity, first network.Round, count int,
) (map[network.Round]network.Attestation, error) {
	f.requestCount.Add(1)
	keyper, _ := f.Genesis.Roster.FindMember(network.RoleKeyper, identity)
	fetched := map[network.Round]network.Attestation{}
	for round := first; round < first+network.Round(count); round++ {
		entry, _ := f.FetchEntry(ctx, round)
		if batchFirst, batchLast := entry.GetBatch(round, testBatchSize); batchFirst == round && f.holds(keyper, round) {
			fetched[round] = f.attestBatch(keyper, round, min(batchLast, f.GetReleasedThrough()))
		}
	}
	return fetched, nil
}

func startBatchFixture(t *testing.T, releasedThrough network.Round, holds func(int, network.Round) bool) *batchFixture {
	f := &batchFixture{fixture: fixture{Cluster: bidlogtest.NewCluster(t), holds: holds}}
	f.releasedThrough.Store(uint64(releasedThrough))
	f.ActiveFormat = bidlog.BatchFormat
	f.archive = New(Config{
		Log: f.Leader.Log, Releases: f, Schedule: f, Rosters: f, AttestationID: f.Chain.ID, BatchSize: testBatchSize, Logger: slog.New(slog.DiscardHandler),
		IsLeader: func() bool { return true }, IsConnected: func(network.Identity) bool { return true },
	})
	var tasks sync.WaitGroup
	tasks.Go(func() { require.NoError(t, f.archive.RunCommitter(t.Context())) })
	tasks.Go(func() { require.NoError(t, f.archive.RunPuller(t.Context())) })
	t.Cleanup(tasks.Wait)
	return f
}

func TestPulledBatchesProveEachRoundAcrossTheActivation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastBatchEnd = windowRounds + 2*testBatchSize
		f := startBatchFixture(t, lastBatchEnd+3, func(int, network.Round) bool { return true })
		time.Sleep(2 * checkpointInterval)
		proofs, err := f.archive.WaitProofs(t.Context(), 1, 2*lastBatchEnd)
		require.NoError(t, err)
		require.Len(t, proofs, lastBatchEnd)
		for index, read := range proofs {
			round := network.Round(index + 1)
			require.Equal(t, round, read.Release.Round)
			require.Len(t, read.LaterAttestations, 1)
			for _, attestation := range append(read.Attestations, read.LaterAttestations...) {
				require.True(t, attestation.Verify(f.Chain.ID, &f.Genesis.Roster, &read.Release))
				require.Equal(t, computeHeldAt(int(attestation.Keyper), round), attestation.HeldAtMillis)
				require.Equal(t, round >= firstBatchedRound, attestation.Batch != "")
			}
			alone, err := f.archive.WaitProofs(t.Context(), round, 1)
			require.NoError(t, err)
			require.Equal(t, proofs[index:index+1], alone)
		}

		// The batch that has not ended is neither overdue, nor archived, nor requested.
		require.False(t, f.archive.IsProofOverdue(f.Genesis.GetTriggerTime(10_000)))
		require.NoError(t, f.archive.CheckArchived(t.Context(), lastBatchEnd))
		require.Error(t, f.archive.CheckArchived(t.Context(), lastBatchEnd+1))
		before := f.requestCount.Load()
		time.Sleep(time.Minute)
		require.Equal(t, before, f.requestCount.Load())
	})
}

func TestAttestationsOfOtherRangesAreNotArchivedAndDelayNoBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startBatchFixture(t, 20, func(int, network.Round) bool { return false })
		push := func(keyper int, first, last network.Round) {
			f.archive.AddAttestations(f.Keypers[keyper].Member.Identity, first, []network.Attestation{f.attestBatch(keyper, first, last)})
		}
		for _, span := range [][2]network.Round{{4, 5}, {6, 6}, {9, 15}, {10, 10}, {11, 16}, {17, 24}} {
			push(0, span[0], span[1])
		}
		for keyper := 1; keyper <= 3; keyper++ {
			push(keyper, 9, 16)
		}
		time.Sleep(time.Second)
		archived, err := f.Leader.ReadAttestations(1, 24)
		require.NoError(t, err)
		expected := make([][]network.Attestation, 24)
		expected[9-1] = []network.Attestation{f.attestBatch(1, 9, 16), f.attestBatch(2, 9, 16), f.attestBatch(3, 9, 16)}
		require.Equal(t, expected, archived)
		require.Equal(t, 1, f.archive.GetQueueLength(), "that of rounds 17 to 24 waits for their releases")
	})
}

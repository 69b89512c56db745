package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func holdsNoRound(int, network.Round) bool { return false }

func (f *batchFixture) pushBatch(keyper int, first, last network.Round) {
	f.archive.AddAttestations(f.Keypers[keyper].Member.Identity, first, []network.Attestation{f.attestBatch(keyper, first, last)})
}

// requireProofs returns the verified proofs of the rounds first to last, and checks that the next round has none.
func (f *batchFixture) requireProofs(t *testing.T, first, last network.Round) []proof.Proof {
	t.Helper()
	time.Sleep(time.Minute)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	proofs, err := f.archive.WaitProofs(ctx, first, 100)
	require.NoError(t, err)
	require.Equal(t, last, proofs[len(proofs)-1].Release.Round)
	for _, read := range proofs {
		signers := map[network.KeyperIndex]bool{}
		for _, attestation := range append(read.Attestations, read.LaterAttestations...) {
			require.True(t, attestation.Verify(f.Chain.ID, &f.Genesis.Roster, &read.Release))
			require.Equal(t, computeHeldAt(int(attestation.Keyper), read.Release.Round), attestation.HeldAtMillis)
			require.False(t, signers[attestation.Keyper])
			signers[attestation.Keyper] = true
		}
	}
	return proofs
}

func TestRoundsOfAnUnfinishedBatchKeepTheProofsOfALostCommittee(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startBatchFixture(t, 21, holdsNoRound)
		f.ActiveFormat = bidlog.PrefixFormat
		// Each keyper has failed after another round, and the first of them has a plain attestation.
		for keyper, last := range []network.Round{17, 19, 20, 21} {
			f.pushBatch(keyper, 17, last)
		}
		served := f.requireProofs(t, 17, 19)

		f.releasedThrough.Store(24)
		for keyper := range 4 {
			f.pushBatch(keyper, 17, 24)
		}
		for index, read := range f.requireProofs(t, 17, 24) {
			require.Len(t, read.LaterAttestations, 1)
			if index < len(served) {
				require.Equal(t, served[index].Attestations, read.Attestations)
			}
		}
	})
}

func TestPrefixesOfAnEndedBatchProveItsEarlierRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startBatchFixture(t, 24, holdsNoRound)
		f.ActiveFormat = bidlog.PrefixFormat
		for keyper, last := range []network.Round{24, 23, 23} {
			f.pushBatch(keyper, 17, last)
		}
		f.requireProofs(t, 17, 23)
	})
}

func TestPrefixesArePulledOnceAndPassNoCursor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startBatchFixture(t, 21, func(int, network.Round) bool { return true })
		f.ActiveFormat = bidlog.PrefixFormat
		f.requireProofs(t, 1, 21)
		requestCount := f.requestCount.Load()
		time.Sleep(2 * checkpointInterval)
		require.Equal(t, requestCount, f.requestCount.Load())
		require.NoError(t, f.archive.CheckArchived(t.Context(), 16))
		require.Error(t, f.archive.CheckArchived(t.Context(), 17))

		f.releasedThrough.Store(24)
		f.requireProofs(t, 1, 24)
	})
}

func TestPrefixesAreNotArchivedWhileReleasesContinue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startBatchFixture(t, 16, holdsNoRound)
		f.ActiveFormat = bidlog.PrefixFormat
		for round := network.Round(17); round <= 24; round++ {
			f.releasedThrough.Store(uint64(round))
			for keyper := range 4 {
				if keyper > 0 || round < 20 {
					f.pushBatch(keyper, 17, round)
				}
			}
			time.Sleep(f.Genesis.GetPeriod())
		}
		f.requireProofs(t, 17, 24)
		archived, err := f.Leader.ReadAttestations(17, 1)
		require.NoError(t, err)
		require.Len(t, archived[0], 3)
		require.Zero(t, f.archive.GetQueueLength())
	})
}

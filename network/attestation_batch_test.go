package network_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const batchPeriod = 100 * time.Millisecond

// newBatch returns count placeholder releases from round 33 on, and times that include a step back and an outage.
func newBatch(count int) (batch *network.ReleaseBatch, heldAtMillis []uint64) {
	var releases []network.Release
	for index := range count {
		releases = append(releases, network.Release{Round: network.Round(33 + index), Epoch: 1, Key: network.G2{byte(index)}})
		heldAtMillis = append(heldAtMillis, 1_800_000_000_000+uint64(index*100+index%3*150+index/20*600_000))
	}
	return network.NewReleaseBatch(releases), heldAtMillis
}

func TestEachRoundOfABatchVerifiesAloneWithItsOwnTime(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	committee := &fixture.Genesis.Roster
	for count := 1; count <= network.MaxBatchRounds; count++ {
		batch, times := newBatch(count)
		stored := batch.Attest(fixture.Keypers[1].Key, 1, fixture.Chain.ID, batchPeriod, times)
		require.Equal(t, count, stored.Batch.GetRoundCount())
		for index := range count {
			expanded, ok := batch.Expand(stored, index)
			require.True(t, ok)
			encoded, err := json.Marshal(expanded)
			require.NoError(t, err)
			var decoded network.Attestation
			require.NoError(t, json.Unmarshal(encoded, &decoded))
			require.Equal(t, times[index], decoded.HeldAtMillis)
			require.True(t, decoded.Verify(fixture.Chain.ID, committee, &batch.Releases[index]), "round %d of %d", index, count)
		}
	}
}

func TestAlteredBatchAttestationIsInvalid(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	batch, times := newBatch(5)
	stored := batch.Attest(fixture.Keypers[1].Key, 1, fixture.Chain.ID, batchPeriod, times)
	valid, _ := batch.Expand(stored, 2)
	requireInvalid := func(attestation network.Attestation, release network.Release) {
		t.Helper()
		require.False(t, attestation.Verify(fixture.Chain.ID, &fixture.Genesis.Roster, &release))
		require.Equal(t, []bool{false}, network.VerifyAttestations(fixture.Chain.ID, &fixture.Genesis.Roster, []*network.Release{&release}, []network.Attestation{attestation}))
	}
	for offset := range len(valid.Batch) {
		altered, witness := valid, []byte(valid.Batch)
		altered.Batch = valid.Batch[:offset]
		requireInvalid(altered, batch.Releases[2])
		witness[offset] ^= 1
		altered.Batch = network.BatchWitness(witness)
		requireInvalid(altered, batch.Releases[2])
	}
	otherKey := batch.Releases[2]
	otherKey.Key[1]++
	requireInvalid(valid, otherKey)
	requireInvalid(valid, batch.Releases[1])
	altered := valid
	altered.HeldAtMillis--
	requireInvalid(altered, batch.Releases[2])
	// The keyper has signed this earlier time, but for another round.
	altered.HeldAtMillis, altered.Batch = times[0], "\x00"+valid.Batch[1:]
	requireInvalid(altered, batch.Releases[2])
}

func TestOnlyTheStoredFormOfAWholeBatchExpands(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	attest := func(count int) (*network.ReleaseBatch, network.Attestation) {
		batch, times := newBatch(count)
		return batch, batch.Attest(fixture.Keypers[0].Key, 0, fixture.Chain.ID, batchPeriod, times)
	}
	single, ofSingle := attest(1)
	_, ofShorter := attest(3)
	batch, stored := attest(4)
	withPath, _ := batch.Expand(stored, 0)
	withIndex := stored
	withIndex.Batch = "\x01" + stored.Batch[1:]
	for _, refused := range []network.Attestation{ofSingle, ofShorter, withPath, withIndex} {
		_, ok := batch.Expand(refused, 0)
		require.False(t, ok, "%x", refused.Batch)
	}
	_, ok := single.Expand(stored, 0)
	require.False(t, ok)
}

func TestBatchesEndWithTheirEntryAndLastAtMost3200Ms(t *testing.T) {
	for periodMillis, expected := range map[uint64]int{10: 32, 100: 32, 101: 16, 250: 8, 1000: 2, 2000: 1, 60_000: 1} {
		require.Equal(t, expected, (&network.Genesis{PeriodMillis: periodMillis}).GetBatchSize(), "period %d ms", periodMillis)
	}
	entry := &network.ScheduleEntry{Epoch: &network.VerifiedEpoch{Roster: &network.Roster{}}}
	entry.Assignment.FirstRound, entry.Assignment.LastRound = 30, 70
	getBatch := func(round network.Round, size int) [2]network.Round {
		first, last := entry.GetBatch(round, size)
		return [2]network.Round{first, last}
	}
	require.Equal(t, [2]network.Round{40, 40}, getBatch(40, 32))
	entry.Epoch.Roster.ProofVersion = network.BatchedProofVersion
	require.Equal(t, [2]network.Round{40, 40}, getBatch(40, 0))
	for round, expected := range map[network.Round][2]network.Round{30: {30, 32}, 32: {30, 32}, 33: {33, 64}, 64: {33, 64}, 65: {65, 70}} {
		require.Equal(t, expected, getBatch(round, 32))
	}
}

func TestProofVersionNeedsTheKeypersAndIsHashed(t *testing.T) {
	current := &networktest.New(t, networktest.Options{Gateways: 3}).Genesis.Roster
	next := *current
	next.ProofVersion = network.BatchedProofVersion
	require.NotEqual(t, current.ComputeHash(), next.ComputeHash())
	require.NoError(t, next.Validate())
	next.Gateways = next.Gateways[1:]
	keyperCount, _ := current.GetRequiredApprovals(&next)
	require.Equal(t, current.Threshold, keyperCount, "the exchange must not add it to a change of the gateways")
	next.ProofVersion++
	require.ErrorContains(t, next.Validate(), "proof_version is 3")
}

// No other witness is valid with the signature of a batch.
func FuzzBatchWitness(f *testing.F) {
	fixture := networktest.New(f, networktest.Options{})
	batch, times := newBatch(3)
	stored := batch.Attest(fixture.Keypers[0].Key, 0, fixture.Chain.ID, batchPeriod, times)
	valid, _ := batch.Expand(stored, 0)
	f.Add([]byte(stored.Batch))
	f.Add([]byte(valid.Batch))
	f.Add(slices.Concat([]byte{0, 3}, slices.Repeat([]byte{0xff}, 40)))
	f.Fuzz(func(t *testing.T, witness []byte) {
		candidate := stored
		candidate.Batch = network.BatchWitness(witness)
		require.Equal(t, candidate == valid, candidate.Verify(fixture.Chain.ID, &fixture.Genesis.Roster, &batch.Releases[0]))
		if expanded, ok := batch.Expand(candidate, 2); ok {
			require.Equal(t, candidate == stored, expanded.Verify(fixture.Chain.ID, &fixture.Genesis.Roster, &batch.Releases[2]))
		}
	})
}

package keypool

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
)

func (f *roundFixture) prepareVerifier() *Preparation {
	prepared, err := f.pool.PrepareVerifier(f.Context(), livePriority, f.encapsulations, nil)
	require.NoError(f, err)
	return prepared
}

// Verify would hide a prepared check that always failed, by recomputing every value.
func TestHonestValuesPassAPreparedCheck(t *testing.T) {
	f := newRoundFixture(t, 2, 2*VerifyBatchSize+3)
	v, _ := f.pool.Resume(t.Context(), f.prepareVerifier(), f.target, f.encapsulations)
	values, err := v.ComputeValues(t.Context(), livePriority, 5, len(f.bids)-5, f.waitOpener)
	require.NoError(t, err)
	require.Equal(t, f.values[5*ValueSize:], values)
	keys := make([]bid.Key, len(f.bids))
	require.NoError(t, v.DeriveKeys(0, f.values, 0, f.collectKeys(keys)))
	f.requireDecryption(keys)
	v.StartPairings(t.Context(), livePriority, f.opener)
	hasPassed, err := v.runTests(t.Context(), livePriority, v.check, <-v.pairingJob)
	require.NoError(t, err)
	require.True(t, hasPassed)
}

func TestAPreparedCheckFindsAWrongValue(t *testing.T) {
	f := newRoundFixture(t, 2, VerifyBatchSize+3)
	v, _ := f.pool.Resume(t.Context(), f.prepareVerifier(), f.target, f.encapsulations)
	expected := f.deriveLocalKeys()[VerifyBatchSize]
	copy(f.getValue(VerifyBatchSize), f.getValue(0))
	require.NoError(t, v.DeriveKeys(0, f.values, 2, acceptKey))
	v.StartPairings(t.Context(), livePriority, f.opener)
	corrections, err := v.Verify(t.Context(), livePriority)
	require.NoError(t, err)
	require.Equal(t, []Correction{{Position: VerifyBatchSize, Worker: 2, Key: expected}}, corrections)
}

func TestAPreparationResumesOnceAndOnlyWithItsEncapsulations(t *testing.T) {
	f := newRoundFixture(t, 2, 3)
	prepareLocalRound := func() *Preparation {
		prepared, err := f.pool.PrepareLocalRound(t.Context(), livePriority, f.encapsulations)
		require.NoError(t, err)
		return prepared
	}
	tryResume := func(prepared *Preparation, encapsulations []byte) bool {
		v, local := f.pool.Resume(t.Context(), prepared, f.target, encapsulations)
		return v != nil || local != nil
	}
	otherPoint := bytes.Clone(f.encapsulations)
	copy(otherPoint[traderSize:], f.bids[1].Point[:])
	for _, prepare := range []func() *Preparation{f.prepareVerifier, prepareLocalRound} {
		require.False(t, tryResume(prepare(), otherPoint))
		require.False(t, tryResume(prepare(), f.encapsulations[:2*EncapsulationSize]))
		prepared := prepare()
		require.True(t, tryResume(prepared, f.encapsulations))
		require.False(t, tryResume(prepared, f.encapsulations))
	}
	_, local := f.pool.Resume(t.Context(), prepareLocalRound(), f.target, f.encapsulations)
	keys, err := local.DeriveKeys(t.Context(), livePriority, f.opener)
	require.NoError(t, err)
	f.requireDecryption(keys)
}

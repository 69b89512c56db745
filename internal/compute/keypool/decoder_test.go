package keypool

import (
	"testing"
	"time"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
)

// addCofactorComponent returns the key that the trader of position can compute for its changed point.
func (f *roundFixture) addCofactorComponent(position int) bid.Key {
	point, err := curve.ParseG1(f.bids[position].Point)
	require.NoError(f, err)
	shifted := point.Add(&point, &bls12381.G1Affine{Y: fp.NewElement(2)}).Bytes()
	copy(f.encapsulations[position*EncapsulationSize+traderSize:], shifted[:])
	return f.target.DeriveKey(new(f.opener.GetPairing().PairReference(&point)), f.bids[position].Trader, shifted)
}

func TestOnlyTheFirstRoundWithAnInvalidPointFailsItsCheck(t *testing.T) {
	f := newRoundFixture(t, 2, 5)
	traderKey := f.addCofactorComponent(3)
	countCorrections := func() int {
		v, keys := f.newVerifier(), make([]bid.Key, len(f.bids))
		v.StartPairings(t.Context(), livePriority, f.opener)
		require.NoError(t, v.DeriveKeys(0, f.values, 0, f.collectKeys(keys)))
		corrections, err := v.Verify(t.Context(), livePriority)
		require.NoError(t, err)
		require.Equal(t, len(corrections) == 0, keys[3] != traderKey)
		return len(corrections)
	}
	require.Equal(t, []int{1, 0, 0}, []int{countCorrections(), countCorrections(), countCorrections()})
	f.pool.invalidPointTime.Store(new(time.Now().Add(-2 * pointCheckDuration)))
	require.Equal(t, 1, countCorrections())
}

// The pool changes its decoder between a preparation and its retest, in both directions.
func TestAPreparedRoundKeepsItsInvalidPointInvalid(t *testing.T) {
	f := newRoundFixture(t, 2, 5)
	traderKey := f.addCofactorComponent(3)
	batched, checked := f.prepareVerifier(), f.prepareVerifier()
	copy(f.getValue(0), f.getValue(1))
	for _, prepared := range []*Preparation{batched, checked} {
		v, _ := f.pool.Resume(t.Context(), prepared, f.target, f.encapsulations)
		v.StartPairings(t.Context(), livePriority, f.opener)
		keys := make([]bid.Key, len(f.bids))
		require.NoError(t, v.DeriveKeys(0, f.values, 0, f.collectKeys(keys)))
		require.Equal(t, prepared == batched, keys[3] == traderKey)
		corrections, err := v.Verify(t.Context(), livePriority)
		require.NoError(t, err)
		for _, correction := range corrections {
			keys[correction.Position] = correction.Key
			require.Equal(t, map[int]int{0: 0, 3: NoWorker}[correction.Position], correction.Worker)
		}
		require.NotEqual(t, traderKey, keys[3])
		f.pool.invalidPointTime.Store(nil)
	}
}

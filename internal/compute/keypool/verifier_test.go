package keypool

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

const (
	// An answer of answerSize values straddles blocks. Workers take the answers in turn.
	answerSize  = 27
	workerCount = 3
)

var livePriority = NewPriority(2, true, 0, time.Time{})

// roundFixture is a running pool, and a round whose bids each have their own encapsulation.
type roundFixture struct {
	testing.TB
	pool                   *Pool
	network                *networktest.Network
	target                 bid.Target
	opener                 *bid.Opener
	bids                   []*bid.Sealed
	encapsulations, values []byte
}

func newRoundFixture(t testing.TB, threadCount, bidCount int) *roundFixture {
	f, n := &roundFixture{TB: t, pool: New(threadCount)}, networktest.New(t, networktest.Options{})
	var threads sync.WaitGroup
	threads.Go(func() { f.pool.Run(t.Context()) })
	t.Cleanup(threads.Wait)
	f.network, f.target = n, bid.NewTarget(n.Chain.ID, n.GetEntry(2).Epoch, 2)
	sealer, err := bid.NewSealer(f.target)
	require.NoError(t, err)
	f.opener, err = bid.NewOpener(f.target, n.ComputeRelease(2).Key)
	require.NoError(t, err)
	var points []byte
	for i := range bidCount {
		sealed, err := sealer.Encapsulate(n.DeriveKey(fmt.Sprint("trader ", i))).Seal(bid.ID{}, []byte("1250"))
		require.NoError(t, err)
		f.bids, points = append(f.bids, sealed), append(points, sealed.Point[:]...)
		f.encapsulations = AppendEncapsulation(f.encapsulations, sealed.Trader, sealed.Point)
	}
	f.values, err = f.pool.ComputeValues(t.Context(), livePriority, points, f.waitOpener)
	require.NoError(t, err)
	return f
}

func (f *roundFixture) waitOpener(context.Context) (*bid.Opener, error) { return f.opener, nil }

func (f *roundFixture) getValue(position int) []byte {
	return f.values[position*ValueSize:][:ValueSize]
}

func (f *roundFixture) newVerifier() *Verifier {
	v, split := f.pool.NewVerifier(f.target), len(f.bids)/3*EncapsulationSize
	v.AddEncapsulations(f.Context(), livePriority, f.encapsulations[:split], nil)
	v.AddEncapsulations(f.Context(), livePriority, f.encapsulations[split:], nil)
	return v
}

func acceptKey(int, bid.Key) bool { return true }

// collectKeys returns a tryKey that stores each position's last key in keys.
func (f *roundFixture) collectKeys(keys []bid.Key) func(int, bid.Key) bool {
	return func(position int, key bid.Key) bool {
		keys[position] = key
		_, err := f.bids[position].Decrypt(key)
		return err == nil
	}
}

// deriveVerifiedKeys returns the final keys, and the worker that was blamed for each corrected position, or NoWorker.
func (f *roundFixture) deriveVerifiedKeys() (keys []bid.Key, blamedWorkers map[int]int) {
	v := f.newVerifier()
	v.StartPairings(f.Context(), livePriority, f.opener)
	keys, blamedWorkers = make([]bid.Key, len(f.bids)), map[int]int{}
	require.NoError(f, f.pool.RunRanges(f.Context(), livePriority, len(keys), answerSize, func(first, end int) {
		assert.NoError(f, v.DeriveKeys(first, f.values[first*ValueSize:end*ValueSize], first/answerSize%workerCount, f.collectKeys(keys)))
	}))
	corrections, err := v.Verify(f.Context(), livePriority)
	require.NoError(f, err)
	for _, correction := range corrections {
		keys[correction.Position], blamedWorkers[correction.Position] = correction.Key, correction.Worker
	}
	return keys, blamedWorkers
}

func (f *roundFixture) requireDecryption(keys []bid.Key) {
	for position, sealed := range f.bids {
		_, err := sealed.Decrypt(keys[position])
		require.NoError(f, err, "position %d", position)
	}
}

func (f *roundFixture) deriveLocalKeys() []bid.Key {
	keys, err := f.pool.NewLocalRound(f.Context(), livePriority, f.target, f.encapsulations).DeriveKeys(f.Context(), livePriority, f.opener)
	require.NoError(f, err)
	return keys
}

// With one thread, a task of DeriveKeys overtakes the decoding that it needs.
func TestHonestValuesGiveTheBidKeys(t *testing.T) {
	for threadCount, bidCount := range map[int]int{1: 100, 2: 0, 3: 1, 4: 150} {
		f := newRoundFixture(t, threadCount, bidCount)
		keys, blamedWorkers := f.deriveVerifiedKeys()
		require.Empty(t, blamedWorkers)
		f.requireDecryption(keys)

		v, first := f.newVerifier(), bidCount/4
		values, err := v.ComputeValues(t.Context(), livePriority, first, bidCount-first, f.waitOpener)
		require.NoError(t, err)
		require.Equal(t, f.values[first*ValueSize:], values)
		require.True(t, slices.Equal(keys, f.deriveLocalKeys()))
	}
}

// Verify would hide a check that always failed, by recomputing every value.
func TestHonestValuesPassTheFirstCheck(t *testing.T) {
	f := newRoundFixture(t, 2, 100)
	v := f.newVerifier()
	require.NoError(t, v.DeriveKeys(0, f.values, 0, acceptKey))
	v.StartPairings(t.Context(), livePriority, f.opener)
	hasPassed, err := v.runTests(t.Context(), livePriority, v.check, <-v.pairingJob)
	require.NoError(t, err)
	require.True(t, hasPassed)
}

func TestAnErrorOfTheKernelInADecompressedValueIsCorrected(t *testing.T) {
	f := newRoundFixture(t, 2, 10)
	v, keys, received := f.newVerifier(), make([]bid.Key, len(f.bids)), answer{values: f.values}
	b := v.positions.readBatch(0, len(keys))
	v.check.Start(len(keys))
	v.check.AddValues(b.terms, f.values, b.values)
	b.values[2][0] ^= 1
	b.values[7] = new(bls12381.GT).SetOne().Bytes()
	v.tryKeys(received, b, f.collectKeys(keys))
	f.requireDecryption(keys)
}

func TestWrongValuesAreCorrectedAndAttributed(t *testing.T) {
	f := newRoundFixture(t, 4, 5*answerSize)
	// Workers 0 and 2 swap two values, so that their errors cancel in an unweighted product.
	swapped := bytes.Clone(f.getValue(3))
	copy(f.getValue(3), f.getValue(2*answerSize))
	copy(f.getValue(2*answerSize), swapped)
	clear(f.getValue(3 * answerSize))
	f.getValue(4*answerSize - 1)[0] = 0xff
	keys, blamedWorkers := f.deriveVerifiedKeys()
	require.Equal(t, map[int]int{3: 0, 2 * answerSize: 2, 3 * answerSize: 0, 4*answerSize - 1: 0}, blamedWorkers)
	f.requireDecryption(keys)
}

// A cofactor component does not change the pairing, so its trader can compute the key. An auditor finds the bid invalid.
func TestAPointWithACofactorComponentGetsNoPredictableKey(t *testing.T) {
	f := newRoundFixture(t, 2, 10)
	point, err := curve.ParseG1(f.bids[0].Point)
	require.NoError(t, err)
	orderThree := bls12381.G1Affine{Y: fp.NewElement(2)}
	shifted := point.Add(&point, &orderThree).Bytes()
	copy(f.encapsulations[traderSize:], shifted[:])
	value := f.opener.GetPairing().PairReference(&point)
	require.Equal(t, f.getValue(0), pairing.CompressValues(nil, []bls12381.GT{value}))

	seen := map[bid.Key]bool{f.target.DeriveKey(&value, f.bids[0].Trader, shifted): true}
	for range 2 {
		keys, blamedWorkers := f.deriveVerifiedKeys()
		require.Subset(t, map[int]int{0: NoWorker}, blamedWorkers, "only the invalid point may need a correction")
		finalKeys := f.deriveLocalKeys()
		require.Equal(t, keys[1:], finalKeys[1:])
		seen[keys[0]], seen[finalKeys[0]] = true, true
	}
	require.Len(t, seen, 5)
}

// The components of positions 1 and 2 cancel in an unweighted sum, and position 3 has no component in G1.
func TestPointsOutsideTheSubgroupDoNotHideOrCauseBlame(t *testing.T) {
	f, orderThree := newRoundFixture(t, 2, 4*answerSize), bls12381.G1Affine{Y: fp.NewElement(2)}
	expectedKeys, _ := f.deriveVerifiedKeys()
	var points []byte
	for position, sealed := range f.bids {
		point, err := curve.ParseG1(sealed.Point)
		require.NoError(t, err)
		switch position {
		case 1, answerSize:
			point.Add(&point, &orderThree)
		case 2:
			point.Sub(&point, &orderThree)
		case 3:
			point = orderThree
		}
		encoded := point.Bytes()
		points = append(points, encoded[:]...)
		copy(f.encapsulations[position*EncapsulationSize+traderSize:], encoded[:])
	}
	var err error
	f.values, err = f.pool.ComputeValues(t.Context(), livePriority, points, f.waitOpener)
	require.NoError(t, err)
	clear(f.getValue(answerSize)) // A gateway answers so.
	copy(f.getValue(4), f.getValue(5))

	keys, blamedWorkers := f.deriveVerifiedKeys()
	require.Contains(t, blamedWorkers, 4)
	require.Subset(t, map[int]int{1: NoWorker, 2: NoWorker, 3: NoWorker, 4: 0, answerSize: NoWorker}, blamedWorkers)
	otherKeys, _ := f.deriveVerifiedKeys()
	for position, key := range keys {
		isValid := !slices.Contains([]int{1, 2, 3, answerSize}, position)
		require.Equal(t, isValid, key == expectedKeys[position], "position %d", position)
		require.Equal(t, isValid, key == otherKeys[position], "position %d", position)
	}
}

func TestEachPositionTakesExactlyOneValue(t *testing.T) {
	f := newRoundFixture(t, 2, 2)
	v := f.newVerifier()
	deriveKeys := func(first int, values []byte) error {
		return v.DeriveKeys(first, values, 0, acceptKey)
	}
	require.ErrorContains(t, deriveKeys(0, f.values[1:]), "values has 383 bytes")
	require.ErrorContains(t, deriveKeys(1, f.values), "exceed the 2 that were added")
	require.NoError(t, deriveKeys(1, f.getValue(1)))
	require.ErrorContains(t, deriveKeys(0, f.values), "position 1 already has a value")
	_, err := v.Verify(t.Context(), livePriority)
	require.ErrorContains(t, err, "position 0 has no value")
	require.NoError(t, deriveKeys(0, f.getValue(0)))
	_, err = v.Verify(t.Context(), livePriority)
	require.ErrorContains(t, err, "StartPairings")
}

func TestRequestsBeyondTheStagingLimitWaitForTheRoundKey(t *testing.T) {
	pool := New(1)
	failWait := func(context.Context) (*bid.Opener, error) { return nil, assert.AnError }
	release, err := pool.ReserveStaging(t.Context(), maxStagedKeys, failWait)
	require.NoError(t, err)
	_, err = pool.ReserveStaging(t.Context(), 1, failWait)
	require.ErrorIs(t, err, assert.AnError)
	release()
	_, err = pool.ReserveStaging(t.Context(), 1, failWait)
	require.NoError(t, err)
}

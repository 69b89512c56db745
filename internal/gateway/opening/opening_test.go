package opening

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testRound = 5

// fixture is a service whose round keys wait for keyReleased, and whose releases for signed.
type fixture struct {
	*bidlogtest.Cluster
	service             *Service
	keyReleased, signed chan struct{}
	// followedCount counts the calls of WaitKey.
	followedCount atomic.Int64
}

func (f *fixture) waitFor(ctx context.Context, event chan struct{}, round network.Round) (network.Release, error) {
	select {
	case <-event:
		return f.ComputeRelease(round), nil
	case <-ctx.Done():
		return network.Release{}, ctx.Err()
	}
}

func (f *fixture) WaitKey(ctx context.Context, round network.Round) (network.G2, error) {
	f.followedCount.Add(1)
	release, err := f.waitFor(ctx, f.keyReleased, round)
	return release.Key, err
}

func (f *fixture) WaitRelease(ctx context.Context, round network.Round) (network.Release, error) {
	return f.waitFor(ctx, f.signed, round)
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Cluster: bidlogtest.NewCluster(t), keyReleased: make(chan struct{}), signed: make(chan struct{})}
	f.service = NewService(Config{
		NetworkID: f.Chain.ID, Log: f.Leader.Log, Trees: bidtree.NewCache(f.Leader.Log), Releases: f, Period: time.Second, WorkerCount: 2, Logger: slog.Default(),
		GetTriggerTime: func(network.Round) time.Time { return time.Now().Add(time.Minute) },
		FetchEntry: func(_ context.Context, round network.Round) (*network.ScheduleEntry, error) {
			return f.GetEntry(round), nil
		},
	})
	var workers sync.WaitGroup
	workers.Go(func() { require.NoError(t, f.service.Run(t.Context())) })
	t.Cleanup(workers.Wait)
	return f
}

// submitBids stores encapsulationCount times bidsEach bids, interleaved, whose payloads equal their IDs.
func (f *fixture) submitBids(encapsulationCount, bidsEach int) []*bidlog.Submission {
	sealer, trader := f.NewSealer(testRound), f.EnrollTrader("trader", 0)
	submissions := make([]*bidlog.Submission, encapsulationCount*bidsEach)
	for i := range encapsulationCount {
		for j, submission := range f.SealMany(sealer.Encapsulate(trader), bidsEach) {
			submissions[j*encapsulationCount+i] = submission
		}
	}
	f.Submit(submissions...)
	return submissions
}

func (f *fixture) finishRound() {
	close(f.keyReleased)
	close(f.signed)
	f.CloseRounds(testRound, testRound)
}

func (f *fixture) collectStripe(t *testing.T, index, count uint32) (bids []Bid) {
	summary, err := f.service.OpenStripe(t.Context(), Stripe{testRound, index, count}, func(delivered []Bid) error {
		bids = append(bids, delivered...)
		return nil
	})
	if err != nil || summary.BidCount != uint64(len(bids)) || summary.Release != f.ComputeRelease(testRound) {
		t.Errorf("stripe %d of %d delivered %d bids and ended with %+v, %v", index, count, len(bids), summary, err)
	}
	return bids
}

func requireOpened(t *testing.T, bids []Bid, submissions []*bidlog.Submission) {
	t.Helper()
	seen := map[uint64]bool{}
	for _, opened := range bids {
		sealed := submissions[opened.Index].Sealed
		if seen[opened.Index] || opened.Invalid || opened.ID != sealed.ID || opened.Trader != sealed.Trader ||
			opened.Hash != sealed.ComputeHash() || !bytes.Equal(opened.Payload, sealed.ID[:]) {
			t.Fatalf("bid %d is repeated or wrong: %+v", opened.Index, opened)
		}
		seen[opened.Index] = true
	}
	if len(seen) != len(submissions) {
		t.Fatalf("got %d bids, expected %d", len(seen), len(submissions))
	}
}

func TestStripesPartitionARoundLargerThanTheWindow(t *testing.T) {
	f := newFixture(t)
	submissions := f.submitBids(130, maxKeyingChunks*maxChunkBids/130+2)
	f.finishRound()
	// A request that is still open keeps the round's keys.
	state := f.service.acquireRound(testRound)
	requireOpened(t, f.collectStripe(t, 0, 1), submissions)
	var bids []Bid
	for index := range uint32(3) {
		bids = append(bids, f.collectStripe(t, index, 3)...)
	}
	requireOpened(t, bids, submissions)
	require.EqualValues(t, 130, f.service.GetStats().PairingCount)
	f.service.releaseRound(state)
	wait.Until(t, func() error {
		if count := f.service.sharedKeyCount.Load(); count != 0 {
			return fmt.Errorf("%d keys of an idle round are kept", count)
		}
		return nil
	})
}

func TestBidsOpenBeforeTheCloseAndTheSignature(t *testing.T) {
	f := newFixture(t)
	submissions := f.submitBids(3, 1)
	close(f.keyReleased)
	var bids []Bid
	summary, err := f.service.OpenStripe(t.Context(), Stripe{testRound, 0, 1}, func(delivered []Bid) error {
		if bids = append(bids, delivered...); len(bids) == 3 {
			// These bids made the cutoff and are committed just before the close.
			submissions = append(submissions, f.submitBids(2, 1)...)
			f.CloseRounds(testRound, 0)
			close(f.signed)
		}
		return nil
	})
	if requireOpened(t, bids, submissions); err != nil || summary.BidSet.BidCount != 5 {
		t.Fatalf("got %+v, %v, expected a root of 5 bids", summary, err)
	}
}

func TestSealedBidsPrecedeTheRoundKeyAndTheirKeysFollowIt(t *testing.T) {
	f := newFixture(t)
	submissions := f.submitBids(70, 10)
	var sealedCount, keyCount int
	var summary *Summary
	err := f.service.StreamKeys(t.Context(), Stripe{testRound, 0, 1}, func(message KeyMessage) error {
		for i, data := range message.SealedBids {
			if summary != nil || message.Indexes[i] != uint64(sealedCount) || !bytes.Equal(data, submissions[sealedCount].Sealed.Bytes()) {
				t.Fatalf("sealed bid %d is wrong, or follows the summary", sealedCount)
			}
			if sealedCount++; sealedCount == len(submissions) {
				f.finishRound()
			}
		}
		for key := range slices.Chunk(message.Keys, len(bid.Key{})) {
			if _, err := submissions[keyCount].Sealed.Decrypt(bid.Key(key)); err != nil {
				t.Fatalf("key %d: %v", keyCount, err)
			}
			keyCount++
		}
		summary = cmp.Or(summary, message.Summary)
		return nil
	})
	if err != nil || keyCount != len(submissions) || summary == nil || summary.BidCount != uint64(keyCount) {
		t.Fatalf("got %d keys and %+v, %v, expected %d keys and a summary", keyCount, summary, err, len(submissions))
	}
}

func TestWronglySealedBidIsMarkedInvalid(t *testing.T) {
	f := newFixture(t)
	trader := f.EnrollTrader("trader", 0)
	bids := f.SealMany(f.NewSealer(testRound).Encapsulate(trader), 3)
	bids[1].Sealed = f.Edit(bids[1].Sealed, trader, func(data []byte) { data[200] ^= 1 })
	// A wrong stored point stands for a fault of the fast path, which must not invalidate a bid.
	recoverable := f.SealMany(f.NewSealer(testRound).Encapsulate(trader), 1)[0]
	recoverable.Point = bid.Point{}
	f.Submit(append(bids, recoverable)...)
	f.finishRound()
	for i, opened := range f.collectStripe(t, 0, 1) {
		if opened.Invalid != (i == 1) || opened.Invalid != (len(opened.Payload) == 0) {
			t.Errorf("bid %d is %+v, expected only bid 1 to be invalid", i, opened)
		}
	}
}

func TestStalledReaderDelaysNobodyAndSharesItsKeys(t *testing.T) {
	f := newFixture(t)
	submissions := f.submitBids(10*bid.BatchSize, 1)
	f.finishRound()
	errStalled := errors.New("write timeout")
	_, err := f.service.OpenStripe(t.Context(), Stripe{testRound, 0, 1}, func([]Bid) error {
		requireOpened(t, f.collectStripe(t, 0, 1), submissions)
		return errStalled
	})
	if stats := f.service.GetStats(); !errors.Is(err, errStalled) || stats.RequestCount != 0 || stats.PairingCount != uint64(len(submissions)) {
		t.Fatalf("got %v and %+v, expected the reader's error and one pairing per bid", err, stats)
	}
}

func TestWaitingRequestsAreCheapAndRefuseNobody(t *testing.T) {
	const waiterCount = 10_000
	f := newFixture(t)
	submissions := f.submitBids(1, 1)
	ctx, cancel := context.WithCancel(t.Context())
	var waiters sync.WaitGroup
	for index := range network.Round(waiterCount) {
		waiters.Go(func() {
			if _, err := f.service.OpenStripe(ctx, Stripe{1000 + index, 0, 1}, nil); !errors.Is(err, context.Canceled) {
				t.Errorf("abandoned stream: got %v, expected context.Canceled", err)
			}
		})
	}
	wait.Until(t, func() error {
		if count := f.service.GetStats().RequestCount; count != waiterCount {
			return fmt.Errorf("%d requests wait, expected %d", count, waiterCount)
		}
		return nil
	})
	f.finishRound()
	requireOpened(t, f.collectStripe(t, 0, 1), submissions)
	require.EqualValues(t, 1, f.followedCount.Load(), "a round beyond the horizon is followed")
	cancel()
	waiters.Wait()
}

func TestARequestBeyondTheHorizonWakesWithItsRound(t *testing.T) {
	f := newFixture(t)
	f.finishRound()
	state := f.service.acquireRound(100)
	defer f.service.releaseRound(state)
	f.CloseRounds(100, testRound)
	_, err := state.roundKey.WaitOpener(t.Context())
	require.NoError(t, err)
}

func TestAWatchReportsEachStepAsItHappens(t *testing.T) {
	f := newFixture(t)
	submissions := f.submitBids(3, 1)
	steps := []func(Status){
		func(status Status) {
			require.Equal(t, Status{BidCount: 3, ByteCount: 3 * uint64(len(submissions[0].Sealed.Bytes()))}, status)
			bodies, err := f.service.ReadSealedBids(t.Context(), testRound, 1, 2)
			require.NoError(t, err)
			require.Equal(t, [][]byte{submissions[1].Sealed.Bytes(), submissions[2].Sealed.Bytes()}, bidlog.ListSealedBids(bodies))
			f.CloseRounds(testRound, 0)
		},
		func(status Status) {
			require.EqualValues(t, 3, status.BidSet.BidCount)
			for _, firstIndex := range []uint64{2, math.MaxUint64} {
				_, err := f.service.ReadSealedBids(t.Context(), testRound, firstIndex, 2)
				require.ErrorIs(t, err, ErrNoSuchBid)
			}
			close(f.keyReleased)
		},
		func(status Status) {
			require.Equal(t, f.ComputeRelease(testRound).Key, *status.RoundKey)
			close(f.signed)
		},
		func(status Status) { require.NotNil(t, status.GetSummary()) },
	}
	require.NoError(t, f.service.WatchRound(t.Context(), testRound, func(status Status) error {
		steps[0](status)
		steps = steps[1:]
		return nil
	}))
	require.Empty(t, steps)
}

func TestExpiredRoundIsAnErrorAndNotAnEmptyRound(t *testing.T) {
	f := newFixture(t)
	f.submitBids(1, 1)
	f.finishRound()
	_, err := f.service.Trees.SettleNext(t.Context())
	require.NoError(t, err)
	require.NoError(t, f.Leader.ExpireRounds(t.Context(), testRound, network.Hash{}))
	if _, err := f.service.OpenStripe(t.Context(), Stripe{testRound, 0, 1}, nil); !errors.Is(err, bidlog.ErrExpired) {
		t.Fatalf("got %v, expected ErrExpired", err)
	}
}

func TestKeysOfSingleBidsDecryptThem(t *testing.T) {
	f := newFixture(t)
	submissions := f.submitBids(40, 1)
	f.finishRound()
	indexes := []uint64{0, 7, 8, 39}
	keys, err := f.service.DeriveKeys(t.Context(), testRound, indexes, 0)
	if err != nil || len(keys) != len(indexes)*len(bid.Key{}) {
		t.Fatalf("got %d bytes, %v, expected %d keys", len(keys), err, len(indexes))
	}
	for position, index := range indexes {
		if _, err := submissions[index].Sealed.Decrypt(bid.Key(keys[position*len(bid.Key{}):])); err != nil {
			t.Errorf("bid %d: %v", index, err)
		}
	}
	if _, err := f.service.DeriveKeys(t.Context(), testRound, []uint64{39, 40}, 0); !errors.Is(err, ErrNoSuchBid) {
		t.Errorf("index 40 of 40 bids: got %v, expected ErrNoSuchBid", err)
	}
	require.Equal(t, Stats{PairingCount: 4}, f.service.GetStats())
}

func TestRequestsShareTheirPairingValues(t *testing.T) {
	f := newFixture(t)
	submissions := f.submitBids(20, 2)
	f.finishRound()
	target := bid.NewTarget(f.Chain.ID, f.GetEntry(testRound).Epoch, testRound)
	for _, indexes := range [][]uint64{{1, 2, 21}, {2, 3, 39}} {
		encoded, err := f.service.ComputeValues(t.Context(), testRound, indexes, 0)
		require.NoError(t, err)
		require.Len(t, encoded, len(indexes)*pairing.ValueSize)
		values := make([]bls12381.GT, len(indexes))
		pairing.DecompressValues(values, encoded)
		for position, index := range indexes {
			sealed := submissions[index].Sealed
			_, err := sealed.Decrypt(target.DeriveKey(&values[position], sealed.Trader, sealed.Point))
			require.NoError(t, err, "bid %d", index)
		}
	}
	require.Equal(t, uint64(4), f.service.GetStats().PairingCount)
}

package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// submitForRefusal repeats Submit while a hedge on a slow machine leaves the outcome unknown.
func submitForRefusal(ctx context.Context, connection *client.Client, sealed *bid.Sealed) error {
	for {
		_, err := connection.Submit(ctx, sealed)
		if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); !unknown || ctx.Err() != nil {
			return err
		}
		// The test never enrols the trader or reaches the round, so the unanswered copy cannot be stored.
		sealed = connection.MarkUnsent(sealed)
	}
}

func TestBadBidsAreRefusedAndAffectNothing(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{})
	connection, exchange := devnettest.Connect(t, cluster)
	ctx, trader := devnettest.NewContext(t), cluster.TraderKey
	receipt, err := devnettest.SubmitBid(ctx, connection, trader, []byte("1250"))
	require.NoError(t, err)
	future := receipt.Round + 5000
	entry, err := connection.GetScheduleEntry(ctx, future)
	require.NoError(t, err)
	sealTo := func(key ed25519.PrivateKey, id bid.ID, edit func(*bid.Target)) *bid.Sealed {
		target := bid.NewTarget(connection.GetChain().ID, entry.Epoch, future)
		edit(&target)
		sealer, err := bid.NewSealer(target)
		require.NoError(t, err)
		sealed, err := sealer.Encapsulate(key).Seal(id, []byte("1"))
		require.NoError(t, err)
		return sealed
	}
	keep := func(*bid.Target) {}
	_, stranger, _ := ed25519.GenerateKey(nil)
	_, revoked, _ := ed25519.GenerateKey(nil)
	require.NoError(t, exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(revoked)}))
	require.NoError(t, exchange.RevokeTraders(ctx, network.GetIdentity(revoked)))
	altered := slices.Clone(sealTo(trader, bid.NewID(), keep).Bytes())
	altered[len(altered)-70] ^= 1
	forged, err := bid.Parse(altered)
	require.NoError(t, err)
	_, err = connection.GetRelease(ctx, receipt.Round)
	require.NoError(t, err)

	for name, test := range map[string]struct {
		sealed   *bid.Sealed
		expected error
	}{
		"altered":       {forged, client.ErrBadSignature},
		"other network": {sealTo(trader, bid.NewID(), func(target *bid.Target) { target.NetworkID[0] ^= 1 }), client.ErrBadSignature},
		"unenrolled":    {sealTo(stranger, bid.NewID(), keep), client.ErrNotEnrolled},
		"revoked":       {sealTo(revoked, bid.NewID(), keep), client.ErrNotEnrolled},
		"late":          {sealTo(trader, bid.NewID(), func(target *bid.Target) { target.Round = receipt.Round }), client.ErrTooLate},
		"unscheduled":   {sealTo(trader, bid.NewID(), func(target *bid.Target) { target.Round = 1 << 30 }), client.ErrUnscheduled},
		"wrong epoch":   {sealTo(trader, bid.NewID(), func(target *bid.Target) { target.Epoch += 100 }), client.ErrWrongEpoch},
		"reused ID":     {sealTo(trader, receipt.BidID, keep), client.ErrIDConflict},
	} {
		if err := submitForRefusal(ctx, connection, test.sealed); !errors.Is(err, test.expected) {
			t.Errorf("%s bid: error is %v, expected %v", name, err, test.expected)
		} else if refusal, _ := errors.AsType[*client.RefusalError](err); name == "unscheduled" && refusal.LastScheduledRound < future {
			t.Errorf("LastScheduledRound is %d, expected at least %d", refusal.LastScheduledRound, future)
		}
		if lookup, err := connection.LookupBid(ctx, trader, test.sealed.ID); err != nil || (lookup.Receipt != nil) != (test.sealed.ID == receipt.BidID) {
			t.Errorf("%s bid: lookup returned %+v, %v", name, lookup, err)
		}
	}
	if _, err := connection.Seal(ctx, trader, future, make([]byte, bid.MaxPayloadSize+1)); !errors.Is(err, client.ErrOversized) {
		t.Errorf("oversized payload: error is %v", err)
	}
	for _, round := range []network.Round{0, 1 << 30, 1 << 63, math.MaxUint64} {
		if _, err := connection.Seal(ctx, trader, round, nil); !errors.Is(err, client.ErrUnscheduled) {
			t.Errorf("round %d: error is %v, expected ErrUnscheduled", round, err)
		}
	}

	opened, err := exchange.OpenRound(ctx, receipt.Round)
	require.NoError(t, err)
	if len(opened.Bids) != 1 || opened.Bids[0].Hash != receipt.BidHash || !bytes.Equal(opened.Bids[0].Payload, []byte("1250")) {
		t.Errorf("round has the bids %+v, expected only the acknowledged one", opened.Bids)
	}
	for hash, expected := range map[network.Hash]bool{receipt.BidHash: true, forged.ComputeHash(): false} {
		if included, _, err := connection.CheckInclusion(ctx, receipt.Round, hash); err != nil || included != expected {
			t.Errorf("inclusion of %s is %t, %v; expected %t", hash, included, err, expected)
		}
	}
}

// auctionLoad submits bids and follows the releases and opened rounds until finish.
type auctionLoad struct {
	t        *testing.T
	ctx      context.Context
	tasks    errgroup.Group
	stopping atomic.Bool
	// mutex guards the fields below.
	mutex        sync.Mutex
	acknowledged map[network.Hash]string
	opened       map[network.Hash]string
	// The highest rounds so far.
	lastBidRound, openedRound, releasedRound network.Round
}

func startLoad(t *testing.T, cluster *devnet.Cluster) *auctionLoad {
	connection, exchange := devnettest.Connect(t, cluster)
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	load := &auctionLoad{t: t, ctx: ctx, acknowledged: map[network.Hash]string{}, opened: map[network.Hash]string{}}
	first, err := connection.FindRoundAfter(ctx, 1)
	require.NoError(t, err)
	load.openedRound, load.releasedRound = first-1, first-1
	var readers sync.WaitGroup
	t.Cleanup(func() { cancel(); readers.Wait(); _ = load.tasks.Wait() })
	advance := func(position *network.Round, round network.Round) {
		if *position++; round != *position {
			t.Errorf("received round %d, expected %d", round, *position)
		}
	}
	readers.Go(func() {
		for opened, err := range exchange.OpenRounds(ctx, first) {
			if load.reportError(err) {
				return
			}
			load.mutex.Lock()
			advance(&load.openedRound, opened.Release.Round)
			for _, bid := range opened.Bids {
				load.opened[bid.Hash] = string(bid.Payload)
			}
			load.mutex.Unlock()
		}
	})
	readers.Go(func() {
		for release, err := range connection.WatchReleases(ctx, first) {
			if load.reportError(err) {
				return
			}
			load.mutex.Lock()
			advance(&load.releasedRound, release.Round)
			load.mutex.Unlock()
		}
	})
	for worker := range 2 {
		load.tasks.Go(func() error {
			for index := 0; !load.stopping.Load(); index++ {
				payload := fmt.Sprint(worker, index)
				receipt, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, []byte(payload))
				if load.reportError(err) {
					return err
				}
				load.mutex.Lock()
				load.acknowledged[receipt.BidHash], load.lastBidRound = payload, max(load.lastBidRound, receipt.Round)
				load.mutex.Unlock()
				time.Sleep(20 * time.Millisecond) // Sets the rate.
			}
			return nil
		})
	}
	return load
}

func (l *auctionLoad) reportError(err error) bool {
	if err != nil && !errors.Is(l.ctx.Err(), context.Canceled) {
		l.t.Error(err)
	}
	return err != nil
}

// waitForRound waits until both streams have delivered the round that getRound returns.
func (l *auctionLoad) waitForRound(getRound func() network.Round) {
	l.t.Helper()
	wait.Until(l.t, func() error {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if round := getRound(); min(l.openedRound, l.releasedRound) < round && !l.t.Failed() {
			return fmt.Errorf("opened through %d and released through %d, expected %d", l.openedRound, l.releasedRound, round)
		}
		return nil
	})
	if l.t.Failed() {
		l.t.FailNow() // A stream has ended, so later checks would only mislead.
	}
}

// waitForProgress waits until a bid that is acknowledged after the call has opened.
func (l *auctionLoad) waitForProgress() {
	l.t.Helper()
	l.mutex.Lock()
	before := l.lastBidRound
	l.mutex.Unlock()
	target := network.Round(math.MaxUint64)
	l.waitForRound(func() network.Round {
		if l.lastBidRound > before {
			target = min(target, l.lastBidRound)
		}
		return target
	})
}

// finish checks that exactly the acknowledged bids opened, to their payloads.
func (l *auctionLoad) finish() {
	l.t.Helper()
	l.stopping.Store(true)
	require.NoError(l.t, l.tasks.Wait())
	l.waitForRound(func() network.Round { return l.lastBidRound })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.acknowledged) == 0 || !maps.Equal(l.acknowledged, l.opened) {
		l.t.Errorf("%d bids were acknowledged, but %d opened or their payloads differ", len(l.acknowledged), len(l.opened))
	}
}

func TestCallsSurvivePausedAndKilledGateways(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{NonVotingGatewayCount: 1})
	load, gateways := startLoad(t, cluster), cluster.GetNodes(network.RoleGateway)
	load.waitForProgress()
	for _, gateway := range gateways[:3] { // One of them is the leader.
		require.NoError(t, gateway.Pause())
		load.waitForProgress()
		require.NoError(t, gateway.Resume())
	}
	gateways[0].Kill()
	gateways[3].Kill()
	load.waitForProgress()
	load.finish()
}

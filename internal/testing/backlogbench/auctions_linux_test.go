package backlogbench_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var (
	auctionCount = flag.Int("auctions", 100, "the auctions that close and open at one round")
	bidCount     = flag.Int("bids", 1000, "the bids of all auctions together, each with its own pairing")
	openerCount  = flag.Int("openers", 0, "for BenchmarkAuctions")
	leadRounds   = flag.Uint64("lead-rounds", 40, "the time for creating the auctions and submitting the bids")
)

// submitFreshBids spreads bidCount bids over targets. Each has its index as its payload.
func submitFreshBids(ctx context.Context, b *testing.B, cluster *devnet.Cluster, connection *client.Client, targets ...bid.Target) {
	var submissions errgroup.Group
	submissions.SetLimit(512)
	for targetIndex, target := range targets {
		sealer, err := bid.NewSealer(target)
		require.NoError(b, err)
		for index := targetIndex; index < *bidCount; index += len(targets) {
			submissions.Go(func() error {
				sealed, err := sealer.Encapsulate(cluster.TraderKey).Seal(bid.NewID(), fmt.Append(nil, index))
				for isShed := err == nil; isShed; isShed = errors.Is(err, client.ErrRateLimited) && ctx.Err() == nil {
					_, err = connection.Submit(ctx, sealed)
				}
				return err
			})
		}
	}
	require.NoError(b, submissions.Wait())
}

func requireEveryBid(b *testing.B, bids []client.OpenedBid) {
	var expected, payloads []string
	for index := range *bidCount {
		expected = append(expected, fmt.Sprint(index))
	}
	for _, opened := range bids {
		payloads = append(payloads, string(opened.Payload))
	}
	require.True(b, slices.Equal(slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(payloads))), "the payloads differ")
}

// BenchmarkAuctions times auctions that open at one trigger, the empty round of that trigger, and then a round with as many bids.
func BenchmarkAuctions(b *testing.B) {
	if *nodeBinary == "" {
		b.Skip("needs -node-binary")
	}
	ctx := b.Context()
	cluster := devnettest.Open(b, devnet.Options{
		Directory: *directory, KeyperCount: *keyperCount, RegistryCount: 5, GatewayCount: 5, OpenerCount: *openerCount,
		Period: time.Second, Command: []string{*nodeBinary},
	})
	setClockOffset(b, cluster.GetNodes(), 0)
	require.NoError(b, cluster.StartNodes(ctx))
	connection, exchange := devnettest.Connect(b, cluster)
	require.NoError(b, exchange.PrepareAuctions(ctx))
	round, err := connection.FindRoundAfter(ctx, *leadRounds)
	require.NoError(b, err)
	reportDelay := func(name string) {
		b.ReportMetric(float64(time.Since(cluster.Genesis.GetTriggerTime(round)).Milliseconds()), name+"-ms")
	}
	runForEach := func(run func(index int, name string) error) {
		var calls errgroup.Group
		for index := range *auctionCount {
			calls.Go(func() error { return run(index, fmt.Sprint("lot-", index)) })
		}
		require.NoError(b, calls.Wait())
	}

	targets, start := make([]bid.Target, *auctionCount), time.Now()
	runForEach(func(index int, name string) error {
		created, err := exchange.CreateAuction(ctx, name, client.AuctionOptions{ClosingRound: round})
		if err == nil {
			targets[index], err = created.GetTarget(connection.GetChain().ID, round)
		}
		return err
	})
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "creation-ms")
	submitFreshBids(ctx, b, cluster, connection, targets...)

	// The timers start just before the cutoff, after the wait for the locks.
	var sameRound errgroup.Group
	readCPUTimes := map[network.Role]func() []float64{}
	sameRound.Go(func() error {
		time.Sleep(time.Until(cluster.Genesis.GetTriggerTime(round)) - 500*time.Millisecond)
		for _, role := range network.Roles {
			readCPUTimes[role] = startCPUTimers(b, cluster.GetNodes(role))
		}
		return nil
	})
	sameRound.Go(func() error {
		_, err := exchange.OpenRound(ctx, round)
		reportDelay("same-round")
		return err
	})
	opened := make([]*client.OpenedAuction, *auctionCount)
	runForEach(func(index int, name string) (err error) {
		opened[index], err = exchange.OpenAuction(ctx, name)
		return err
	})
	auctionsDelay := time.Since(cluster.Genesis.GetTriggerTime(round))
	require.NoError(b, sameRound.Wait())
	b.ReportMetric(float64(auctionsDelay.Milliseconds()), "auctions-ms")
	for role, read := range readCPUTimes {
		times := read()
		b.ReportMetric(times[len(times)/2], fmt.Sprintf("median-%s-cpu-ms", role))
	}
	runForEach(func(index int, _ string) error {
		_, err := opened[index].Auction.WaitProof(ctx)
		return err
	})
	reportDelay("proofs")
	var bids []client.OpenedBid
	var anchoredCount float64
	for _, auction := range opened {
		if bids = append(bids, auction.ListBids()...); auction.Sets[0].Anchor != nil {
			anchoredCount++
		}
	}
	requireEveryBid(b, bids)
	b.ReportMetric(anchoredCount, "anchored-auctions")
	for _, worker := range exchange.GetWorkerStatistics() {
		b.Logf("%s has computed %d pairing values", worker.Name, worker.ValueCount)
		require.Zero(b, worker.WrongValueCount)
	}

	round += network.Round(*leadRounds)
	entry, err := connection.GetScheduleEntry(ctx, round)
	require.NoError(b, err)
	submitFreshBids(ctx, b, cluster, connection, bid.NewTarget(connection.GetChain().ID, entry.Epoch, round))
	fullRound, err := exchange.OpenRound(ctx, round)
	require.NoError(b, err)
	reportDelay("full-round")
	requireEveryBid(b, fullRound.Bids)
}

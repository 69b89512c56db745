package client_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// BenchmarkPausedGateway pauses a follower and reports the slowest of five
// calls, one of which goes to that gateway first. Use -benchtime 5x.
func BenchmarkPausedGateway(b *testing.B) {
	cluster := devnettest.Start(b, devnet.Options{GatewayCount: 5, Period: 500 * time.Millisecond})
	ctx := devnettest.NewContext(b)
	// A call returns the time from which its latency counts.
	type call func(context.Context, *client.Client, *client.Exchange, network.Round) (time.Time, error)
	for name, call := range map[string]call{
		"Submit": func(ctx context.Context, connection *client.Client, _ *client.Exchange, round network.Round) (time.Time, error) {
			sealed, start := check(devnettest.SealFresh(ctx, connection, cluster.TraderKey, round+10, []byte("1250"))), time.Now()
			_, err := connection.Submit(ctx, sealed)
			return start, err
		},
		"GetRelease": func(ctx context.Context, connection *client.Client, _ *client.Exchange, round network.Round) (time.Time, error) {
			_, err := connection.GetRelease(ctx, round)
			return cluster.Genesis.GetTriggerTime(round), err
		},
		"OpenRound": func(ctx context.Context, _ *client.Client, exchange *client.Exchange, round network.Round) (time.Time, error) {
			_, err := exchange.OpenRound(ctx, round)
			return cluster.Genesis.GetTriggerTime(round), err
		},
	} {
		b.Run(name, func(b *testing.B) {
			var slowest time.Duration
			for b.Loop() {
				connection, exchange := devnettest.Connect(b, cluster)
				reports := connection.GetStatus(ctx)
				index := slices.IndexFunc(reports, func(report client.NodeReport) bool {
					return report.Role == network.RoleGateway && report.Status.GetRaftState() == "follower"
				})
				follower, first := cluster.GetNodes()[index], check(connection.FindRoundAfter(ctx, 2))
				check(connection.GetScheduleEntry(ctx, first))
				check(0, follower.Pause())
				for round := first; round < first+5; round++ {
					slowest = max(slowest, time.Since(check(call(ctx, connection, exchange, round))))
				}
				check(0, follower.Resume())
			}
			b.ReportMetric(slowest.Seconds()*1000, "max-ms")
		})
	}
}

// BenchmarkWatchWithPausedNodes pauses all gateways and 5 of 16 keypers under 20 watches,
// and reports the latest release of the next 8 rounds. Use -benchtime 1x.
func BenchmarkWatchWithPausedNodes(b *testing.B) {
	const watchCount, roundCount = 20, 8
	cluster := devnettest.Start(b, devnet.Options{KeyperCount: 16, GatewayCount: 5, Period: time.Second})
	ctx := devnettest.NewContext(b)
	paused := slices.Concat(cluster.GetNodes(network.RoleGateway), cluster.GetNodes(network.RoleKeyper)[:5])
	latencies := make([]time.Duration, watchCount)
	for b.Loop() {
		first := cluster.Genesis.GetDueRound(time.Now()) + 2
		var watches errgroup.Group
		for index := range watchCount {
			connection, _ := devnettest.Connect(b, cluster)
			watches.Go(func() error {
				for release, err := range connection.WatchReleases(ctx, first) {
					if err != nil || release.Round > first+roundCount {
						return err
					}
					latencies[index] = max(latencies[index], time.Since(cluster.Genesis.GetTriggerTime(release.Round)))
				}
				return nil
			})
		}
		time.Sleep(time.Until(cluster.Genesis.GetTriggerTime(first)) + 500*time.Millisecond)
		for _, node := range paused {
			check(0, node.Pause())
		}
		check(0, watches.Wait())
		for _, node := range paused {
			check(0, node.Resume())
		}
	}
	b.ReportMetric(slices.Max(latencies).Seconds()*1000, "max-ms")
}

// BenchmarkSubmit measures the throughput of one client with 2,048 closed-loop submitters.
func BenchmarkSubmit(b *testing.B) {
	cluster := devnettest.Start(b, devnet.Options{GatewayCount: 5})
	connection, exchange := devnettest.Connect(b, cluster)
	ctx := devnettest.NewContext(b)
	check(0, exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(cluster.TraderKey), BidsPerSecond: 1_000_000}))
	prepared := check(connection.Prepare(ctx, cluster.TraderKey, check(connection.FindRoundAfter(ctx, 1000))))
	bids := make([]*bid.Sealed, b.N)
	for index := range bids {
		bids[index] = check(prepared.Seal(bid.NewID(), []byte("1250")))
	}
	b.ResetTimer()
	var next atomic.Int64
	var submitters errgroup.Group
	for range 2048 {
		submitters.Go(func() (err error) {
			for index := next.Add(1) - 1; index < int64(b.N) && err == nil; index = next.Add(1) - 1 {
				_, err = connection.Submit(ctx, bids[index])
			}
			return err
		})
	}
	check(0, submitters.Wait())
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "bids/s")
}

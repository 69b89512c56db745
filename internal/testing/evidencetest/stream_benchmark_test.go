package evidencetest

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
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

const streamedPayloadSize = 200

func submitThroughSDK(ctx context.Context, b *testing.B, cluster *devnet.Cluster) error {
	connection, _ := devnettest.Connect(b, cluster)
	round, err := connection.FindRoundAfter(ctx, 1000)
	require.NoError(b, err)
	var submitters errgroup.Group
	var startedCount atomic.Int64
	for range 8192 { // As many as the stream has.
		submitters.Go(func() (err error) {
			for err == nil && startedCount.Add(1) <= int64(b.N) {
				var sealed *bid.Sealed
				if sealed, err = connection.Seal(ctx, cluster.TraderKey, round, make([]byte, streamedPayloadSize)); err == nil {
					_, err = connection.Submit(ctx, sealed)
				}
			}
			return err
		})
	}
	return submitters.Wait()
}

func submitThroughStream(ctx context.Context, b *testing.B, cluster *devnet.Cluster) error {
	line := `{"round": "+1000", "payload": "` + strings.Repeat("00", streamedPayloadSize) + "\"}\n"
	return devnettest.RunCommandInProcess(ctx, strings.Repeat(line, b.N), io.Discard, "bid", "stream",
		"--network", cluster.Join(devnet.NetworkFileName), "--key", cluster.Join(devnet.TraderKeyFileName))
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSealAndSubmit alternates between the Go SDK and "bid stream", for one trader. Use -benchtime 200000x.
func BenchmarkSealAndSubmit(b *testing.B) {
	ctx, cluster := devnettest.NewContext(b), devnettest.Start(b, devnet.Options{GatewayCount: 3})
	_, exchange := devnettest.Connect(b, cluster)
	require.NoError(b, exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(cluster.TraderKey), BidsPerSecond: 1_000_000}))
	runBenchmark := func(name string, submitBids func(context.Context, *testing.B, *devnet.Cluster) error) {
		b.Run(name, func(b *testing.B) {
			before := getProcessCPUTime(b)
			require.NoError(b, submitBids(ctx, b, cluster))
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "bids/s")
			b.ReportMetric(float64((getProcessCPUTime(b)-before).Microseconds())/float64(b.N), "client-cpu-µs/bid")
		})
	}
	for range 3 {
		runBenchmark("SDK", submitThroughSDK)
		runBenchmark("stream", submitThroughStream)
	}
}

// Package backlogbench_test times the end of an outage, which it shortens by moving the nodes' clocks forward.
// It also times many auctions that open at one trigger.
//
//	make build && go test ./internal/testing/backlogbench -bench . -benchtime 1x -node-binary $PWD/bin/tuvalo-bench
package backlogbench_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultnode"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var (
	nodeBinary     = flag.String("node-binary", "", "the absolute path of the tuvalo-bench that runs the nodes")
	directory      = flag.String("directory", "", "keep the devnet in this directory")
	keyperCount    = flag.Int("keypers", 64, "")
	returningCount = flag.Int("returning", 1, "the keypers that return together; one fewer than a threshold wait for them")
	period         = flag.Duration("period", time.Second, "")
	profileSeconds = flag.Int("profile-seconds", 0, "write a CPU profile of this length to -directory for one node of each kind")
	roundCount     = flag.Int("rounds", 600, "the rounds that the outage lasts")
	marketCount    = flag.Int("markets", 1, "the markets, with five gateways each; the times are those of the default market")
	stepRounds     = flag.Int("step-rounds", 3600, "the clocks advance by this many rounds at a time; 2 suits epochs of 20s; 8 lets keypers at a period of 100ms keep their key shares ahead")
	epochDuration  = flag.Duration("epoch-duration", time.Hour, "")
	warmUp         = flag.Duration("warm-up", 40*time.Second, "the time in which the keypers save key shares ahead; an hour of them needs 75s")
)

// stepInterval lets the registry extend the schedule once for each step.
const stepInterval = 100 * time.Millisecond

func readCPUMillis(b *testing.B, nodes ...*devnet.Node) (times []float64) {
	for _, node := range nodes {
		process, err := procfs.NewProc(node.GetPID())
		require.NoError(b, err)
		stat, err := process.Stat()
		require.NoError(b, err)
		times = append(times, 1000*stat.CPUTime())
	}
	return times
}

// startCPUTimers returns a function that returns the CPU time of each of nodes since this call, in ascending order.
func startCPUTimers(b *testing.B, nodes []*devnet.Node) func() []float64 {
	before := readCPUMillis(b, nodes...)
	return func() []float64 {
		times := readCPUMillis(b, nodes...)
		for i := range times {
			times[i] -= before[i]
		}
		return slices.Sorted(slices.Values(times))
	}
}

// startProfiles returns a function that waits for the profiles of nodes.
func startProfiles(ctx context.Context, b *testing.B, nodes ...*devnet.Node) func() {
	var profiles errgroup.Group
	for _, node := range nodes {
		profiles.Go(func() error {
			for {
				profile, err := devnettest.FetchAdminPage(ctx, node, fmt.Sprint("/debug/pprof/profile?seconds=", *profileSeconds))
				if err == nil {
					return os.WriteFile(filepath.Join(*directory, node.Name+".pprof"), []byte(profile), 0o600)
				} else if !wakeup.Sleep(ctx, 10*time.Millisecond) { // A starting node does not listen yet.
					return err
				}
			}
		})
	}
	return func() { require.NoError(b, profiles.Wait()) }
}

func setClockOffset(b *testing.B, nodes []*devnet.Node, offset time.Duration) {
	for _, node := range nodes {
		require.NoError(b, faultnode.WriteFaults(node.Config, faultnode.Faults{ClockOffset: offset}))
	}
	for _, node := range nodes {
		_ = node.Signal(faultnode.ReloadSignal) // A stopped node reads the file when it starts.
	}
}

// BenchmarkBacklog counts all times from the start of the returning keypers' processes.
func BenchmarkBacklog(b *testing.B) {
	if *nodeBinary == "" {
		b.Skip("needs -node-binary")
	}
	ctx := b.Context()
	var markets []string
	for index := 1; index < *marketCount; index++ {
		markets = append(markets, fmt.Sprint("m", index))
	}
	cluster := devnettest.Open(b, devnet.Options{
		Directory: *directory, KeyperCount: *keyperCount, RegistryCount: 5, GatewayCount: 5, Markets: markets,
		Period: *period, EpochDuration: *epochDuration, Command: []string{*nodeBinary},
	})
	keypers := cluster.GetNodes(network.RoleKeyper)[:cluster.Genesis.Roster.Threshold-1+*returningCount]
	returning, waiting := keypers[:*returningCount], keypers[*returningCount:]
	replicas := cluster.GetNodes(network.RoleRegistry, network.RoleGateway)
	setClockOffset(b, slices.Concat(replicas, keypers), 0)
	for _, node := range slices.Concat(replicas, keypers) {
		require.NoError(b, node.Start())
	}
	require.NoError(b, cluster.WriteManifest())
	connection, _ := devnettest.Connect(b, cluster)
	latest, err := connection.GetLatestRelease(ctx)
	require.NoError(b, err)
	first := latest.Round + network.Round(*warmUp / *period) + 1
	_, err = connection.GetProof(ctx, first-1)
	require.NoError(b, err)

	for _, node := range returning {
		node.Kill()
	}
	last, watchResult := first+network.Round(*roundCount)-1, make(chan error, 1)
	go func() {
		for release, err := range connection.WatchReleases(ctx, first) {
			if err != nil || release.Round == last {
				watchResult <- err
				return
			}
		}
	}()
	for skipped := 0; skipped < *roundCount; time.Sleep(stepInterval) {
		skipped = min(skipped+*stepRounds, *roundCount)
		setClockOffset(b, replicas, time.Duration(skipped)**period)
	}
	// The nodes come to rest, as in a real outage. The watch would prefetch these entries by its own clock.
	time.Sleep(5 * time.Second)
	for round := first; round <= last; round++ {
		_, err := connection.GetScheduleEntry(ctx, round)
		require.NoError(b, err)
	}

	readKeypers, readGateways := startCPUTimers(b, waiting), startCPUTimers(b, cluster.GetNodes(network.RoleGateway))
	start := time.Now()
	report := func(stage string) {
		b.ReportMetric(float64(time.Since(start).Milliseconds()), stage+"-ms")
		b.ReportMetric(slices.Max(readCPUMillis(b, returning...)), stage+"-returning-keyper-cpu-ms")
		b.ReportMetric(readKeypers()[len(waiting)/2], stage+"-median-keyper-cpu-ms")
		gatewayTimes := readGateways()
		b.ReportMetric(gatewayTimes[len(gatewayTimes)/2], stage+"-median-gateway-cpu-ms")
		b.ReportMetric(slices.Max(gatewayTimes), stage+"-busiest-gateway-cpu-ms")
	}
	for _, node := range returning {
		require.NoError(b, node.Start())
	}
	if *profileSeconds > 0 {
		defer startProfiles(ctx, b, returning[0], waiting[0], replicas[0], replicas[len(replicas)-1])()
	}
	require.NoError(b, <-watchResult)
	report("releases")
	requestCount, err := devnettest.FetchMetric(ctx, waiting[0], "tuvalo_share_requests_total")
	require.NoError(b, err)
	b.ReportMetric(requestCount, "share-requests-of-a-keyper")
	// Proofs are archived oldest first, so a sample shows when all are complete.
	for round := first + (last-first)%100; round <= last; round += 100 {
		_, err := connection.GetProof(ctx, round)
		require.NoError(b, err)
	}
	report("proofs")
}

package openingbench

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime/pprof"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// clientVariable makes the test binary run openBacklog. profileVariable names a file for its CPU profile.
const clientVariable, profileVariable = "TUVALO_BENCHMARK_CLIENT", "TUVALO_BENCHMARK_PROFILE"

// BenchmarkOutage times OpenRounds from the first key to the last round, with 64 cores of workers and a fast link.
// The client of a replay starts after the last release. Use -benchtime 1x.
func BenchmarkOutage(b *testing.B) {
	for _, size := range []struct{ bidCount, roundCount int }{{30, 1500}, {200, 1000}, {1000, 1000}, {10_000, 100}} {
		load := workload{bidCount: size.bidCount, roundCount: size.roundCount, openerCount: 3, isBacklog: true, linkRate: 1e9}
		load.period = max(time.Duration(load.bidCount)*30*time.Microsecond, 20*time.Millisecond)
		b.Run(fmt.Sprintf("bids=%d/outage", load.bidCount), load.measureBacklog)
		load.startDelay = time.Duration(load.roundCount)*(load.period+backlogKeyInterval) + 4*time.Second
		b.Run(fmt.Sprintf("bids=%d/replay", load.bidCount), load.measureBacklog)
	}
}

// BenchmarkSlowWorkers has a slow gateway and a slow opener. All workers together need 4.4 ms for a round. Use -benchtime 1x.
func BenchmarkSlowWorkers(b *testing.B) {
	workload{
		bidCount: 1000, roundCount: 1000, openerCount: 3, period: 20 * time.Millisecond, isBacklog: true, linkRate: 1e9,
		keyDuration: 2 * defaultKeyDuration, slowWorkerCount: 1,
	}.measureBacklog(b)
}

func (load workload) measureBacklog(b *testing.B) {
	for b.Loop() {
		gateways, flags := load.startNetwork(b)
		flags = append(flags, "--rounds", strconv.Itoa(load.roundCount), "--bids", strconv.Itoa(load.bidCount))
		command := exec.CommandContext(b.Context(), os.Args[0], flags...)
		command.Env, command.Stderr = append(os.Environ(), clientVariable+"=1"), os.Stderr
		output, err := command.Output()
		require.NoError(b, err)
		var elapsed, cpuTime time.Duration
		_, err = fmt.Sscan(string(output), &elapsed, &cpuTime)
		require.NoError(b, err)
		var servedCount int64
		for _, gateway := range gateways {
			servedCount += gateway.servedBidCount.Load()
		}
		b.ReportMetric(elapsed.Seconds()*1000/float64(load.roundCount), "ms/round")
		b.ReportMetric(cpuTime.Seconds()*1000/float64(load.roundCount), "cpu-ms/round")
		b.ReportMetric((command.ProcessState.UserTime()+command.ProcessState.SystemTime()-cpuTime).Seconds()*1000/float64(load.roundCount), "early-cpu-ms/round")
		b.ReportMetric(float64(servedCount)/float64(load.bidCount*load.roundCount), "fetches/bid")
		b.ReportMetric(float64(command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10), "peak-MiB")
		b.ReportMetric(0, "ns/op")
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// openBacklog prints the nanoseconds of wall time and of CPU time from the first key, or its own start, to the last round.
func openBacklog(arguments []string) error {
	flags := flag.NewFlagSet("client", flag.ExitOnError)
	networkPath, keyPath, openersPath := flags.String("network", "", ""), flags.String("key", "", ""), flags.String("openers", "", "")
	roundCount, bidCount := flags.Uint64("rounds", 0, ""), flags.Int("bids", 0, "")
	parseError := flags.Parse(arguments)
	genesis, genesisError := network.LoadGenesis(*networkPath)
	credential, credentialError := client.LoadCredential(*keyPath)
	openers, openersError := client.LoadOpeners(*openersPath)
	profile, profileError := os.Create(cmp.Or(os.Getenv(profileVariable), os.DevNull))
	if err := errors.Join(parseError, genesisError, credentialError, openersError, profileError); err != nil {
		return err
	}
	client.ReserveCores()
	connection, err := client.New(genesis, client.Options{Openers: openers})
	if err != nil {
		return err
	}
	defer connection.Close()
	exchange, err := connection.NewExchangeWithCredential(credential)
	if err != nil {
		return err
	}
	printResult := make(chan func(), 1)
	time.AfterFunc(time.Until(genesis.GetTriggerTime(network.Round(*roundCount))), func() {
		_ = pprof.StartCPUProfile(profile) // No other profile is running.
		startedAt, earlyCPUTime := time.Now(), readCPUTime()
		printResult <- func() { fmt.Println(int64(time.Since(startedAt)), int64(readCPUTime()-earlyCPUTime)) }
	})
	defer pprof.StopCPUProfile()
	for opened, err := range exchange.OpenRounds(context.Background(), 1) {
		if err != nil {
			return err
		}
		validCount := 0
		for index := range opened.Bids {
			if !opened.Bids[index].Invalid {
				validCount++
			}
		}
		if validCount != *bidCount {
			return fmt.Errorf("round %d has %d valid bids, expected %d", opened.Release.Round, validCount, *bidCount)
		}
		if uint64(opened.Release.Round) == *roundCount {
			break
		}
	}
	(<-printResult)()
	return nil
}

// Command simulate is "make simulate-nodes": it runs many seeds of the node simulation, or replays one.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/runner"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed")
	seedCount = flag.Uint64("seed-count", 1, "the number of seeds")
	plan      = flag.String("plan", "", "the failover or fixed plan to run instead of the seeds' plans")
	isReplay  = flag.Bool("replay", false, "run only the first seed, and print all its output")
	logPath   = flag.String("log", "", "with -replay, the file for the logs of all nodes")
)

// errViolation has been reported on standard output.
var errViolation = errors.New("a seed has failed")

func main() {
	flag.Parse()
	if err := run(); err != nil {
		if !errors.Is(err, errViolation) {
			fmt.Fprintln(os.Stderr, err)
		}
		os.Exit(1)
	}
}

func run() error {
	if *seedCount == 0 {
		return errors.New("-seed-count is 0, expected at least 1")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	directory, err := os.MkdirTemp("", "nodesim")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	worker, err := runner.Build(ctx, filepath.Join(directory, "worker"), nil)
	if err != nil {
		return err
	}
	if worker.Plan = *plan; *isReplay {
		return replaySeed(ctx, worker)
	}
	return runSeeds(ctx, worker)
}

func replaySeed(ctx context.Context, worker runner.Worker) (err error) {
	if *logPath != "" {
		if *logPath, err = filepath.Abs(*logPath); err != nil {
			return err
		}
	}
	result, err := worker.RunSeed(ctx, *firstSeed, *logPath)
	if fmt.Print(result.Output); len(result.FailedChecks) > 0 {
		return errViolation
	}
	return err
}

func runSeeds(ctx context.Context, worker runner.Worker) error {
	var runCount, failureCount int
	var cpuTime time.Duration
	startedAt, jobCount, seedsByCheck := time.Now(), runtime.GOMAXPROCS(0), map[string][]uint64{}
	err := worker.RunSeeds(ctx, *firstSeed, *seedCount, jobCount, func(result runner.Result) {
		runCount, cpuTime = runCount+1, cpuTime+result.CPUTime
		for _, check := range result.FailedChecks {
			seedsByCheck[check] = append(seedsByCheck[check], result.Seed)
		}
		if len(result.FailedChecks) > 0 {
			failureCount++
			fmt.Printf("%sFAIL seed %d %v; for the nodes' logs: make simulate-nodes SEED=%[2]d LOG=nodes.log\n\n", result.Output, result.Seed, result.FailedChecks)
		}
	})
	for _, check := range slices.Sorted(maps.Keys(seedsByCheck)) {
		fmt.Printf("%s: seeds %v\n", check, slices.Sorted(slices.Values(seedsByCheck[check])))
	}
	fmt.Printf("%d of %d seeds failed; %.1f core-seconds per run, %.0f runs per hour on %d cores\n",
		failureCount, runCount, cpuTime.Seconds()/float64(runCount), float64(runCount)/time.Since(startedAt).Hours(), jobCount)
	if err == nil && failureCount > 0 {
		return errViolation
	}
	return err
}

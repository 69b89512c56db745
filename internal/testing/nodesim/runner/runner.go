// Package runner builds the node simulation and runs its seeds, each in a process of its own.
package runner

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/overlay"
)

const (
	workerPackage = "github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/worker"
	// runTimeout is in real time. It ends a run in which a goroutine never blocks.
	runTimeout = 5 * time.Minute
	// CheckAborted stands for a run that ended without a verdict: a panic, a livelock or the timeout.
	CheckAborted = "aborted"
)

var violationPattern = regexp.MustCompile(`(?m)^violation (\w+):`)

// Worker is a built simulation.
type Worker struct {
	// Path is absolute.
	Path string
	// Environment holds further variables for each run.
	Environment []string
	// Plan is that of nodesim.Options.
	Plan string
}

// Build compiles a worker to the absolute path. replacements is that of overlay.Build.
func Build(ctx context.Context, path string, replacements map[string]string) (Worker, error) {
	return Worker{Path: path}, overlay.Build(ctx, workerPackage, path, replacements)
}

// Result is the outcome of one seed.
type Result struct {
	Seed uint64
	// Output has the plan, the events and the violations.
	Output string
	// FailedChecks is sorted, and empty if the seed has passed.
	FailedChecks []string
	CPUTime      time.Duration
}

// GetTraceHash returns the last line of the output.
func (r Result) GetTraceHash() string {
	text := strings.TrimSpace(r.Output)
	return text[strings.LastIndex(text, "\n")+1:]
}

// RunSeed writes the nodes' logs to the absolute logPath, unless that is empty. A failing seed is not an error.
func (w Worker) RunSeed(ctx context.Context, seed uint64, logPath string) (Result, error) {
	directory, err := os.MkdirTemp("", "nodesim")
	if err != nil {
		return Result{}, err
	}
	defer os.RemoveAll(directory)
	runContext, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	command := exec.CommandContext(runContext, w.Path, "-seed", fmt.Sprint(seed), "-log", logPath, "-plan", w.Plan)
	// Nothing is inherited, so that no setting of the machine changes a run.
	// With AVX-512, the choice of the pairing kernel depends on the CPU's vendor, and changes the trace.
	command.Dir, command.Env = directory, append([]string{"GOMAXPROCS=1", "GOGC=200", "TZ=UTC", "GODEBUG=cpu.avx512f=off"}, w.Environment...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) } // It prints the goroutines' stacks.
	output, err := command.CombinedOutput()
	if ctx.Err() != nil {
		return Result{}, ctx.Err()
	} else if command.ProcessState == nil {
		return Result{}, err
	}
	result := Result{Seed: seed, Output: string(output), CPUTime: command.ProcessState.UserTime() + command.ProcessState.SystemTime()}
	for _, match := range violationPattern.FindAllStringSubmatch(result.Output, -1) {
		result.FailedChecks = append(result.FailedChecks, match[1])
	}
	if err != nil && len(result.FailedChecks) == 0 {
		result.FailedChecks = []string{CheckAborted}
	}
	slices.Sort(result.FailedChecks)
	result.FailedChecks = slices.Compact(result.FailedChecks)
	return result, nil
}

// RunSeeds runs seedCount seeds from firstSeed on, jobCount at a time. It calls onResult for one result at a time.
func (w Worker) RunSeeds(ctx context.Context, firstSeed, seedCount uint64, jobCount int, onResult func(Result)) error {
	var mutex sync.Mutex
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(jobCount)
	for index := uint64(0); index < seedCount && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			result, err := w.RunSeed(groupContext, firstSeed+index, "")
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				onResult(result)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

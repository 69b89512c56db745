//go:build nodesimtest

package mutations

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/mutationtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/runner"
)

const maxPrintedSeedCount = 8

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed")
	seedCount = flag.Uint64("seed-count", 100, "the number of seeds for each mutation")
	// cores bounds the concurrent runs of all mutations.
	cores = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))
)

// findings holds the failed checks of each seed that has any.
type findings map[uint64][]string

// seedFunc returns the failed checks of seed.
type seedFunc func(ctx context.Context, seed uint64) ([]string, error)

// A full run only counts, because some bugs are beyond the simulation. A bug of the sample must be found, by any seed.
func TestSeedsFindMutations(t *testing.T) {
	require.Positive(t, *seedCount, "-seed-count")
	runOriginal := newOriginalRunner(t)
	var mutex sync.Mutex
	var rows []string
	addRow := func(t *testing.T, name string, found findings) {
		mutex.Lock()
		defer mutex.Unlock()
		rows = append(rows, found.formatRow(name))
		t.Log(rows[len(rows)-1])
	}
	if !mutationtest.IsSampleRun() {
		// A mutation changes every later event of a run, so it also meets the original's bugs at other seeds. This row shows how often.
		addRow(t, "(no mutation)", collectFindings(t, runOriginal))
		t.Cleanup(func() {
			slices.Sort(rows)
			fmt.Printf("| Mutation | Found by, of %d seeds | Checks | First seeds |\n|---|---|---|---|\n%s\n", *seedCount, strings.Join(rows, "\n"))
		})
	}
	mutationtest.RunEach(t, func(t *testing.T, bug mutationtest.Mutation) {
		mutant, err := runner.Build(t.Context(), filepath.Join(t.TempDir(), "mutant"), bug.WriteSources(t, repositoryRoot))
		require.NoError(t, err, "adapt the edits in testdata/mutations.toml")
		found := collectFindings(t, func(ctx context.Context, seed uint64) ([]string, error) {
			result, err := mutant.RunSeed(ctx, seed, "")
			if *seedCount == 1 {
				t.Log(result.Output)
			}
			if err != nil || len(result.FailedChecks) == 0 {
				return nil, err
			}
			originalChecks, err := runOriginal(ctx, seed)
			return slices.DeleteFunc(result.FailedChecks, func(check string) bool { return slices.Contains(originalChecks, check) }), err
		})
		if addRow(t, bug.Name, found); mutationtest.IsSampleRun() {
			require.NotEmpty(t, found, "none of %d seeds finds the bug of journal/bugs/%s", *seedCount, bug.Page)
		}
	})
}

// newOriginalRunner returns a function that runs each seed at most once without a mutation.
func newOriginalRunner(t *testing.T) seedFunc {
	original, err := runner.Build(t.Context(), filepath.Join(t.TempDir(), "original"), nil)
	require.NoError(t, err)
	runs := map[uint64]func() (runner.Result, error){}
	for index := range *seedCount {
		seed := *firstSeed + index
		// All mutations share the result, so the context of one must not end the run.
		runs[seed] = sync.OnceValues(func() (runner.Result, error) { return original.RunSeed(t.Context(), seed, "") })
	}
	return func(_ context.Context, seed uint64) ([]string, error) {
		result, err := runs[seed]()
		return result.FailedChecks, err
	}
}

// collectFindings runs all seeds. A sample run ends with its first finding.
func collectFindings(t *testing.T, runSeed seedFunc) findings {
	var mutex sync.Mutex
	found := findings{}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	runs, ctx := errgroup.WithContext(ctx)
	for index := uint64(0); index < *seedCount && cores.Acquire(ctx, 1) == nil; index++ {
		runs.Go(func() error {
			defer cores.Release(1)
			checks, err := runSeed(ctx, *firstSeed+index)
			if ctx.Err() != nil {
				return nil
			} else if err != nil || len(checks) == 0 {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if found[*firstSeed+index] = checks; mutationtest.IsSampleRun() {
				cancel()
			}
			return nil
		})
	}
	require.NoError(t, runs.Wait())
	return found
}

func (f findings) formatRow(name string) string {
	counts, seeds := map[string]int{}, slices.Sorted(maps.Keys(f))
	for _, check := range slices.Concat(slices.Collect(maps.Values(f))...) {
		counts[check]++
	}
	var checks []string
	for _, check := range slices.Sorted(maps.Keys(counts)) {
		checks = append(checks, fmt.Sprintf("%s %d", check, counts[check]))
	}
	return fmt.Sprintf("| %s | %d | %s | %v |", name, len(seeds), strings.Join(checks, ", "), seeds[:min(len(seeds), maxPrintedSeedCount)])
}

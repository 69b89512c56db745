//go:build nodesimtest

package runner

import (
	"flag"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim"
)

var fixedSeedCount = flag.Uint64("fixed-seed-count", 1, "the number of runs of each fixed plan")

// maxOpenBugSeedCount allows for an open bug that needs some timing. The first seed that shows it ends the runs.
const maxOpenBugSeedCount = 10

// openBugs holds the only check that each of these plans may fail, and must.
var openBugs = map[string]struct{ check, description string }{
	"restore-before-a-decision": {"undecided_round", "a restore of both groups makes an unanchored round undecided for good, without a mark"},
}

func TestFixedPlansKeepThePromises(t *testing.T) {
	worker, err := Build(t.Context(), filepath.Join(t.TempDir(), "worker"), nil)
	require.NoError(t, err)
	for _, name := range nodesim.ListFixedPlans() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bug, isOpen := openBugs[name]
			seedCount := *fixedSeedCount
			if isOpen {
				seedCount = maxOpenBugSeedCount
			}
			var result Result
			for seed := uint64(0); seed < seedCount && len(result.FailedChecks) == 0; seed++ {
				var err error
				result, err = Worker{Path: worker.Path, Plan: name}.RunSeed(t.Context(), seed, "")
				require.NoError(t, err)
			}
			if !isOpen {
				require.Empty(t, result.FailedChecks, result.Output)
				return
			}
			require.Subset(t, []string{bug.check}, result.FailedChecks, result.Output)
			knownbug.ExpectFailure(t, bug.description, func(t require.TestingT) { require.Empty(t, result.FailedChecks) })
		})
	}
}

//go:build nodesimtest

package runner

import (
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim"
)

var failoverSeedCount = flag.Uint64("failover-seed-count", 1, "the number of runs of each failover")

func TestFailoversStayWithinTheirLimits(t *testing.T) {
	worker, err := Build(t.Context(), filepath.Join(t.TempDir(), "worker"), nil)
	require.NoError(t, err)
	for _, name := range nodesim.ListFailovers() {
		for seed := range *failoverSeedCount {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				result, err := Worker{Path: worker.Path, Plan: name}.RunSeed(t.Context(), seed, "")
				require.NoError(t, err)
				require.Empty(t, result.FailedChecks, result.Output)
				cost := regexp.MustCompile(`(?m)^cost of .*`).FindString(result.Output)
				require.NotEmpty(t, cost, result.Output)
				t.Log(cost)
			})
		}
	}
}

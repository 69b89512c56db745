//go:build nodesimtest

package runner

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// The runs of one seed differ in all that must have no effect: the times of garbage collections, the use of a log file, and addresses.
func TestSeedDeterminesTheTrace(t *testing.T) {
	directory := t.TempDir()
	worker, err := Build(t.Context(), filepath.Join(directory, "worker"), nil)
	require.NoError(t, err)
	runs := []struct {
		seed              uint64
		variable, logPath string
	}{{1, "GOGC=400", ""}, {1, "GOGC=20", ""}, {1, "GOGC=100", filepath.Join(directory, "nodes.log")}, {2, "GOGC=400", ""}}
	results := make([]Result, len(runs))
	var group errgroup.Group
	for index, run := range runs {
		group.Go(func() (err error) {
			results[index], err = Worker{Path: worker.Path, Environment: []string{run.variable}}.RunSeed(t.Context(), run.seed, run.logPath)
			return err
		})
	}
	require.NoError(t, group.Wait())
	for _, result := range results {
		require.Regexp(t, "^[0-9a-f]{64}$", result.GetTraceHash(), result.Output)
	}
	require.Equal(t, results[0].Output, results[1].Output)
	require.Equal(t, results[0].Output, results[2].Output)
	require.NotEqual(t, results[0].GetTraceHash(), results[3].GetTraceHash())
}

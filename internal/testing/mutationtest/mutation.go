// Package mutationtest compiles a bug into the production code, so that a test can
// show that a check finds it. It changes no source file.
package mutationtest

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
)

var (
	runsMutations = flag.Bool("mutations", false, "build and run the mutations")
	runsSample    = flag.Bool("mutation-sample", false, "with -mutations, run only the bugs that are marked as a sample")
)

// edit replaces the one occurrence of Old in File.
type edit struct{ File, Old, New string }

// mutation is one bug, which must violate Check.
type mutation struct {
	Name, Check string
	// Sample marks a bug that every run finds, and quickly.
	Sample bool
	edit
	Also []edit
}

func loadMutations(t *testing.T) []mutation {
	var list struct{ Mutation []mutation }
	require.NoError(t, node.LoadTOML("testdata/mutations.toml", &list))
	require.NotEmpty(t, list.Mutation)
	return list.Mutation
}

// RequireEditsApply fails if the source text that a bug of testdata/mutations.toml replaces has changed.
// It builds nothing. File names are relative to root.
func RequireEditsApply(t *testing.T, root string) {
	for _, bug := range loadMutations(t) {
		writeOverlay(t, root, append(bug.Also, bug.edit))
	}
}

// Run calls findViolation for each bug of testdata/mutations.toml with the path of
// a binary that `go goCommand...` has built with that bug. Without -mutations it skips the test.
func Run(t *testing.T, root string, goCommand []string, findViolation func(t *testing.T, binary, check string)) {
	if !*runsMutations {
		t.Skip("pass -mutations to build and run a binary for each mutation")
	}
	mutations := slices.DeleteFunc(loadMutations(t), func(bug mutation) bool { return *runsSample && !bug.Sample })
	require.NotEmpty(t, mutations)
	for _, bug := range mutations {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			overlay := writeOverlay(t, root, append(bug.Also, bug.edit))
			binary := filepath.Join(t.TempDir(), "mutant")
			command := exec.CommandContext(t.Context(), "go", goCommand...)
			command.Args = append(command.Args, "-overlay", overlay, "-o", binary)
			if output, err := command.CombinedOutput(); err != nil {
				t.Fatalf("build with the bug: %v\n%s", err, output)
			}
			findViolation(t, binary, bug.Check)
		})
	}
}

func writeOverlay(t *testing.T, root string, edits []edit) string {
	replacements := map[string]string{}
	for _, change := range edits {
		original, err := filepath.Abs(filepath.Join(root, change.File))
		require.NoError(t, err)
		source, err := os.ReadFile(original)
		require.NoError(t, err)
		if count := strings.Count(string(source), change.Old); count != 1 {
			t.Fatalf("%s contains %q %d times, expected once", change.File, change.Old, count)
		}
		replacements[original] = filepath.Join(t.TempDir(), "edited.go")
		require.NoError(t, os.WriteFile(replacements[original], []byte(strings.Replace(string(source), change.Old, change.New, 1)), 0o600))
	}
	data, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

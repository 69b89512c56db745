// Package planttest compiles a bug into the production code, so that a test can
// show that a check finds it. It changes no source file.
package planttest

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
	runsPlants = flag.Bool("plants", false, "build and run the planted bugs")
	runsSample = flag.Bool("plant-sample", false, "with -plants, run only the bugs that are marked as a sample")
)

// edit replaces the one occurrence of Old in File.
type edit struct{ File, Old, New string }

// plant is one bug, which must violate Check.
type plant struct {
	Name, Check string
	// Sample marks a bug that every run finds, and quickly.
	Sample bool
	edit
	Also []edit
}

func loadPlants(t *testing.T) []plant {
	var list struct{ Plant []plant }
	require.NoError(t, node.LoadTOML("testdata/plants.toml", &list))
	require.NotEmpty(t, list.Plant)
	return list.Plant
}

// RequireEditsApply fails if the source text that a bug of testdata/plants.toml replaces has changed.
// It builds nothing. File names are relative to root.
func RequireEditsApply(t *testing.T, root string) {
	for _, bug := range loadPlants(t) {
		writeOverlay(t, root, append(bug.Also, bug.edit))
	}
}

// Run calls findViolation for each bug of testdata/plants.toml with the path of
// a binary that `go goCommand...` has built with that bug. Without -plants it skips the test.
func Run(t *testing.T, root string, goCommand []string, findViolation func(t *testing.T, binary, check string)) {
	if !*runsPlants {
		t.Skip("pass -plants to build and run a binary for each planted bug")
	}
	plants := slices.DeleteFunc(loadPlants(t), func(bug plant) bool { return *runsSample && !bug.Sample })
	require.NotEmpty(t, plants)
	for _, bug := range plants {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			overlay := writeOverlay(t, root, append(bug.Also, bug.edit))
			binary := filepath.Join(t.TempDir(), "planted")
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

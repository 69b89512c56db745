// Package mutationtest compiles a bug into the production code, so that a test can
// show that a check finds it. It changes no source file.
package mutationtest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
)

var (
	runsMutations = flag.Bool("mutations", false, "build and run the mutations")
	runsSample    = flag.Bool("mutation-sample", false, "with -mutations, run only the bugs that are marked as a sample")
)

// edit replaces the one occurrence of Old in File.
type edit struct{ File, Old, New string }

// Mutation is one bug.
type Mutation struct {
	// Check is what the bug must violate, in a suite that demands a specific one.
	Name, Check string
	// Sample marks a bug that every run finds, and quickly.
	Sample bool
	// Page is the file in journal/bugs whose fix the mutation undoes, if any.
	Page string
	// Test is that fix's regression test: its package's directory, a space and its name.
	Test string
	edit
	Also []edit
}

// LoadMutations reads testdata/mutations.toml.
func LoadMutations(t *testing.T) []Mutation {
	var list struct{ Mutation []Mutation }
	// Package node is out of reach, because it imports packages that have mutation tests.
	data, err := os.ReadFile("testdata/mutations.toml")
	require.NoError(t, err)
	require.NoError(t, toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(&list))
	require.NotEmpty(t, list.Mutation)
	return list.Mutation
}

// IsSampleRun reports whether only the bugs that are marked as a sample run.
func IsSampleRun() bool { return *runsSample }

// RequireEditsApply fails if the source text that a bug of testdata/mutations.toml replaces has changed.
// It builds nothing. File names are relative to root.
func RequireEditsApply(t *testing.T, root string) {
	for _, bug := range LoadMutations(t) {
		t.Run(bug.Name, func(t *testing.T) { bug.WriteSources(t, root) })
	}
}

// RunEach calls test for each bug of testdata/mutations.toml, in parallel subtests. Without -mutations it skips the test.
func RunEach(t *testing.T, test func(*testing.T, Mutation)) {
	if !*runsMutations {
		t.Skip("pass -mutations to build and run a binary for each mutation")
	}
	mutations := slices.DeleteFunc(LoadMutations(t), func(bug Mutation) bool { return *runsSample && !bug.Sample })
	require.NotEmpty(t, mutations)
	for _, bug := range mutations {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			test(t, bug)
		})
	}
}

// Run is RunEach, but passes the path of a binary that `go goCommand...` has built with the bug.
func Run(t *testing.T, root string, goCommand []string, findViolation func(t *testing.T, binary, check string)) {
	RunEach(t, func(t *testing.T, bug Mutation) {
		binary := filepath.Join(t.TempDir(), "mutant")
		command := exec.CommandContext(t.Context(), "go", goCommand...)
		command.Args = append(command.Args, "-overlay", bug.WriteOverlay(t, root), "-o", binary)
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("build with the bug: %v\n%s", err, output)
		}
		findViolation(t, binary, bug.Check)
	})
}

// WriteOverlay returns the path of a file with which "go build -overlay" compiles the bug.
func (m Mutation) WriteOverlay(t *testing.T, root string) string {
	data, err := json.Marshal(map[string]any{"Replace": m.WriteSources(t, root)})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

// WriteSources maps the absolute path of each file that the bug changes to that of its edited copy.
func (m Mutation) WriteSources(t *testing.T, root string) map[string]string {
	replacements := map[string]string{}
	for _, change := range append([]edit{m.edit}, m.Also...) {
		original, err := filepath.Abs(filepath.Join(root, change.File))
		require.NoError(t, err)
		source, err := os.ReadFile(cmp.Or(replacements[original], original))
		if !errors.Is(err, fs.ErrNotExist) {
			require.NoError(t, err)
		}
		if count := strings.Count(string(source), change.Old); count != 1 {
			t.Fatalf("%s contains %q %d times, expected once. In this package's testdata/mutations.toml, change file, old and new of %q "+
				"so that it causes the same bug in the changed code.", change.File, change.Old, count, m.Name)
		}
		replacements[original] = filepath.Join(t.TempDir(), "edited.go")
		require.NoError(t, os.WriteFile(replacements[original], []byte(strings.Replace(string(source), change.Old, change.New, 1)), 0o600))
	}
	return replacements
}

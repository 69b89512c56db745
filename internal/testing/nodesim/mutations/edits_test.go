package mutations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/mutationtest"
)

const repositoryRoot = "../../../.."

func TestMutationEditsApply(t *testing.T) { mutationtest.RequireEditsApply(t, repositoryRoot) }

func TestEachMutationNamesItsJournalPageAndRegressionTest(t *testing.T) {
	for _, bug := range mutationtest.LoadMutations(t) {
		assert.FileExists(t, filepath.Join(repositoryRoot, "journal/bugs", bug.Page), "correct the page of %q in testdata/mutations.toml", bug.Name)
		directory, name, _ := strings.Cut(bug.Test, " ")
		paths, err := filepath.Glob(filepath.Join(repositoryRoot, directory, "*_test.go"))
		require.NoError(t, err)
		assert.True(t, slices.ContainsFunc(paths, func(path string) bool {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			return strings.Contains(string(source), "func "+name+"(")
		}), "%s has no %s; correct the test of %q in testdata/mutations.toml", directory, name, bug.Name)
	}
}

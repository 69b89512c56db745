//go:build nodesimtest

package mutations

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/mutationtest"
)

// A later mechanism can make a fix redundant. Its mutation then restores no bug, and a miss would say nothing about the simulation.
func TestRegressionTestsFindMutations(t *testing.T) {
	mutationtest.RunEach(t, func(t *testing.T, bug mutationtest.Mutation) {
		directory, name, _ := strings.Cut(bug.Test, " ")
		command := exec.CommandContext(t.Context(), "go", "test", "./"+directory, "-vet=off", "-count=1", "-failfast", "-run=^"+name+"$")
		// GOFLAGS also reaches the nodes that a test builds.
		command.Dir = repositoryRoot
		command.Env = append(command.Environ(), "GOFLAGS=-overlay="+bug.WriteOverlay(t, repositoryRoot))
		output, _ := command.CombinedOutput() // A failed build has the same exit status as the expected failure.
		_, failure, hasFailed := strings.Cut(string(output), "--- FAIL: "+name)
		require.True(t, hasFailed, "%s has not failed with the mutation:\n%s", bug.Test, output)
		t.Logf("%s fails%.800s", name, failure)
	})
}

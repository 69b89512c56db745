package simulation_test

import (
	"bufio"
	"context"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/mutationtest"
)

func TestMutationEditsApply(t *testing.T) { mutationtest.RequireEditsApply(t, "../..") }

func TestMutationsAreFound(t *testing.T) {
	mutationtest.Run(t, "../..", []string{"test", "-c", "-vet=off"}, findViolation)
}

// findViolation runs the seeds 1 to 999 until one violates check.
func findViolation(t *testing.T, binary, check string) {
	ctx, cancel := context.WithCancel(t.Context())
	command := exec.CommandContext(ctx, binary, "-test.run=TestSeeds", "-test.v", "-test.parallel=1", "-seed-count=999")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	defer func() {
		cancel()
		_ = command.Wait() // The process has been killed or has failed.
	}()
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if _, violation, found := strings.Cut(lines.Text(), ": seed "); found && strings.Contains(violation, " violates "+check+" ") {
			t.Log("seed", violation)
			return
		}
	}
	t.Errorf("no seed violates %s", check)
}

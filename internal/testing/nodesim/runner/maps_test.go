//go:build nodesimtest

package runner

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/overlay"
)

func TestDeletedKeysDoNotFillAMap(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tombstones")
	require.NoError(t, overlay.Build(t.Context(), "./testdata/tombstones", path, nil))
	command := exec.CommandContext(t.Context(), path)
	command.Env = []string{"GOMAXPROCS=1"}
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
}

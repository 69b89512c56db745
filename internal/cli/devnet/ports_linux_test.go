package devnet

import (
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestCheckedPortStaysFreeWhileProcessesStart(t *testing.T) {
	var ports portReservation
	defer ports.release()
	address, err := ports.allocateAddress()
	require.NoError(t, err)

	var children errgroup.Group
	var runningCount atomic.Int64
	for range 50 {
		runningCount.Add(1)
		children.Go(func() error {
			defer runningCount.Add(-1)
			return exec.CommandContext(t.Context(), "true").Run()
		})
	}
	for err == nil && runningCount.Load() > 0 {
		err = checkFree(address)
	}
	require.NoError(t, children.Wait())
	require.NoError(t, err)
}

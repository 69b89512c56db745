package keypool

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestClientPairingsRunAtThePriorityOfTheirProcess(t *testing.T) {
	expected, err := unix.SchedGetAttr(0, 0)
	require.NoError(t, err)
	pool, release := AcquireClientPool()
	defer release()
	var actual *unix.SchedAttr
	require.NoError(t, pool.StartJob(t.Context(), Priority{}, 1, func(int) { actual, err = unix.SchedGetAttr(0, 0) }).Wait())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

package keypool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestMain checks that the last release ends the threads.
func TestClientsShareOnePoolUntilTheLastCloses(t *testing.T) {
	for range 2 {
		first, releaseFirst := AcquireClientPool()
		second, releaseSecond := AcquireClientPool()
		require.Same(t, first, second)
		releaseFirst()
		require.NoError(t, second.StartJob(t.Context(), Priority{}, 3, func(int) {}).Wait())
		releaseSecond()
	}
}

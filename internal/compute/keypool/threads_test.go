package keypool

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAClientWithFewCoresUsesThemAll(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer reservedCoreCount.Store(reservedCoreCount.Swap(0))
	for coreCount, expected := range map[int]int{1: 1, 2: 2, 3: 3, 4: 3, 8: 6} {
		runtime.GOMAXPROCS(coreCount)
		require.Equal(t, expected, CountClientThreads(), "%d cores", coreCount)
	}
}

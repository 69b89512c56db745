package operationstest_test

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

func TestIdleConnectionsDoNotUseUpAnOpenersDescriptors(t *testing.T) {
	executable, err := os.Executable()
	require.NoError(t, err)
	cluster := devnettest.Start(t, devnet.Options{
		KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, OpenerCount: 1,
		Command: []string{"sh", "-c", `ulimit -n 256 && exec "$0" "$@"`, executable},
	})
	for range 300 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(cluster.ListOpeners()[0].URL, "https://"))
		require.NoError(t, err)
		defer conn.Close()
	}
	var log string
	require.NoError(t, wait.Poll(30*time.Second, wait.NewCheck("an eviction", func() bool {
		data, _ := os.ReadFile(cluster.Join("nodes", "opener-0", "node.log")) // The check is repeated.
		log = string(data)
		return strings.Contains(log, "a listener is at its limit") || strings.Contains(log, "too many open files")
	})))
	require.NotContains(t, log, "too many open files")
}

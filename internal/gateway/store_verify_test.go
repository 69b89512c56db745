package gateway_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The second run writes none of the founding records, so its stop must find them by itself.
func TestStoreVerifyFindsDamagedParityAndDeletedRecordsAfterARestart(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	for run := range 2 {
		if run > 0 {
			n.StartNodes()
		}
		requireValue(n.client.GetProof(n.ctx, n.storeBid(nil).Round))(t)
		devnettest.StopNodes(n.GetNodes()...)
	}
	flipByte := func(offset int) func(string, []byte) error {
		return func(path string, data []byte) error {
			damaged := append([]byte{}, data...)
			damaged[(offset+len(data))%len(data)] ^= 1
			return os.WriteFile(path, damaged, 0o600)
		}
	}
	removeFile := func(path string, _ []byte) error { return os.Remove(path) }
	for name, test := range map[string]struct {
		role    network.Role
		pattern string
		damage  func(path string, data []byte) error
	}{
		"parity header":   {network.RoleGateway, "replication/current/state-*/*.sst.parity", flipByte(0)},
		"parity checksum": {network.RoleGateway, "replication/current/state-*/*.sst.parity", flipByte(12)},
		"parity page":     {network.RoleRegistry, "replication/current/state-*/*.sst.parity", flipByte(-1)},
		"index manifest":  {network.RoleGateway, "history/ids/manifest", removeFile},
		"founding record": {network.RoleKeyper, "founding/registry", removeFile},
	} {
		t.Run(name, func(t *testing.T) {
			directory := n.GetNodes(test.role)[0].Config.DataDirectory
			paths := requireValue(filepath.Glob(filepath.Join(directory, test.pattern)))(t)
			require.NotEmpty(t, paths)
			data := requireValue(os.ReadFile(paths[0]))(t)
			require.NoError(t, test.damage(paths[0], data))
			damagedErr := devnettest.RunCommandInProcess(n.ctx, "", io.Discard, "store", "verify", directory)
			require.NoError(t, os.WriteFile(paths[0], data, 0o600))
			require.ErrorContains(t, damagedErr, "is damaged")
			require.NoError(t, devnettest.RunCommandInProcess(n.ctx, "", io.Discard, "store", "verify", directory))
		})
	}
}

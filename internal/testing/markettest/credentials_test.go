package markettest

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

func TestRevocationReachesTheMarketOfTheCredential(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{RegistryCount: 1, GatewayCount: 1, Markets: []string{"bonds"}})
	issueCredential := func(name, scope string) client.Grant {
		requireSuccess(t, cluster, "credential issue %[1]s -o %[1]s.credential --scope %s --key exchange.key --market bonds", name, scope)
		issued, err := client.LoadCredential(filepath.Join(cluster.Directory, name+".credential"))
		require.NoError(t, err)
		grant, err := issued.ReadGrant()
		require.NoError(t, err)
		return grant
	}
	requireRevoked := func(name, output string) {
		requireFailure(t, cluster, "is revoked", "trader list --key %s.credential --market bonds", name)
		require.Contains(t, output, "bonds")
	}
	issueCredential("on-call", "revoke-credentials")
	issueCredential("file", "manage-traders")

	requireRevoked("file", requireSuccess(t, cluster, "credential revoke file.credential --key exchange.key"))
	requireRevoked("id", requireSuccess(t, cluster, "credential revoke %s --key exchange.key", issueCredential("id", "manage-traders").ID))
	requireRevoked("delegated",
		requireSuccess(t, cluster, "credential revoke %s --key on-call.credential", issueCredential("delegated", "manage-traders").ID))
	requireFailure(t, cluster, "not for --market", "credential revoke on-call.credential --key exchange.key --market default")
	requireFailure(t, cluster, "plain key", "credential revoke trader.key --key exchange.key")
}

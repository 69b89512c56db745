package recoverytest

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// startWithLongRounds returns a run in which probably no close follows a change of the traders and stores its commit index.
func startWithLongRounds(t *testing.T) *run {
	options := devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: 5 * time.Second, EpochDuration: time.Hour}
	r := newRun(t, devnettest.Start(t, options), "", 1)
	require.NoError(t, r.recordBid(r.ctx, 100))
	return r
}

func (r *run) listTradersAfterRestore(nodes []*devnet.Node, backup string) (traders []client.Trader) {
	r.restartNodes(nodes, func(node *devnet.Node) { r.restoreDisk(node, backup) })
	r.waitUntilCurrent(r.gateways)
	wait.Until(r, func() (err error) {
		traders, err = r.exchange.ListTraders(r.ctx)
		return err
	})
	return traders
}

func (r *run) deleteRegistryRevocations() {
	files, err := filepath.Glob(filepath.Join(r.GetNodes(network.RoleRegistry)[0].Config.DataDirectory, witness.Subdirectory, "traders-*"))
	require.NoError(r, err)
	require.Len(r, files, 1)
	require.NoError(r, os.Remove(files[0]))
}

// revokeBeyondKeyperLimit revokes trader together with so many others that the keypers keep no copy for it. They prefer low identities.
func (r *run) revokeBeyondKeyperLimit(trader network.Identity) {
	traders := []network.Identity{trader}
	for index := range witness.MaxKeyperRevocationCount {
		traders = append(traders, network.Identity{30: byte(index >> 8), 31: byte(index)})
	}
	require.NoError(r, r.exchange.RevokeTraders(r.ctx, traders...))
}

func TestRestoreOfBothGroupsFromBeforeARevocationRevokesNoOtherTrader(t *testing.T) {
	t.Parallel()
	r := startWithLongRounds(t)
	kept, revoked := getIdentity(r.enrollNewTrader()), getIdentity(r.enrollNewTrader())
	restored := r.GetNodes(network.RoleGateway, network.RoleRegistry)
	backup := r.copyRunningNodes(restored)
	require.NoError(t, r.exchange.RevokeTraders(r.ctx, revoked))
	traders := r.listTradersAfterRestore(restored, backup)
	require.Contains(t, traders, client.Trader{Identity: kept})
	require.NotContains(t, traders, client.Trader{Identity: revoked})
}

func TestRestoreRevivesNoTraderWhoseEnrolmentWasNotAppliedInTheBackup(t *testing.T) {
	t.Parallel()
	r := startWithLongRounds(t)
	restored, trader := r.GetNodes(network.RoleGateway, network.RoleRegistry), getIdentity(r.enrollNewTrader())
	backup := r.copyRunningNodes(restored)
	r.revokeBeyondKeyperLimit(trader)
	require.NotContains(t, r.listTradersAfterRestore(restored, backup), client.Trader{Identity: trader})
}

func TestLaterRevocationHidesNoLostOne(t *testing.T) {
	t.Parallel()
	r := startWithLongRounds(t)
	first, second := getIdentity(r.enrollNewTrader()), getIdentity(r.enrollNewTrader())
	r.backUpDisks()
	r.revokeBeyondKeyperLimit(first)
	r.deleteRegistryRevocations()
	require.NoError(t, r.exchange.RevokeTraders(r.ctx, second))
	traders := r.listTradersAfterRestore(r.gateways, r.backups[0])
	require.NotContains(t, traders, client.Trader{Identity: first})
	require.NotContains(t, traders, client.Trader{Identity: second})
}

func TestRevocationsBetweenEnrolmentsLeaveNoGap(t *testing.T) {
	t.Parallel()
	r := startWithLongRounds(t)
	kept := getIdentity(r.enrollNewTrader())
	r.backUpDisks()
	for range 3 {
		require.NoError(t, r.exchange.RevokeTraders(r.ctx, getIdentity(r.enrollNewTrader())))
	}
	require.Contains(t, r.listTradersAfterRestore(r.gateways, r.backups[0]), client.Trader{Identity: kept})
}

func TestRevocationThatOnlyTheSurvivorsUnappliedEntriesHoldRevokesNoOtherTrader(t *testing.T) {
	t.Parallel()
	r := startWithLongRounds(t)
	kept, revoked := getIdentity(r.enrollNewTrader()), getIdentity(r.enrollNewTrader())
	r.revokeBeyondKeyperLimit(revoked)
	backup := r.copyRunningGateways()
	require.NoError(t, r.recordBid(r.ctx, 100))
	r.deleteRegistryRevocations()
	traders := r.listTradersAfterRestore(r.gateways, backup)
	require.Contains(t, traders, client.Trader{Identity: kept})
	require.NotContains(t, traders, client.Trader{Identity: revoked})
}

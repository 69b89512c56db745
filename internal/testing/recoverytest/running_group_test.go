package recoverytest

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// startRunWithFourKeypers has the threshold 3, so two keypers confirm a receipt and cannot answer a read.
func startRunWithFourKeypers(t *testing.T) *run {
	r := newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 4, RegistryCount: 1, GatewayCount: 3, EpochDuration: time.Hour}), "", 1)
	r.submitBids()
	return r
}

func TestGatewaysRestartInTurnInAKeyperOutageAfterARestartOfTheRegistry(t *testing.T) {
	t.Parallel()
	r := startRunWithFourKeypers(t)
	for _, keyper := range r.GetNodes(network.RoleKeyper)[:2] {
		keyper.Kill()
	}
	r.restartNodes(r.GetNodes(network.RoleRegistry), keepDisk)
	r.submitBids()
	for index := range r.gateways {
		r.restartNodes(r.gateways[index:index+1], keepDisk)
		connection := r.connectTo(r.gateways[index])
		require.Len(t, r.listStoredBids(connection), len(r.listReceipts()))
		connection.Close()
	}
	r.restartNodes(r.gateways, keepDisk)
	r.submitBids()
	require.Len(t, r.listStoredBids(r.client), len(r.listReceipts()))
}

// The paused gateway and the running keypers have missed the last receipt, and every other disk is from before it.
func TestPausedLeaderDoesNotVouchForARestoredRegistry(t *testing.T) {
	t.Parallel()
	r := startRunWithFourKeypers(t)
	wait.Until(t, func() error {
		r.gateways = slices.Concat(r.gateways[1:], r.gateways[:1])
		return r.checkMetric(r.gateways[0], "tuvalo_replication_is_leader", 1)
	})
	keypers, paused := r.GetNodes(network.RoleKeyper), r.gateways[0]
	restored := slices.DeleteFunc(r.GetNodes(network.RoleGateway, network.RoleRegistry), func(node *devnet.Node) bool { return node == paused })
	pauseAndWait(t, paused)
	backup := r.copyRunningNodes(restored)
	keypers[0].Kill()
	keypers[1].Kill()
	r.submitBids()
	keypers[2].Kill()
	keypers[3].Kill()
	r.restartNodes(restored, func(node *devnet.Node) { r.restoreDisk(node, backup) })
	r.restartNodes(keypers[:2], keepDisk)
	require.NoError(t, paused.Resume())

	ctx, cancel := context.WithTimeout(r.ctx, copyDuration)
	defer cancel()
	for ctx.Err() == nil {
		require.Error(t, r.recordBid(ctx, 100))
	}
	r.restartNodes(keypers[2:], keepDisk)
	r.checkInvariants()
}

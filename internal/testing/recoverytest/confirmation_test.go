package recoverytest

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (r *run) copyRunningGateways() (backup string) { return r.copyRunningNodes(r.gateways) }

func (r *run) copyRunningNodes(nodes []*devnet.Node) (backup string) {
	backup = r.TempDir()
	pauseAndWait(r.T, nodes...)
	for _, node := range nodes {
		require.NoError(r, copyDisk(filepath.Join(backup, node.Name), node.Config.DataDirectory))
	}
	for _, node := range nodes {
		require.NoError(r, node.Resume())
	}
	return backup
}

func TestRestoreOfCopiesFromJustBeforeAnAcknowledgementIsDetected(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*run) (write func()){
		"bid":         func(r *run) func() { return func() { require.NoError(r, r.recordBid(r.ctx, 100)) } },
		"revocations": (*run).grantAccess,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// With long rounds, probably no close tells the copy from the current disk.
			options := devnet.Options{KeyperCount: 1, GatewayCount: 1, Period: 5 * time.Second, EpochDuration: time.Hour}
			r := newRun(t, devnettest.Start(t, options), "", 1)
			write := prepare(r)
			require.NoError(t, r.recordBid(r.ctx, 100))
			backup := r.copyRunningGateways()
			write()
			// A running gateway would report its position when the first registry node disconnects.
			killNodes(r.gateways...)
			// The registry nodes lose what they have not written.
			r.restartNodes(r.GetNodes(network.RoleGateway, network.RoleRegistry), func(node *devnet.Node) {
				if node.Role == network.RoleGateway {
					r.restoreDisk(node, backup)
				}
			})
			r.checkInvariants()
		})
	}
}

// A gateway that hears nobody cannot know whether a recovery has replaced its history.
func TestCutOffGatewaySignsNoReceiptForAResentBid(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{KeyperCount: 1, EpochDuration: time.Hour})
	cluster.StartNodes()
	connection, exchange := devnettest.Connect(t, cluster.Cluster)
	require.NoError(t, exchange.EnrollTraders(ctx, client.Trader{Identity: getIdentity(cluster.TraderKey)}))
	request := &tuvalov1.SubmitBidsRequest{}
	wait.Until(t, func() error {
		sealed, err := connection.Seal(ctx, cluster.TraderKey, cluster.Genesis.GetDueRound(time.Now())+5000, []byte(payload))
		if err == nil {
			request.Bids = [][]byte{sealed.Bytes()}
		}
		return err
	})
	gateway := cluster.GetNodes(network.RoleGateway)[0]
	hasReceipt := func() bool {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		response, err := tuvalov1connect.NewBidServiceClient(http.DefaultClient, gateway.URL).SubmitBids(ctx, connect.NewRequest(request))
		return err == nil && response.Msg.GetVerdicts()[0].GetReceipt() != nil
	}
	for range 2 {
		wait.Until(t, wait.NewCheck("a receipt", hasReceipt))
	}
	cluster.Links.Block(func(from, _ string) bool { return from == gateway.PeerAddress })
	require.False(t, hasReceipt())
	cluster.Links.Block(func(_, _ string) bool { return false })
	wait.Until(t, wait.NewCheck("a receipt after the partition", hasReceipt))
	// Without keypers the gateway refuses every call at once, so only this partition reaches the confirmation.
	cluster.Links.Block(func(from, to string) bool {
		return from == gateway.PeerAddress && hasPeerAddress(cluster.GetNodes(network.RoleGateway, network.RoleRegistry), to)
	})
	require.False(t, hasReceipt())
}

func killNodes(nodes ...*devnet.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

const silentHolderCause = "may hold the only copy of a revocation"

// requireRefusedRecovery fails unless the recovery at gateway is refused with an error that contains cause.
func (r *run) requireRefusedRecovery(gateway *devnet.Node, cause string) {
	service := tuvalov1connect.NewRecoveryServiceClient(devnettest.NewAdminClient(), gateway.AdminURL)
	wait.Until(r, wait.NewCheck("the refusal", func() bool {
		_, err := service.RecoverGroup(r.ctx, connect.NewRequest(&tuvalov1.RecoverGroupRequest{}))
		require.Error(r, err)
		return strings.Contains(err.Error(), cause)
	}))
}

func startFiveRegistryNodes(t *testing.T) *run {
	return newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 5, EpochDuration: time.Hour}), "", 1)
}

// Of the majority that stored the revocation, one node has lost its copy and the others are down.
func TestRecoveryDoesNotRelyOnOneRegistryNodesRevocations(t *testing.T) {
	t.Parallel()
	r := startFiveRegistryNodes(t)
	registries, survivor := r.GetNodes(network.RoleRegistry), r.gateways[0]
	revoke := r.grantAccess()
	r.waitUntilCurrent(r.gateways)
	killNodes(survivor, registries[3], registries[4])
	revoke()
	killNodes(r.gateways[1], r.gateways[2], registries[1], registries[2])
	copies, err := filepath.Glob(filepath.Join(registries[0].Config.DataDirectory, witness.Subdirectory, "traders-*"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(copies[0], 1))
	r.restartNodes([]*devnet.Node{survivor, registries[3], registries[4]}, keepDisk)
	r.restartNodes(r.gateways[1:], r.wipeDisk)
	for _, holder := range registries[1:3] {
		r.requireRefusedRecovery(survivor, silentHolderCause)
		require.NoError(t, holder.Start())
	}
	r.recoverGroup(r.gateways, false)
	r.checkInvariants()
}

// Of the majority that stored the revocation, two nodes have lost it with their disks and the third is down.
func TestRecoveryDoesNotRelyOnTwoWipedRegistryNodes(t *testing.T) {
	t.Parallel()
	for name, loseDisk := range map[string]func(*run, *devnet.Node){
		"wiped":    (*run).wipeDisk,
		"restored": func(r *run, registry *devnet.Node) { r.restoreDisk(registry, r.backups[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startFiveRegistryNodes(t)
			registries, survivor := r.GetNodes(network.RoleRegistry), r.gateways[0]
			revoke := r.grantAccess()
			r.backUpDisks()
			absent := []*devnet.Node{survivor, registries[3], registries[4]}
			killNodes(absent...)
			revoke()
			killNodes(slices.Concat(r.gateways[1:], registries[:3])...)
			r.restartNodes(r.gateways[1:], r.wipeDisk)
			r.restartNodes(registries[:2], func(registry *devnet.Node) { loseDisk(r, registry) })
			r.restartNodes(absent, keepDisk)
			// Wiped nodes that have not caught up give no answer at all.
			r.requireRefusedRecovery(survivor, map[string]string{"wiped": "registry nodes answered, expected 3", "restored": silentHolderCause}[name])
			require.NoError(t, registries[2].Start())
			r.recoverGroup(r.gateways, false)
			r.checkInvariants()
		})
	}
}

// Registry nodes that have run since the leader's full report cannot have forgotten a revocation.
func TestRecoveryNeedsNoFlagWhileARegistryMajorityHasKeptRunning(t *testing.T) {
	t.Parallel()
	r := startFiveRegistryNodes(t)
	revoke := r.grantAccess()
	r.waitUntilCurrent(r.gateways)
	r.waitForReport()
	r.gateways[0].Kill()
	revoke()
	killNodes(r.GetNodes(network.RoleRegistry)[:2]...)
	r.restartNodes(r.gateways[1:], r.wipeDisk)
	require.NoError(t, r.gateways[0].Start())
	r.recoverGroup(r.gateways, false)
	r.checkInvariants()
}

func TestRecoveryReopensNoRoundThatHasRefusedABid(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 3), "", 1)
	r.waitUntilCurrent(r.gateways)
	r.gateways[0].Kill()
	require.NoError(t, r.exchange.SetCutoffMargin(r.ctx, time.Minute))
	var sealed *bid.Sealed
	wait.Until(t, wait.NewCheck("a refusal", func() bool {
		var err error
		sealed, err = r.client.Seal(r.ctx, r.TraderKey, r.Genesis.GetDueRound(time.Now().Add(59*time.Second)), []byte(payload))
		require.NoError(t, err)
		_, err = r.client.Submit(r.ctx, sealed)
		return errors.Is(err, client.ErrTooLate)
	}))
	r.restartNodes(r.gateways[1:], r.wipeDisk)
	require.NoError(t, r.gateways[0].Start())
	r.recoverGroup(r.gateways, false)
	_, err := r.client.Submit(r.ctx, sealed)
	require.ErrorIs(t, err, client.ErrTooLate)
}

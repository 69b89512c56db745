package recoverytest

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// For all that the gateway can tell, the registry is restored after its answer, and reads the keyper before the position arrives there.
func TestKeypersThatConfirmAfterTheirRestartNeedAnotherAnswerOfTheRegistry(t *testing.T) {
	t.Parallel()
	options := devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, EpochDuration: time.Hour}
	r := newRun(t, devnettest.Start(t, options), "", 1)
	keyper, registry := r.GetNodes(network.RoleKeyper)[0], r.GetNodes(network.RoleRegistry)[0]
	reserving, err := r.submitBid(r.ctx, r.TraderKey, 1000)
	require.NoError(t, err)
	sealed, err := r.client.Seal(r.ctx, r.TraderKey, reserving.Round, []byte(payload))
	require.NoError(t, err)
	require.NoError(t, keyper.Pause())
	result := make(chan error, 1)
	go func() {
		_, err := tuvalov1connect.NewBidServiceClient(http.DefaultClient, r.gateways[0].URL).SubmitBids(
			r.ctx, connect.NewRequest(&tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}}))
		result <- err
	}()
	r.waitForRoundsOf(300 * time.Millisecond) // The registry answers meanwhile.
	registry.Kill()
	r.restartNodes([]*devnet.Node{keyper}, keepDisk)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(<-result))
}

func TestBackupDoesNotBringBackALiftedMinimum(t *testing.T) {
	t.Parallel()
	r := startWithLongRounds(t)
	restored := r.GetNodes(network.RoleGateway, network.RoleRegistry)
	devnettest.SetKeyperMinimum(t, r.Cluster, "lift")
	backup := r.copyRunningNodes(restored)
	devnettest.SetKeyperMinimum(t, r.Cluster, "restore")
	require.NoError(t, r.recordBid(r.ctx, 100))
	r.restartNodes(restored, func(node *devnet.Node) { r.restoreDisk(node, backup) })
	r.checkInvariants()
}

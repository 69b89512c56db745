package recoverytest

import (
	"context"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (r *run) copyRunningGateways() (backup string) {
	backup = r.TempDir()
	for _, gateway := range r.gateways {
		require.NoError(r, gateway.Pause())
	}
	for _, gateway := range r.gateways {
		require.NoError(r, copyDisk(filepath.Join(backup, gateway.Name), gateway.Config.DataDirectory))
	}
	for _, gateway := range r.gateways {
		require.NoError(r, gateway.Resume())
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
}

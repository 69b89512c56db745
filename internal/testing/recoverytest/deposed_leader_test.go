package recoverytest

import (
	"context"
	"io"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func submitAtGateway(ctx context.Context, gateway *devnettest.InProcessNode, sealed *bid.Sealed) (*tuvalov1.Verdict, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request := connect.NewRequest(&tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}})
	response, err := tuvalov1connect.NewBidServiceClient(http.DefaultClient, gateway.URL).SubmitBids(ctx, request)
	if err != nil {
		return nil, err
	}
	return response.Msg.GetVerdicts()[0], nil
}

// The survivor's log ends with a bid that a later leader has replaced, and then refused.
func TestRecoveryFromADeposedLeaderStoresNoRefusedBid(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{KeyperCount: 1, EpochDuration: time.Hour})
	cluster.StartNodes()
	connection, exchange := devnettest.Connect(t, cluster.Cluster)
	require.NoError(t, exchange.EnrollTraders(ctx, client.Trader{Identity: getIdentity(cluster.TraderKey)}))
	gateways := cluster.GetNodes(network.RoleGateway)
	var deposed *devnettest.InProcessNode
	var bids [2]*bid.Sealed
	wait.Until(t, wait.NewCheck("a receipt from the leader", func() bool {
		round := cluster.Genesis.GetDueRound(time.Now().Add(4 * time.Second))
		for index := range bids {
			var err error
			bids[index], err = connection.Seal(ctx, cluster.TraderKey, round, []byte(payload))
			require.NoError(t, err)
		}
		return slices.ContainsFunc(gateways, func(gateway *devnettest.InProcessNode) bool {
			verdict, _ := submitAtGateway(ctx, gateway, bids[0])
			isLeader, _ := devnettest.FetchMetric(ctx, gateway.Node, "tuvalo_replication_is_leader")
			deposed = gateway
			return verdict.GetReceipt() != nil && isLeader == 1
		})
	}))
	acknowledged, refused := bids[0], bids[1]
	others := slices.DeleteFunc(slices.Clone(gateways), func(gateway *devnettest.InProcessNode) bool { return gateway == deposed })
	cluster.Links.Block(func(from, to string) bool {
		return from == deposed.PeerAddress && (to == others[0].PeerAddress || to == others[1].PeerAddress)
	})
	verdict, _ := submitAtGateway(ctx, deposed, refused)
	require.Nil(t, verdict.GetReceipt())
	_, err := exchange.OpenRound(ctx, refused.Round)
	require.NoError(t, err)
	requireVerdict := func(gateway *devnettest.InProcessNode, sealed *bid.Sealed) (verdict *tuvalov1.Verdict) {
		wait.Until(t, func() (err error) {
			verdict, err = submitAtGateway(ctx, gateway, sealed)
			return err
		})
		return verdict
	}
	require.Equal(t, tuvalov1.RefusalReason_REFUSAL_REASON_TOO_LATE, requireVerdict(others[0], refused).GetRefusal().GetReason())

	devnettest.StopNodes(others...)
	cluster.Links.Block(func(_, _ string) bool { return false })
	for _, gateway := range others {
		require.NoError(t, os.RemoveAll(gateway.Config.DataDirectory))
		gateway.Start()
	}
	wait.UntilEvery(t, 100*time.Millisecond, func() error {
		return devnettest.RunCommandInProcess(ctx, "", io.Discard, "admin", "recover", "--admin", deposed.AdminURL)
	})
	require.NotNil(t, requireVerdict(deposed, acknowledged).GetReceipt())
	require.Equal(t, tuvalov1.RefusalReason_REFUSAL_REASON_TOO_LATE, requireVerdict(deposed, refused).GetRefusal().GetReason())
}

package recoverytest

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestGatewaysRecoverWithoutKeypersWhileTheMinimumIsLifted(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 3), "", 1)
	r.submitBids()
	survivor := r.gateways[0]
	r.recordHeldBids(survivor) // The survivor has applied the bids once it has answered.
	r.GetNodes(network.RoleKeyper)[0].Kill()
	r.restartNodes(r.gateways[1:], r.wipeDisk)
	devnettest.SetKeyperMinimum(t, r.Cluster, "lift")
	service := tuvalov1connect.NewRecoveryServiceClient(devnettest.NewAdminClient(), survivor.AdminURL)
	wait.Until(t, func() error {
		_, err := service.RecoverGroup(r.ctx, connect.NewRequest(&tuvalov1.RecoverGroupRequest{}))
		return err
	})
	require.Len(t, r.listStoredBids(r.client), len(r.listReceipts()))
}

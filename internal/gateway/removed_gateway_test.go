package gateway_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The mesh accepts a removed gateway's key until it is retired, which takes about two epochs.
func TestRemovedGatewayCannotSupersedeAWorkingGroup(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 1, time.Hour)
	removed, successor := n.gateways[0], n.AddNode(network.RoleGateway)
	successor.Start()
	n.replaceGateway(removed, successor)
	n.waitForStatus(successor, "a complete history", (*tuvalov1.NodeStatus).GetHistoryComplete)
	isRefused := func(record *peerpb.GenerationRecord) bool {
		ctx, cancel := context.WithTimeout(n.ctx, 5*time.Second)
		defer cancel()
		claim := transport.NewCall[peerpb.GenerationResponse](removed.Server.Runtime.Mesh, transport.KindGenerationClaim, record)
		_, err := claim(ctx, n.GetNodes(network.RoleRegistry)[0].Identity)
		return err != nil && strings.Contains(err.Error(), "is removed")
	}
	// A claim of nothing changes nothing.
	wait.Until(t, wait.NewCheck("the refusal", func() bool { return isRefused(&peerpb.GenerationRecord{}) }))
	require.True(t, isRefused(&peerpb.GenerationRecord{Number: 1, GroupId: 1}))
	requireValue(n.exchange.OpenRound(n.ctx, n.storeBid(nil).Round))(t)
}

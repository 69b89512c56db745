package gateway_test

import (
	"context"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestDueRoundsOpenBeforeAMajorityHasJoinedTheRebuiltGroup(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	survivor, wiped := n.gateways[0], n.gateways[1:]
	distantRound := requireValue(n.client.GetProgress(n.ctx))(t).LastScheduledRound
	requireValue(n.client.Submit(n.ctx, requireValue(n.client.Seal(n.ctx, n.TraderKey, distantRound, nil))(t)))(t)
	requireValue(n.openRound(survivor, n.storeBid(nil).Round, requireValue(n.exchange.IssueToken(time.Hour))(t)))(t)

	var operator sync.WaitGroup
	defer operator.Wait()
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	// A wiped gateway cannot join until it has stored the bid of distantRound.
	blockBidFiles := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, "history/bids/0") {
			<-ctx.Done()
		}
		return nil
	})
	devnettest.StopNodes(wiped...)
	for _, member := range wiped {
		require.NoError(t, os.RemoveAll(member.Config.DataDirectory))
		member.Environment.FS = errorfs.Wrap(member.Environment.FS, blockBidFiles)
		member.Start()
	}
	operator.Go(func() {
		service := tuvalov1connect.NewRecoveryServiceClient(devnettest.NewAdminClient(), survivor.AdminURL)
		for wakeup.Sleep(ctx, 50*time.Millisecond) {
			// The call is refused until the survivor has heard the others, and then blocks.
			_, _ = service.RecoverGroup(ctx, connect.NewRequest(&tuvalov1.RecoverGroupRequest{}))
		}
	})
	const rebuilding = "the rebuilt group waits for a majority"
	n.waitForProblem(survivor, rebuilding, true)

	connection := requireValue(client.Connect(ctx, n.Genesis, client.Options{AcceptIncomplete: true}))(t)
	defer connection.Close()
	round := requireValue(connection.FindRoundAfter(ctx, 10))(t)
	opened := requireValue(requireValue(connection.NewExchange(n.ExchangeKey))(t).OpenRound(ctx, round))(t)
	require.Nil(t, opened.Anchor, "a single copy must not close a round ahead of its trigger")

	// The SDK asks every gateway for the bids of a lost anchor, so one that is still joining must not hold the call.
	request := connect.NewRequest(&tuvalov1.GetInclusionRequest{Round: uint64(round), BidHash: opened.Root.Root[:]})
	_, err := newBidClient(wiped[0]).GetInclusion(ctx, request)
	require.ErrorContains(t, err, "has not caught up")
	n.waitForProblem(survivor, rebuilding, true)
}

// The fixture has one registry node, so every trigger, probe and anchor needs it.
func TestRegistryNodeWithAFullDiskKeepsRoundsGoingAndRecovers(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	member := n.GetNodes(network.RoleRegistry)[0]
	member.Stop()
	disk := requireValue(faultfs.NewFS(member.Config.DataDirectory))(t)
	member.Environment.FS = disk
	member.Start()
	n.storeBid([]byte("before"))

	disk.SetDiskFull(true)
	n.waitForProblem(member, "the disk is full", true)
	wait.Until(t, wait.NewCheck("an anchored round", func() bool {
		return requireValue(n.exchange.OpenRound(n.ctx, n.storeBid([]byte("during")).Round))(t).Anchor != nil
	}))

	disk.SetDiskFull(false)
	n.waitForProblem(member, "the disk is full", false)
	// A revocation is acknowledged only after the registry has synced it.
	require.NoError(t, n.exchange.RevokeTraders(n.ctx, network.GetIdentity(n.TraderKey)))
	wait.Until(t, func() error { return devnettest.CheckAdminText(n.ctx, member.Node, "/readyz", "ok") })
}

package gateway_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The long margin closes a minute of rounds, which stay closed after it is taken back.
func TestBriefLongMarginDoesNotShortenTheRetention(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 50*time.Second)
	round := n.storeBid([]byte("price")).Round
	waitForRounds := func(duration time.Duration) {
		offset := network.Round(duration / n.Genesis.GetPeriod())
		requireValue(n.client.GetRelease(n.ctx, requireValue(n.client.FindRoundAfter(n.ctx, 0))(t)+offset))(t)
	}
	requireValue(n.client.GetRelease(n.ctx, round+10))(t)
	require.NoError(t, n.exchange.SetCutoffMargin(n.ctx, time.Minute))
	waitForRounds(time.Second / 2)
	require.NoError(t, n.exchange.SetCutoffMargin(n.ctx, network.DefaultCutoffMargin))
	waitForRounds(3 * time.Second) // The leader looks for expired rounds every second.
	require.Len(t, requireValue(n.exchange.OpenRound(n.ctx, round))(t).Bids, 1)
}

func (n *fixture) getCurrentRound() network.Round {
	return requireValue(n.client.FindRoundAt(time.Now()))(n.t)
}

func (n *fixture) waitForExpiry(round network.Round) {
	token := requireValue(n.exchange.IssueToken(time.Hour))(n.t)
	wait.UntilEvery(n.t, 50*time.Millisecond, func() error {
		if _, err := n.openRound(n.gateways[0], round, token); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			return fmt.Errorf("round %d has not expired: %w", round, err)
		}
		return nil
	})
}

func (n *fixture) isLeader(member *devnettest.InProcessNode) bool {
	nodeClient := tuvalov1connect.NewNodeServiceClient(http.DefaultClient, member.URL)
	response := requireValue(nodeClient.GetStatus(n.ctx, connect.NewRequest(&tuvalov1.GetStatusRequest{})))(n.t)
	return response.Msg.GetStatus().GetRaftState() == "leader"
}

func TestOutageDoesNotCountTowardTheRetention(t *testing.T) {
	const retentionRoundCount, outageRoundCount, toleranceRoundCount = 30, 45, 10
	// Each function stores a bid, starts an outage, and returns the bid's round and the function that ends the outage.
	for name, startOutage := range map[string]func(*fixture) (network.Round, func()){
		"all gateways stop after the opening": func(n *fixture) (network.Round, func()) {
			round := n.storeBid(nil).Round
			requireValue(n.client.GetRelease(n.ctx, round+3))(n.t)
			devnettest.StopNodes(n.gateways...)
			return round, func() {
				for _, member := range n.gateways {
					member.Start()
				}
			}
		},
		"the followers cannot store the close": func(n *fixture) (network.Round, func()) {
			disks := map[*devnettest.InProcessNode]*faultfs.FS{}
			for _, member := range n.gateways {
				member.Stop()
				disks[member] = requireValue(faultfs.NewFS(member.Config.DataDirectory))(n.t)
				member.Environment.FS = disks[member]
				member.Start()
			}
			round := n.storeBid(nil).Round
			leaderIndex := slices.IndexFunc(n.gateways, n.isLeader)
			for index, member := range n.gateways {
				disks[member].SetDiskFull(index != leaderIndex)
			}
			return round, func() {
				for _, disk := range disks {
					disk.SetDiskFull(false)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, retentionRoundCount*100*time.Millisecond)
			round, endOutage := startOutage(n)
			usedRoundCount := max(n.getCurrentRound(), round) - round
			lastOutageRound := round + usedRoundCount + outageRoundCount
			wait.UntilEvery(t, 50*time.Millisecond, wait.NewCheck("the outage's last round", func() bool {
				return n.getCurrentRound() >= lastOutageRound
			}))
			endOutage()
			n.waitForExpiry(round)
			require.GreaterOrEqual(t, usedRoundCount+n.getCurrentRound()-lastOutageRound, network.Round(retentionRoundCount-toleranceRoundCount))
		})
	}
}

func TestLongestRetentionOfTheRosterApplies(t *testing.T) {
	for name, isVoter := range map[string]bool{"a non-voting gateway's": false, "a lost voter's": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, 300*time.Millisecond)
			member := n.gateways[3]
			if isVoter {
				member = n.gateways[2]
			}
			member.Stop()
			member.Config.Gateway.BidRetention.Duration = time.Hour
			member.Start()
			waitForRounds := func(count network.Round) {
				requireValue(n.client.GetRelease(n.ctx, n.getCurrentRound()+count))(t)
			}
			token := requireValue(n.exchange.IssueToken(time.Hour))(t)
			wait.Until(t, func() error {
				_, err := n.openRound(member, n.storeBid(nil).Round, token)
				return err
			})
			sealed := n.storeBid(nil)
			waitForRounds(10) // The leader records a changed setting at its next tick.
			if member.Stop(); isVoter {
				wait.Until(t, func() error {
					return devnettest.RunCommandInProcess(n.ctx, "", io.Discard, "admin", "declare-lost", member.Name, "--admin", n.gateways[0].AdminURL)
				})
			}
			waitForRounds(40) // The leader looks for expired rounds every second.
			require.Len(t, requireValue(n.exchange.OpenRound(n.ctx, sealed.Round))(t).Bids, 1)
		})
	}
}

// An erasure shows that a round was released, but not that the gateways can get its key.
func TestBidsDoNotExpireWhileTheGatewaysReachNoKeyper(t *testing.T) {
	t.Parallel()
	const epochRoundCount, epochCount = 10, 12
	n := startNetworkWithEpochs(t, 100*time.Millisecond, epochRoundCount*100*time.Millisecond)
	// The registry must not carry the keys past the cut, as one of wire level 4 does not.
	n.GetNodes(network.RoleRegistry)[0].Server.Runtime.Mesh.HandleCall(transport.KindRelayReleases,
		func(context.Context, network.Identity, []byte) ([]byte, error) {
			return nil, transport.ErrUnsupportedKind
		})
	roles := map[string]network.Role{}
	for _, member := range n.GetNodes() {
		roles[member.PeerAddress] = member.Role
	}
	token := requireValue(n.exchange.IssueToken(time.Hour))(t)
	devnettest.SetKeyperMinimum(t, n.Cluster, "lift")
	n.Links.Block(func(from, to string) bool {
		return roles[from] == network.RoleGateway && roles[to] == network.RoleKeyper
	})
	round := n.storeBid(nil).Round
	devnettest.SetKeyperMinimum(t, n.Cluster, "restore")
	wait.UntilEvery(t, 50*time.Millisecond, wait.NewCheck("the cut's last round", func() bool {
		return n.getCurrentRound() >= round+epochCount*epochRoundCount
	}))
	ctx, cancel := context.WithTimeout(n.ctx, time.Second)
	defer cancel()
	_, err := (&fixture{ctx: ctx}).openRound(n.gateways[0], round, token)
	require.Error(t, err)
	require.NotEqual(t, connect.CodeFailedPrecondition, connect.CodeOf(err), "%v", err)

	n.Links.Block(func(string, string) bool { return false })
	n.waitForExpiry(round)
}

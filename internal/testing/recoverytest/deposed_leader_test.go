package recoverytest

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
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
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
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
	require.Equal(t, tuvalov1.RefusalReason_REFUSAL_REASON_INCOMPLETE_ROUND_CLOSED, requireVerdict(deposed, refused).GetRefusal().GetReason())
}

// replacedBid is a bid that only a deposed leader has logged, after it has acknowledged another for the same round.
type replacedBid struct {
	*devnettest.InProcessCluster
	t                     *testing.T
	ctx                   context.Context
	connection            *client.Client
	exchange              *client.Exchange
	deposed               *devnettest.InProcessNode
	otherVoters           []*devnettest.InProcessNode
	acknowledged, refused *bid.Sealed
}

// logReplacedBid cuts the leader's links to the other two voters. With isRegistryCutOff, those cannot reach the registry either.
// It calls each of beforeBids once the trader is enrolled.
func logReplacedBid(t *testing.T, nonVotingCount int, isRegistryCutOff bool, beforeBids ...func(*replacedBid)) *replacedBid {
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{KeyperCount: 1, NonVotingGatewayCount: nonVotingCount, EpochDuration: time.Hour})
	cluster.StartNodes()
	r := &replacedBid{InProcessCluster: cluster, t: t, ctx: ctx}
	r.connection, r.exchange = devnettest.Connect(t, cluster.Cluster)
	require.NoError(t, r.exchange.EnrollTraders(ctx, client.Trader{Identity: getIdentity(cluster.TraderKey)}))
	for _, prepare := range beforeBids {
		prepare(r)
	}
	// A busy machine can end the leader's term or close the round before the second bid arrives.
	wait.Until(t, wait.NewCheck("the second bid in the log of the deposed leader", func() bool {
		cluster.Links.Block(func(_, _ string) bool { return false })
		r.submitAroundPartition(nonVotingCount, isRegistryCutOff)
		return r.isRefusedBidLogged()
	}))
	return r
}

func (r *replacedBid) isRefusedBidLogged() bool {
	paths, err := filepath.Glob(filepath.Join(r.deposed.Config.DataDirectory, "replication/current/log/*"))
	require.NoError(r.t, err)
	return slices.ContainsFunc(paths, func(path string) bool {
		data, _ := os.ReadFile(path) // The running replica may have removed the file.
		return bytes.Contains(data, r.refused.Bytes())
	})
}

// submitAroundPartition seals two bids for one round, and submits one before it cuts the leader's links and one after.
func (r *replacedBid) submitAroundPartition(nonVotingCount int, isRegistryCutOff bool) {
	t, ctx, cluster := r.t, r.ctx, r.InProcessCluster
	gateways := cluster.GetNodes(network.RoleGateway)
	voters := gateways[:len(gateways)-nonVotingCount]
	wait.Until(t, wait.NewCheck("a receipt from every gateway", func() bool {
		round := cluster.Genesis.GetDueRound(time.Now().Add(4 * time.Second))
		for _, sealed := range []**bid.Sealed{&r.acknowledged, &r.refused} {
			var err error
			*sealed, err = r.connection.Seal(ctx, cluster.TraderKey, round, []byte(payload))
			require.NoError(t, err)
		}
		for _, gateway := range gateways {
			if verdict, _ := submitAtGateway(ctx, gateway, r.acknowledged); verdict.GetReceipt() == nil {
				return false
			}
		}
		r.deposed = r.waitForLeader(voters)
		return true
	}))
	r.otherVoters = slices.DeleteFunc(slices.Clone(voters), func(gateway *devnettest.InProcessNode) bool { return gateway == r.deposed })
	unreachable := append([]*devnettest.InProcessNode{r.deposed}, gateways[len(voters):]...)
	if isRegistryCutOff {
		unreachable = append(unreachable, cluster.GetNodes(network.RoleRegistry)...)
	}
	cluster.Links.Block(func(from, to string) bool {
		return hasPeerAddress(unreachable, from) && hasPeerAddress(r.otherVoters, to)
	})
	verdict, _ := submitAtGateway(ctx, r.deposed, r.refused)
	require.Nil(t, verdict.GetReceipt())
}

func hasPeerAddress(nodes []*devnettest.InProcessNode, address string) bool {
	return slices.ContainsFunc(nodes, func(node *devnettest.InProcessNode) bool { return node.PeerAddress == address })
}

func (r *replacedBid) waitForLeader(gateways []*devnettest.InProcessNode) (leader *devnettest.InProcessNode) {
	wait.Until(r.t, wait.NewCheck("a leader", func() bool {
		return slices.ContainsFunc(gateways, func(gateway *devnettest.InProcessNode) bool {
			leader = gateway
			isLeader, _ := devnettest.FetchMetric(r.ctx, gateway.Node, "tuvalo_replication_is_leader")
			return isLeader == 1
		})
	}))
	return leader
}

func (r *replacedBid) fetchVerdict(gateway *devnettest.InProcessNode, sealed *bid.Sealed) (verdict *tuvalov1.Verdict) {
	wait.Until(r.t, func() (err error) {
		verdict, err = submitAtGateway(r.ctx, gateway, sealed)
		return err
	})
	return verdict
}

func (r *replacedBid) requireRefusal(gateway *devnettest.InProcessNode) {
	require.Equal(r.t, tuvalov1.RefusalReason_REFUSAL_REASON_TOO_LATE, r.fetchVerdict(gateway, r.refused).GetRefusal().GetReason())
}

// closeRound stops the gateways that hold the bid, and has the other voters refuse it.
func (r *replacedBid) closeRound(holders ...*devnettest.InProcessNode) {
	devnettest.StopNodes(holders...)
	r.Links.Block(func(_, _ string) bool { return false })
	_, err := r.exchange.OpenRound(r.ctx, r.refused.Round)
	require.NoError(r.t, err)
	r.requireRefusal(r.otherVoters[0])
}

// holdElections has more terms confirmed than one report to the registry names.
func (r *replacedBid) holdElections(voters []*devnettest.InProcessNode) {
	const electionCount = 13
	for range electionCount {
		leader := r.waitForLeader(voters)
		leader.Stop()
		leader.Start()
		require.NotNil(r.t, r.fetchVerdict(leader, r.acknowledged).GetReceipt())
	}
}

func (r *replacedBid) checkRecovery(survivor *devnettest.InProcessNode, wiped []*devnettest.InProcessNode) {
	r.recoverFrom(survivor, wiped)
	require.Equal(r.t, tuvalov1.RefusalReason_REFUSAL_REASON_INCOMPLETE_ROUND_CLOSED, r.fetchVerdict(wiped[0], r.refused).GetRefusal().GetReason())
}

func (r *replacedBid) recoverFrom(survivor *devnettest.InProcessNode, wiped []*devnettest.InProcessNode) {
	devnettest.StopNodes(wiped...)
	for _, gateway := range wiped {
		require.NoError(r.t, os.RemoveAll(gateway.Config.DataDirectory))
		gateway.Start()
	}
	survivor.Start()
	wait.UntilEvery(r.t, 100*time.Millisecond, func() error {
		return devnettest.RunCommandInProcess(r.ctx, "", io.Discard, "admin", "recover", "--admin", survivor.AdminURL)
	})
	require.NotNil(r.t, r.fetchVerdict(wiped[0], r.acknowledged).GetReceipt())
}

func TestRecoveryFromANonVotingGatewayAfterManyElectionsStoresNoRefusedBid(t *testing.T) {
	t.Parallel()
	r := logReplacedBid(t, 1, false)
	gateways := r.GetNodes(network.RoleGateway)
	voters, survivor := gateways[:3], gateways[3]
	r.closeRound(r.deposed, survivor)
	r.deposed.Start()
	r.holdElections(voters)
	r.checkRecovery(survivor, voters)
}

func TestRecoveryFromARemovedGatewayAfterManyElectionsStoresNoRefusedBid(t *testing.T) {
	t.Parallel()
	r := logReplacedBid(t, 0, false)
	r.closeRound(r.deposed)
	successor := r.AddNode(network.RoleGateway)
	successor.Start()
	roster, err := descriptor.DeriveRoster(r.connection.GetChain(), []string{r.deposed.Name}, []descriptor.Descriptor{successor.Descriptor}, 0)
	require.NoError(t, err)
	_, err = r.connection.ApproveRoster(r.ctx, r.ExchangeKey, roster)
	require.NoError(t, err)
	wait.Until(t, wait.NewCheck("the removal of the deposed leader's vote", func() bool {
		isVoting, _ := devnettest.FetchMetric(r.ctx, successor.Node, "tuvalo_replication_voting")
		voterCount, _ := devnettest.FetchMetric(r.ctx, successor.Node, "tuvalo_replication_voters")
		return isVoting == 1 && voterCount == 3
	}))
	voters := append(slices.Clone(r.otherVoters), successor)
	r.holdElections(voters)
	r.checkRecovery(r.deposed, voters)
}

// The registry hears nothing of the term that replaces the bid, and the gateways restart before the next one.
func TestRecoveryAfterAnUnreportedTermStoresNoRefusedBid(t *testing.T) {
	t.Parallel()
	r := logReplacedBid(t, 0, true)
	r.waitForLeader(r.otherVoters)
	devnettest.StopNodes(r.otherVoters...)
	for _, gateway := range r.otherVoters {
		gateway.Start()
	}
	r.closeRound(r.deposed)
	r.checkRecovery(r.deposed, r.otherVoters)
}

// The survivor had caught up before its restore, and the registry is wiped, so only the keypers know what replaced the bid.
func TestRecoveryFromARestoredBackupAfterManyElectionsStoresNoRefusedBid(t *testing.T) {
	t.Parallel()
	r := logReplacedBid(t, 0, false)
	r.closeRound(r.deposed)
	backup := filepath.Join(t.TempDir(), "deposed")
	require.NoError(t, copyDisk(backup, r.deposed.Config.DataDirectory))
	r.deposed.Start()
	gateways, registries := r.GetNodes(network.RoleGateway), r.GetNodes(network.RoleRegistry)
	r.holdElections(gateways)
	r.holdElections(gateways)
	devnettest.StopNodes(slices.Concat(gateways, registries)...)
	require.NoError(t, os.RemoveAll(r.deposed.Config.DataDirectory))
	require.NoError(t, copyDisk(r.deposed.Config.DataDirectory, backup))
	for _, registry := range registries {
		require.NoError(t, os.RemoveAll(filepath.Join(registry.Config.DataDirectory, witness.Subdirectory)))
		registry.Start()
	}
	r.checkRecovery(r.deposed, r.otherVoters)
}

func TestRecoveryAfterManyElectionsWithALiftedMinimumStoresNoRefusedBid(t *testing.T) {
	t.Parallel()
	r := logReplacedBid(t, 0, false, func(r *replacedBid) {
		_, err := r.connection.GetLatestRelease(r.ctx)
		require.NoError(t, err)
		devnettest.StopNodes(r.GetNodes(network.RoleKeyper)...)
		devnettest.SetKeyperMinimum(t, r.Cluster, "lift")
	})
	r.deposed.Stop()
	r.Links.Block(func(_, _ string) bool { return false })
	wait.UntilEvery(t, devnettest.ScrapeInterval, func() error {
		return devnettest.CheckMetricAtLeast(r.ctx, r.otherVoters[0].Node, "tuvalo_gateway_closed_round", float64(r.refused.Round))
	})
	r.requireRefusal(r.otherVoters[0])
	for range 4 {
		r.holdElections(r.otherVoters)
	}
	devnettest.StopNodes(r.otherVoters...)
	r.GetNodes(network.RoleKeyper)[0].Start()
	r.recoverFrom(r.deposed, r.otherVoters)
	require.Nil(t, r.fetchVerdict(r.deposed, r.refused).GetReceipt())
}

// The other voters get their triggers from the keyper, and close the round in a term of which the registry hears nothing.
func TestBidIsRefusedAsTooLateOnlyOnceTheCloseIsConfirmed(t *testing.T) {
	t.Parallel()
	r := logReplacedBid(t, 0, true)
	leader := r.waitForLeader(r.otherVoters)
	wait.UntilEvery(t, devnettest.ScrapeInterval, func() error {
		return devnettest.CheckMetricAtLeast(r.ctx, leader.Node, "tuvalo_gateway_closed_round", float64(r.refused.Round))
	})
	verdict, err := submitAtGateway(r.ctx, leader, r.refused)
	require.Error(t, err, "the verdict is %v", verdict)
	r.closeRound(r.deposed)
}

// The second generation lacks a bid with which its round has closed. The third starts from a backup of the first, and has it again.
func TestGenerationThatLacksAnAcknowledgedBidDoesNotDenyIt(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1), "", 1)
	r.submitBids()
	withoutBid := r.copyRunningGateways()
	sealed, err := r.client.Seal(r.ctx, r.TraderKey, r.Genesis.GetDueRound(time.Now().Add(4*time.Second)), []byte(payload))
	require.NoError(t, err)
	fetchVerdict := func() (verdict *tuvalov1.Verdict) {
		wait.Until(t, func() (err error) {
			verdict, err = submitAtGateway(r.ctx, &devnettest.InProcessNode{Node: r.gateways[0]}, sealed)
			return err
		})
		return verdict
	}
	restoreGateways := func(backup string) {
		r.restartNodes(r.gateways, func(node *devnet.Node) { r.restoreDisk(node, backup) })
		r.waitUntilCurrent(r.gateways)
	}
	require.NotNil(t, fetchVerdict().GetReceipt())
	withBid := r.copyRunningGateways()
	r.fetchRoot(sealed.Round)
	restoreGateways(withoutBid)
	require.Equal(t, tuvalov1.RefusalReason_REFUSAL_REASON_INCOMPLETE_ROUND_CLOSED, fetchVerdict().GetRefusal().GetReason())
	restoreGateways(withBid)
	require.NotNil(t, fetchVerdict().GetReceipt())
	require.True(t, r.fetchAnswers(r.gateways[0], r.client).IncompleteRounds.Contains(sealed.Round))
}

package cli

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestMarketHealthNamesItsCause(t *testing.T) {
	chain := networktest.New(t, networktest.Options{}).Chain
	for _, test := range []struct {
		health string
		causes []string
		mutate func(reports []client.NodeReport)
	}{
		{healthOK, nil, func(reports []client.NodeReport) { reports[1].Status.Anchors.FailureCause = "cut off" }},
		{healthUnanchored, []string{"late"}, func(reports []client.NodeReport) {
			reports[0].Status.Anchors.FailureCause, reports[1].Status.Anchors.FailureCause = "late", "late"
		}},
		{healthLimited, []string{"intake is limited by the link or disk of gateway-2"}, func(reports []client.NodeReport) {
			reports[0].Status.IntakeLimited, reports[0].Status.IntakeLimitingPeer = true, "gateway-2"
		}},
		{healthNotOpening, []string{"9 released rounds are not closed"}, func(reports []client.NodeReport) { reports[0].Status.UnclosedRoundCount = 9 }},
		{healthNotOpening, []string{"the gateways have no leader"}, func(reports []client.NodeReport) { reports[0].Status.RaftState = "follower" }},
		{healthNotOpening, []string{"1 gateways can vote, and 2 are needed"}, func(reports []client.NodeReport) {
			reports[1].Err, reports[2].Status.RaftState = errors.New("unreachable"), "recovering"
		}},
	} {
		reports := make([]client.NodeReport, 3)
		for index, state := range []string{"leader", "follower", "follower"} {
			reports[index] = client.NodeReport{Role: network.RoleGateway, Status: &tuvalov1.NodeStatus{
				RaftState: state, NeededMarginMs: uint32(90 + 40*index),
				Anchors: &tuvalov1.AnchorStatus{RoundCount: 60, AnchoredCount: uint32(58 - index), SignerCount: uint32(5 - index), Threshold: 4},
			}}
		}
		test.mutate(reports)
		market := summarizeMarkets(chain, reports)[0]
		require.Equal(t, test.health, market.Health)
		require.Equal(t, test.causes, market.Causes)
		require.Equal(t, []int{58, 1, 90}, []int{int(market.AnchoredCount), *market.SpareSignerCount, *market.NeededMarginMillis})
	}
}

func TestSpareGatewaysAndSignersAreThoseThatAreReady(t *testing.T) {
	chain := networktest.New(t, networktest.Options{Registries: 5}).Chain
	for name, test := range map[string]struct {
		notReadyCount, stoppedCount               int
		expectedGatewayCount, expectedSignerCount int
	}{
		"all ready":                   {0, 0, 1, 1},
		"one not ready":               {1, 0, 0, 0},
		"one not ready, one down":     {1, 1, -1, -1},
		"a cause that they all share": {5, 0, 1, 1},
	} {
		var reports []client.NodeReport
		addReports := func(role network.Role, members []network.Member) {
			for index, member := range members {
				report := client.NodeReport{Role: role, Member: member, Status: &tuvalov1.NodeStatus{RaftState: "follower"}}
				if role == network.RoleGateway {
					report.Status.Anchors = &tuvalov1.AnchorStatus{SignerCount: uint32(5 - test.stoppedCount), Threshold: 4}
				}
				if index < test.notReadyCount {
					report.Status.Problems = []string{"the disk is full"}
				} else if index < test.notReadyCount+test.stoppedCount {
					report.Status, report.Err = nil, errors.New("unreachable")
				}
				reports = append(reports, report)
			}
		}
		addReports(network.RoleGateway, chain.GetGateways())
		addReports(network.RoleRegistry, chain.GetLatestRoster().Registries)
		// A ready node that is not among the signers changes nothing.
		reports = append(reports, client.NodeReport{Role: network.RoleRegistry, Status: &tuvalov1.NodeStatus{}})
		market := summarizeStatus(chain, 0, reports).Markets[0]
		assert.Equal(t, test.expectedGatewayCount, market.SpareGatewayCount, name)
		assert.Equal(t, test.expectedSignerCount, *market.SpareSignerCount, name)
	}
}

func TestRemovedRegistryNodeIsASpareSignerWhileItAnswers(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{Registries: 5})
	nodes := append(slices.Clone(fixture.Registries), fixture.NewNode(network.RoleRegistry, 5))
	fixture.ChangeRoster(fixture.Chain.GetLatestRoster().Threshold, fixture.Keypers, nodes[1:], fixture.Gateways)
	var reports []client.NodeReport
	for _, node := range nodes {
		reports = append(reports, client.NodeReport{Role: network.RoleRegistry, Member: node.Member, Status: &tuvalov1.NodeStatus{}})
	}
	reports = append(reports, client.NodeReport{Role: network.RoleGateway, Member: fixture.Gateways[0].Member, Status: &tuvalov1.NodeStatus{
		RaftState: "leader", Anchors: &tuvalov1.AnchorStatus{SignerCount: 5, Threshold: 4},
	}})

	removed := &reports[0]
	removed.Status.Problems = []string{"the replication group has no leader"}
	assert.Equal(t, 1, *summarizeStatus(fixture.Chain, 0, reports).Markets[0].SpareSignerCount)
	removed.Status, removed.Err = nil, errors.New("unreachable")
	assert.Equal(t, 0, *summarizeStatus(fixture.Chain, 0, reports).Markets[0].SpareSignerCount)
}

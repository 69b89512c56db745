package cli

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestSpareKeypersAreThoseThatCanWork(t *testing.T) {
	genesis := &network.Genesis{Roster: network.Roster{Threshold: 3}}
	for index := range 4 {
		genesis.Roster.Keypers = append(genesis.Roster.Keypers, network.Member{Identity: network.Identity{byte(index)}})
	}
	ready, down := client.NodeReport{Status: &tuvalov1.NodeStatus{}}, client.NodeReport{Err: errors.New("no answer")}
	newNotReady := func(spareCount int32) client.NodeReport {
		return client.NodeReport{Status: &tuvalov1.NodeStatus{Problems: []string{"a problem"}, SpareKeyperCount: &spareCount}}
	}
	for name, test := range map[string]struct {
		reports  []client.NodeReport
		expected int
	}{
		"one is not ready":              {[]client.NodeReport{ready, ready, ready, newNotReady(1)}, 0},
		"one is not ready, one is down": {[]client.NodeReport{ready, ready, down, newNotReady(0)}, -1},
		"one is isolated, one is down":  {[]client.NodeReport{newNotReady(-1), newNotReady(-1), down, newNotReady(-2)}, -1},
		"all lack the registry's ticks": {[]client.NodeReport{newNotReady(1), newNotReady(1), newNotReady(1), newNotReady(1)}, 1},
	} {
		for index, member := range genesis.Roster.Keypers {
			test.reports[index].Member = member
		}
		require.Equal(t, test.expected, listCommittees(network.NewChain(genesis), 0, test.reports)[0].SpareKeyperCount, name)
	}
}

func TestServingRoundIsTheFirstUnreleasedOne(t *testing.T) {
	reports := []client.NodeReport{
		{Role: network.RoleRegistry, Status: &tuvalov1.NodeStatus{TriggeredRound: 50, FirstScheduledRound: 10, LastScheduledRound: 90}},
		{Role: network.RoleGateway, Status: &tuvalov1.NodeStatus{ReleasedRound: 20}},
	}
	require.EqualValues(t, 21, findServingRound(reports))
	reports[1].Status.ReleasedRound = 50
	require.EqualValues(t, 50, findServingRound(reports))
	require.EqualValues(t, 50, findServingRound(reports[:1]))
}

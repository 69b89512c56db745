package registrysync

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestKeyperKeepsAnAssignmentWhoseDueRoundsWouldChangeTheirEpoch(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{Period: time.Second})
	mesh := transporttest.NewCluster(t, transporttest.Node{Key: fixture.Gateways[0].Key, Role: network.RoleGateway}).Meshes[0]
	follower := &Follower{config: NewConfig(&node.Runtime{Mesh: mesh, Metrics: prometheus.NewRegistry()}), heads: &heads{}}
	follower.config.Chain = fixture.Chain
	newAssignment := func(first, last network.Round, epoch byte) network.SignedAssignment {
		return network.SignedAssignment{Assignment: network.Assignment{FirstRound: first, LastRound: last, EpochHash: network.Hash{epoch}}}
	}
	own := []*network.ScheduleEntry{{Assignment: newAssignment(100, 109, 1)}, {Assignment: newAssignment(110, 199, 2)}}
	follower.view.Store(&view{chain: fixture.Chain, first: own[0], recent: own})
	follower.triggers = newTriggers(follower)

	for name, test := range map[string]struct {
		triggeredRound uint64
		other          network.SignedAssignment
		expected       bool
	}{
		"no round is near":             {90, newAssignment(100, 150, 3), true},
		"a round is within the margin": {95, newAssignment(100, 150, 3), false},
		"no trigger is known":          {0, newAssignment(100, 150, 3), false},
		"the same epoch":               {104, newAssignment(100, 150, 1), true},
		"a later entry differs":        {105, newAssignment(100, 150, 1), false},
		"the registry's ends earlier":  {104, newAssignment(100, 105, 1), false},
	} {
		update := &peerpb.ScheduleUpdate{
			Head: &peerpb.ScheduleHead{TriggeredRound: test.triggeredRound}, Entries: []*peerpb.ScheduleEntry{{Assignment: convert.EncodeAssignment(test.other)}},
		}
		require.Equal(t, test.expected, follower.keepsDueEpochs(update, 100), name)
	}
}

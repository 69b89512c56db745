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

func TestKeyperKeepsAnAssignmentWhoseRoundsWouldChangeTheirEpoch(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{Period: time.Second})
	mesh := transporttest.NewCluster(t, transporttest.Node{Key: fixture.Gateways[0].Key, Role: network.RoleGateway}).Meshes[0]
	follower := &Follower{config: NewConfig(&node.Runtime{Mesh: mesh, Metrics: prometheus.NewRegistry()}), heads: &heads{}}
	follower.config.Chain = fixture.Chain
	newAssignment := func(first, last network.Round, epoch byte) network.SignedAssignment {
		return network.SignedAssignment{Assignment: network.Assignment{FirstRound: first, LastRound: last, EpochHash: network.Hash{epoch}}}
	}
	own := []*network.ScheduleEntry{{Assignment: newAssignment(100, 109, 1)}, {Assignment: newAssignment(110, 199, 2)}}
	follower.view.Store(&view{chain: fixture.Chain, first: own[0], recent: own})

	for name, test := range map[string]struct {
		others   []network.SignedAssignment
		expected bool
	}{
		"other boundaries":            {[]network.SignedAssignment{newAssignment(100, 104, 1), newAssignment(105, 109, 1), newAssignment(110, 250, 2)}, true},
		"another epoch":               {[]network.SignedAssignment{newAssignment(100, 250, 3)}, false},
		"a later entry differs":       {[]network.SignedAssignment{newAssignment(100, 250, 1)}, false},
		"the registry's ends earlier": {[]network.SignedAssignment{newAssignment(100, 109, 1), newAssignment(110, 198, 2)}, false},
	} {
		update := &peerpb.ScheduleUpdate{}
		for _, other := range test.others {
			update.Entries = append(update.Entries, &peerpb.ScheduleEntry{Assignment: convert.EncodeAssignment(other)})
		}
		require.Equal(t, test.expected, follower.keepsEpochs(update, 100), name)
	}
}

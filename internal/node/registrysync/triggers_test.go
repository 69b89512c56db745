package registrysync

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestTriggerAgeIncludesTheDelayOfACaughtUpTrigger(t *testing.T) {
	const period = 10 * time.Second
	fixture := networktest.New(t, networktest.Options{Period: period})
	mesh := transporttest.NewCluster(t, transporttest.Node{Key: fixture.Gateways[0].Key, Role: network.RoleGateway}).Meshes[0]
	follower := &Follower{config: NewConfig(&node.Runtime{Mesh: mesh, Metrics: prometheus.NewRegistry()}), heads: &heads{}}
	follower.config.Chain = fixture.Chain
	follower.view.Store(&view{chain: fixture.Chain})
	follower.triggers = newTriggers(follower)

	synctest.Test(t, func(t *testing.T) {
		for _, step := range []struct {
			name                         string
			round                        network.Round
			gap, clockDelay, expectedAge time.Duration
		}{
			{"after a start", 5, 0, 5 * time.Second, 5 * time.Second},
			{"on time, with a fast wall clock", 6, 5 * time.Second, 3 * time.Second, 0},
			{"after a short partition", 7, 14 * time.Second, 4 * time.Second, 4 * time.Second},
			{"queued behind its predecessor", 8, 0, 3 * time.Second, 3 * time.Second},
			{"skipped rounds, with a slow wall clock", 20, time.Second, -time.Hour, 0},
			{"the last before an outage of the registry", 25, time.Second, 13 * period, period + relayAfter},
			{"skipped rounds, with a fast wall clock", 30, time.Second, time.Hour, period + relayAfter},
			{"the next, with that clock", 31, period, time.Hour, 0},
			{"the first of equally late ones", 40, period, 2 * time.Second, 2 * time.Second},
			{"the second of equally late ones", 41, period, 2 * time.Second, 2 * time.Second},
			{"less late than its predecessor", 42, period - time.Second, time.Second, time.Second},
			{"just beyond the SDKs' tolerance", 43, period, 230 * time.Millisecond, 230 * time.Millisecond},
		} {
			time.Sleep(step.gap) // In virtual time.
			// This stands for a query of the registry's clocks, which show the true delay.
			follower.triggers.timeBound.Store(&timeBound{fixture.Genesis.GetTriggerTime(step.round).Add(step.expectedAge), time.Now()})
			follower.config.Now = func() time.Time { return fixture.Genesis.GetTriggerTime(step.round).Add(step.clockDelay) }
			for _, registry := range fixture.Registries {
				tick := trigger.SignTick(registry.Key, fixture.Chain.ID, step.round)
				follower.triggers.handleTicks(tick.Node, trigger.EncodeTicks(tick))
			}
			require.Equal(t, step.round, follower.getTriggeredRound())
			require.Equal(t, step.expectedAge, follower.triggers.latest.Load().getAge(), step.name)
		}
	})
}

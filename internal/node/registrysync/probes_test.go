package registrysync

import (
	"context"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// observedContext closes isWaiting when a caller first selects on it.
type observedContext struct {
	context.Context
	isWaiting chan struct{}
}

func (c observedContext) Done() <-chan struct{} {
	close(c.isWaiting)
	return c.Context.Done()
}

// The registry may have answered the earlier probe before the caller's bid arrived, and the round may have become
// due in between. That answer would admit a bid whose key is already out.
func TestCallerNeverJoinsAProbeThatWasAlreadySent(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	mesh := transporttest.NewCluster(t, transporttest.Node{Key: fixture.Gateways[0].Key, Role: network.RoleGateway}).Meshes[0]
	follower := &Follower{config: NewConfig(&node.Runtime{Mesh: mesh, Metrics: prometheus.NewRegistry()})}
	follower.view.Store(&view{chain: fixture.Chain})
	follower.heads = &heads{}
	probes := newProbes(follower)

	startCaller := func() <-chan network.Round {
		ctx, dueRound := observedContext{t.Context(), make(chan struct{})}, make(chan network.Round, 1)
		go func() {
			if batch, err := probes.run(ctx); err == nil { // It fails only when the test has ended.
				dueRound <- batch.result.Round
			}
		}()
		<-ctx.isWaiting
		return dueRound
	}
	probes.prober = trigger.NewProber(7)
	answerProbe := func(sequence uint64, dueRound network.Round) {
		answer := trigger.Answer{Probe: trigger.Probe{Session: 7, Sequence: sequence}, Round: dueRound}
		for _, member := range fixture.Chain.GetLatestRoster().Registries {
			probes.handleAnswer(member.Identity, answer.Encode())
		}
	}

	first, second := startCaller(), startCaller()
	answerProbe(1, 10)
	require.Equal(t, network.Round(10), <-first)
	answerProbe(2, 11)
	require.Equal(t, network.Round(11), <-second)
}

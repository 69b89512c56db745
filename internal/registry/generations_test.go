package registry_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

func TestClaimFencesTheProbesOfAnOlderGeneration(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 1, hourRounds)
	gateway := c.gateways[0]
	c.startAll()
	c.waitForTriggers(gateway)
	callMajority := func(kind transport.Kind, request proto.Message) {
		for _, registry := range c.registries[:2] {
			wait.Until(t, func() error {
				_, err := transport.NewCall[peerpb.GenerationResponse](gateway.runtime.Mesh, kind, request)(t.Context(), registry.Identity)
				return err
			})
		}
	}
	requireRefusal := func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := gateway.follower.Probe(ctx)
		require.Error(t, err)
	}
	c.checkTriggersAndProbes(gateway)
	callMajority(transport.KindGenerationClaim,
		&peerpb.GenerationRecord{Number: 5, GroupId: 1, Starts: []*peerpb.GenerationStart{{Number: 5, FirstRound: 1}}})
	requireRefusal()

	stopNodes(c.registries...)
	startNodes(c.registries...)
	callMajority(transport.KindGeneration, &peerpb.GenerationRequest{ReplicaNumber: 4, ReplicaGroupId: 1})
	requireRefusal()
	callMajority(transport.KindGeneration, &peerpb.GenerationRequest{ReplicaNumber: 5, ReplicaGroupId: 1})
	c.checkTriggersAndProbes(gateway)
}

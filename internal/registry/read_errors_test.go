package registry_test

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const witnessedNumber = 5

// readFault fails the reads of a node's files whose paths contain pattern, until it is disabled or a file is replaced.
type readFault struct {
	isDisabled   atomic.Bool
	failureCount atomic.Int64
}

func (n *testNode) failReads(pattern string) *readFault {
	fault := &readFault{}
	n.Environment.FS = errorfs.Wrap(n.Environment.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch {
		case !strings.Contains(operation.Path, pattern) || fault.isDisabled.Load():
		case operation.Kind == errorfs.OpRename, operation.Kind == errorfs.OpRemove:
			fault.isDisabled.Store(true)
		case operation.Kind == errorfs.OpFileRead:
			fault.failureCount.Add(1)
			return syscall.EIO
		}
		return nil
	}))
	return fault
}

func (c *fixture) callWitness(ctx context.Context, registry *testNode, kind transport.Kind, request proto.Message) *peerpb.GenerationResponse {
	var response *peerpb.GenerationResponse
	wait.Until(c.t, func() (err error) {
		response, err = transport.NewCall[peerpb.GenerationResponse](c.gateways[0].runtime.Mesh, kind, request)(ctx, registry.Identity)
		return err
	})
	return response
}

// startWitnesses starts a cluster whose registry nodes all hold a generation and a revocation.
func startWitnesses(t *testing.T) *fixture {
	c := newFixture(t, 3, 1, hourRounds)
	c.startAll()
	c.waitForEpochAfter(0)
	revocation := &peerpb.Revocation{Subject: make([]byte, len(network.Hash{})), IsCredential: true, Generation: math.MaxUint64}
	for _, n := range c.registries {
		c.callWitness(t.Context(), n, transport.KindGenerationClaim, &peerpb.GenerationRecord{Number: witnessedNumber, GroupId: 1})
		c.callWitness(t.Context(), n, transport.KindRevocations, &peerpb.Revocations{Revocations: []*peerpb.Revocation{revocation}})
	}
	return c
}

func (c *fixture) requireWitnessed(revocationCount int) {
	for _, n := range c.registries {
		response := c.callWitness(c.t.Context(), n, transport.KindGenerationClaim, &peerpb.GenerationRecord{})
		require.EqualValues(c.t, witnessedNumber, response.GetRecord().GetNumber(), n.Name)
		require.Len(c.t, response.GetRevocations(), revocationCount, n.Name)
	}
}

// startWithReadErrors starts all nodes, and ends the read errors of nodes once each has read again or replaced its file.
func (c *fixture) startWithReadErrors(pattern string, nodes ...*testNode) {
	var faults []*readFault
	for _, n := range nodes {
		faults = append(faults, n.failReads(pattern))
	}
	c.startAll()
	for _, fault := range faults {
		c.WaitUntil("repeated reads", func() bool { return fault.failureCount.Load() >= 4 || fault.isDisabled.Load() })
	}
	for _, fault := range faults {
		fault.isDisabled.Store(true)
	}
}

func TestReadErrorsAtEveryRegistryNodeEraseNoWitnessFile(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"generations/records", "generations/traders"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			c := startWitnesses(t)
			stopNodes(c.nodes...)
			require.NoError(t, c.keypers[0].Environment.FS.RemoveAll("/data/"+quorum.Subdirectory))
			c.startWithReadErrors(pattern, c.registries...)
			c.requireWitnessed(1)
		})
	}
}

func TestUnreadableWitnessFileIsReplacedFromThePeers(t *testing.T) {
	t.Parallel()
	c := startWitnesses(t)
	target := c.registries[1]
	stopNodes(target)
	faults := []*readFault{target.failReads("generations/records"), target.failReads("generations/traders")}
	startNodes(target)
	c.WaitUntil("both files are replaced", func() bool {
		return !slices.ContainsFunc(faults, func(fault *readFault) bool { return !fault.isDisabled.Load() })
	})
	c.requireWitnessed(1)
}

// confirmGeneration writes the market's record to the keypers, as a gateway does, and waits until all of holders have it.
func (c *fixture) confirmGeneration(holders ...*testNode) {
	gateway, record := c.gateways[0], &peerpb.GenerationRecord{Number: witnessedNumber, GroupId: 1}
	group := quorum.Group(gateway.runtime.MarketID)
	register := quorum.NewRegister(gateway.keypers, quorum.Config[*peerpb.GenerationRecord]{
		Group: group, Name: "record", Merge: func(_, _ *peerpb.GenerationRecord) *peerpb.GenerationRecord { return record },
	})
	c.WaitUntil("the keypers' copies", func() bool {
		return register.WriteBlind(c.t.Context(), nil, quorum.Synced) == nil &&
			!slices.ContainsFunc(holders, func(n *testNode) bool { return len(n.registers.ListValues(group, "record")) == 0 })
	})
}

func TestReadErrorsAtEveryKeyperEraseNoCopyOfTheGenerations(t *testing.T) {
	t.Parallel()
	c := startWitnesses(t)
	keyper := c.keypers[0]
	c.confirmGeneration(keyper)
	stopNodes(c.nodes...)
	for _, n := range c.registries {
		require.NoError(t, n.Environment.FS.RemoveAll("/data/generations"))
	}
	c.startWithReadErrors(quorum.Subdirectory+"/", keyper)
	c.requireWitnessed(0)
}

func TestUnreadableCopyAtOneOfAThresholdOfKeypersStopsNoGateway(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	c.startAll()
	c.waitForEpochAfter(0)
	registry, keyper := c.registries[0], c.keypers[0]
	c.callWitness(t.Context(), registry, transport.KindGenerationClaim, &peerpb.GenerationRecord{Number: witnessedNumber, GroupId: 1})
	c.confirmGeneration(c.keypers...)
	stopNodes(c.nodes...)
	require.NoError(t, registry.Environment.FS.RemoveAll("/data/generations"))
	fault := keyper.failReads(quorum.Subdirectory + "/")
	startNodes(slices.Concat(c.registries, c.keypers[:3], c.gateways)...)
	c.WaitUntil("the registry is ready", func() bool { return len(registry.runtime.GetStatus().GetProblems()) == 0 })
	c.requireWitnessed(0)
	c.WaitUntil("the refill", func() bool {
		return len(keyper.registers.ListValues(quorum.Group(c.gateways[0].runtime.MarketID), "record")) > 0
	})
	c.WaitUntil("the file is replaced", func() bool {
		c.confirmGeneration(keyper)
		return fault.isDisabled.Load()
	})
}

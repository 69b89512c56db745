package registry_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
)

// checkTriggersAndProbes holds triggers and concurrent probes against the true clock for 10 rounds.
func (c *fixture) checkTriggersAndProbes(n *testNode) {
	c.t.Helper()
	c.waitForTriggers(n)
	end := n.getTriggeredRound() + 10
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	var callers sync.WaitGroup
	for range 3 {
		callers.Go(func() {
			for poll := time.Tick(time.Millisecond); n.getTriggeredRound() < end; <-poll {
				before := n.getTriggeredRound()
				result, err := n.follower.Probe(ctx)
				triggered, now := n.getTriggeredRound(), time.Now()
				if err != nil || result < before || result > c.Genesis.GetDueRound(now.Add(trigger.ClockTolerance)) || triggered > c.Genesis.GetDueRound(now) {
					c.t.Errorf("due round %d: probe gave %d and error %v between triggers %d and %d", c.Genesis.GetDueRound(now), result, err, before, triggered)
					return
				}
			}
		})
	}
	callers.Wait()
}

func TestOneWrongClockAndOneStoppedNodeDisturbNoTrigger(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 5, 1, hourRounds)
	c.registries[1].clockOffset.Store(int64(30 * time.Second))
	c.gateways[0].clockOffset.Store(int64(-time.Hour))
	startNodes(slices.Concat(c.registries[:4], c.gateways)...)
	c.WaitUntil("the clocks are sampled", func() bool { return c.registries[1].readMetric("tuvalo_clock_offset_seconds") > 29 })
	c.waitForTriggers(c.gateways[0])
	c.registries[1].clockOffset.Store(int64(-30 * time.Second))
	c.checkTriggersAndProbes(c.gateways[0])
	c.registries[1].clockOffset.Store(int64(30 * time.Second))
	c.checkTriggersAndProbes(c.gateways[0])
	stopNodes(c.registries[1])
	c.checkTriggersAndProbes(c.gateways[0])
}

func TestProbeNeedsAMajority(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 1, hourRounds)
	gateway := c.gateways[0]
	c.blockLinks(gateway, c.registries[1:]...)
	c.startAll()
	c.waitForTriggers(gateway)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if round, err := gateway.follower.Probe(ctx); err == nil {
		t.Fatalf("the probe gave round %d with 1 of 3 registry nodes reachable", round)
	}
	c.restoreLinks()
	c.checkTriggersAndProbes(gateway)
}

func TestKeyperCutOffFromTheRegistryFollowsThroughItsPeers(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	isolated := c.keypers[0]
	c.blockLinks(isolated, slices.Concat(c.registries, c.gateways)...)
	c.startAll()
	entry := c.waitForEpochAfter(2)
	c.WaitUntil("the schedule is relayed", func() bool { return isolated.follower.GetEntryCount() > entry.Assignment.Index })
	c.waitForTriggers(isolated)
}

func TestReplayedTriggersCostNoSignatureCheck(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 1, hourRounds)
	c.startAll()
	sender, receiver := c.keypers[0], c.gateways[0]
	c.waitForTriggers(sender)
	old, _ := sender.follower.GetTrigger()
	c.waitForTriggers(receiver)
	stopNodes(c.registries...)
	c.WaitUntil("the sender is connected", func() bool { return sender.runtime.Mesh.IsConnected(receiver.Identity) })

	const replayCount = 1000
	verified, dropped := receiver.readMetric("tuvalo_ticks_verified_total"), receiver.readMetric("tuvalo_ticks_dropped_total")
	for range replayCount {
		sender.runtime.Mesh.Send(receiver.Identity, transport.KindTicks, old.Encode())
	}
	c.WaitUntil("the replays are dropped", func() bool { return receiver.readMetric("tuvalo_ticks_dropped_total") >= dropped+2*replayCount })
	// The registry's last ticks may still have been in flight.
	if count := receiver.readMetric("tuvalo_ticks_verified_total") - verified; count > replayCount/10 {
		t.Fatalf("%v signature checks during %d replays", count, replayCount)
	}
}

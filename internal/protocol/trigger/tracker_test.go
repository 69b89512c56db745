package trigger_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func signTick(n *networktest.Network, index int, round network.Round) trigger.Tick {
	return trigger.SignTick(n.Registries[index].Key, n.Chain.ID, round)
}

func TestTriggerIsTheHighestRoundOfAMajority(t *testing.T) {
	n := networktest.New(t, networktest.Options{Registries: 5})
	tracker := trigger.NewTracker(n.Chain)
	for _, step := range []struct {
		node            int
		round, expected network.Round
	}{{0, 1000, 0}, {0, 1001, 0}, {1, 7, 0}, {2, 5, 5}, {3, 9, 7}, {2, 3, 7}, {4, 600, 9}} {
		before := tracker.GetTrigger().GetRound()
		advanced, err := tracker.Add(signTick(n, step.node, step.round))
		if round := tracker.GetTrigger().GetRound(); err != nil || round != step.expected || advanced != (round > before) {
			t.Fatalf("%+v: trigger %d, advanced %t, error %v", step, round, advanced, err)
		}
	}

	relayed, err := trigger.ParseTicks(tracker.GetTrigger().Encode())
	if err != nil {
		t.Fatal(err)
	}
	peer := trigger.NewTracker(n.Chain)
	for range 100 {
		if _, err := peer.Add(relayed...); err != nil || peer.GetTrigger().GetRound() != 9 {
			t.Fatalf("relayed trigger %d, error %v", peer.GetTrigger().GetRound(), err)
		}
	}
	if counts := peer.GetCounts(); counts != (trigger.Counts{Verified: 3, Dropped: 297}) {
		t.Fatalf("counts after 99 replays: %+v", counts)
	}
}

func TestInvalidTicksTriggerNothing(t *testing.T) {
	n := networktest.New(t, networktest.Options{Registries: 1})
	altered := signTick(n, 0, 5)
	altered.Round++
	for name, tick := range map[string]trigger.Tick{
		"altered round":   altered,
		"another network": trigger.SignTick(n.Registries[0].Key, network.Hash{1}, 5),
		"keyper":          trigger.SignTick(n.Keypers[0].Key, n.Chain.ID, 5),
		"round 0":         signTick(n, 0, 0),
		"round 2^63":      signTick(n, 0, 1<<63),
		"round 2^64 - 1":  signTick(n, 0, math.MaxUint64),
	} {
		tracker := trigger.NewTracker(n.Chain)
		if advanced, _ := tracker.Add(tick, tick); advanced || tracker.GetTrigger().GetRound() != 0 || tracker.GetCounts().Verified > 1 {
			t.Errorf("%s: trigger %d, counts %+v", name, tracker.GetTrigger().GetRound(), tracker.GetCounts())
		}
	}
}

func TestTicksOfARemovedNodeStopCounting(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	tracker, removed := trigger.NewTracker(n.Chain), signTick(n, 0, 100)
	if _, err := tracker.Add(removed, signTick(n, 1, 5)); err != nil {
		t.Fatal(err)
	}
	n.ChangeRoster(3, n.Keypers, []networktest.Node{n.NewNode(network.RoleRegistry, 9), n.Registries[1], n.Registries[2]}, n.Gateways)
	tracker.SetChain(n.Chain)
	if advanced, err := tracker.Add(removed, signTick(n, 1, 6)); advanced || err != nil || tracker.GetTrigger().GetRound() != 5 {
		t.Fatalf("trigger %d, expected 5; error %v", tracker.GetTrigger().GetRound(), err)
	}
	if advanced, err := tracker.Add(signTick(n, 0, 6)); !advanced || err != nil {
		t.Fatalf("the new node's tick did not count; error %v", err)
	}
}

func TestProberCountsOnlyAnswersGivenAfterTheProbe(t *testing.T) {
	n := networktest.New(t, networktest.Options{Registries: 5})
	roster, prober := n.Chain.GetLatestRoster(), trigger.NewProber(1)
	first, second := prober.StartProbe(), prober.StartProbe()
	addAnswer := func(index int, answer trigger.Answer) { prober.AddAnswer(n.Registries[index].Member.Identity, answer) }
	requireResult := func(probe trigger.Probe, expected trigger.Result) {
		t.Helper()
		if result, ok := prober.GetResult(roster, probe.Sequence); result != expected || ok != (expected.Round != 0) {
			t.Fatalf("probe %d: result %+v, ok %t, expected %+v", probe.Sequence, result, ok, expected)
		}
	}
	addAnswer(0, trigger.Answer{Probe: first, Round: 10})
	addAnswer(1, trigger.Answer{Probe: second, Round: 40, AssignmentCount: 2})
	addAnswer(2, trigger.Answer{Probe: trigger.Probe{Session: 2, Sequence: 1}, Round: 1})
	addAnswer(2, trigger.Answer{Probe: trigger.Probe{Session: 1, Sequence: 3}, Round: 1})
	addAnswer(3, trigger.Answer{Probe: second, Round: 1, RosterVersion: 1})
	prober.AddAnswer(n.Keypers[0].Member.Identity, trigger.Answer{Probe: second, Round: 1})
	requireResult(first, trigger.Result{})

	addAnswer(2, trigger.Answer{Probe: second, Round: 11})
	requireResult(first, trigger.Result{Round: 40, AssignmentCount: 2})
	requireResult(second, trigger.Result{})
	addAnswer(4, trigger.Answer{Probe: second, Round: 11, AssignmentCount: 1})
	requireResult(first, trigger.Result{Round: 11, AssignmentCount: 1})
	requireResult(second, trigger.Result{Round: 40, AssignmentCount: 2})
}

func FuzzParseMessages(f *testing.F) {
	f.Add(trigger.EncodeTicks(trigger.Tick{Round: 1}, trigger.Tick{Round: 2}))
	f.Add(trigger.Probe{Session: 1, Sequence: 2}.Encode())
	f.Add(trigger.Answer{Round: 3, RosterVersion: 4, AssignmentCount: 5}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if ticks, err := trigger.ParseTicks(data); err == nil && !bytes.Equal(trigger.EncodeTicks(ticks...), data) {
			t.Fatal("ticks do not encode to their input")
		}
		if probe, err := trigger.ParseProbe(data); err == nil && !bytes.Equal(probe.Encode(), data) {
			t.Fatal("probe does not encode to its input")
		}
		if answer, err := trigger.ParseAnswer(data); err == nil && !bytes.Equal(answer.Encode(), data) {
			t.Fatal("answer does not encode to its input")
		}
	})
}

package trigger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// model is five tickers under one true clock.
type model struct {
	network *networktest.Network
	now     time.Time
	nodes   [5]modelNode
}

type modelNode struct {
	ticker    *trigger.Ticker
	offset    time.Duration
	startedAt time.Time
}

func newModel(n *networktest.Network, sinceGenesis time.Duration) *model {
	m := &model{network: n, now: n.Genesis.Time.Add(sinceGenesis)}
	for index := range m.nodes {
		m.restart(index)
	}
	return m
}

func (m *model) restart(index int) {
	m.nodes[index].ticker, m.nodes[index].startedAt = trigger.NewTicker(m.network.Chain, m.network.Registries[index].Member.Identity), m.now
}

func (m *model) read(index int) trigger.Reading {
	return trigger.Reading{Wall: m.now.Add(m.nodes[index].offset), Uptime: m.now.Sub(m.nodes[index].startedAt)}
}

// sample lets each of indexes sample the others at once, with delay each way.
func (m *model) sample(delay time.Duration, indexes ...int) {
	m.now = m.now.Add(2 * delay)
	for _, index := range indexes {
		received := m.read(index).Uptime
		for _, peer := range indexes {
			sample := trigger.Sample{Wall: m.read(peer).Wall.Add(-delay), Sent: received - 2*delay, Received: received}
			m.nodes[index].ticker.AddSample(m.network.Registries[peer].Member.Identity, sample)
		}
	}
}

func (m *model) advance(index int) (network.Round, time.Duration) {
	return m.nodes[index].ticker.Advance(m.read(index))
}

func TestNodeIsSilentWithoutLiveSamplesOfAMajority(t *testing.T) {
	m := newModel(networktest.New(t, networktest.Options{Registries: 5}), time.Minute)
	requireState := func(expectedRound network.Round, expectsAnswer bool) {
		t.Helper()
		round, _ := m.advance(0)
		if _, ok := m.nodes[0].ticker.AnswerProbe(m.read(0)); round != expectedRound || ok != expectsAnswer {
			t.Fatalf("ticked %d and answers %t, expected %d and %t", round, ok, expectedRound, expectsAnswer)
		}
	}
	m.sample(0, 0, 1)
	requireState(0, false)
	m.sample(0, 0, 1, 2)
	requireState(61, true)
	m.now = m.now.Add(trigger.SampleLifetime + 1)
	requireState(61, false)
}

func TestCorrectNodeTicksExactlyOnTimeFromAnyStartOffset(t *testing.T) {
	n := networktest.New(t, networktest.Options{Registries: 5})
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(n, time.Minute+time.Duration(rapid.Int64Range(0, 2e9).Draw(t, "start offset")))
		m.nodes[3].offset = rapid.SampledFrom([]time.Duration{-30 * time.Second, 0, 30 * time.Second}).Draw(t, "wrong clock")
		live := rapid.SampledFrom([][]int{{0, 1, 2}, {0, 1, 2, 3}, {0, 1, 2, 3, 4}}).Draw(t, "live nodes")
		m.sample(time.Duration(rapid.Int64Range(0, int64(trigger.ClockTolerance)).Draw(t, "delay")), live...)
		round, wait := m.advance(0)
		if m.now = m.now.Add(wait - 1); !m.now.Add(1).Equal(n.Genesis.GetTriggerTime(round + 1)) {
			t.Fatalf("the wait for round %d ends at %s", round+1, m.now.Add(1))
		}
		before, _ := m.advance(0)
		m.now = m.now.Add(1)
		if after, _ := m.advance(0); before != round || after != round+1 {
			t.Fatalf("ticked %d, then %d around the trigger time of round %d", before, after, round+1)
		}
	})
}

// Two clocks step freely, while any node restarts and any subset exchanges samples.
func TestNoEarlyTriggerAndNoProbeAnswerBelowAnEarlierTick(t *testing.T) {
	n := networktest.New(t, networktest.Options{Registries: 5, Period: 50 * time.Millisecond})
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(n, time.Hour)
		var everTicked [5]network.Round
		drawNode := rapid.IntRange(0, 4)
		drawMillis := func(t *rapid.T, low, high int) time.Duration {
			return time.Duration(rapid.IntRange(low, high).Draw(t, "milliseconds")) * time.Millisecond
		}
		t.Repeat(map[string]func(*rapid.T){
			"wait":    func(t *rapid.T) { m.now = m.now.Add(drawMillis(t, 0, 500)) },
			"restart": func(t *rapid.T) { m.restart(drawNode.Draw(t, "node")) },
			"step clock": func(t *rapid.T) {
				m.nodes[rapid.IntRange(0, 1).Draw(t, "node")].offset = drawMillis(t, -30_000, 30_000)
			},
			"sample": func(t *rapid.T) {
				m.sample(drawMillis(t, 0, 400), rapid.SliceOfNDistinct(drawNode, 2, 5, rapid.ID).Draw(t, "nodes")...)
			},
			"": func(t *rapid.T) {
				for index := range m.nodes {
					round, _ := m.advance(index)
					everTicked[index] = max(everTicked[index], round)
					if limit := n.Genesis.GetDueRound(m.now.Add(trigger.ClockTolerance)); round > limit {
						t.Fatalf("node %d ticked %d, limit %d", index, round, limit)
					}
					if answer, ok := m.nodes[index].ticker.AnswerProbe(m.read(index)); ok && answer < everTicked[index] {
						t.Fatalf("node %d answered %d after ticking %d", index, answer, everTicked[index])
					}
				}
				if triggered, due := slices.Sorted(slices.Values(everTicked[:]))[2], n.Genesis.GetDueRound(m.now); triggered > due {
					t.Fatalf("round %d is triggered while round %d is due", triggered, due)
				}
			},
		})
	})
}

func TestAddedNodeWaitsUntilTheOldMajorityIsInvalid(t *testing.T) {
	n := networktest.New(t, networktest.Options{Registries: 5})
	old, added := n.Registries, n.NewNode(network.RoleRegistry, 9)
	n.ChangeRoster(3, n.Keypers, append([]networktest.Node{added}, old[1:]...), n.Gateways)
	const delay = 100 * time.Millisecond
	var ticker *trigger.Ticker
	// check samples the old nodes, whose roster versions are given, and the new node's state at uptime.
	check := func(uptime time.Duration, versions []uint64, expectsAnswer bool) {
		t.Helper()
		now := trigger.Reading{Wall: n.Genesis.Time.Add(900*time.Millisecond + uptime), Uptime: uptime}
		for index, version := range versions {
			ticker.AddSample(old[index].Member.Identity, trigger.Sample{Wall: now.Wall, Sent: uptime, Received: uptime, RosterVersion: version})
		}
		ticked, _ := ticker.Advance(now)
		// The removed node may have ticked the round that is due in 100 ms.
		_, answersEarly := ticker.AnswerProbe(now)
		_, ok := ticker.AnswerProbe(trigger.Reading{Wall: now.Wall.Add(delay), Uptime: uptime + delay})
		if ok != expectsAnswer || (ticked > 0) != expectsAnswer || answersEarly {
			t.Fatalf("at %s with versions %v: ticked %d, answers at once %t and later %t", uptime, versions, ticked, answersEarly, ok)
		}
	}
	ticker = trigger.NewTicker(n.Chain, added.Member.Identity)
	check(0, []uint64{0, 0, 0, 1, 1}, false)
	check(time.Minute, []uint64{0, 0, 1, 1, 1}, false)
	check(time.Minute+trigger.SampleLifetime-delay, []uint64{0, 0, 1, 1, 1}, false)
	check(time.Minute+trigger.SampleLifetime+1, []uint64{0, 0, 1, 1, 1}, true)
	if ticker.MaySample(old[0].Member.Identity) || !ticker.MaySample(old[1].Member.Identity) {
		t.Fatal("samples are not limited to the members of the latest roster")
	}

	settled := ticker.GetSettledVersion()
	ticker = trigger.NewTicker(n.Chain, added.Member.Identity)
	check(0, []uint64{1, 0, 0, 1, 1}, true)
	ticker = trigger.NewTicker(n.Chain, added.Member.Identity)
	ticker.SetSettledVersion(settled)
	check(0, []uint64{0, 1, 1}, true)
}

// The node has lost the record of its join, and two of the three nodes of the roster before it are dead.
func TestWipedSuccessorTicksOnceTheRegistryHasChangedAgain(t *testing.T) {
	n := networktest.New(t, networktest.Options{Registries: 3})
	old, first, second := n.Registries, n.NewNode(network.RoleRegistry, 8), n.NewNode(network.RoleRegistry, 9)
	n.ChangeRoster(3, n.Keypers, []networktest.Node{first, old[1], old[2]}, n.Gateways)
	n.ChangeRoster(3, n.Keypers, []networktest.Node{first, second, old[2]}, n.Gateways)
	ticker := trigger.NewTicker(n.Chain, first.Member.Identity)
	advance := func(uptime time.Duration) network.Round {
		now := trigger.Reading{Wall: n.Genesis.Time.Add(time.Minute + uptime), Uptime: uptime}
		ticker.AddSample(second.Member.Identity, trigger.Sample{Wall: now.Wall, Sent: uptime, Received: uptime, RosterVersion: 2})
		ticked, _ := ticker.Advance(now)
		return ticked
	}
	if early, late := advance(0), advance(trigger.SampleLifetime+1); early != 0 || late == 0 {
		t.Fatalf("ticked round %d at the start and round %d after the removed node's samples expired", early, late)
	}
}

// The node has lost the record of its join, and one of the five nodes of the roster before it runs.
func TestWipedSuccessorTicksOnceTheRegistryHasShrunk(t *testing.T) {
	n := networktest.New(t, networktest.Options{Registries: 5})
	old, successor := n.Registries, n.NewNode(network.RoleRegistry, 8)
	for count := 5; count >= 3; count-- {
		n.ChangeRoster(3, n.Keypers, append([]networktest.Node{successor}, old[1:count]...), n.Gateways)
	}
	ticker := trigger.NewTicker(n.Chain, successor.Member.Identity)
	var ticked network.Round
	for _, uptime := range []time.Duration{0, trigger.SampleLifetime + 1} {
		now := trigger.Reading{Wall: n.Genesis.Time.Add(time.Minute + uptime), Uptime: uptime}
		ticker.AddSample(old[1].Member.Identity, trigger.Sample{Wall: now.Wall, Sent: uptime, Received: uptime, RosterVersion: 3})
		ticked, _ = ticker.Advance(now)
	}
	require.NotZero(t, ticked)
}

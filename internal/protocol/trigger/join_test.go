package trigger_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// changeModel is a registry whose nodes learn of roster changes at random times.
type changeModel struct {
	*networktest.Network
	chains        []*network.Chain
	knownVersions map[network.Identity]uint64
}

// runTicker calls use before and after SampleLifetime with the ticker of a wiped node that reaches all others.
func (m *changeModel) runTicker(node network.Identity, use func(*trigger.Ticker, trigger.Reading)) {
	ticker := trigger.NewTicker(m.chains[m.knownVersions[node]], node)
	for _, uptime := range []time.Duration{0, trigger.SampleLifetime + 1} {
		now := trigger.Reading{Wall: m.Genesis.Time.Add(time.Minute + uptime), Uptime: uptime}
		for peer, version := range m.knownVersions {
			ticker.AddSample(peer, trigger.Sample{Wall: now.Wall, Sent: uptime, Received: uptime, RosterVersion: version})
		}
		use(ticker, now)
	}
}

// hasDisjointMajorities reports whether a probe under one roster can miss every node whose tick completes a trigger under a later one.
func (m *changeModel) hasDisjointMajorities() bool {
	var ticking []network.Identity
	for node := range m.knownVersions {
		m.runTicker(node, func(ticker *trigger.Ticker, now trigger.Reading) {
			if round, _ := ticker.Advance(now); round > 0 && !slices.Contains(ticking, node) {
				ticking = append(ticking, node)
			}
		})
	}
	for version, chain := range m.chains {
		for _, laterChain := range m.chains[version+1:] {
			probed, triggering := chain.GetLatestRoster(), laterChain.GetLatestRoster()
			answerCount, tickCount, unionCount := 0, 0, 0
			for _, node := range ticking {
				_, answers := probed.FindMember(network.RoleRegistry, node)
				_, ticks := triggering.FindMember(network.RoleRegistry, node)
				if answers = answers && m.knownVersions[node] <= probed.Version; answers {
					answerCount++
				}
				if ticks {
					tickCount++
				}
				if answers || ticks {
					unionCount++
				}
			}
			probeMajority, tickMajority := probed.GetRegistryMajority(), triggering.GetRegistryMajority()
			if answerCount >= probeMajority && tickCount >= tickMajority && unionCount >= probeMajority+tickMajority {
				return true
			}
		}
	}
	return false
}

func runRandomChanges(t *testing.T, seed uint64, isChecked bool) (changeCount int, hasViolation bool) {
	random, n := rand.New(rand.NewPCG(seed, 0)), networktest.New(t, networktest.Options{Registries: 3 + int(seed%3)})
	m := &changeModel{Network: n, chains: []*network.Chain{n.Chain}, knownVersions: map[network.Identity]uint64{}}
	nodes, current := slices.Clone(n.Registries), slices.Clone(n.Registries)
	for _, node := range nodes {
		m.knownVersions[node.Member.Identity] = 0
	}
	for step := 0; step < 20 && !hasViolation; step++ {
		latest := uint64(len(m.chains) - 1)
		m.knownVersions[nodes[random.IntN(len(nodes))].Member.Identity] = latest
		approver := current[random.IntN(len(current))].Member.Identity
		m.knownVersions[approver] = latest
		var err error
		m.runTicker(approver, func(ticker *trigger.Ticker, now trigger.Reading) {
			err = ticker.CheckLastChange(now.Uptime, func(network.Identity) bool { return false })
		})
		if hasViolation = m.hasDisjointMajorities(); hasViolation || err != nil && isChecked {
			continue
		}
		adds := len(current) < 3 || random.IntN(2) == 0
		if !adds || len(current) == 5 || random.IntN(2) == 0 {
			index := random.IntN(len(current))
			current = slices.Delete(current, index, index+1)
		}
		if adds {
			added := n.NewNode(network.RoleRegistry, 8+step)
			nodes, current, m.knownVersions[added.Member.Identity] = append(nodes, added), append(current, added), latest+1
		}
		n.ChangeRoster(3, n.Keypers, slices.Clone(current), n.Gateways)
		m.chains = append(m.chains, n.Chain)
		hasViolation = m.hasDisjointMajorities()
	}
	return len(m.chains) - 1, hasViolation
}

func TestNoProbeMajorityIsDisjointFromATickMajority(t *testing.T) {
	const seedCount = 40
	totalChangeCount, uncheckedViolationCount := 0, 0
	for seed := range uint64(seedCount) {
		changeCount, hasViolation := runRandomChanges(t, seed, true)
		require.False(t, hasViolation, "seed %d", seed)
		totalChangeCount += changeCount
		if _, hasViolation = runRandomChanges(t, seed, false); hasViolation {
			uncheckedViolationCount++
		}
	}
	require.Greater(t, totalChangeCount, 4*seedCount)
	require.NotZero(t, uncheckedViolationCount)
}

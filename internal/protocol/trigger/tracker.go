package trigger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Tracker keeps the highest tick of each registry node of the latest roster.
type Tracker struct {
	chain   *network.Chain
	highest map[network.Identity]Tick
	trigger Trigger
	counts  Counts
}

// Counts are a Tracker's totals of ticks.
type Counts struct {
	// Verified ticks cost one signature check each, whatever its result.
	Verified uint64
	// Dropped ticks were replays, or by nodes outside the roster, and cost no signature check.
	Dropped uint64
}

// NewTracker returns a tracker that has seen no tick.
func NewTracker(chain *network.Chain) *Tracker {
	return &Tracker{chain: chain, highest: map[network.Identity]Tick{}}
}

// GetTrigger returns the highest trigger. It never decreases.
func (t *Tracker) GetTrigger() Trigger { return t.trigger }

// GetCounts returns the totals since NewTracker.
func (t *Tracker) GetCounts() Counts { return t.counts }

// SetChain counts ticks under the latest roster of chain from now on, and
// reports whether the trigger advanced, as it can under a smaller majority.
func (t *Tracker) SetChain(chain *network.Chain) (advanced bool) {
	t.chain = chain
	maps.DeleteFunc(t.highest, func(node network.Identity, _ Tick) bool { return !t.isMember(node) })
	return t.updateTrigger()
}

// Add records ticks and reports whether the trigger advanced. It stops at the
// first invalid tick, so a forged message costs one failed signature check.
func (t *Tracker) Add(ticks ...Tick) (advanced bool, err error) {
	changed := false
	for _, tick := range ticks {
		if tick.Round <= max(t.trigger.round, t.highest[tick.Node].Round) || !t.isMember(tick.Node) {
			t.counts.Dropped++
			continue
		}
		if err = t.verifyTick(tick); err != nil {
			break
		}
		t.highest[tick.Node], changed = tick, true
	}
	return changed && t.updateTrigger(), err
}

func (t *Tracker) isMember(node network.Identity) bool {
	return isRegistry(t.chain.GetLatestRoster(), node)
}

func (t *Tracker) verifyTick(tick Tick) error {
	if err := t.chain.Genesis.CheckRound(tick.Round); err != nil {
		return fmt.Errorf("tick of %s: %w", tick.Node, err)
	}
	t.counts.Verified++
	if !tick.Node.Verify(computeTickDigest(t.chain.ID, tick.Round), tick.Signature) {
		return fmt.Errorf("tick of %s for round %d: invalid signature", tick.Node, tick.Round)
	}
	return nil
}

func (t *Tracker) updateTrigger() (advanced bool) {
	roster := t.chain.GetLatestRoster()
	// Roster order, not map order, keeps a seeded simulation reproducible.
	ticks := make([]Tick, len(roster.Registries))
	for index, member := range roster.Registries {
		ticks[index] = t.highest[member.Identity]
	}
	slices.SortStableFunc(ticks, func(a, b Tick) int { return cmp.Compare(b.Round, a.Round) })
	ticks = ticks[:roster.GetRegistryMajority()]
	round := ticks[len(ticks)-1].Round
	if round <= t.trigger.round {
		return false
	}
	t.trigger = Trigger{round: round, ticks: ticks}
	return true
}

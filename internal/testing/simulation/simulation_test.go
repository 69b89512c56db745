package simulation_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/simulation"
)

var (
	firstSeed    = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount    = flag.Uint64("seed-count", 100, "number of consecutive seeds of TestSeeds")
	keyperCount  = flag.Int("keypers", 0, "committee size of TestSeeds, at least 4; 0 lets each seed choose")
	cryptography = flag.String("cryptography", string(simulation.RealDKG), "with -keypers: signatures, dkg or model")
)

// requiredEvents must each occur in any 100 consecutive seeds. Otherwise a fault or a lie has stopped having an effect.
var requiredEvents = []string{
	"power loss", "wipe", "stale restore", "partition", "clock step", "unsynced release lost", "flood", "range request", "probe answered", "attestation delayed", "round anchored",
	"keypers replaced", "registry node replaced", "DKG abort", "DKG complaint", "DKG late_complaint", "false complaint",
	"secret share repaired", "secret share derived again", "epoch extended", "erasure", "market created", "round anchored in two markets",
	"DKG coverage proof", "false coverage proof", "share recovered from a coverage proof", "bad share for the slow reviewer",
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	total := simulation.Result{Counts: map[string]int{}}
	t.Cleanup(func() {
		for _, name := range slices.Sorted(maps.Keys(total.Counts)) {
			t.Logf("%9d %s", total.Counts[name], name)
		}
		t.Logf("longest recovery %v, longest live round %v", total.RecoveryTime, total.LiveLatency)
		for _, name := range requiredEvents {
			if total.Counts[name] == 0 && *seedCount >= 100 && *keyperCount == 0 && !t.Failed() {
				t.Errorf("event %q occurred in none of %d seeds", name, *seedCount)
			}
		}
	})
	var plans []simulation.Plan
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		plan := simulation.NewPlan(seed)
		if *keyperCount > 0 {
			plan = simulation.NewSizedPlan(seed, *keyperCount, simulation.Cryptography(*cryptography))
		}
		plans = append(plans, plan)
		if variant, exists := plan.AddSlowReviewer(); exists {
			plans = append(plans, variant)
		}
		if plan.HasMarket = true; seed%3 == 0 {
			plans = append(plans, plan)
		}
	}
	for _, plan := range plans {
		name := fmt.Sprint(plan.Seed)
		if plan.HasMarket {
			name += "-market"
		}
		if plan.HasSlowReviewer {
			name += "-slow-reviewer"
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := simulation.Run(t, plan)
			mutex.Lock()
			defer mutex.Unlock()
			total.Counts["runs with cryptography "+string(plan.Cryptography)]++
			for name, count := range result.Counts {
				total.Counts[name] += count
			}
			total.RecoveryTime, total.LiveLatency = max(total.RecoveryTime, result.RecoveryTime), max(total.LiveLatency, result.LiveLatency)
		})
	}
}

func TestLargestCommittee(t *testing.T) {
	t.Parallel()
	plan := simulation.NewSizedPlan(1, 256, simulation.ModelOnly)
	plan.FaultDuration = 2 * time.Second
	if count := simulation.Run(t, plan).Counts["round released"]; count < 5 {
		t.Errorf("%d rounds were released, expected at least 5", count)
	}
}

func TestSeedReproducesItsTrace(t *testing.T) {
	t.Parallel()
	hashes := map[uint64]bool{}
	// Seed 1 has real signatures, the even seeds only the model, and the others the real DKG.
	for _, seed := range []uint64{1, 2, 3, 5, 7, 10} {
		first, second := simulation.Run(t, simulation.NewPlan(seed)), simulation.Run(t, simulation.NewPlan(seed))
		if first.TraceHash != second.TraceHash || hashes[first.TraceHash] {
			t.Errorf("seed %d has trace hashes %x and %x, expected equal ones that no other seed has", seed, first.TraceHash, second.TraceHash)
		}
		hashes[first.TraceHash] = true
	}
}

package nodesim

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/scenario"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// These offsets count from the start of the load.
const (
	lastStepOffset = 42 * time.Second
	healingOffset  = 50 * time.Second
	loadDuration   = 60 * time.Second
)

const (
	namedMarket         = "second"
	maxHealthySyncDelay = 8 * time.Millisecond
)

// The runs from firstBatchedSeed on select proof version 2. They have a period that gives batches, and short epochs.
const firstBatchedSeed = 1_000_000

// plan is what a seed fixes before the run. A step selects its targets when it starts, so that it can find a leader.
type plan struct {
	scenario scenario.Scenario
	// ignoresUnreachable is set if the operator recovers a lost majority without waiting for the nodes that are down.
	ignoresUnreachable bool
	// bidRetention is 0 for the default.
	bidRetention time.Duration
	hasConsumer  bool
	// latency and syncDelay are those of healthy links and disks.
	latency, syncDelay time.Duration
	steps              []*step
	// failover, if set, replaces the steps.
	failover *failover
}

// step is one execution of an action.
type step struct {
	action           *action
	offset, duration time.Duration
	// waitsForEvent delays the step until a node, the source, has logged an event.
	waitsForEvent bool
	source        *machine
	// targets, unless it is nil, replaces the drawn targets.
	targets machines
	// peers, unless it is nil, holds the other ends of the targets' changed links.
	peers machines
	// random supplies the step's choices.
	random *rand.Rand
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// drawDuration is log-uniform, so that each order of magnitude is equally likely.
func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), random.Float64())).Round(minimum / 10)
}

func drawPlan(seed uint64) *plan {
	random := rand.New(rand.NewPCG(seed, 0))
	p := &plan{
		scenario: scenario.Scenario{
			Duration: node.Duration{Duration: loadDuration}, Seed: seed, Network: drawNetwork(random),
			Clients: scenario.Clients{
				Traders: 20, Subscribers: 2, FollowUpsPerSecond: 1, ReuseEncapsulation: random.IntN(4) > 0,
				LeadTime: node.Duration{Duration: drawElement(random, 0, 300*time.Millisecond)},
			},
		},
	}
	if seed >= firstBatchedSeed {
		p.scenario.Network.Period.Duration, p.scenario.Network.EpochDuration.Duration = 500*time.Millisecond, 10*time.Second
	}
	p.hasConsumer = random.IntN(4) == 0
	p.ignoresUnreachable = random.IntN(3) == 0
	if random.IntN(4) == 0 || p.hasConsumer {
		p.bidRetention = 40 * time.Second
	}
	p.latency = drawDuration(random, 100*time.Microsecond, 30*time.Millisecond)
	p.syncDelay = drawDuration(random, 200*time.Microsecond, maxHealthySyncDelay)
	for _, market := range append([]string{network.DefaultMarketName}, p.scenario.Network.Markets...) {
		p.scenario.Loads = append(p.scenario.Loads, drawLoads(random, market)...)
	}
	p.steps = drawSteps(random)
	return p
}

func drawNetwork(random *rand.Rand) scenario.Network {
	size := scenario.Network{
		Keypers: drawElement(random, 4, 4, 4, 7), Registries: drawElement(random, 3, 5), Gateways: drawElement(random, 3, 5),
		NonVotingGateways: drawElement(random, 0, 0, 0, 1), Openers: drawElement(random, 0, 0, 1, 2),
		CutoffMargin:  &node.Duration{Duration: drawElement(random, network.DefaultCutoffMargin, network.DefaultCutoffMargin, 0, 400*time.Millisecond)},
		Period:        node.Duration{Duration: drawElement[time.Duration](random, 500, 1000, 1000, 1000, 2000, 2000) * time.Millisecond},
		EpochDuration: node.Duration{Duration: drawElement(random, 20*time.Second, 30*time.Second, 10*time.Minute)},
	}
	if random.IntN(4) == 0 {
		size.Markets, size.Gateways = []string{namedMarket}, 3
	}
	return size
}

// drawLoads returns a steady load, a burst for a single round, and a few bids for distant rounds.
func drawLoads(random *rand.Rand, market string) []scenario.Load {
	steady := scenario.Load{
		Market: market, BidsPerSecond: drawElement(random, 1.0, 3, 5), Interval: scenario.Interval{To: node.Duration{Duration: loadDuration}},
		Payloads: []scenario.Payload{{MaxSize: 64, Weight: 85}, {MaxSize: 1024, Weight: 13}, {MaxSize: bid.MaxPayloadSize, Weight: 2}},
	}
	burst, distant := steady, steady
	burst.BidsPerSecond, burst.RoundInterval.Duration = drawElement(random, 20.0, 60), 5*time.Second
	burst.From.Duration = time.Duration(random.Int64N(int64(lastStepOffset)))
	burst.To.Duration = burst.From.Duration + 2*time.Second
	distant.BidsPerSecond, distant.Spread.Duration, distant.LastTrigger.Duration = 1, 15*time.Second, loadDuration
	return []scenario.Load{steady, burst, distant}
}

// drawSteps first disables a random half of the actions. Runs that repeat a few actions reach states that an even mix does not.
func drawSteps(random *rand.Rand) (steps []*step) {
	var enabled []*action
	for len(enabled) == 0 {
		for index := range actions {
			if random.IntN(2) == 0 {
				enabled = append(enabled, slices.Repeat([]*action{&actions[index]}, actions[index].weight)...)
			}
		}
	}
	for index := range 4 + random.IntN(20) {
		offset := time.Duration(1+random.Int64N(lastStepOffset.Milliseconds())) * time.Millisecond
		// Half of the steps closely follow the start or the end of another, to hit the reaction to it.
		if index > 0 && random.IntN(2) == 0 {
			previous := steps[index-1]
			delay := drawElement(random, 0, previous.duration) + drawDuration(random, 10*time.Millisecond, 5*time.Second)
			offset = min(previous.offset+delay, lastStepOffset)
		}
		steps = append(steps, &step{
			action: drawElement(random, enabled...), offset: offset, random: rand.New(rand.NewPCG(random.Uint64(), 0)),
			duration: min(drawDuration(random, 200*time.Millisecond, 20*time.Second), healingOffset-offset), waitsForEvent: random.IntN(3) == 0,
		})
	}
	slices.SortStableFunc(steps, func(first, second *step) int { return cmp.Compare(first.offset, second.offset) })
	// This action wipes keypers only as the first fault.
	if index := slices.IndexFunc(steps, func(planned *step) bool { return planned.action.name == restoreWithWipedKeypers }); index > 0 {
		steps[0].action, steps[0].waitsForEvent, steps[index].action = steps[index].action, false, steps[0].action
	}
	return steps
}

func (p *plan) hasAction(names ...string) bool {
	return slices.ContainsFunc(p.steps, func(planned *step) bool { return slices.Contains(names, planned.action.name) })
}

func (p *plan) mayRecover() bool {
	return slices.ContainsFunc(p.steps, func(planned *step) bool { return planned.action.mayRecover })
}

func (p *plan) printTo(output io.Writer) {
	size := &p.scenario.Network
	fmt.Fprintf(output, "seed %d: %d keypers, %d registry nodes, %d markets of %d voting and %d other gateways, %d openers\n",
		p.scenario.Seed, size.Keypers, size.Registries, 1+len(size.Markets), size.Gateways, size.NonVotingGateways, size.Openers)
	fmt.Fprintf(output, "period %s, epoch %s, cutoff margin %s, bid retention %s, latency %s, sync %s\n",
		size.Period, size.EpochDuration, size.CutoffMargin, p.bidRetention, p.latency, p.syncDelay)
	for index, planned := range p.steps {
		fmt.Fprintf(output, "step %d: %s at +%s for %s\n", index+1, planned.action.name, planned.offset, planned.duration)
	}
}

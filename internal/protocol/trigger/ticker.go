package trigger

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// ClockTolerance bounds how far a node ticks ahead of what it can prove about
	// the majority's clocks. It has to exceed the one-way delay between registry
	// nodes, or ticks are late by the difference.
	ClockTolerance = 250 * time.Millisecond
	// SampleInterval is how often a node samples each peer's raw clock.
	SampleInterval = 500 * time.Millisecond
	// SampleLifetime is how long a sample is extrapolated.
	SampleLifetime = 3 * time.Second
)

// Reading is one reading of a node's two clocks.
type Reading struct {
	// Wall is the raw wall clock, which may be wrong and may step.
	Wall time.Time
	// Uptime is the monotonic time since the process started.
	Uptime time.Duration
}

// Ticker decides which round a registry node ticks and how it answers probes.
// It keeps no tick on disk: after a start it bounds its earlier ticks from the
// majority's clocks, which also covers a wiped or restored data directory.
type Ticker struct {
	chain   *network.Chain
	self    network.Identity
	samples map[network.Identity]Sample
	ticked  network.Round
	join    joinState
}

// NewTicker returns the ticker of the registry node self, with no samples.
func NewTicker(chain *network.Chain, self network.Identity) *Ticker {
	return &Ticker{chain: chain, self: self, samples: map[network.Identity]Sample{}}
}

// SetChain makes the latest roster of chain define the majority.
func (t *Ticker) SetChain(chain *network.Chain) { t.chain = chain }

// AddSample replaces the sample of peer, unless that one was requested later.
func (t *Ticker) AddSample(peer network.Identity, sample Sample) {
	// Round(0) strips a monotonic reading, which would hide clock steps from comparisons.
	sample.Wall = sample.Wall.Round(0)
	if sample.Sent >= t.samples[peer].Sent {
		t.samples[peer] = sample
	}
}

// listBounds returns lower and upper bounds of the current raw clock of every
// node with a live sample, each in ascending order. Both are nil unless the
// nodes are a majority and this node has joined.
func (t *Ticker) listBounds(now Reading) (lower, upper []time.Time) {
	if !t.hasJoined(now.Uptime) {
		return nil, nil
	}
	return t.listRosterBounds(t.chain.GetLatestRoster(), now)
}

// BoundTrueTime returns an interval that holds the true time if this node is one of a majority of roster
// with correct clocks, whatever the others report. ok is false while fewer than a majority have been sampled.
func (t *Ticker) BoundTrueTime(roster *network.Roster, now Reading) (earliest, latest time.Time, ok bool) {
	lower, upper := t.listRosterBounds(roster, now)
	if lower == nil {
		return time.Time{}, time.Time{}, false
	}
	// The highest clocks of a majority include a correct one, and so do the lowest.
	majority, own := roster.GetRegistryMajority(), now.Wall.Round(0)
	earliest, latest = lower[len(lower)-majority], upper[majority-1]
	if own.After(latest) {
		// Either this clock is fast, or the samples are older than the monotonic clock says.
		latest = latest.Add(min(own.Sub(latest), t.boundSuspension(now)))
	} else if narrowed := own.Add(clockSkew); narrowed.After(lower[majority-1]) && narrowed.Before(latest) {
		// A peer's clock is known only to within the network delay, and the node's own exactly. It narrows
		// the interval unless it is behind a clock that may be the lowest correct one. See journal/anchors.md.
		latest = narrowed
	}
	return earliest, latest, true
}

// boundSuspension returns how long the machine may have been suspended since it requested a live sample.
// The monotonic clock stops meanwhile, so a suspension looks like a forward step of the wall clock.
func (t *Ticker) boundSuspension(now Reading) (longest time.Duration) {
	for _, sample := range t.samples {
		if now.Uptime-sample.Received <= SampleLifetime {
			wallAge, monotonicAge := now.Wall.Round(0).Sub(sample.SentWall), now.Uptime-sample.Sent
			longest = max(longest, wallAge-monotonicAge)
		}
	}
	return longest
}

// GetTickedRound returns the highest round that Advance has returned.
func (t *Ticker) GetTickedRound() network.Round { return t.ticked }

func (t *Ticker) listRosterBounds(roster *network.Roster, now Reading) (lower, upper []time.Time) {
	for _, member := range roster.Registries {
		sample, found := t.samples[member.Identity]
		if member.Identity == t.self {
			sample, found = Sample{Wall: now.Wall.Round(0), Sent: now.Uptime, Received: now.Uptime}, true
		}
		if found && now.Uptime-sample.Received <= SampleLifetime {
			lower = append(lower, sample.Wall.Add(now.Uptime-sample.Received))
			upper = append(upper, sample.Wall.Add(now.Uptime-sample.Sent))
		}
	}
	if len(lower) < roster.GetRegistryMajority() {
		return nil, nil
	}
	slices.SortFunc(lower, time.Time.Compare)
	slices.SortFunc(upper, time.Time.Compare)
	return lower, upper
}

// GetAgreedTime returns the node's raw clock, clamped to the bounds of the time
// that a majority's raw clocks have reached. The result exceeds the node's own
// clock only if a majority's clocks provably do. ok is false while fewer than a
// majority have been sampled.
func (t *Ticker) GetAgreedTime(now Reading) (agreed time.Time, ok bool) {
	lower, upper := t.listBounds(now)
	if lower == nil {
		return time.Time{}, false
	}
	index := len(lower) - t.chain.GetLatestRoster().GetRegistryMajority()
	limit := slices.MinFunc([]time.Time{now.Wall.Round(0), upper[index], lower[index].Add(ClockTolerance)}, time.Time.Compare)
	if limit.Before(lower[index]) {
		return lower[index], true
	}
	return limit, true
}

// Advance returns the highest round that the node ticks, and the agreed time
// until the next one is due. The caller signs and sends the round if it is higher
// than before, and calls again no later than after wait.
func (t *Ticker) Advance(now Reading) (ticked network.Round, wait time.Duration) {
	agreed, ok := t.GetAgreedTime(now)
	if !ok {
		return t.ticked, SampleInterval
	}
	t.ticked = max(t.ticked, t.chain.Genesis.GetDueRound(agreed))
	if t.ticked == t.chain.Genesis.GetMaxRound() {
		return t.ticked, SampleInterval
	}
	return t.ticked, t.chain.Genesis.GetTriggerTime(t.ticked + 1).Sub(agreed)
}

// AnswerProbe returns a round above which the node has ticked nothing. ok is
// false while the node cannot bound its ticks; it then must not answer.
func (t *Ticker) AnswerProbe(now Reading) (round network.Round, ok bool) {
	_, upper := t.listBounds(now)
	if upper == nil {
		return 0, false
	}
	// The lowest clocks of a majority include a correct one, so the highest of
	// them is not behind the true time. An earlier process of this node, or the
	// node that it replaces, ticked at most ClockTolerance beyond the true time at
	// which this one started or joined.
	started := upper[t.chain.GetLatestRoster().GetRegistryMajority()-1].Add(t.join.joinedAt - now.Uptime)
	agreed, _ := t.GetAgreedTime(now)
	round = max(t.ticked, t.chain.Genesis.GetDueRound(agreed))
	// Answering with the higher bound would be safe too, but would close rounds that are not due.
	return round, round >= t.chain.Genesis.GetDueRound(started.Add(ClockTolerance))
}

package release

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// This file decides who combines a live round. The choice affects only cost: every node
// falls back to combining itself, and verifies what another has combined. See
// journal/release-combiners.md.

const (
	// pushDuration is the time after a live trigger within which shares are sent
	// without a request. Later they are part of a backlog.
	pushDuration = time.Second
	// liveCombinerCount members combine a live round for the whole committee.
	liveCombinerCount = 3
	// A member waits for the combiners twice as long as the previous key took,
	// within these bounds.
	minFallbackDelay = 50 * time.Millisecond
	maxFallbackDelay = 200 * time.Millisecond

	// A combiner saves work and costs one more trip. A node that has had no key
	// within nearKeyLatency of its trigger concludes that trips are long, and may
	// subscribe to all shares. Load also slows keys, and is the worst reason to
	// switch, so one fast key outweighs nearRounds slow ones.
	nearKeyLatency    = 30 * time.Millisecond
	nearMemberCount   = 64
	nearRounds        = 256
	initialNearRounds = 2
)

// distance is what the node has learnt from the latency of live keys.
type distance struct {
	lastKeyLatency time.Duration
	// remainingNearRounds counts the slow keys until the node stops using combiners.
	remainingNearRounds int
	// subscribedLatency is the lowest key latency since the last subscribed round, that one included.
	subscribedLatency time.Duration
	hasNearRelay      bool
}

func (d *distance) addKeyLatency(latency time.Duration, memberCount int) {
	d.lastKeyLatency, d.remainingNearRounds = latency, max(d.remainingNearRounds-1, 0)
	// Sending to all members and combining both take time in proportion to the committee.
	if latency <= max(nearKeyLatency, nearKeyLatency*time.Duration(memberCount)/nearMemberCount) {
		d.remainingNearRounds = nearRounds
	}
}

func (s *roundState) isPushed(now time.Time) bool {
	return s.live && now.Sub(s.activatedAt) < pushDuration
}

// listLiveCombiners returns live members that are evenly spaced over the
// committee, so that a failed region or rack holds few of them.
func (s *roundState) listLiveCombiners() (combiners []*peer) {
	members := s.committee.members
	for position := range liveCombinerCount {
		start := int(s.round%network.Round(len(members))) + position*len(members)/liveCombinerCount
		for offset := range members {
			if member := members[(start+offset)%len(members)]; member.live && !slices.Contains(combiners, member) {
				combiners = append(combiners, member)
				break
			}
		}
	}
	return combiners
}

// pushShare sends the node's share of a live round to the observers, which
// always combine for themselves, and then to the members that combine.
func (m *Machine) pushShare(now time.Time, state *roundState, stage Stage) {
	progress := &state.stages[stage]
	recipients := slices.Concat(progress.requesters, state.listLiveCombiners())
	for _, target := range m.peers {
		if _, isMember := state.committee.indexes[target.identity]; !isMember || slices.Contains(recipients, target) {
			state.sendOwnShare(stage, target)
		} else {
			progress.skipped = append(progress.skipped, target)
		}
	}
	progress.fallbackAt = now.Add(min(max(2*m.distance.lastKeyLatency, minFallbackDelay), maxFallbackDelay))
	if stage == StageSignature {
		m.subscribeAhead(state.round)
	}
}

// pushToSkipped sends the node's share to the other members if the combiners are late.
func (m *Machine) pushToSkipped(now time.Time, state *roundState) {
	stage := state.getStage()
	progress := &state.stages[stage]
	if len(progress.skipped) > 0 && !state.divided && !state.hasClaims() && m.isDue(now, progress.fallbackAt) {
		m.counts.Fallbacks++
		for _, target := range progress.skipped {
			state.sendOwnShare(stage, target)
		}
		progress.skipped = nil
	}
}

// announceValue sends a value that the node has combined to those that wait for it.
func (m *Machine) announceValue(now time.Time, state *roundState, value Value) {
	var recipients []*peer
	switch committee := state.committee; {
	case !committee.isMember:
		if !state.divided && m.config.IsGateway(m.config.Self) && m.decideRelay(now, state, value.Stage) {
			recipients = committee.members
		}
	case state.divided:
		recipients = m.peers
	case slices.Contains(state.listLiveCombiners(), committee.members[committee.self]):
		recipients = committee.members
	}
	for _, target := range recipients {
		// A backlog's bids open only after its releases, so hundreds of gateways need not get each key twice.
		if target.connected && (value.Stage == StageSignature || !target.isInNamedMarket) {
			target.sendValue(value)
		}
	}
}

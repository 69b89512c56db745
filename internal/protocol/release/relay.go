package release

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// A member must have a live round's key before it can sign, and a distant combiner costs it one more trip.
// Gateways combine every round anyway, on more cores, so they relay what they combine unless the key was fast. A member with neither
// a near combiner nor a near gateway subscribes: it asks all members ahead of time for their shares.
//
// As with the combiners, only cost depends on this. Every relayed value is verified. See journal/release-relay.md.

const (
	// A gateway that has a key within minRelayedKeyLatency of its trigger is near to the members, and so are their
	// combiners. Its writes to every member would only delay its opening. See journal/round-fixed-cost.md.
	minRelayedKeyLatency = nearKeyLatency / 2
	// A relay counts as distant once keys take this much longer than they did with a subscription.
	relayTolerance = 20 * time.Millisecond
	// A member repeats that measurement once in this many rounds, because a slow round may have distorted it.
	subscriptionProbeRounds = 32
	// subscriptionLead is the least time by which a subscription precedes its round.
	subscriptionLead = 200 * time.Millisecond
)

// recordKeyLatency learns from the key of a live round.
func (m *Machine) recordKeyLatency(state *roundState, latency time.Duration) {
	d := &m.distance
	d.addKeyLatency(latency, len(state.committee.members))
	if state.subscribed {
		d.subscribedLatency = latency
	}
	d.subscribedLatency = min(d.subscribedLatency, latency)
	d.hasNearRelay = len(state.stages[StageKey].relays) > 0 && latency <= d.subscribedLatency+relayTolerance
}

// decideRelay reports whether a gateway sends the members the value of stage that it has just combined. It postpones a fast key.
func (m *Machine) decideRelay(now time.Time, state *roundState, stage Stage) bool {
	age := now.Sub(state.activatedAt)
	if stage == StageSignature {
		return !state.live || age >= minFallbackDelay || m.distance.lastKeyLatency >= minRelayedKeyLatency
	}
	state.isKeyRelayPostponed = state.live && age < minRelayedKeyLatency
	return !state.isKeyRelayPostponed
}

// relayPostponedKey runs while a round is unfinished. The members may be unable to reach each other.
func (m *Machine) relayPostponedKey(now time.Time, state *roundState) {
	if state.isKeyRelayPostponed && !state.finished && m.isDue(now, state.activatedAt.Add(minFallbackDelay)) {
		state.isKeyRelayPostponed = false
		m.announceValue(now, state, Value{Round: state.round, Stage: StageKey, Key: *state.key})
	}
}

// subscribeAhead requests all shares of a coming round if the node has to combine that one itself.
// The requests travel with the signature shares of round, when no member is waiting for a key.
func (m *Machine) subscribeAhead(round network.Round) {
	if m.distance.remainingNearRounds > 0 {
		return
	}
	period := m.config.Genesis.GetPeriod()
	state := m.createRound(round + min(1+network.Round(subscriptionLead/period), m.headWindow/2))
	if state == nil || !state.committee.isMember || state.subscribed {
		return
	}
	if m.distance.hasNearRelay && (state.round+network.Round(state.committee.self))%subscriptionProbeRounds != 0 {
		return
	}
	state.subscribed = true
	for _, member := range state.committee.members {
		for stage := StageKey; member.connected && stage < stageCount; stage++ {
			member.sendRequest(ShareRequest{Round: state.round, Stage: stage})
		}
	}
}

// admitRelay reports whether sender is a gateway that has not relayed the value of this stage yet.
func (m *Machine) admitRelay(progress *stageState, sender *peer) bool {
	if slices.Contains(progress.relays, sender) || !m.config.IsGateway(sender.identity) {
		return false
	}
	progress.relays = append(progress.relays, sender)
	return true
}

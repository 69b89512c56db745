package release

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The delay between two requests for a round's shares doubles between these bounds.
const (
	minRetransmitDelay = 250 * time.Millisecond
	maxRetransmitDelay = time.Second
)

// maxDeferredRequests is one peer's requests for a whole backlog window.
const maxDeferredRequests = int(stageCount) * backlogWindow

// getFirstRetransmitDelay returns about twice the time that a live round is
// expected to take, so that a large or distant committee sends no request without a loss.
func (m *Machine) getFirstRetransmitDelay() time.Duration {
	return min(max(4*m.distance.lastKeyLatency, minRetransmitDelay), maxRetransmitDelay)
}

// requestShares asks the members for the shares that a confirmed round lacks.
// Below the threshold it returns the round to scanBacklog instead.
func (m *Machine) requestShares(now time.Time, state *roundState, queuePosition int) {
	if !state.confirmed || state.hasClaims() || !m.isDue(now, state.requestAt) {
		return
	}
	// No honest member can answer for a known key that may not be signed yet.
	if state.divided && state.requestCount > 0 && ((state.key != nil && state.round > m.signableThrough) || !m.isStalled(now)) {
		return
	}
	spareCount := state.committee.countLive() - state.committee.threshold
	if spareCount < 0 {
		state.confirmed = false
		return
	}
	if state.divided && state.requestCount > 0 && !state.requestedAll && queuePosition > getMaxEscalatedPosition(spareCount) {
		return
	}
	delay := backoff.Policy{Min: minRetransmitDelay, Max: maxRetransmitDelay}.GetDelay(state.requestCount)
	if !state.divided {
		m.requestFromAll(state)
	} else if m.requestDivided(state); !state.requestedAll {
		delay = escalationDelay
	}
	state.requestCount++
	state.requestAt = now.Add(delay)
	m.isDue(now, state.requestAt)
}

// requestFromMember asks for both stages at once, so that the member sends its
// signature share without a further round trip.
func (m *Machine) requestFromMember(state *roundState, index network.KeyperIndex) {
	member := state.committee.members[index]
	if !member.connected {
		return
	}
	for stage := state.getStage(); stage < stageCount; stage++ {
		if !state.hasShare(stage, index) {
			m.counts.ShareRequests++
			member.sendRequest(ShareRequest{Round: state.round, Stage: stage})
		}
	}
}

// repeatLostItems sends a reconnected member the requests and the backlog's keys that it may have lost.
func (m *Machine) repeatLostItems(member *peer) {
	for _, state := range m.rounds {
		if !state.requestedAll {
			continue
		}
		index, isMember := state.committee.indexes[member.identity]
		if isMember && state.divided && state.key != nil {
			member.sendValue(Value{Round: state.round, Stage: StageKey, Key: *state.key})
		}
		if isMember && state.confirmed {
			m.requestFromMember(state, index)
		}
	}
}

// answerRequest sends the node's share, now or as soon as it has one. For a
// finished round it sends the release, or only its ranges if the round is old.
func (m *Machine) answerRequest(requester *peer, request ShareRequest) {
	if m.held.Contains(request.Round) {
		if request.Round > m.trigger+m.headWindow {
			return
		}
		outbox, release := requester.getOutbox(), &m.recent[request.Round%backlogWindow]
		isRepeated := len(outbox.Values) > 0 && outbox.Values[len(outbox.Values)-1].Round == request.Round
		if release.Round == request.Round && !isRepeated {
			requester.sendValue(Value{Round: release.Round, Stage: StageSignature, Key: release.Key, Signature: release.Signature})
		}
		return
	}
	if m.lacksEntry(request.Round) {
		if len(requester.deferredRequests) < maxDeferredRequests {
			requester.deferredRequests = append(requester.deferredRequests, request)
		}
		return
	}
	state := m.admitRound(request.Round)
	if state == nil || !state.committee.isMember {
		return
	}
	if request.Stage == StageKey && state.key != nil {
		requester.sendValue(Value{Round: state.round, Stage: StageKey, Key: *state.key})
	}
	// An own share exists only after the trigger, so an early request just waits.
	if progress := &state.stages[request.Stage]; progress.own != nil {
		state.sendOwnShare(request.Stage, requester)
	} else if !slices.Contains(progress.requesters, requester) {
		progress.requesters = append(progress.requesters, requester)
	}
}

// lacksEntry reports whether round is unfinished and may be due, but the node has no
// schedule entry for it yet. A returning keyper is asked for a backlog in that state.
func (m *Machine) lacksEntry(round network.Round) bool {
	if _, found := m.findRound(round); found || round <= m.erasedThrough || (m.trigger > 0 && round > m.trigger+m.headWindow) {
		return false
	}
	return round > m.scheduled.GetHighest() || (m.scheduled.Contains(round) && m.getEntry(round) == nil)
}

// answerDeferredRequests answers each peer's deferred requests up to the first that still lacks its entry.
func (m *Machine) answerDeferredRequests() {
	for _, requester := range m.peers {
		for len(requester.deferredRequests) > 0 && !m.lacksEntry(requester.deferredRequests[0].Round) {
			request := requester.deferredRequests[0]
			requester.deferredRequests = requester.deferredRequests[1:]
			m.answerRequest(requester, request)
		}
	}
}

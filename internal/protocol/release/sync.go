package release

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/rangesync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// syncDelay is how long an active round is left to the share exchange.
	syncDelay = 300 * time.Millisecond
	// quietTime is the time before an expected trigger in which no range is
	// verified. It is about the duration of one such job.
	quietTime = 40 * time.Millisecond
	// joinTime is how long ranges wait for a starting keyper's first key share.
	joinTime = 2 * time.Second
)

type syncState struct {
	syncer    *rangesync.Syncer
	needsPlan bool
	// planAt is the syncer's deadline, or that of a round's syncDelay.
	planAt    time.Time
	plannedAt time.Time
	// responses await verification. The syncer bounds their number.
	responses []response
	verifying bool
	// joinUntil is joinTime after the node first lacked the key share of a live round.
	joinUntil time.Time
}

type response struct {
	request  rangesync.Request
	releases []network.Release
}

// HandleFetch ends a range request with the unverified releases that the peer
// returned; none if the request failed or timed out.
func (m *Machine) HandleFetch(now time.Time, request rangesync.Request, releases []network.Release) {
	m.sync.needsPlan = true
	previous := request.First - 1
	for _, release := range releases {
		if release.Round <= previous || release.Round > request.Last {
			releases = nil
			break
		}
		previous = release.Round
	}
	if len(releases) == 0 {
		m.sync.syncer.Finish(now, request, false)
		return
	}
	m.sync.syncer.MarkReceived(request)
	m.sync.responses = append(m.sync.responses, response{request, releases})
}

func (m *Machine) flushSync(now time.Time) {
	if len(m.sync.responses) > 0 && !m.sync.verifying {
		// Without a current peer, a backlog is about to be confirmed.
		currentCount, _ := m.countPeersByLag()
		if isUrgent := currentCount == 0 || m.isBacklogWaitingForSync(); isUrgent || !m.mustYield(now) {
			m.verifyResponse(m.sync.responses[0], !isUrgent)
			m.sync.responses = m.sync.responses[1:]
		}
	}
	if !m.sync.needsPlan && (m.sync.planAt.IsZero() || !m.isDue(now, m.sync.planAt)) {
		return
	}
	if len(m.rounds) >= minSharedBacklog && !m.isDue(now, m.sync.plannedAt.Add(m.getPassInterval())) {
		return
	}
	m.sync.plannedAt = now
	var excluded []network.Round
	var retryAt time.Time
	for _, state := range m.rounds {
		if (state.active && now.Sub(state.activatedAt) < syncDelay) || state.hasClaims() || (state.divided && m.backlog.stallAt.After(now)) {
			excluded, retryAt = append(excluded, state.round), now.Add(syncDelay)
		}
	}
	requests, planAt := m.sync.syncer.Plan(now, m.getMissing(m.trigger).Subtract(roundset.CollectRounds(excluded)))
	if planAt.IsZero() || (!retryAt.IsZero() && retryAt.Before(planAt)) {
		planAt = retryAt
	}
	m.output.Fetches = append(m.output.Fetches, requests...)
	m.sync.needsPlan, m.sync.planAt = false, planAt
	m.isDue(now, planAt)
}

// isBacklogWaitingForSync reports whether the node cannot sign a backlog because it
// lacks a round before it that the network has finished.
func (m *Machine) isBacklogWaitingForSync() bool {
	first := slices.IndexFunc(m.rounds, func(state *roundState) bool { return state.confirmed && state.round > m.signableThrough })
	return first >= 0 && m.rounds[first].divided && m.rounds[first].round > m.signableThrough+1
}

// mustYield reports whether verification of a range would compete with a live
// round, or with the derivation of the secret share that those rounds need. After
// that, at least a quarter of each period remains for it.
func (m *Machine) mustYield(now time.Time) bool {
	if m.counts.KeySharesSent == 0 && !m.isDue(now, m.sync.joinUntil) {
		return true
	}
	period := m.config.Genesis.GetPeriod()
	if index, found := m.findRound(m.trigger); found && m.rounds[index].live && !m.isDue(now, m.triggerReceivedAt.Add(min(period/2, syncDelay))) {
		return true
	}
	expectedAt, margin := m.triggerReceivedAt.Add(period), min(period/4, quietTime)
	return now.After(expectedAt.Add(-margin)) && !m.isDue(now, expectedAt.Add(margin))
}

// verifyResponse starts the one job of range sync, which verifies a response in
// one batch per epoch.
func (m *Machine) verifyResponse(fetched response, isBackground bool) {
	var batches [][]*verification
	var releases []network.Release
	complete := uint64(len(fetched.releases)) == fetched.request.Count()
	for _, release := range fetched.releases {
		if m.held.Contains(release.Round) {
			continue
		}
		entry := m.getEntry(release.Round)
		if entry == nil || entry.Epoch.Record.Epoch != release.Epoch {
			complete = false
			break
		}
		item := &verification{}
		item.add(m.config.Backend.NewStatement(entry.Epoch, release.Round, nil), release.Key)
		item.add(m.config.Backend.NewStatement(entry.Epoch, release.Round, &release.Key), release.Signature)
		if len(releases) == 0 || releases[len(releases)-1].Epoch != release.Epoch {
			batches = append(batches, nil)
		}
		batches[len(batches)-1], releases = append(batches[len(batches)-1], item), append(releases, release)
	}
	m.sync.verifying = true
	m.output.Jobs = append(m.output.Jobs, &Job{IsBackground: isBackground, run: func() {
		for _, batch := range batches {
			verifyAll(m.config.Backend, batch)
		}
	}, apply: func(now time.Time) {
		for _, batch := range batches {
			for _, item := range batch {
				if item.isValid {
					m.finishRound(releases[0], now)
				} else {
					m.counts.InvalidItems++
				}
				complete, releases = complete && item.isValid, releases[1:]
			}
		}
		m.sync.verifying, m.sync.needsPlan = false, true
		m.sync.syncer.Finish(now, fetched.request, complete)
	}})
}

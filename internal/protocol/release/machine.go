// Package release is the protocol that turns triggers into releases, as a
// deterministic state machine without I/O. Keypers and gateways run the same
// machine; a node outside a round's committee observes that round.
//
// The driver calls a Handle method for each event, then Flush, and acts on the
// Output. All times are monotonic: only their differences are used.
//
// Invariants:
//   - No share, key or release of a round leaves the machine before its trigger.
//   - A key share is sent only as Backend.LoadKeyShares returned it, that is, saved.
//   - Only a verified key is signed, and only once every earlier round's key is
//     known or covered by a later release or an erasure.
//   - A key share is computed on demand only for a round that a threshold of its
//     committee reports as unfinished.
//   - Memory is bounded by the windows below, and curve work by one check per
//     round, stage and committee member or gateway.
//
// Every message advertises its sender's finished rounds. While fewer than a threshold are up, no request is sent, but
// key shares still go out on each trigger. A share or request that arrives early is kept until its trigger. The
// gateways of a named market get their shares after the combiners, and send the keypers no key or signature.
package release

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/rangesync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// headWindow is the distance from the trigger, in either direction, within
	// which a round's messages are always kept.
	headWindow = 32
	// backlogWindow bounds the unfinished rounds that are worked on at once, the
	// other rounds whose messages are kept, and the releases kept for answers.
	// It covers ten minutes at a period of 100 ms.
	backlogWindow = 8192
	// maxIdleRounds bounds the old rounds that stay in memory while nobody works on them, as in an outage.
	maxIdleRounds = 1024
	// maxLiveStep is the largest advance of the trigger that counts as live
	// operation. After a larger one, the rounds may be finished elsewhere.
	maxLiveStep = 4
	// lockWindow replaces both headWindow and maxLiveStep for locks, of which 100 can share a trigger.
	lockWindow                   = 256
	minBatchLimit, maxBatchLimit = 256, 512
	// A message waits for a pass over a large backlog for up to flushDelayPerRound times its size, or minFlushDelay.
	// A pass takes about 0.5 µs a round, so that limits passes to a twentieth of a core.
	minFlushDelay      = 5 * time.Millisecond
	flushDelayPerRound = 10 * time.Microsecond
)

// Config holds the fixed inputs of a Machine.
type Config struct {
	Self    network.Identity
	Genesis *network.Genesis
	Backend Backend
	// GetEntry returns the verified schedule entry of round, or nil if the node has none.
	GetEntry func(round network.Round) *network.ScheduleEntry
	// IsGateway reports whether the latest roster lists a node as a gateway of the default market.
	IsGateway func(node network.Identity) bool
	// IsInNamedMarket reports whether a node is a gateway of another market. Such a node relays nothing.
	IsInNamedMarket func(node network.Identity) bool
	// Held is the set of releases on disk.
	Held roundset.Set
	// WorkerCount bounds the jobs that run at once, apart from one for range sync.
	WorkerCount int
	// Seed determines the jitter and the choice of sync peers.
	Seed uint64
	// IsLocks is set if the rounds are the numbers of auction locks. Many of those fall due at once,
	// days may pass between two, and a later one may have an earlier committee.
	IsLocks bool
}

// Envelope is a message with its destination.
type Envelope struct {
	To      network.Identity
	Message *Message
}

// RoundKey is a verified round key.
type RoundKey struct {
	Round network.Round
	Key   network.G2
}

// Record is a verified release that the driver must save.
type Record struct {
	Release network.Release
}

// Output is what the driver must do after a Flush.
type Output struct {
	Messages []Envelope
	Jobs     []*Job
	// Fetches are range requests. Each must end in one call of HandleFetch.
	Fetches []rangesync.Request
	// Keys are the keys that became known ahead of their releases.
	Keys    []RoundKey
	Records []Record
	// Arrivals cover the rounds that have just become served long after their releases arrived.
	Arrivals []Arrival
	// HasUnverifiedReleases is set if releases, or reports of them, have arrived that a later Output may list in Arrivals.
	HasUnverifiedReleases bool
	// Shares belong to stalled rounds. The driver may log them and pass them to
	// HandleLoggedShare after a restart; nothing waits for that write.
	Shares []LoggedShare
	// BacklogAdvanced is set if a large backlog has gained a share of this node, a key or a release.
	BacklogAdvanced bool
	// Deadline is the time of the next Flush if no event occurs; zero for none.
	Deadline time.Time
}

// Machine is the release state of one node. It is not safe for concurrent use.
type Machine struct {
	config Config
	random *rand.Rand
	output Output
	// headWindow and maxLiveStep are the constants of those names, or lockWindow.
	headWindow, maxLiveStep network.Round
	// hasUrgentEvent is set if a job has ended since flushedAt.
	hasUrgentEvent bool
	flushedAt      time.Time

	trigger           network.Round
	triggerReceivedAt time.Time
	preparedRound     network.Round
	scheduled         roundset.Set
	erasedThrough     network.Round
	lastEntry         *network.ScheduleEntry
	missedEntry       bool                  // Config.GetEntry has returned nil since the last HandleSchedule.
	committees        map[uint64]*committee // by roster version

	held            roundset.Set
	releasedThrough network.Round
	signableThrough network.Round
	// recent holds the latest releases, at their round modulo its length.
	recent   []recentRelease
	arrivals arrivalState
	// rounds holds the unfinished rounds that have any state, in ascending order.
	rounds []*roundState

	peers           []*peer
	peersByIdentity map[network.Identity]*peer
	heartbeatAt     time.Time

	counts          Counts
	runningJobCount int
	distance        distance
	backlog         backlogState
	sync            syncState
}

// New returns a machine that knows no trigger, schedule or peer yet.
func New(config Config) *Machine {
	random := rand.New(rand.NewPCG(config.Seed, 0))
	m := &Machine{
		config:          config,
		headWindow:      headWindow,
		maxLiveStep:     maxLiveStep,
		random:          random,
		committees:      map[uint64]*committee{},
		held:            config.Held,
		recent:          make([]recentRelease, backlogWindow),
		peersByIdentity: map[network.Identity]*peer{},
		distance:        distance{remainingNearRounds: initialNearRounds},
		sync:            syncState{syncer: rangesync.NewSyncer(random)},
	}
	if config.IsLocks {
		m.headWindow, m.maxLiveStep = lockWindow, lockWindow
	}
	return m
}

// HandleSchedule sets the scheduled rounds. The driver also calls it when
// Config.GetEntry has obtained an entry that it lacked.
func (m *Machine) HandleSchedule(first, last network.Round) {
	if scheduled := roundset.New(first, last); m.missedEntry || !slices.Equal(scheduled, m.scheduled) {
		m.scheduled, m.missedEntry = scheduled, false
		if m.config.IsLocks {
			// A lock that is already due must not wait for the peers to be heard again.
			m.heartbeatAt = time.Time{}
		}
		m.advanceReleasedThrough()
		m.requestScan()
		m.answerDeferredRequests()
	}
}

// HandleErasure records a verified erasure of the epochs up to lastRound. It proves
// that those rounds were released, and they cannot be released again. So they are
// left to range sync, and no later round waits for them.
func (m *Machine) HandleErasure(lastRound network.Round) {
	if lastRound <= m.erasedThrough {
		return
	}
	m.erasedThrough, m.signableThrough = lastRound, max(m.signableThrough, lastRound)
	count, _ := m.findRound(lastRound + 1)
	for _, state := range m.rounds[:count] {
		state.finished = true
	}
	m.rounds = slices.Delete(m.rounds, 0, count)
	m.advanceReleasedThrough()
	m.requestScan()
}

// HandleTrigger records a verified trigger for round, which covers all earlier
// rounds, and the time at which the node received it.
func (m *Machine) HandleTrigger(round network.Round, receivedAt time.Time) {
	if round <= m.trigger {
		return
	}
	previous := m.trigger
	m.trigger, m.triggerReceivedAt = round, receivedAt
	m.alignHeartbeats(previous)
	m.evictRounds()
	m.logStalledRounds(receivedAt)
	for live := previous + 1; live <= round && round-previous <= m.maxLiveStep; live++ {
		if state := m.createRound(live); state != nil {
			state.live = true
			state.activate(receivedAt, receivedAt.Add(m.getFirstRetransmitDelay()))
			// The key shares of many locks are pushed too, but each lock is combined once, in a batch. See journal/auction-releases.md.
			if round-previous > maxLiveStep && !state.divided {
				m.divideRound(receivedAt, state)
			}
		}
	}
	m.requestScan()
}

// HandleMessage processes a message from the authenticated peer from.
func (m *Machine) HandleMessage(now time.Time, from network.Identity, message *Message) {
	sender := m.getPeer(from)
	if !sender.budget.AllowN(now, messageCost+message.countItems()) {
		m.counts.ThrottledMessages++
		return
	}
	m.updatePeer(now, sender, message.Held)
	m.recordServingReport(now, sender)
	for _, share := range message.Shares {
		m.addShare(from, share)
	}
	for _, value := range message.Values {
		m.addClaim(now, sender, value)
	}
	for _, request := range message.Requests {
		m.answerRequest(sender, request)
	}
}

// HandleJob applies the result of a job that has run.
func (m *Machine) HandleJob(now time.Time, job *Job) {
	m.hasUrgentEvent = true
	job.apply(now)
}

// HandleDamage reports that the saved releases of rounds are unreadable, so
// that they are fetched again.
func (m *Machine) HandleDamage(rounds roundset.Set) {
	m.held = m.held.Subtract(rounds)
	m.requestScan()
}

// HandleSaved reports the rounds whose saved releases are readable, which reverses HandleDamage.
// A round that the machine is working on is left to that work, or to a later call.
func (m *Machine) HandleSaved(rounds roundset.Set) {
	rounds = rounds.Subtract(m.held)
	for _, state := range m.rounds {
		if rounds.Contains(state.round) {
			rounds = rounds.Subtract(roundset.New(state.round, state.round))
		}
	}
	if len(rounds) > 0 {
		m.held = m.held.Union(rounds)
		m.requestScan()
	}
}

// Flush advances every round and returns the accumulated output.
func (m *Machine) Flush(now time.Time) Output {
	// A pass costs time for each round, so in a backlog several messages share one.
	delay := max(minFlushDelay, m.getPassInterval())
	if len(m.rounds) >= largeBacklog && !m.hasUrgentEvent && !m.isDue(now, m.flushedAt.Add(delay)) {
		deadline := m.output.Deadline
		m.output.Deadline = time.Time{}
		return Output{Deadline: deadline}
	}
	m.flushedAt, m.hasUrgentEvent = now, false
	m.flushHeartbeats(now)
	m.scanBacklog(now)
	// The workers go first to what other nodes wait for.
	m.combineOwnRounds(now)
	m.loadKeyShares(now)
	m.computeKeyShares(now, m.isKeyShareUrgent)
	m.signKeys(now)
	m.verifyClaims(now, StageKey)
	m.computeKeyShares(now, func(*roundState) bool { return true })
	m.verifyClaims(now, StageSignature)
	m.backlog.isBehind = !m.hasIdleWorker()
	m.sweepRounds(now)
	m.prepareNextRound(now)
	m.advanceReleasedThrough()
	m.listArrivals(now)
	m.reportServedRounds(now)
	m.flushSync(now)
	m.flushOutboxes(now)
	m.output.BacklogAdvanced = m.output.BacklogAdvanced && m.hasLargeBacklog()
	output := m.output
	m.output = Output{}
	return output
}

// sweepRounds does what Flush has not done in batches. A long backlog needs that
// only for its first requests and after a fault, so the end of a job causes no sweep there.
func (m *Machine) sweepRounds(now time.Time) {
	if len(m.rounds) >= minSharedBacklog && !m.isDue(now, m.backlog.sweepAt) {
		return
	}
	m.backlog.sweepAt = now.Add(m.getPassInterval())
	var queue queuePositions
	for _, state := range m.rounds {
		if state.round > m.trigger {
			break
		}
		m.takeOverLateRound(now, state)
		if !state.isOwnBacklogRound() {
			m.combineShares(now, state)
			if progress := &state.stages[state.getStage()]; progress.overdue || progress.combining {
				m.backlog.sweepAt = now
			}
		}
		m.prepareRelease(state)
		m.pushToSkipped(now, state)
		m.relayPostponedKey(now, state)
		m.requestShares(now, state, queue.addRound(state))
	}
}

// getBatchLimit bounds the rounds of a job that signs or verifies. Each job costs a pass and
// a message to many peers, but a short backlog must still be spread over the workers.
func (m *Machine) getBatchLimit() int { return min(max(len(m.rounds)/8, minBatchLimit), maxBatchLimit) }

// getPassInterval returns the time by which visits to all unfinished rounds should be apart.
func (m *Machine) getPassInterval() time.Duration {
	return time.Duration(len(m.rounds)) * flushDelayPerRound
}

// isDue reports whether instant has passed. If not, it asks for a Flush then.
func (m *Machine) isDue(now, instant time.Time) bool {
	if !instant.After(now) {
		return true
	}
	if m.output.Deadline.IsZero() || instant.Before(m.output.Deadline) {
		m.output.Deadline = instant
	}
	return false
}

// finishRound records a verified release, which the node had at receivedAt. That time is zero if it is unknown.
func (m *Machine) finishRound(release network.Release, receivedAt time.Time) {
	if m.held.Contains(release.Round) {
		return
	}
	single := roundset.New(release.Round, release.Round)
	m.held = m.held.Union(single)
	if slot := &m.recent[release.Round%backlogWindow]; slot.Round < release.Round {
		*slot = recentRelease{release, receivedAt}
	}
	if index, found := m.findRound(release.Round); found {
		m.rounds[index].finished = true
		m.arrivals.needsReport = m.arrivals.needsReport || m.rounds[index].divided
		m.rounds = slices.Delete(m.rounds, index, index+1)
	}
	m.output.Records = append(m.output.Records, Record{Release: release})
	m.requestScan()
}

// advanceReleasedThrough passes over holes that range sync will fill, but stops before a round that the
// network is still working on, or is not known to have released. An interrupted backlog leaves such gaps.
func (m *Machine) advanceReleasedThrough() {
	limit := m.held.GetHighest()
	if m.releasedThrough >= limit || len(m.scheduled) == 0 {
		return
	}
	index, _ := m.findRound(m.releasedThrough + 1)
	if offset := slices.IndexFunc(m.rounds[index:], func(state *roundState) bool { return state.active }); offset >= 0 {
		limit = min(limit, m.rounds[index+offset].round-1)
	}
	holes := roundset.New(max(m.releasedThrough+1, m.erasedThrough+1, m.scheduled[0].First), limit).Subtract(m.held)
	if gaps := holes.Subtract(m.findReleasedElsewhere(holes)); len(gaps) > 0 {
		limit = gaps[0].First
	}
	m.releasedThrough = max(m.releasedThrough, m.held.Intersect(roundset.New(1, limit)).GetHighest())
}

// findReleasedElsewhere returns the candidates that more keypers advertise than may lie.
// It asks the committee of the newest held round, because an earlier one may be gone.
func (m *Machine) findReleasedElsewhere(candidates roundset.Set) roundset.Set {
	if len(candidates) == 0 {
		return nil
	}
	entry := m.getEntry(m.held.GetHighest())
	if entry == nil {
		return nil
	}
	committee := m.getCommittee(entry)
	var advertised []roundset.Set
	for _, member := range committee.members {
		advertised = append(advertised, candidates.Intersect(member.advertised))
	}
	return roundset.FindCovered(advertised, len(committee.members)-committee.threshold+1)
}

// GetReleasedThrough returns the highest round that may be shown to clients. It
// never decreases. Earlier rounds that the node lacks are being fetched.
func (m *Machine) GetReleasedThrough() network.Round { return m.releasedThrough }

// GetHeld returns the rounds whose releases the node holds, saved or not.
func (m *Machine) GetHeld() roundset.Set { return m.held }

// GetServed returns the held rounds that may be shown to clients. Only these may be dated for an attestation:
// a release behind an unfinished round stays hidden for as long as another outage lasts.
func (m *Machine) GetServed() roundset.Set {
	return m.held.Intersect(roundset.New(1, m.releasedThrough))
}

// Counts are totals since the start of the machine.
type Counts struct {
	// KeySharesSent counts the rounds whose own key share was offered to the peers.
	KeySharesSent uint64
	// ShareRequests counts the requests sent, one per round, stage and member.
	ShareRequests uint64
	// Fallbacks counts the live rounds in which the combiners were late.
	Fallbacks uint64
	// InvalidItems counts the shares, combined values and fetched releases that failed verification.
	InvalidItems uint64
	// ThrottledMessages counts the messages dropped for exceeding a peer's budget.
	ThrottledMessages uint64
}

// Status is a snapshot for metrics and status reports.
type Status struct {
	Counts
	Trigger         network.Round
	ReleasedThrough network.Round
	// LagRounds counts the triggered, scheduled rounds above ReleasedThrough.
	LagRounds uint64
	// MissingRounds counts the rounds below ReleasedThrough that the node lacks.
	MissingRounds uint64
	// TrackedRounds counts the unfinished rounds that occupy memory.
	TrackedRounds int
	RunningJobs   int
	// Committee is that of the latest triggered round; nil while the schedule is empty.
	Committee *network.Roster
	// LiveKeypers counts the members of Committee that the node hears from, itself included.
	LiveKeypers int
}

// GetStatus returns a snapshot of the machine.
func (m *Machine) GetStatus() Status {
	status := Status{
		Counts:          m.counts,
		Trigger:         m.trigger,
		ReleasedThrough: m.releasedThrough,
		LagRounds:       m.scheduled.Intersect(roundset.New(m.releasedThrough+1, m.trigger)).Count(),
		MissingRounds:   m.getMissing(m.releasedThrough).Count(),
		TrackedRounds:   len(m.rounds),
		RunningJobs:     m.runningJobCount,
	}
	if len(m.scheduled) > 0 {
		if entry := m.getEntry(min(max(m.trigger, m.scheduled[0].First), m.scheduled[0].Last)); entry != nil {
			status.Committee = entry.Epoch.Roster
			status.LiveKeypers = m.getCommittee(entry).countLive()
		}
	}
	return status
}

// getMissing returns the scheduled rounds up to last that the node lacks.
func (m *Machine) getMissing(last network.Round) roundset.Set {
	return m.scheduled.Intersect(roundset.New(1, last)).Subtract(m.held)
}

func (m *Machine) getEntry(round network.Round) *network.ScheduleEntry {
	if m.lastEntry != nil && m.lastEntry.Assignment.Contains(round) {
		return m.lastEntry
	}
	entry := m.config.GetEntry(round)
	if entry != nil {
		m.lastEntry = entry
	}
	m.missedEntry = m.missedEntry || entry == nil
	return entry
}

// CountSpareKeypers returns how many more keypers may fail; it is negative below
// the threshold, and 0 without a committee.
func (s Status) CountSpareKeypers() int {
	if s.Committee == nil {
		return 0
	}
	return s.LiveKeypers - s.Committee.Threshold
}

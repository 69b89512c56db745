package recovery

import (
	"cmp"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
)

const (
	// fenceDelay is how long a replica waits for a missing voter, which may be the leader, before it fences.
	fenceDelay = 300 * time.Millisecond
	// leaderFenceDelay is how long a leader lets a replica try admission with a leader, which needs no election.
	leaderFenceDelay = 500 * time.Millisecond
	// majorityFenceDelay is how long a replica waits for further voters before it relies on a bare majority and its external witness.
	majorityFenceDelay = time.Second
	// floorTimeout is how long such a replica waits for a candidate that reaches its floor.
	floorTimeout = time.Second
	// unrecordedTermCount exceeds the elections that a group can hold while it is cut off from its external witness.
	unrecordedTermCount = 1 << 24
)

// RejoinReason says why a replica must give up its Raft ID. It is a metric's label.
type RejoinReason string

// The reasons.
const (
	RejoinRemoved    RejoinReason = "removed"
	RejoinRolledBack RejoinReason = "rolled_back"
	// RejoinDiverged also gives up the replica's files, and is counted as damage.
	RejoinDiverged RejoinReason = "diverged"
)

// Decision is what the replica does after a step, before it passes any further message to Raft.
type Decision struct {
	// Term is the term to advance to. It may be the replica's own or a lower one.
	Term uint64
	// Rejoin, unless empty, ends the replica, which returns as a learner under a new Raft ID.
	Rejoin RejoinReason
}

// Machine is the recovery state of one start of a replica. It is not safe for concurrent use.
type Machine struct {
	isAdmitted, isVerified bool
	floor                  raftlog.Position
	minVoteTerm            uint64
	// fenceTerm is fixed by the first sufficient set of witnesses. If it followed their horizons,
	// it would rise each time that they advanced to it.
	fenceTerm          uint64
	requestedFenceTerm uint64
	reachedFenceTerm   uint64
	catchUpIndex       uint64
	// floorDeadline is the uptime from which an external witness replaces the floor, or 0.
	floorDeadline time.Duration
}

// NewMachine returns a waiting machine. With isTrusted, for a Raft ID that is new or has been verified
// in this process and so has forgotten nothing, it returns a verified one.
func NewMachine(isTrusted bool) *Machine {
	return &Machine{isAdmitted: isTrusted, isVerified: isTrusted}
}

// IsAdmitted reports whether Raft may see messages.
func (m *Machine) IsAdmitted() bool { return m.isAdmitted }

// IsVerified reports whether the log holds every committed entry that the replica has acknowledged.
func (m *Machine) IsVerified() bool { return m.isVerified }

// GetRequestedFenceTerm returns the term to which the replica asks its peers to advance, or 0.
func (m *Machine) GetRequestedFenceTerm() uint64 { return m.requestedFenceTerm }

// GetReachedFenceTerm returns the fence once enough witnesses have reached it, or 0. An external witness must record it.
func (m *Machine) GetReachedFenceTerm() uint64 { return m.reachedFenceTerm }

// MayVote reports whether Raft may see the request of a candidate for term whose log ends at last.
func (m *Machine) MayVote(term uint64, last raftlog.Position) bool {
	return m.isAdmitted && term >= m.minVoteTerm && (m.isVerified || last.Compare(m.floor) >= 0)
}

// HasCaughtUp reports whether appliedIndex covers the first commit index that a leader reported.
func (m *Machine) HasCaughtUp(appliedIndex uint64) bool {
	return m.catchUpIndex != 0 && appliedIndex >= m.catchUpIndex
}

// Step advances the machine.
func (m *Machine) Step(view View) Decision {
	m.requestedFenceTerm = 0
	term := view.Term
	if !m.isVerified && !view.HasLeader && len(view.Memberships) > 0 {
		witnesses := view.listWitnesses()
		admissionTerm := m.admitWithLeader(&view, witnesses)
		if admissionTerm == 0 {
			admissionTerm = m.admitWithFence(&view, witnesses)
		} else if !view.External.IsRequired() && view.Last.Term > admissionTerm {
			m.isAdmitted = false
			return Decision{Term: term, Rejoin: RejoinDiverged}
		}
		term = max(term, admissionTerm)
	}
	if m.isAdmitted {
		if reason := m.readLeaderReports(view.Peers, term); reason != "" {
			m.isAdmitted, m.isVerified = false, false
			return Decision{Term: term, Rejoin: reason}
		}
		if view.Last.Compare(m.floor) >= 0 {
			m.isVerified, m.requestedFenceTerm = true, 0
		}
	}
	if view.IsLeader && view.External != nil && view.External.IsOptional && term < view.External.Term {
		// Restored voters have elected this leader before they could read the witness. A voter with the forgotten log would win the next election.
		term = view.computeFenceTerm(view.Horizon)
	}
	return Decision{Term: max(term, m.selectFenceTerm(&view))}
}

// admitWithLeader returns the term of the leader that has admitted the replica in this step, or 0.
func (m *Machine) admitWithLeader(view *View, witnesses []Peer) uint64 {
	if m.isAdmitted {
		return 0
	}
	for _, leader := range witnesses {
		isInTerm := func(peer Peer) bool {
			return peer.IsVerified && peer.Term == leader.Term && peer.Horizon == leader.Term
		}
		if leader.Leader != nil && isInTerm(leader) && view.intersectsEveryMajority(filterPeers(witnesses, isInTerm)) {
			m.isAdmitted, m.floor, m.minVoteTerm = true, leader.Last, leader.Term+1
			return leader.Term
		}
	}
	return 0
}

// admitWithFence returns the fence once enough witnesses have reached it, or 0.
func (m *Machine) admitWithFence(view *View, witnesses []Peer) uint64 {
	hasAllAnswers := view.hasAllAnswers()
	needsNoExternal := func(subset []Peer) bool {
		return hasAllAnswers && len(subset) == len(witnesses) || view.intersectsEveryMajority(subset)
	}
	mayRelyOnExternal := func(subset []Peer) bool {
		return view.External != nil && view.External.CoversEveryAnswer && view.Uptime >= majorityFenceDelay &&
			view.intersectsLaterMajorities(subset)
	}
	isSufficient := func(subset []Peer) bool {
		return needsNoExternal(subset) || mayRelyOnExternal(subset) && view.completesMajority(subset)
	}
	if !isSufficient(witnesses) {
		return 0
	}
	if m.fenceTerm == 0 {
		horizon := view.Horizon
		for _, witness := range witnesses {
			horizon = max(horizon, witness.Horizon)
		}
		m.fenceTerm = view.computeFenceTerm(horizon)
	}
	if !hasAllAnswers && view.Uptime < fenceDelay {
		return 0
	}
	m.requestedFenceTerm = m.fenceTerm
	fenced := filterPeers(witnesses, func(peer Peer) bool { return peer.DurableTerm >= m.fenceTerm })
	if !isSufficient(fenced) {
		return 0
	}
	if m.reachedFenceTerm = m.fenceTerm; view.External.IsRequired() && view.External.RecordedFenceTerm != m.fenceTerm {
		return 0
	}
	// The floor is recomputed until the replica is verified, because the only holder of an
	// uncommitted tail may fail, and nobody could then reach the old floor.
	m.floor = raftlog.Position{}
	// For the same reason a witness with a stalled disk counts as down, if enough others are left.
	isWorking := func(peer Peer) bool { return !peer.IsDiskStalled }
	if working := filterPeers(witnesses, isWorking); len(working) < len(witnesses) && view.intersectsEveryMajority(filterPeers(fenced, isWorking)) {
		witnesses, hasAllAnswers = working, false
	}
	// So does one that reaches too few voters, which only time shows. The external witness has every entry that matters.
	m.floorDeadline = cmp.Or(m.floorDeadline, view.Uptime+floorTimeout)
	if mayRelyOnExternal(fenced) && view.Uptime >= m.floorDeadline {
		witnesses = nil
	}
	for _, witness := range witnesses {
		// A witness that does not know of its promotion cannot campaign, so its log could block every
		// election. With all answers in, another witness has each committed entry too.
		if (!hasAllAnswers || witness.KnowsPromotion) && witness.Last.Compare(m.floor) > 0 {
			m.floor = witness.Last
		}
	}
	m.isAdmitted, m.minVoteTerm = true, m.fenceTerm
	return m.fenceTerm
}

// readLeaderReports records the catch-up index, and returns why a leader cannot use this Raft ID, or "".
func (m *Machine) readLeaderReports(peers []Peer, term uint64) RejoinReason {
	for _, peer := range peers {
		switch report := peer.Leader; {
		case report == nil:
		case report.IsRemoved && !m.isVerified:
			// The terms do not matter here: no leader contacts a removed replica, whose term may
			// therefore stay above the leader's for good.
			return RejoinRemoved
		case peer.Term < term:
		case report.IsMatchMissing:
			return RejoinRolledBack
		case m.catchUpIndex == 0:
			m.catchUpIndex = report.CommitIndex
		}
	}
	return ""
}

// selectFenceTerm returns the highest fence to which the replica advances. While a leader exists only
// that leader does so, and late, so that an ordinary restart causes no election.
func (m *Machine) selectFenceTerm(view *View) uint64 {
	term, hasLeader := m.requestedFenceTerm, view.HasLeader
	for _, peer := range view.Peers {
		hasLeader = hasLeader || peer.ClaimsLeadership
		if !view.IsLeader || peer.FenceAge >= leaderFenceDelay {
			term = max(term, peer.FenceTerm)
		}
	}
	if hasLeader && !view.IsLeader {
		return 0
	}
	return term
}

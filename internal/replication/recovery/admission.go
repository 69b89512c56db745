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
	// majorityFenceDelay is how long a replica waits for further voters before it relies on a bare majority and its witness.
	majorityFenceDelay = time.Second
	// floorTimeout is how long such a replica waits for a candidate that reaches its floor.
	floorTimeout = time.Second
	// unrecordedTermCount exceeds the elections that a group can hold while it is cut off from its witness.
	unrecordedTermCount = 1 << 24
)

// admission takes a replica from waiting to verified; see the package comment.
type admission struct {
	isAdmitted, isVerified bool
	floor                  raftlog.Position
	minVoteTerm            uint64
	// fenceTerm is fixed by the first sufficient set of peers. If it followed their horizons,
	// it would rise each time that they advanced to it.
	fenceTerm          uint64
	requestedFenceTerm uint64
	reachedFenceTerm   uint64
	catchUpIndex       uint64
	// floorDeadline is the uptime from which a witness replaces the floor, or 0.
	floorDeadline time.Duration
}

func newAdmission(isTrusted bool) *admission {
	return &admission{isAdmitted: isTrusted, isVerified: isTrusted}
}

// IsAdmitted reports whether Raft may see messages.
func (a *admission) IsAdmitted() bool { return a.isAdmitted }

// IsVerified reports whether the log holds every committed entry that the replica has acknowledged.
func (a *admission) IsVerified() bool { return a.isVerified }

// GetRequestedFenceTerm returns the term to which the replica asks its peers to advance, or 0.
func (a *admission) GetRequestedFenceTerm() uint64 { return a.requestedFenceTerm }

// GetReachedFenceTerm returns the fence once enough peers have reached it, or 0. A witness must record it.
func (a *admission) GetReachedFenceTerm() uint64 { return a.reachedFenceTerm }

// mayVote reports whether Raft may see the request of a candidate for term whose log ends at last.
func (a *admission) mayVote(term uint64, last raftlog.Position) bool {
	return a.isAdmitted && term >= a.minVoteTerm && (a.isVerified || last.Compare(a.floor) >= 0)
}

// hasCaughtUp reports whether appliedIndex covers the first commit index that a leader reported.
func (a *admission) hasCaughtUp(appliedIndex uint64) bool {
	return a.catchUpIndex != 0 && appliedIndex >= a.catchUpIndex
}

func (a *admission) step(view admissionView) Decision {
	a.requestedFenceTerm = 0
	term := view.Term
	if !a.isVerified && !view.HasLeader && len(view.Memberships) > 0 {
		peers := view.listPeerVoters()
		admissionTerm := a.admitWithLeader(&view, peers)
		if admissionTerm == 0 {
			admissionTerm = a.admitWithFence(&view, peers)
		} else if !view.Witness.IsRequired() && view.Last.Term > admissionTerm {
			a.isAdmitted = false
			return Decision{Term: term, Restart: RejoinDiverged}
		}
		term = max(term, admissionTerm)
	}
	if a.isAdmitted {
		if reason := a.readLeaderReports(view.Peers, term); reason != "" {
			a.isAdmitted, a.isVerified = false, false
			return Decision{Term: term, Restart: reason}
		}
		if view.Last.Compare(a.floor) >= 0 {
			a.isVerified, a.requestedFenceTerm = true, 0
		}
	}
	if view.IsLeader && view.Witness != nil && view.Witness.IsOptional && term < view.Witness.Term {
		// Restored voters have elected this leader before they could read the witness. A voter with the forgotten log would win the next election.
		term = view.computeFenceTerm(view.Horizon)
	}
	return Decision{Term: max(term, a.selectFenceTerm(&view))}
}

// admitWithLeader returns the term of the leader that has admitted the replica in this step, or 0.
func (a *admission) admitWithLeader(view *admissionView, peers []peerView) uint64 {
	if a.isAdmitted {
		return 0
	}
	for _, leader := range peers {
		isInTerm := func(peer peerView) bool {
			return peer.IsVerified && peer.Term == leader.Term && peer.Horizon == leader.Term
		}
		if leader.Leader != nil && isInTerm(leader) && view.intersectsEveryMajority(filterPeers(peers, isInTerm)) {
			a.isAdmitted, a.floor, a.minVoteTerm = true, leader.Last, leader.Term+1
			return leader.Term
		}
	}
	return 0
}

// admitWithFence returns the fence once enough peers have reached it, or 0.
func (a *admission) admitWithFence(view *admissionView, peers []peerView) uint64 {
	hasAllAnswers := view.hasAllAnswers()
	needsNoWitness := func(subset []peerView) bool {
		return hasAllAnswers && len(subset) == len(peers) || view.intersectsEveryMajority(subset)
	}
	mayRelyOnWitness := func(subset []peerView) bool {
		return view.Witness != nil && view.Witness.CoversEveryAnswer && view.Uptime >= majorityFenceDelay &&
			view.intersectsLaterMajorities(subset)
	}
	isSufficient := func(subset []peerView) bool {
		return needsNoWitness(subset) || mayRelyOnWitness(subset) && view.completesMajority(subset)
	}
	if !isSufficient(peers) {
		return 0
	}
	if a.fenceTerm == 0 {
		horizon := view.Horizon
		for _, peer := range peers {
			horizon = max(horizon, peer.Horizon)
		}
		a.fenceTerm = view.computeFenceTerm(horizon)
	}
	if !hasAllAnswers && view.Uptime < fenceDelay {
		return 0
	}
	a.requestedFenceTerm = a.fenceTerm
	fenced := filterPeers(peers, func(peer peerView) bool { return peer.DurableTerm >= a.fenceTerm })
	if !isSufficient(fenced) {
		return 0
	}
	if a.reachedFenceTerm = a.fenceTerm; view.Witness.IsRequired() && view.Witness.RecordedFenceTerm != a.fenceTerm {
		return 0
	}
	// The floor is recomputed until the replica is verified, because the only holder of an
	// uncommitted tail may fail, and nobody could then reach the old floor.
	a.floor = raftlog.Position{}
	// For the same reason a peer with a stalled disk counts as down, if enough others are left.
	isWorking := func(peer peerView) bool { return !peer.IsDiskStalled }
	if working := filterPeers(peers, isWorking); len(working) < len(peers) && view.intersectsEveryMajority(filterPeers(fenced, isWorking)) {
		peers, hasAllAnswers = working, false
	}
	// So does one that reaches too few voters, which only time shows. The witness has every entry that matters.
	a.floorDeadline = cmp.Or(a.floorDeadline, view.Uptime+floorTimeout)
	if mayRelyOnWitness(fenced) && view.Uptime >= a.floorDeadline {
		peers = nil
	}
	for _, peer := range peers {
		// A peer that does not know of its promotion cannot campaign, so its log could block every
		// election. With all answers in, another peer has each committed entry too.
		if (!hasAllAnswers || peer.KnowsPromotion) && peer.Last.Compare(a.floor) > 0 {
			a.floor = peer.Last
		}
	}
	a.isAdmitted, a.minVoteTerm = true, a.fenceTerm
	return a.fenceTerm
}

// readLeaderReports records the catch-up index, and returns why a leader cannot use this Raft ID, or "".
func (a *admission) readLeaderReports(peers []peerView, term uint64) RestartReason {
	for _, peer := range peers {
		switch report := peer.Leader; {
		case report == nil:
		case report.IsRemoved && !a.isVerified:
			// The terms do not matter here: no leader contacts a removed replica, whose term may
			// therefore stay above the leader's for good.
			return RejoinRemoved
		case peer.Term < term:
		case report.IsMatchMissing:
			return RejoinRolledBack
		case a.catchUpIndex == 0:
			a.catchUpIndex = report.CommitIndex
		}
	}
	return ""
}

// selectFenceTerm returns the highest fence to which the replica advances. While a leader exists only
// that leader does so, and late, so that an ordinary restart causes no election.
func (a *admission) selectFenceTerm(view *admissionView) uint64 {
	term, hasLeader := a.requestedFenceTerm, view.HasLeader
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

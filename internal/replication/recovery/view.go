package recovery

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
)

// View is what a replica knows at one instant.
type View struct {
	RaftID, Term uint64
	// Horizon is the highest term whose election the replica remembers having joined or enabled.
	Horizon uint64
	Last    raftlog.Position
	// HasLeader is true while the replica follows a leader or is one.
	HasLeader, IsLeader bool
	Uptime              time.Duration
	// Now is the wall clock, which may be wrong.
	Now time.Time
	// Memberships holds the voters of the newest applied membership, and of every newer one that may
	// be committed. A quorum has to be met in each.
	Memberships [][]Voter
	// Peers holds the reachable replicas whose status was built after this one started.
	Peers []Peer
	// External is nil for a group whose progress nobody outside it records.
	External *ExternalWitness
	// HasSilentJoiningVoter is true if a voter of the roster has no vote in the newest applied membership, and does not answer.
	HasSilentJoiningVoter bool
}

// ExternalWitness is what the replica has heard from outside its group since it started.
type ExternalWitness struct {
	// IsOptional is true of a witness without which enough voters still elect a leader. It stores the effects of
	// commands in place of their position, and the group imports those that it lacks. It therefore needs no fence.
	IsOptional bool
	// Term is the highest of a recorded entry or fence.
	Term uint64
	// RecordedFenceTerm is the last result of GetReachedFenceTerm that it has recorded. It confirms no entry below that fence.
	RecordedFenceTerm uint64
	// CoversEveryAnswer is true if no member of the group shows an entry's effect before the witness has that entry.
	CoversEveryAnswer bool
	// JoiningVoterCount is the number of the roster's voters that have no vote in the newest applied membership.
	JoiningVoterCount int
	// KnowsRecordedMembership is true if the witness shows that no membership is more than one change ahead of View.Memberships.
	KnowsRecordedMembership bool
}

// IsRequired reports whether w, which may be nil, takes part in every admission without a leader.
func (w *ExternalWitness) IsRequired() bool { return w != nil && !w.IsOptional }

// Voter is one voter of a membership.
type Voter struct {
	RaftID uint64
	// IsGone is true if the voter's log will never answer: its node reports another Raft ID, or an
	// operator has declared it lost.
	IsGone bool
	// IsLeaving is true if the roster no longer gives the voter's node a vote.
	IsLeaving bool
}

// Peer is another replica's status.
type Peer struct {
	RaftID, Term, DurableTerm, Horizon uint64
	Last                               raftlog.Position
	IsVerified                         bool
	// KnowsPromotion is true if the peer's own membership lists it as a voter.
	KnowsPromotion   bool
	ClaimsLeadership bool
	// IsDiskStalled is true while the peer cannot write its log, and so cannot lead.
	IsDiskStalled bool
	// FenceTerm is the term to which the peer has been asking everyone to advance for FenceAge, or 0.
	FenceTerm uint64
	FenceAge  time.Duration
	// Leader is nil unless the peer leads and has applied an entry of its own term.
	Leader *LeaderReport
}

// LeaderReport is what a leader's status says about this replica.
type LeaderReport struct {
	CommitIndex uint64
	// IsRemoved is true if the leader has the newest membership, and this Raft ID is not in it.
	IsRemoved bool
	// IsMatchMissing is true if the log lacks the last entry that this Raft ID acknowledged to the leader.
	IsMatchMissing bool
}

// computeFenceTerm returns a term above horizon, and above every term of a history that all reachable voters have forgotten.
func (v *View) computeFenceTerm(horizon uint64) uint64 {
	if v.External != nil {
		horizon = max(horizon, v.External.Term)
	}
	if v.External.IsRequired() {
		return horizon + unrecordedTermCount + 2
	}
	// The group may have gone on for any time without its witness, so only the clock can order the histories since then.
	return horizon + countSkippedTerms(horizon, v.Now) + 2
}

func hasVoter(voters []Voter, raftID uint64) bool {
	return slices.ContainsFunc(voters, func(voter Voter) bool { return voter.RaftID == raftID })
}

func filterPeers(peers []Peer, keep func(Peer) bool) []Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(peer Peer) bool { return !keep(peer) })
}

func (v *View) listWitnesses() []Peer {
	return filterPeers(v.Peers, func(peer Peer) bool {
		return slices.ContainsFunc(v.Memberships, func(voters []Voter) bool { return hasVoter(voters, peer.RaftID) })
	})
}

// intersectsEveryMajority reports whether, in each membership, the voters outside witnesses (this
// replica among them) are too few to form a majority.
func (v *View) intersectsEveryMajority(witnesses []Peer) bool {
	for _, voters := range v.Memberships {
		inside := filterPeers(witnesses, func(peer Peer) bool { return hasVoter(voters, peer.RaftID) })
		if len(voters)-len(inside) > len(voters)/2 {
			return false
		}
	}
	return true
}

// completesMajority reports whether witnesses and this replica are a majority in each membership.
func (v *View) completesMajority(witnesses []Peer) bool {
	return !slices.ContainsFunc(v.Memberships, func(voters []Voter) bool {
		inside := filterPeers(witnesses, func(peer Peer) bool { return hasVoter(voters, peer.RaftID) })
		return !hasVoter(voters, v.RaftID) || len(inside)+1 <= len(voters)/2
	})
}

// intersectsLaterMajorities reports whether witnesses and this replica share a node with every majority of every membership
// between the known ones and the roster's. A replica with an old disk may have forgotten such a membership, which could elect
// a second leader. In the worst one, all joining voters are added, and only the leaving ones among these nodes are removed.
func (v *View) intersectsLaterMajorities(witnesses []Peer) bool {
	if v.External.KnowsRecordedMembership && v.completesMajority(witnesses) {
		return true
	}
	for _, voters := range v.Memberships {
		insideCount, outsideCount := 0, v.External.JoiningVoterCount
		for _, voter := range voters {
			if !v.isSelfOrAmong(witnesses, voter) {
				outsideCount++
			} else if !voter.IsLeaving {
				insideCount++
			}
		}
		if outsideCount > insideCount {
			return false
		}
	}
	return true
}

func (v *View) isSelfOrAmong(peers []Peer, voter Voter) bool {
	return voter.RaftID == v.RaftID || slices.ContainsFunc(peers, func(peer Peer) bool { return peer.RaftID == voter.RaftID })
}

// hasAllAnswers reports whether every voter has answered or is gone, and a majority is not gone.
// Waiting longer can then reveal nothing.
func (v *View) hasAllAnswers() bool {
	for _, voters := range v.Memberships {
		intactCount := 0
		for _, voter := range voters {
			if v.isSelfOrAmong(v.Peers, voter) {
				intactCount++
			} else if !voter.IsGone {
				return false
			}
		}
		if intactCount <= len(voters)/2 {
			return false
		}
		// The silent voter may have replaced a leaving one, and may have committed entries with a gone one.
		isIntactAndLeaving := func(voter Voter) bool { return voter.IsLeaving && v.isSelfOrAmong(v.Peers, voter) }
		if !v.External.IsRequired() && v.HasSilentJoiningVoter && intactCount < len(voters) && slices.ContainsFunc(voters, isIntactAndLeaving) {
			return false
		}
	}
	return true
}

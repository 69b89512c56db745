package recovery

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// admissionView is the part of a View that decides an admission.
type admissionView struct {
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
	Memberships [][]voterView
	// Peers holds the reachable replicas whose status was built after this one started.
	Peers []peerView
	// Witness is nil for a group whose progress nobody outside it records.
	Witness *witnessView
	// HasSilentJoiningVoter is true if a voter of the roster has no vote in the newest applied membership, and does not answer.
	HasSilentJoiningVoter bool
}

// witnessView is what either kind of witness means for an admission.
type witnessView struct {
	IsOptional bool
	// Term is the highest of a recorded entry or fence.
	Term uint64
	// RecordedFenceTerm is the last result of GetReachedFenceTerm that it has recorded. It confirms no entry below that fence.
	RecordedFenceTerm uint64
	// CoversEveryAnswer is true if no member of the group shows an entry's effect before the witness has that entry.
	CoversEveryAnswer bool
	// JoiningVoterCount is the number of the roster's voters that have no vote in the newest applied membership.
	JoiningVoterCount int
	// KnowsRecordedMembership is true if the witness shows that no membership is more than one change ahead of admissionView.Memberships.
	KnowsRecordedMembership bool
	// KnowsEveryRemoval is true if it shows that the later memberships have only added voters.
	KnowsEveryRemoval bool
}

// IsRequired reports whether w, which may be nil, takes part in every admission without a leader.
func (w *witnessView) IsRequired() bool { return w != nil && !w.IsOptional }

// voterView is one voter of a membership.
type voterView struct {
	RaftID uint64
	// IsGone is true if the voter's log will never answer: its node reports another Raft ID, or an
	// operator has declared it lost.
	IsGone bool
	// IsLeaving is true if the roster no longer gives the voter's node a vote.
	IsLeaving bool
}

// peerView is another replica's status.
type peerView struct {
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
	Leader *leaderReport
}

// leaderReport is what a leader's status says about this replica.
type leaderReport struct {
	CommitIndex uint64
	// IsRemoved is true if the leader has the newest membership, and this Raft ID is not in it.
	IsRemoved bool
	// IsMatchMissing is true if the log lacks the last entry that this Raft ID acknowledged to the leader.
	IsMatchMissing bool
}

// computeFenceTerm returns a term above horizon, and above every term of a history that all reachable voters have forgotten.
func (v *admissionView) computeFenceTerm(horizon uint64) uint64 {
	if v.Witness != nil {
		horizon = max(horizon, v.Witness.Term)
	}
	if v.Witness.IsRequired() {
		return horizon + unrecordedTermCount + 2
	}
	// The group may have gone on for any time without its witness, so only the clock can order the histories since then.
	return horizon + countSkippedTerms(horizon, v.Now) + 2
}

func hasVoter(voters []voterView, raftID uint64) bool {
	return slices.ContainsFunc(voters, func(voter voterView) bool { return voter.RaftID == raftID })
}

func filterPeers(peers []peerView, keep func(peerView) bool) []peerView {
	return slices.DeleteFunc(slices.Clone(peers), func(peer peerView) bool { return !keep(peer) })
}

func (v *admissionView) listPeerVoters() []peerView {
	return filterPeers(v.Peers, func(peer peerView) bool {
		return slices.ContainsFunc(v.Memberships, func(voters []voterView) bool { return hasVoter(voters, peer.RaftID) })
	})
}

// intersectsEveryMajority reports whether, in each membership, the voters outside peers (this
// replica among them) are too few to form a majority.
func (v *admissionView) intersectsEveryMajority(peers []peerView) bool {
	return !slices.ContainsFunc(v.Memberships, func(voters []voterView) bool {
		return membership.HasQuorum(voters, func(voter voterView) bool { return !isAmong(peers, voter) })
	})
}

// completesMajority reports whether peers and this replica are a majority in each membership.
func (v *admissionView) completesMajority(peers []peerView) bool {
	return !slices.ContainsFunc(v.Memberships, func(voters []voterView) bool {
		return !hasVoter(voters, v.RaftID) || !v.hasQuorum(voters, peers)
	})
}

// intersectsLaterMajorities reports whether peers and this replica share a node with every majority of every membership
// between the known ones and the roster's. A replica with an old disk may have forgotten such a membership, which could elect
// a second leader. In the worst one, all joining voters are added, and only the leaving ones among these nodes are removed.
func (v *admissionView) intersectsLaterMajorities(peers []peerView) bool {
	if v.Witness.KnowsRecordedMembership && v.completesMajority(peers) {
		return true
	}
	for _, voters := range v.Memberships {
		insideCount, outsideCount := 0, v.Witness.JoiningVoterCount
		for _, voter := range voters {
			if !v.isSelfOrAmong(peers, voter) {
				outsideCount++
			} else if !voter.IsLeaving || v.Witness.KnowsEveryRemoval {
				insideCount++
			}
		}
		if outsideCount > insideCount {
			return false
		}
	}
	return true
}

func isAmong(peers []peerView, voter voterView) bool {
	return slices.ContainsFunc(peers, func(peer peerView) bool { return peer.RaftID == voter.RaftID })
}

func (v *admissionView) isSelfOrAmong(peers []peerView, voter voterView) bool {
	return voter.RaftID == v.RaftID || isAmong(peers, voter)
}

func (v *admissionView) hasQuorum(voters []voterView, peers []peerView) bool {
	return membership.HasQuorum(voters, func(voter voterView) bool { return v.isSelfOrAmong(peers, voter) })
}

// hasAllAnswers reports whether every voter has answered or is gone, and a majority is not gone.
// Waiting longer can then reveal nothing.
func (v *admissionView) hasAllAnswers() bool {
	for _, voters := range v.Memberships {
		intactCount := 0
		for _, voter := range voters {
			if v.isSelfOrAmong(v.Peers, voter) {
				intactCount++
			} else if !voter.IsGone {
				return false
			}
		}
		if !v.hasQuorum(voters, v.Peers) {
			return false
		}
		// The silent voter may have replaced a leaving one, and may have committed entries with a gone one.
		isIntactAndLeaving := func(voter voterView) bool { return voter.IsLeaving && v.isSelfOrAmong(v.Peers, voter) }
		if !v.Witness.IsRequired() && v.HasSilentJoiningVoter && intactCount < len(voters) && slices.ContainsFunc(voters, isIntactAndLeaving) {
			return false
		}
	}
	return true
}

func newAdmissionView(v *View) admissionView {
	view := admissionView{
		RaftID: v.RaftID, Term: v.Term, Horizon: v.Horizon, Last: v.Last, Now: v.Now, Uptime: v.Now.Sub(v.StartedAt),
		HasLeader: v.HasLeader(), IsLeader: v.IsLeader(), Witness: newWitnessView(v),
		HasSilentJoiningVoter: len(v.listSilentJoiningVoters()) > 0,
	}
	for _, possible := range v.listPossibleMemberships() {
		var voters []voterView
		for _, voter := range membership.ListVoters(possible) {
			identity := membership.GetIdentity(voter)
			isGone := v.IsSuperseded(voter) || v.IsLost(identity)
			voters = append(voters, voterView{RaftID: voter.GetRaftId(), IsGone: isGone, IsLeaving: !v.Roster.HasVoter(identity)})
		}
		view.Memberships = append(view.Memberships, voters)
	}
	for _, p := range v.Peers.ListLive() {
		status := p.Status
		view.Peers = append(view.Peers, peerView{
			RaftID: status.GetRaftId(), Term: status.GetTerm(), DurableTerm: status.GetDurableTerm(),
			Horizon: status.GetHorizon(), Last: p.GetLast(), IsVerified: status.GetIsVerified(),
			KnowsPromotion: membership.IsVoter(status.GetMembership(), status.GetRaftId()), ClaimsLeadership: p.ClaimsLeadership(),
			IsDiskStalled: status.GetIsDiskStalled(),
			FenceTerm:     status.GetFenceTerm(), FenceAge: p.GetFenceAge(), Leader: readLeaderReport(v, status),
		})
	}
	return view
}

// readLeaderReport returns nil unless status is that of a ready leader.
func readLeaderReport(v *View, status *peerpb.ReplicationStatus) *leaderReport {
	if status.GetCommitIndex() == 0 {
		return nil
	}
	isMember := membership.FindReplica(status.GetMembership(), v.RaftID) != nil || membership.FindReplica(status.GetPendingMembership(), v.RaftID) != nil
	// A compacted entry, here or at the leader, has no term to compare.
	term, err := v.Log.Term(status.GetMatchIndex())
	hasOtherTerm := err == nil && status.GetMatchTerm() != 0 && term != status.GetMatchTerm()
	return &leaderReport{
		CommitIndex:    status.GetCommitIndex(),
		IsRemoved:      !isMember && status.GetMembership().GetVersion() >= v.Members.GetNewest().GetVersion(),
		IsMatchMissing: errors.Is(err, raft.ErrUnavailable) || hasOtherTerm,
	}
}

func newWitnessView(v *View) *witnessView {
	newest := v.Members.GetNewest()
	witness := &witnessView{JoiningVoterCount: len(v.Roster.ListJoiningVoters(newest))}
	switch optional := v.Witness.Optional; {
	case optional != nil:
		witness.IsOptional, witness.Term, witness.CoversEveryAnswer = true, optional.Term, optional.CoversEveryAnswer
		witness.KnowsEveryRemoval = v.knowsEveryRemoval()
	case v.Witness.IsRequired:
		witness.Term, witness.RecordedFenceTerm = max(v.Record.Committed.Term, v.Record.FenceTerm), v.Record.RecordedFenceTerm
		witness.CoversEveryAnswer = membership.GetFormat(newest) >= membership.ConfirmingFormat
		witness.KnowsRecordedMembership = v.knowsRecordedMembership()
	default:
		return nil
	}
	return witness
}

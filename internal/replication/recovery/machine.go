package recovery

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// RestartReason says why a replica must stop, and what happens to its files before the next one starts.
type RestartReason string

// The reasons. The first two are labels of a metric.
const (
	// RejoinRemoved and RejoinRolledBack keep the files, under a new Raft ID.
	RejoinRemoved    RestartReason = "removed"
	RejoinRolledBack RestartReason = "rolled_back"
	// RejoinDiverged gives up the files, and is counted as damage.
	RejoinDiverged RestartReason = "diverged"
	// RejoinSuperseded sets the files aside for the generation of Decision.Leader.
	RejoinSuperseded RestartReason = "superseded"
	// RestartWithSupersededFiles undoes RejoinSuperseded.
	RestartWithSupersededFiles RestartReason = "generation_lost"
	// RestartInNewGeneration changes no file. It ends a leadership and the reads, and an empty replica forgets its obsolete peers.
	RestartInNewGeneration RestartReason = "new_generation"
)

// Decision is what the replica does after an event, before it passes any further message to Raft.
type Decision struct {
	// Term is the term to advance to. It may be the replica's own or a lower one.
	Term uint64
	// Restart, unless empty, ends the replica.
	Restart RestartReason
	Leader  *SupersedingLeader
}

// SupersedingLeader is the leader for which this process sets the files of ReplacedGeneration aside.
type SupersedingLeader struct {
	Identity                       network.Identity
	Generation, ReplacedGeneration membership.Generation
}

// Machine is the recovery state of one start of a replica. It is not safe for concurrent use.
type Machine struct {
	admission
	// witnessedGeneration is the witness's as of the last FollowWitness.
	witnessedGeneration membership.Generation
	supersededBy        *SupersedingLeader
	isCaughtUp          bool
}

// NewMachine returns a waiting machine. With isTrusted, for a Raft ID that is new or has been verified in this
// process and so has forgotten nothing, it returns a verified one. supersededBy is that of the last RejoinSuperseded, or nil.
func NewMachine(view *View, isTrusted bool, supersededBy *SupersedingLeader) *Machine {
	return &Machine{admission: *newAdmission(isTrusted), witnessedGeneration: view.Record.Generation, supersededBy: supersededBy}
}

// FollowWitness follows each update of view.Record.
func (m *Machine) FollowWitness(view *View) (decision Decision) {
	record, previous := view.Record, m.witnessedGeneration
	m.witnessedGeneration = record.Generation
	switch {
	case record.Generation != previous && view.getNewestGeneration().Compare(record.Generation) < 0:
		return Decision{Restart: RestartInNewGeneration}
	case !m.isVerified && record.provesRollback(view.Self, view.Members.GetGeneration(), view.Last):
		return Decision{Restart: RejoinRolledBack}
	case view.IsLeader() && !view.mayLead(view.Last):
		decision.Term = max(view.Term+1, record.Committed.Term)
	}
	if record.Generation == view.Members.GetGeneration() {
		// Nothing that a leader commits below the fence can be confirmed.
		decision.Term = max(decision.Term, record.FenceTerm)
	}
	return decision
}

// CheckFiles compares the replica's files with the peers' statuses. It precedes Step.
func (m *Machine) CheckFiles(view *View) Decision {
	// A wrong clock can give a forgotten history the higher terms, with which this replica would win the next election.
	if view.Roster.HasQuorum(func(voter network.Identity) bool { return view.HasDiverged(view.Peers.FindByIdentity(voter)) }) {
		return Decision{Restart: RejoinDiverged}
	}
	// Until the replica has received data, the files that it has set aside may be the newest that exist.
	if m.supersededBy != nil && view.Members.GetCurrent() == nil && view.Last.Index == 0 && m.supersededBy.isGenerationLost(view) {
		return Decision{Restart: RestartWithSupersededFiles}
	}
	return Decision{}
}

func (l *SupersedingLeader) isGenerationLost(view *View) bool {
	isStatusDue := view.Now.Sub(view.StartedAt) < peertable.Timeout && !view.Peers.IsRunning(l.Identity) && view.Peers.IsConnected(l.Identity)
	return !isStatusDue && !slices.ContainsFunc(view.Peers.ListRunning(), func(p *peertable.Peer) bool {
		return p.GetGeneration() == l.Generation || p.GetGeneration().Compare(l.ReplacedGeneration) > 0
	})
}

// Step advances the admission of a replica that is not fenced, after a tick or new statuses.
func (m *Machine) Step(view *View) Decision { return m.step(newAdmissionView(view)) }

// IsForeign reports whether a peer that has applied other, which may be nil, has another history than this replica may join.
func (v *View) IsForeign(other *peerpb.ReplicationMembership) bool {
	if v.Members.GetCurrent() == nil {
		return v.Record.supersedes(other)
	}
	return other != nil && other.GetGroupId() != v.Members.GetGeneration().GroupID
}

// HandleForeignPeer lets only a leader end this replica, so a stray disk with a high generation cannot take its files.
func (m *Machine) HandleForeignPeer(view *View, p *peertable.Peer) Decision {
	own, other := view.Members.GetGeneration(), p.GetGeneration()
	isSuperseding := other.Compare(own) > 0 || other.Compare(own) < 0 && view.hasRestoredMajority(other)
	if !isSuperseding || !p.ClaimsLeadership() || view.Record.IsPending || view.Record.supersedes(p.Status.GetMembership()) {
		return Decision{}
	}
	return Decision{Restart: RejoinSuperseded, Leader: &SupersedingLeader{Identity: p.Identity, Generation: other, ReplacedGeneration: own}}
}

// hasRestoredMajority reports whether a majority of the voters has returned to an earlier generation, so that this replica's can elect
// no leader again. Only an optional witness lets such a majority go on, and it has supplied all that the later generation acknowledged.
func (v *View) hasRestoredMajority(earlier membership.Generation) bool {
	return v.Witness.Optional != nil && !v.HasLeader() && v.Roster.HasQuorum(func(voter network.Identity) bool {
		p := v.Peers.FindForeign(voter)
		return v.Peers.IsLive(p) && p.GetGeneration() == earlier
	})
}

// FilterMessage reports whether Raft may see message, which it may modify.
func (m *Machine) FilterMessage(view *View, message *raftpb.Message) (isAllowed bool, decision Decision) {
	if !m.isAdmitted || view.IsFenced() {
		return false, decision
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		if view.isDivergedAppend(message) {
			return false, Decision{Restart: RejoinDiverged}
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		last := raftlog.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		return m.mayVote(message.GetTerm(), last) && view.mayLead(last), decision
	case raftpb.MsgHeartbeat:
		// Raft commits a heartbeat's index unchecked, and panics if the log is
		// shorter. An entry of the leader's term proves that the logs match.
		if !view.Log.HasEntry(message.GetCommit(), message.GetTerm()) {
			message.Commit = nil
		}
	}
	return true, decision
}

// MayCampaign reports whether it is safe for the replica to lead.
func (m *Machine) MayCampaign(view *View) bool {
	return m.isVerified && view.Members.IsVoter(view.RaftID) && view.mayLead(view.Last)
}

// IsCaughtUp reports whether the state has included everything that was committed at the start, as of the last UpdateCaughtUp.
func (m *Machine) IsCaughtUp() bool { return m.isCaughtUp }

// UpdateCaughtUp follows every event.
func (m *Machine) UpdateCaughtUp(view *View) {
	if !m.isCaughtUp && m.isVerified && membership.FindReplica(view.Applied.GetMembership(), view.RaftID) != nil {
		m.isCaughtUp = view.IsLeaderReady() || m.hasCaughtUp(view.Applied.GetIndex())
	}
}

// WaitingForLeader is one result of DescribeWaiting.
const WaitingForLeader = "waiting for a leader"

// DescribeWaiting returns why the replica is not caught up, or "".
func (m *Machine) DescribeWaiting(view *View) string {
	switch {
	case m.isCaughtUp:
		return ""
	case view.Record.IsPending:
		return "waiting for a majority of the registry to name the current generation"
	case view.IsFenced():
		return "this disk is from before a recovery; waiting for a leader of the current generation"
	case view.Members.GetNewest() == nil:
		return "waiting for a peer that has the group's data, or for a bootstrap with every initial member up"
	case !m.isAdmitted && m.reachedFenceTerm != 0 && m.reachedFenceTerm != view.Record.RecordedFenceTerm:
		return "waiting for a majority of the registry to record the restart of the group"
	case !m.isAdmitted:
		return "waiting for enough voters to confirm that this disk is current; start them or declare them lost"
	case !view.HasLeader():
		return WaitingForLeader
	}
	return "catching up from the leader"
}

package core

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/election"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// This file exchanges the statuses of package peertable, and summarizes the replica for its own node.

// WaitingForReplay is one value of Status.Waiting.
const WaitingForReplay = "replaying the log"

// oldVersionWarningInterval limits the warnings about peers that cannot read the group's format.
const oldVersionWarningInterval = time.Minute

// statusSchedule decides when every peer gets a status.
type statusSchedule struct {
	isBroadcastDue          bool
	lastSummary             statusSummary
	nextOldVersionWarningAt time.Time
}

// statusSummary holds the values whose change is sent at once.
type statusSummary struct {
	term, durableTerm, leaderID, fenceTerm, membershipVersion uint64
	lossyPeerCount                                            int
	isAdmitted, isVerified, isLeaderReady, isCaughtUp         bool
	isFetchingCommands                                        bool
}

func (c *Core) receiveStatus(envelope Envelope) {
	v := &c.view
	from, status := envelope.From, envelope.Status
	isForeign, format := v.IsForeign(status.GetMembership()), v.Members.GetRequiredFormat()
	isIncompatible := !isForeign && max(membership.FirstFormat, status.GetMaxFormat()) < format
	switch {
	case envelope.IsCandidateOnly:
	case isIncompatible && !v.Now.Before(c.statuses.nextOldVersionWarningAt):
		c.statuses.nextOldVersionWarningAt = v.Now.Add(oldVersionWarningInterval)
		c.log.Error("ignoring a peer whose version cannot read the group's format; upgrade it", "peer", from, "format", format)
	case isForeign && v.Peers.FindForeign(from) == nil:
		c.log.Warn("a peer's data belongs to another bootstrap or rebuild of the group", "peer", from)
	}
	// These take no part in Raft, but their statuses are echoed. Otherwise they would
	// report this replica as unreachable, and advise a recovery from older data.
	isEchoOnly := envelope.IsCandidateOnly || isIncompatible
	p, previous := v.Peers.RecordStatus(from, status, isForeign || isEchoOnly)
	if p == nil || isEchoOnly {
		return
	}
	if isForeign {
		c.applyDecision(c.recovery.HandleForeignPeer(v, p))
		return
	}
	v.Members.RecordPeerMembership(status.GetMembership())
	wasLeader := v.HasLeader() && previous.GetRaftId() == v.LeaderID && previous.GetLeaderId() == v.LeaderID
	if wasLeader && status.GetLeaderId() != v.LeaderID {
		c.forgetLeader() // It has restarted or stepped down.
	}
	c.leadership.RecordStatus(v.Now, status.GetIncarnation())
	c.leadership.RecordOutgoingLateness(status.GetRaftId(), election.Lateness{Mean: time.Duration(status.GetMeanLateness()), GapCount: status.GetGapCount()})
}

func (c *Core) sendStatuses() {
	v := &c.view
	summary := statusSummary{
		v.Term, c.storage.durableTerm, v.LeaderID, c.recovery.GetRequestedFenceTerm(), v.Members.GetCurrent().GetVersion(),
		len(c.leadership.ListLossyPeers()),
		c.recovery.IsAdmitted(), c.recovery.IsVerified(), v.IsLeaderReady(), c.recovery.IsCaughtUp(),
		c.monitor.isFetchingCommands(),
	}
	if !c.statuses.isBroadcastDue && summary == c.statuses.lastSummary {
		for p := range v.Peers.AllWithForeign() {
			if p.IsReplyDue() {
				c.sendStatus(p.Identity)
			}
		}
		return
	}
	c.statuses.isBroadcastDue, c.statuses.lastSummary = false, summary
	for identity := range listRecipients(v, c.output.Access) {
		c.sendStatus(identity)
	}
}

// listRecipients returns everyone who may need this replica's status. That includes the non-voting
// members and the peers of other generations, because any of them may have the newest log in a recovery.
func listRecipients(v *recovery.View, access membership.Access) map[network.Identity]bool {
	recipients := map[network.Identity]bool{}
	for _, member := range v.Roster.Members {
		recipients[member.Identity] = true
	}
	for _, identity := range append(membership.ListIdentities(access.Newest), access.Candidates...) {
		recipients[identity] = true
	}
	for p := range v.Peers.AllWithForeign() {
		if p.GetSilence() < peertable.Timeout {
			recipients[p.Identity] = true
		}
	}
	delete(recipients, v.Self)
	return recipients
}

func (c *Core) sendStatus(to network.Identity) {
	v := &c.view
	var estimate election.Estimate
	if c.leadership.placement.AcceptsTransfer(v.Now) {
		estimate = c.leadership.computeEstimate()
	}
	delays := c.leadership.GetMeanDelays()
	status := &peerpb.ReplicationStatus{
		RaftId:             v.RaftID,
		Term:               v.Term,
		DurableTerm:        c.storage.durableTerm,
		Horizon:            v.Horizon,
		LastTerm:           v.Last.Term,
		LastIndex:          v.Last.Index,
		AppliedTerm:        v.Applied.GetTerm(),
		AppliedIndex:       v.Applied.GetIndex(),
		LeaderId:           v.LeaderID,
		IsAdmitted:         c.recovery.IsAdmitted(),
		IsVerified:         c.recovery.IsVerified(),
		CanCampaign:        c.canCampaign(),
		IsCaughtUp:         c.recovery.IsCaughtUp(),
		IsLowOnSpace:       c.input.IsLowOnSpace,
		FreeFileCount:      c.input.FreeFileCount,
		FenceTerm:          c.recovery.GetRequestedFenceTerm(),
		IsEmpty:            c.reconciler.isEmpty(),
		MayBootstrap:       c.reconciler.Bootstrap,
		Membership:         v.Members.GetCurrent(),
		PendingMembership:  v.Members.GetPending(),
		ProposalRate:       c.leadership.placement.GetProposalRate(),
		LeaderLatency:      int64(estimate.Latency),
		ReachableRate:      estimate.ReachableRate,
		Delay:              int64(delays.GetStorageDelay()),
		WakeupDelay:        new(int64(delays.Wakeup)),
		LossyRaftIds:       c.leadership.ListLossyPeers(),
		IsFetchingCommands: c.monitor.isFetchingCommands(),
		IsDiskStalled:      c.isDiskStalled(),
		IsCheckingState:    !c.input.IsStateChecked,
		MaxFormat:          v.MaxFormat,
		Settings:           c.reconciler.Settings,
	}
	v.Peers.FillStatus(to, status)
	p := v.Peers.FindByIdentity(to)
	if p != nil {
		lateness := c.leadership.GetIncomingLateness(p.Status.GetRaftId())
		status.MeanLateness, status.GapCount = int64(lateness.Mean), lateness.GapCount
	}
	if p != nil && v.IsLeaderReady() {
		status.CommitIndex = v.CommitIndex
		status.MatchIndex = c.getProgress()[p.Status.GetRaftId()].Match
		status.MatchTerm = getLeaderEntryTerm(v, status.MatchIndex)
	}
	c.sendMessage(Message{To: to, Kind: transport.KindReplicaStatus, Body: status})
}

// getLeaderEntryTerm returns the term of a ready leader's entry, or 0 if the
// entry is compacted. Entries after the applied one are of the leader's term.
func getLeaderEntryTerm(v *recovery.View, index uint64) uint64 {
	if index >= v.Applied.GetIndex() {
		return v.Term
	}
	term, _ := v.Log.Term(index)
	return term
}

func (c *Core) getStatus() Status {
	v := &c.view
	status := Status{
		IsLeader:     v.IsLeaderReady(),
		Term:         v.Term,
		IsFenced:     v.IsFenced(),
		CaughtUp:     c.recovery.IsCaughtUp(),
		Voting:       c.recovery.IsVerified() && membership.IsVoter(v.Members.GetNewest(), v.RaftID),
		IsLowOnSpace: c.monitor.isGroupLowOnSpace,
		AppliedIndex: v.Applied.GetIndex(),
		ActiveFormat: membership.GetFormat(v.Applied.GetMembership()),
		Waiting:      c.describeWaiting(),
	}
	if v.HasLeader() {
		status.Leader = c.leader
	}
	return status
}

func (c *Core) describeWaiting() string {
	if c.IsReplaying() && !c.recovery.IsCaughtUp() {
		return WaitingForReplay
	}
	return c.recovery.DescribeWaiting(&c.view)
}

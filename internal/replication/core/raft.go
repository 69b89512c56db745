package core

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// This file passes events to the Raft node, and turns its Ready into effects.

// Envelope holds a Raft message, a status, the index of a command that a follower requests, or the end of a connection.
type Envelope struct {
	From           network.Identity
	Raft           *raftpb.Message
	Status         *peerpb.ReplicationStatus
	RequestedIndex uint64
	// IsCandidateOnly marks the status of a recovery candidate that may not take part in Raft.
	IsCandidateOnly bool
	IsDisconnect    bool
}

// ReceiveEnvelopes takes messages from authenticated peers.
func (c *Core) ReceiveEnvelopes(envelopes []Envelope) {
	isReviewDue := false
	for _, envelope := range envelopes {
		switch {
		case envelope.Status != nil:
			c.receiveStatus(envelope)
			isReviewDue = true
		case envelope.Raft != nil:
			c.receiveRaftMessage(envelope.From, envelope.Raft)
		case envelope.IsDisconnect:
			if c.leadership.detectLeaderDisconnect(envelope.From) {
				c.forgetLeader()
				isReviewDue = true
			}
		case envelope.RequestedIndex <= c.view.Last.Index:
			if command, isFound := c.proposer.findRequestedCommand(envelope.From, envelope.RequestedIndex); isFound {
				c.sendMessage(Message{To: envelope.From, Kind: transport.KindCommand, Command: command})
			}
		}
	}
	if isReviewDue {
		c.handleReady()
		c.reviewPeers()
	}
}

func (c *Core) receiveRaftMessage(from network.Identity, message *raftpb.Message) {
	v, kind := &c.view, message.GetType()
	p := v.Peers.FindByIdentity(from)
	if p == nil || p.Status.GetRaftId() != message.GetFrom() || message.GetTo() != v.RaftID || c.IsReplaying() {
		return
	}
	if isAllowed, decision := c.recovery.FilterMessage(v, message); !c.applyDecision(decision) || !isAllowed {
		return
	}
	switch kind {
	case raftpb.MsgPreVote:
		if c.leadership.hasLossyLinks(message.GetFrom()) {
			return
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		// It would make this replica a follower again, which refuses to vote.
		if !v.HasLeader() && c.leadership.hasLossyLinks(message.GetFrom()) {
			return
		}
		// Heartbeats have their own connection. A leader whose appends cannot arrive must be replaced.
		if kind == raftpb.MsgHeartbeat && c.isRaftLaneStalled(from) {
			return
		}
		if message.GetTerm() >= v.Term && message.GetFrom() == v.LeaderID {
			c.leadership.RecordLeaderContact()
		}
		if kind == raftpb.MsgApp && c.storage.isFull() {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !c.canCampaign() {
			return
		}
		c.handoverTerm = message.GetTerm() + 1
	case raftpb.MsgVote:
		// Raft sets the context only in a campaign that the leader has asked for.
		if len(message.GetContext()) > 0 {
			c.handoverTerm = message.GetTerm()
		}
	}
	c.stepMessage(message)
}

// Propose takes over arrived, which may be empty, and appends what the proposer selects.
func (c *Core) Propose(arrived []*Request) {
	v := &c.view
	batch := c.proposer.selectProposals(v.Now, arrived, v.Members.GetCurrent().GetIsRebuilding())
	if len(batch) == 0 {
		return
	}
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(v.RaftID)}
	for _, proposal := range batch {
		message.Entries = append(message.Entries, &raftpb.Entry{Data: proposal.Command})
	}
	if !v.IsLeader() || c.node.Step(message) != nil {
		c.proposer.answerAll(batch, OutcomeNotLeader)
		return
	}
	// v.Last is exact, because TakeOutput has handled Raft's output after the previous event.
	c.output.StartsAppendInterval = c.proposer.recordAppend(v.Now, batch, v.Term, v.Last.Index+1)
}

// EndAppendInterval appends the collected proposals, and sends the commit updates that this has not superseded.
func (c *Core) EndAppendInterval(collected []*Request) {
	pacer := &c.proposer.pacer
	if pacer.isCollecting = false; len(collected) > 0 {
		c.Propose(collected)
		c.handleReady()
	}
	for _, message := range pacer.commitUpdates {
		c.sendRaftMessage(message)
	}
	clear(pacer.commitUpdates)
}

// RequestReadIndex answers reads with the commit index, once a majority has shown that this replica still leads.
func (c *Core) RequestReadIndex(reads []*Request) {
	if !c.view.IsLeaderReady() {
		c.proposer.answerAll(reads, OutcomeNotLeader)
		return
	}
	c.node.ReadIndex(c.proposer.addReads(reads))
}

// FinishAppend reports that batch is durable.
func (c *Core) FinishAppend(batch *AppendBatch) {
	if duration := c.storage.finishAppend(c.view.Now, batch); batch.MustWrite {
		c.leadership.RecordAppend(duration)
	}
	c.deliverResponses(batch.responses)
}

// FinishApply reports the state after job, and one result for each of its entries.
func (c *Core) FinishApply(job *ApplyJob, applied *peerpb.ReplicationAppliedState, results [][]byte) {
	c.view.Applied = applied
	c.storage.finishApply()
	if job.Snapshot != nil {
		c.proposer.abandonProposals()
		return
	}
	c.proposer.resolveProposals(job.Entries, results)
	for _, entry := range job.Entries {
		if change := c.view.Members.ApplyEntry(entry); change != nil {
			c.node.ApplyConfChange(change)
			// Store the commit index, so that a restart does not wait for a removed voter.
			c.storage.storeCommitIndex()
			current := c.view.Members.GetCurrent()
			c.log.Info("membership changed", "change", change.GetType().String(), "version", current.GetVersion(),
				"voter_count", len(membership.ListVoters(current)), "member_count", len(current.GetMembers()))
		}
	}
	c.deliverResponses(job.responses)
}

func (c *Core) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == c.view.RaftID {
			c.stepMessage(response)
		} else {
			c.sendRaftMessage(response)
		}
	}
}

// stepMessage ignores Raft's only possible error here: a response from a node
// that is not, or no longer, in the configuration.
func (c *Core) stepMessage(message *raftpb.Message) { _ = c.node.Step(message) }

// AdvanceTerm makes the node a follower in term, if that is above its own. Raft
// does so for any message with a higher term, and a follower ignores this one.
func (c *Core) AdvanceTerm(term uint64) {
	if term > c.view.Term {
		c.stepMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raft.LocalAppendThread), To: new(c.view.RaftID), Term: new(term)})
		c.handleReady()
	}
}

// Campaign asks the voters for their pre-votes, without checking that this replica may lead.
func (c *Core) Campaign() {
	c.campaigns.Inc()
	_ = c.node.Campaign() // Never fails.
}

// ReportUnreachable makes the leader probe the log of a follower, because an append to it was dropped.
func (c *Core) ReportUnreachable(followerID uint64) { c.node.ReportUnreachable(followerID) }

func (c *Core) forgetLeader() {
	_ = c.node.ForgetLeader() // Fails only with lease-based reads.
}

// transferLeadership reports whether successorID names a voter.
func (c *Core) transferLeadership(successorID uint64) bool {
	if successorID != raft.None {
		c.node.TransferLeader(successorID)
	}
	return successorID != raft.None
}

// progressMap holds a leader's knowledge of each Raft ID's log.
type progressMap = map[uint64]tracker.Progress

func (c *Core) getProgress() progressMap {
	progress := progressMap{}
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, follower tracker.Progress) { progress[id] = follower })
	return progress
}

// handleReady takes all of Raft's output.
func (c *Core) handleReady() {
	v := &c.view
	for c.node.HasReady() {
		ready, previousTerm := c.node.Ready(), v.Term
		if !raft.IsEmptyHardState(ready.HardState) {
			v.Term, v.CommitIndex = ready.GetTerm(), ready.GetCommit()
			c.proposer.gate.recordCommit(v.Now, v.CommitIndex)
		}
		if !raft.IsEmptySnap(ready.Snapshot) {
			applied := c.offeredSnapshot.Applied
			v.Last = raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()}
			v.Members.Restore(applied.GetMembership())
		}
		if count := len(ready.Entries); count > 0 {
			v.Last = raftlog.Position{Term: ready.Entries[count-1].GetTerm(), Index: ready.Entries[count-1].GetIndex()}
			v.Members.RecordAppend(ready.Entries)
		}
		for _, state := range ready.ReadStates {
			c.proposer.resolveReads(state)
		}
		if ready.SoftState != nil && ready.Lead != v.LeaderID {
			c.changeLeader(ready.Lead)
		} else if v.Term != previousTerm {
			c.changeLeader(v.LeaderID)
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				c.queueAppend(message)
			case raftpb.MsgStorageApply:
				c.storage.pushApply(&ApplyJob{Entries: message.GetEntries(), responses: message.GetResponses()})
			case raftpb.MsgApp:
				if !c.proposer.pacer.tryDefer(message) {
					c.sendRaftMessage(message)
				}
			case raftpb.MsgSnap:
				c.startSnapshotTransfer(message)
			case raftpb.MsgTimeoutNow:
				// It enables an election, so it waits until the horizon is durable.
				c.queueAppend(&raftpb.Message{Responses: []*raftpb.Message{message}})
			default:
				c.sendRaftMessage(message)
			}
		}
	}
	v.Horizon = max(v.Term, c.storage.metadata.Horizon)
}

func (c *Core) changeLeader(leaderID uint64) {
	v := &c.view
	v.LeaderID = leaderID
	c.leadership.SetLeader(v.Now, leaderID)
	c.proposer.resetLeader()
	if leaderID == raft.None {
		return
	}
	c.leader = v.Self
	if p := v.Peers.FindByRaftID(leaderID); p != nil {
		c.leader = p.Identity
	}
	c.output.LeaderChanges = append(c.output.LeaderChanges, LeaderChange{c.leader, v.Term == c.handoverTerm})
	c.log.Info("leader is known", "leader", c.leader, "term", v.Term, "is_self", v.IsLeader())
}

// queueAppend queues Raft's MsgStorageAppend.
func (c *Core) queueAppend(message *raftpb.Message) {
	var horizon uint64
	for _, response := range message.GetResponses() {
		if term := getSupportedTerm(response); term != 0 {
			horizon = max(horizon, term)
			c.leadership.RecordSupport(c.view.Now)
		}
	}
	var snapshot *store.StagedSnapshot
	if !raft.IsEmptySnap(message.GetSnapshot()) {
		snapshot, c.offeredSnapshot = c.offeredSnapshot, nil
	}
	c.storage.pushAppend(message, horizon, snapshot)
}

// getSupportedTerm returns the term whose election an outgoing message supports, or 0.
func getSupportedTerm(message *raftpb.Message) uint64 {
	switch message.GetType() {
	case raftpb.MsgTimeoutNow:
		return message.GetTerm() + 1
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if !message.GetReject() {
			return message.GetTerm()
		}
	}
	return 0
}

func (c *Core) sendMessage(message Message) { c.output.Messages = append(c.output.Messages, message) }

func (c *Core) sendRaftMessage(message *raftpb.Message) {
	switch p, isAppend := c.view.Peers.FindByRaftID(message.GetTo()), message.GetType() == raftpb.MsgApp; {
	case p != nil && isAppend:
		c.sendAppend(p, message)
	case p != nil:
		c.sendMessage(Message{To: p.Identity, Kind: transport.KindRaftMessage, Body: message, IsUrgent: true})
	case isAppend:
		c.ReportUnreachable(message.GetTo())
	}
}

// sendAppend sends a MsgApp in its compact form if possible.
func (c *Core) sendAppend(p *peertable.Peer, message *raftpb.Message) {
	c.probes.trimRepeatedProbe(p.Identity, message, c.getProgress)
	lastFetchedIndex := c.view.CommitIndex // A current follower gets an entry before its commit.
	if p.Status.GetIsFetchingCommands() {
		lastFetchedIndex = math.MaxUint64
	}
	sent := Message{To: p.Identity, Kind: transport.KindRaftMessage, Body: message, FollowerID: message.GetTo()}
	if compact := c.proposer.compactor.CompactForFetching(c.view.Now, message, lastFetchedIndex); compact != nil {
		sent.Kind, sent.Body = transport.KindCompactAppend, compact
	}
	c.sendMessage(sent)
}

package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/election"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/relay"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var errShutdown = errors.New("shutdown")

// replica is one incarnation of the Raft node. The loop goroutine owns every
// field that is not marked otherwise.
type replica struct {
	// Constant.
	group     *Group
	log       *slog.Logger
	raftLog   *raftlog.Log
	id        uint64
	startedAt time.Time

	// Shared with the workers.
	*lifecycle
	maintainer *maintainer
	receiver   *transfer.Receiver

	// offeredSnapshot is set while Raft considers a received snapshot.
	offeredSnapshot *store.StagedSnapshot

	node *raft.RawNode
	// These mirror the Raft node as of its last output.
	term, commitIndex, leaderID uint64
	last                        raftlog.Position
	membership                  *peerpb.ReplicationMembership

	applied *peerpb.ReplicationAppliedState
	// replayIndex is the stored commit index at the start. The replica stays
	// silent until it has applied that much, so its membership is not older than
	// its log allows.
	replayIndex       uint64
	route             route
	isGroupLowOnSpace bool
	witnessed         witnessState

	storage   *storageQueue
	election  *election.Machine
	pending   pendingRequests
	pacer     pacer
	gate      appendGate
	placement placement
	compactor relay.Compactor
	peers     *peertable.Table
	probes    probeFilter
	// transfers holds the snapshots that are being sent.
	transfers map[network.Identity]*snapshotTransfer
	lag       lagDetector
	// shutdownAt is when a graceful shutdown began.
	shutdownAt time.Time

	statusSchedule
	recoveryState
	membershipState
	waitingState
}

// runReplica runs one replica and returns why it ended.
func (g *Group) runReplica(ctx context.Context) error {
	r, err := g.newReplica()
	if err != nil {
		return err
	}
	g.mutex.Lock()
	g.replica = r
	g.mutex.Unlock()
	r.startWorkers()
	r.stop(r.runLoop(ctx.Done()))

	g.mutex.Lock()
	g.replica = nil
	g.mutex.Unlock()
	g.publishStatus(Status{Term: r.term, AppliedIndex: r.applied.GetIndex(), Waiting: "replica is not running"}, route{})
	r.route.close()
	r.resetGate()
	r.pending.abandonProposals()
	r.pending.abandonReads()
	r.workers.Wait()
	r.receiver.Close()
	g.store.SetTrusted(r.recovery.IsVerified())

	err = context.Cause(r.ctx)
	if failure := r.workerFailure.Load(); failure != nil {
		return *failure
	}
	if errors.Is(err, errShutdown) {
		// Spares the next start a replay.
		if err := g.store.GetState().Flush(); err != nil && !store.IsDamage(err) {
			return err
		}
	}
	return err
}

func (g *Group) newReplica() (*replica, error) {
	applied, err := g.store.GetState().ReadApplied()
	if err != nil {
		return nil, err
	}
	metadata := g.store.GetLog().GetMetadata()
	metadata.Commit = max(metadata.Commit, applied.GetIndex())
	r := &replica{
		group:       g,
		log:         g.log.With("raft_id", fmt.Sprintf("%x", metadata.RaftID)),
		raftLog:     g.store.GetLog(),
		id:          metadata.RaftID,
		peers:       peertable.New(membership.NewRandomID(), g.config.Mesh.IsConnected),
		gate:        appendGate{minBytes: g.limits.minUncommittedBytes},
		probes:      probeFilter{},
		transfers:   map[network.Identity]*snapshotTransfer{},
		startedAt:   time.Now(),
		lifecycle:   newLifecycle(),
		storage:     newStorageQueue(metadata),
		term:        metadata.Term,
		commitIndex: metadata.Commit,
		membership:  applied.GetMembership(),
		applied:     applied,
		replayIndex: metadata.Commit,
	}
	_, r.last = r.raftLog.GetBounds()
	r.witnessed = g.witnessed.get()
	g.witnessed.raiseToApplied(applied)
	if g.witnessed.fenceReached != nil {
		g.termStarts.loadApplied(r.raftLog, applied)
	}
	r.recovery = recovery.NewMachine(g.store.IsTrusted())
	r.hasQuarantine = g.store.HasQuarantine()
	r.election, r.pending.answer = election.NewMachine(r.id, r.startedAt), g.answerRequest
	if err := store.ScanEntries(r.raftLog, applied.GetIndex()+1, r.last.Index, r.trackPendingMembership); err != nil {
		return nil, err
	}
	r.node, err = raft.NewRawNode(&raft.Config{
		ID:                        r.id,
		ElectionTick:              int(checkQuorumTimeout / tickInterval),
		HeartbeatTick:             1,
		Storage:                   raftStorage{r.raftLog, r},
		Applied:                   applied.GetIndex(),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(r.log.Handler(), slog.LevelDebug)}, r.log},
	})
	r.receiver = transfer.NewReceiver(r.ctx, transfer.ReceiverConfig{
		Store: g.store, ChunkSize: g.limits.snapshotChunkSize, Log: r.log, ReceivedBytes: g.metrics.snapshotBytes,
		StopReplica: r.stop, OfferToRaft: r.offerSnapshot,
	})
	r.maintainer = &maintainer{lifecycle: r.lifecycle, group: g, log: r.log, raftLog: r.raftLog, receiver: r.receiver}
	return r, err
}

func (r *replica) runLoop(shutdown <-chan struct{}) (err error) {
	defer recoverRaftError(&err)
	g := r.group
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for r.ctx.Err() == nil && !r.isShutdownComplete() {
		r.handleReady()
		r.appendHeldProposals()
		r.sendStatuses()
		r.publishStatus()
		select {
		case <-r.ctx.Done():
		case <-shutdown:
			shutdown, r.shutdownAt = nil, time.Now()
			if !r.isLeader() || !r.transferLeadership() {
				return errShutdown
			}
		case <-ticker.C:
			r.handleTick()
		case task := <-r.tasks:
			task()
		case message := <-g.inbox:
			r.receiveEnvelopes(message)
		case <-r.pacer.intervalEnd:
			r.endAppendInterval()
		case proposal := <-r.getProposalQueue():
			r.proposeBatch(drainQueue(proposal, g.proposals))
		case read := <-g.reads:
			r.requestReadIndex(drainQueue(read, g.reads))
		}
	}
	return errShutdown
}

func (r *replica) isReplaying() bool { return r.applied.GetIndex() < r.replayIndex }

func (r *replica) handleTick() {
	r.election.Tick(time.Now(), r.getFarthestRoundTrip())
	r.recordDelays()
	r.recordLateness()
	if r.isLeader() {
		// Only a leader ticks Raft. Followers keep its lease until election.go
		// makes them forget the leader.
		r.tickRaft()
		r.checkLeaderProgress()
	} else {
		r.checkLeaderTimeout()
	}
	r.handleReady()
	r.tickAssembler()
	r.updatePlacement()
	r.updateRetainedIndex()
	r.cancelUselessSnapshots()
	r.reviewPeers()
	r.reconcileMembership()
	r.publishMemberReports()
	r.publishCommitPath()
	r.updateGroupSpace()
	r.logWaiting()
	if r.election.GetTimeWithoutLeader(time.Now()) > noLeaderTimeout {
		r.route.close()
		r.pending.abandonProposals()
	}
	if r.tickCount++; r.tickCount%int(statusInterval/tickInterval) == 0 || !r.isCaughtUp {
		r.isBroadcastDue = true
	}
}

// reviewPeers acts on the peers' latest statuses.
func (r *replica) reviewPeers() {
	if r.isReplaying() || r.ctx.Err() != nil || !r.followWitness() || r.rejoinIfMajorityDiverged() {
		return
	}
	r.tryBootstrap()
	previousFenceTerm := r.recovery.GetReachedFenceTerm()
	r.advanceRecovery()
	if r.recovery.GetReachedFenceTerm() != previousFenceTerm {
		wakeup.Signal(r.group.witnessed.fenceReached)
	}
	r.handleReady()
	r.tryCampaign()
}

func (r *replica) receiveEnvelopes(first envelope) {
	hasStatus := false
	for message, remaining := first, min(len(r.group.inbox), 64); ; remaining-- {
		switch {
		case message.status != nil:
			r.receiveStatus(message.from, message.status, message.isSurveyOnly)
			hasStatus = true
		case message.raft != nil:
			r.receiveRaftMessage(message.from, message.raft)
		default:
			r.sendRequestedCommand(message.from, message.requestedIndex)
		}
		if remaining == 0 {
			break
		}
		message = <-r.group.inbox
	}
	if hasStatus {
		r.handleReady()
		r.reviewPeers()
	}
}

func (r *replica) receiveRaftMessage(from network.Identity, message *raftpb.Message) {
	p := r.peers.FindByIdentity(from)
	if p == nil || p.Status.GetRaftId() != message.GetFrom() || message.GetTo() != r.id || !r.admitMessage(message) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgPreVote:
		if r.hasLossyLinks(message.GetFrom()) {
			return
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		// It would make this replica a follower again, which refuses to vote.
		if r.leaderID == raft.None && r.hasLossyLinks(message.GetFrom()) {
			return
		}
		// Heartbeats have their own connection. A leader whose appends cannot arrive must be replaced.
		if message.GetType() == raftpb.MsgHeartbeat && r.group.config.Mesh.IsRaftLaneStalled(from) {
			return
		}
		if message.GetTerm() >= r.term && message.GetFrom() == r.leaderID {
			r.election.RecordLeaderContact()
		}
		if r.storage.isFull() && message.GetType() == raftpb.MsgApp {
			return
		}
	case raftpb.MsgTimeoutNow:
		r.route.handoverTerm = message.GetTerm() + 1
	case raftpb.MsgVote:
		// Raft sets the context only in a campaign that the leader has asked for.
		if len(message.GetContext()) > 0 {
			r.route.handoverTerm = message.GetTerm()
		}
	}
	r.stepMessage(message)
}

// stepMessage ignores Raft's only possible error here: a response from a node
// that is not, or no longer, in the configuration.
func (r *replica) stepMessage(message *raftpb.Message) { _ = r.node.Step(message) }

// advanceTerm makes the node a follower in term, if that is above its own. Raft
// does so for any message with a higher term, and a follower ignores this one.
func (r *replica) advanceTerm(term uint64) {
	if term > r.term {
		r.stepMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raft.LocalAppendThread), To: new(r.id), Term: new(term)})
		r.handleReady()
	}
}

// handleReady takes all of Raft's output. Messages to peers leave before the
// local append starts, so the leader syncs in parallel with its followers.
func (r *replica) handleReady() {
	for r.node.HasReady() {
		ready := r.node.Ready()
		previousTerm := r.term
		if !raft.IsEmptyHardState(ready.HardState) {
			r.term, r.commitIndex = ready.GetTerm(), ready.GetCommit()
			r.gate.recordCommit(time.Now(), r.commitIndex)
		}
		if !raft.IsEmptySnap(ready.Snapshot) {
			r.acceptSnapshot()
		}
		if count := len(ready.Entries); count > 0 {
			r.last = raftlog.Position{Term: ready.Entries[count-1].GetTerm(), Index: ready.Entries[count-1].GetIndex()}
			r.trackPendingMembership(ready.Entries)
		}
		for _, state := range ready.ReadStates {
			r.pending.resolveReads(state)
		}
		if ready.SoftState != nil && ready.Lead != r.leaderID {
			r.changeLeader(ready.Lead)
		} else if r.term != previousTerm {
			r.changeLeader(r.leaderID)
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				r.queueAppend(message)
			case raftpb.MsgStorageApply:
				r.storage.pushApply(applyJob{message: message})
			case raftpb.MsgApp:
				if !r.pacer.tryDefer(message) {
					r.sendRaftMessage(message)
				}
			case raftpb.MsgSnap:
				r.startSnapshotTransfer(message)
			case raftpb.MsgTimeoutNow:
				// It enables an election, so it waits until the horizon is durable.
				r.queueAppend(&raftpb.Message{Responses: []*raftpb.Message{message}})
			default:
				r.sendRaftMessage(message)
			}
		}
	}
	r.storage.dispatch(r.getRequiredFormat())
}

func (r *replica) changeLeader(leaderID uint64) {
	r.leaderID = leaderID
	r.election.SetLeader(time.Now(), leaderID)
	r.pending.abandonReads()
	r.resetGate()
	if leaderID == raft.None {
		return
	}
	leader := r.group.config.Self
	if p := r.peers.FindByRaftID(leaderID); p != nil {
		leader = p.Identity
	}
	r.route.setLeader(leader, r.term)
	r.group.metrics.leaderChanges.Inc()
	r.log.Info("leader is known", "leader", leader, "term", r.term, "is_self", r.isLeader())
}

func (r *replica) publishStatus() {
	r.updateCaughtUp()
	r.publishMemberships()
	status := Status{
		IsLeader:     r.isLeaderReady(),
		Term:         r.term,
		IsFenced:     r.isFenced(),
		CaughtUp:     r.isCaughtUp,
		Voting:       r.recovery.IsVerified() && membership.IsVoter(r.getNewestMembership(), r.id),
		IsLowOnSpace: r.isGroupLowOnSpace,
		AppliedIndex: r.applied.GetIndex(),
		ActiveFormat: membership.GetFormat(r.applied.GetMembership()),
		Waiting:      r.describeWaiting(),
	}
	var target route
	if r.leaderID != raft.None {
		status.Leader, target = r.route.leader, r.route
	}
	r.group.publishStatus(status, target)
}

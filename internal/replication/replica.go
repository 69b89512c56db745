package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/election"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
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

// maxEnvelopeCount bounds one event, so that a full inbox cannot delay the ticks and the workers' results.
const maxEnvelopeCount = 65

// replica runs one core.Core: it turns timers, messages and the workers' results into events, and carries out
// the effects. It makes no decision. Only its loop may use core, view and the fields after them.
type replica struct {
	*lifecycle
	group      *Group
	log        *slog.Logger
	raftLog    *raftlog.Log
	maintainer *maintainer
	receiver   *transfer.Receiver
	// The workers receive from these. Each holds at most the one job in progress.
	appendBatches chan *core.AppendBatch
	applyJobs     chan *core.ApplyJob

	core  *core.Core
	view  *recovery.View
	route route
	// appendIntervalEnd is nil unless the leader is collecting proposals.
	appendIntervalEnd <-chan time.Time
	// nextProposal is nil unless the interval has lasted core.MinAppendInterval.
	nextProposal    <-chan struct{}
	cancelTransfers map[network.Identity]context.CancelFunc
}

// runReplica runs one replica and returns why it ended.
func (g *Group) runReplica(ctx context.Context) error {
	r, err := newReplica(g)
	if err != nil {
		return err
	}
	g.recordTruncation() // A restore or a repair may have replaced the files.
	g.replica.Store(r)
	r.startWorkers()
	r.stop(r.runLoop(ctx.Done()))

	g.replica.Store(nil)
	g.publisher.publishStatus(Status{Term: r.view.Term, AppliedIndex: r.view.Applied.GetIndex(), Waiting: "replica is not running"}, route{})
	r.route.close()
	answers, isTrusted := r.core.Close()
	r.sendAnswers(answers)
	r.workers.Wait()
	r.receiver.Close()
	g.store.SetTrusted(isTrusted)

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

func newReplica(g *Group) (*replica, error) {
	raftLog := g.store.GetLog()
	applied, err := g.store.GetState().ReadApplied()
	if err != nil {
		return nil, err
	}
	g.witness.raiseToApplied(applied)
	if g.witness.fenceReached != nil {
		g.witness.termStarts.LoadApplied(raftLog, applied)
	}
	var members membership.Tracker
	members.Restore(applied.GetMembership())
	_, last := raftLog.GetBounds()
	if err := store.ScanEntries(raftLog, applied.GetIndex()+1, last.Index, members.RecordAppend); err != nil {
		return nil, err
	}
	r := &replica{
		lifecycle: newLifecycle(), group: g, raftLog: raftLog, log: g.log.With("raft_id", fmt.Sprintf("%x", raftLog.GetMetadata().RaftID)),
		appendBatches: make(chan *core.AppendBatch, 1), applyJobs: make(chan *core.ApplyJob, 1),
		cancelTransfers: map[network.Identity]context.CancelFunc{},
	}
	r.receiver = transfer.NewReceiver(r.ctx, transfer.ReceiverConfig{
		Store: g.store, ChunkSize: g.limits.snapshotChunkSize, Log: r.log, ReceivedBytes: g.metrics.snapshotBytes,
		StopReplica: r.stop, ApplyPrefix: r.applySnapshotPrefix, OfferToRaft: r.offerSnapshot,
	})
	config := &g.config
	r.maintainer = &maintainer{
		lifecycle: r.lifecycle, directory: config.Directory, store: g.store, raftLog: raftLog, receiver: r.receiver,
		getStatus: g.GetStatus, limits: &g.limits, log: r.log, logBytes: g.metrics.logBytes, scanStartIndex: &g.witness.scanStartIndex,
	}
	r.core, err = core.New(core.Config{
		Self: config.Self, Incarnation: membership.NewRandomID(),
		Log: raftLog, Metadata: raftLog.GetMetadata(), Applied: applied, Members: members,
		IsTrusted: g.store.IsTrusted(), SupersededBy: g.store.GetSupersedingLeader(), HasFastFailover: config.HasFastFailover,
		Membership: core.MembershipConfig{
			InitialMembers: config.InitialMembers, Bootstrap: config.Bootstrap, MayFound: g.mayFound,
			HasSetFilesAside: g.store.HasQuarantine() || g.store.GetSupersedingLeader() != nil,
			MaxFormat:        config.MaxFormat, Settings: config.Settings,
			ListRemovedMembers: g.listRemovedMembers, IsHistoryHeld: config.History.IsHeldByMajority,
		},
		MinUncommittedBytes: g.limits.minUncommittedBytes, IsReproducible: config.IsReproducible,
		IsConnected: config.Mesh.IsConnected, IsRaftLaneStalled: config.Mesh.IsRaftLaneStalled,
		Logger: r.log, Campaigns: g.metrics.campaigns,
	}, r.readInput())
	r.view = r.core.GetView()
	return r, err
}

func (r *replica) startWorkers() {
	g := r.group
	appender := &appender{
		lifecycle: r.lifecycle, store: g.store, raftLog: r.raftLog, appendSeconds: g.metrics.appendSeconds,
		batches: r.appendBatches, finishBatch: r.core.FinishAppend, recordTruncation: g.recordTruncation,
	}
	applier := &applier{
		lifecycle: r.lifecycle, store: g.store, machine: g.config.Machine, witness: &g.witness, log: r.log, snapshotCount: g.metrics.snapshots,
		jobs: r.applyJobs, finishJob: r.core.FinishApply, applied: r.view.Applied,
	}
	r.watchState(g.store.GetState())
	r.startWorker(appender.run)
	r.startWorker(applier.run)
	r.startWorker(r.maintainer.run)
	r.startWorker(r.maintainer.runSpaceMonitor)
	r.startWorker(func() error { return g.repairer.RunScrubs(r.ctx) })
	r.startWorker(func() error { return g.repairer.RunRepairs(r.ctx, r.stop) })
}

func (r *replica) runLoop(shutdown <-chan struct{}) (err error) {
	defer core.RecoverRaftError(&err)
	router, envelopes := r.group.router, r.group.inbox.envelopes
	heartbeatInterval, heartbeatCount := election.GetHeartbeatInterval(r.group.config.HasFastFailover), 0
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for r.ctx.Err() == nil && !r.core.IsShutdownComplete() {
		if err := r.handleOutput(r.core.TakeOutput(time.Now())); err != nil {
			return err
		}
		proposals := router.proposals
		if r.appendIntervalEnd != nil {
			proposals = nil
		}
		select {
		case <-r.ctx.Done():
		case <-shutdown:
			if shutdown = nil; !r.startEvent().BeginShutdown() {
				return errShutdown
			}
		case dueAt := <-ticker.C:
			r.core.RecordWakeupDelay(time.Since(dueAt))
			if heartbeatCount++; heartbeatCount%int(tickInterval/heartbeatInterval) == 0 {
				r.startEvent().Tick(router.recentProposalBytes.Swap(0))
			} else {
				r.startEvent().CheckHeartbeat()
			}
		case task := <-r.tasks:
			r.startEvent()
			task()
		case envelope := <-envelopes:
			batch := drainQueue([]core.Envelope{envelope}, envelopes, maxEnvelopeCount)
			r.startEvent().ReceiveEnvelopes(batch)
		case <-r.appendIntervalEnd:
			if r.nextProposal == nil && len(router.proposals) > 0 {
				r.nextProposal, r.appendIntervalEnd = router.proposalQueued.GetChannel(), time.After(core.AppendInterval-core.MinAppendInterval)
			} else {
				r.endAppendInterval()
			}
		case <-r.nextProposal:
			r.endAppendInterval()
		case <-router.urgentProposalQueued:
			if len(router.proposals) > 0 {
				r.endAppendInterval()
			}
		case proposal := <-proposals:
			r.startEvent().Propose(drainQueue([]*core.Request{proposal}, proposals, maxRequestCount))
		case read := <-router.reads:
			r.startEvent().RequestReadIndex(drainQueue([]*core.Request{read}, router.reads, maxRequestCount))
		}
	}
	return errShutdown
}

func (r *replica) endAppendInterval() {
	r.appendIntervalEnd, r.nextProposal = nil, nil
	r.startEvent().EndAppendInterval(drainQueue(nil, r.group.router.proposals, maxRequestCount))
}

// drainQueue extends batch, up to maxCount elements, with those that are queued now.
func drainQueue[Element any](batch []Element, queue <-chan Element, maxCount int) []Element {
	for range min(len(queue), maxCount-len(batch)) {
		batch = append(batch, <-queue)
	}
	return batch
}

func (r *replica) readInput() core.Input {
	g := r.group
	input := g.witness.getInput()
	input.Now, input.Roster, input.IsStateChecked = time.Now(), g.access.GetRoster(), g.repairer.IsStateChecked()
	input.IsDiskBlocked, input.IsLowOnSpace = g.config.Directory.IsBlocked(), r.maintainer.isLowOnSpace.Load()
	input.FreeFileCount = r.maintainer.freeFileCount.Load()
	return input
}

func (r *replica) startEvent() *core.Core {
	r.core.SetInput(r.readInput())
	return r.core
}

// handleOutput returns a store.RestartError if output ends the replica.
func (r *replica) handleOutput(output core.Output) error {
	g := r.group
	defer r.sendAnswers(output.Answers)
	for _, message := range output.Messages {
		r.sendMessage(message)
	}
	if output.Append != nil {
		r.appendBatches <- output.Append
	}
	if output.Apply != nil {
		r.applyJobs <- output.Apply
	}
	for _, snapshot := range output.Snapshots {
		r.startSnapshotTransfer(snapshot)
	}
	for _, follower := range output.StaleSnapshots {
		r.cancelTransfers[follower]()
	}
	if output.StartsAppendInterval {
		r.appendIntervalEnd, r.nextProposal = time.After(core.MinAppendInterval), nil
	}
	if output.IsFenceReached {
		wakeup.Signal(g.witness.fenceReached)
	}
	if output.IsConfirmationDue {
		wakeup.Signal(g.witness.confirmationDue)
	}
	if output.Report != nil {
		r.publishReport(output.Report)
	}
	if output.HasLeaderTimedOut {
		r.route.close()
	}
	for _, change := range output.LeaderChanges {
		r.route.setLeader(change)
		g.metrics.leaderChanges.Inc()
	}
	if output.Restart != nil {
		return &store.RestartError{Change: r.planFileChange(output.Restart)}
	}
	var target route
	if r.view.HasLeader() {
		target = r.route
	}
	g.access.SetAccess(output.Access)
	g.publisher.publishStatus(output.Status, target)
	return nil
}

func (r *replica) sendMessage(message core.Message) {
	mesh, payload := r.group.config.Mesh, message.Command
	if message.Body != nil {
		payload = peerpb.MustMarshal(message.Body)
	}
	if message.IsUrgent {
		mesh.SendUrgent(message.To, message.Kind, payload)
	} else if !mesh.Send(message.To, message.Kind, payload) && message.FollowerID != raft.None {
		r.core.ReportUnreachable(message.FollowerID)
	}
}

func (r *replica) sendAnswers(answers []core.Answer) {
	for _, answer := range answers {
		r.group.router.answerRequest(answer.Request, answer.Response)
	}
}

func (r *replica) publishReport(report *core.TickReport) {
	g := r.group
	g.inbox.useAssembler(func(assembler *relay.Assembler, now time.Time) {
		assembler.SetSources(report.RelaySources)
		assembler.Tick(now, report.FarthestRoundTrip)
	})
	r.maintainer.setIndexes(r.view.Applied.GetIndex(), report.RetainedIndex)
	g.metrics.voters.Set(float64(len(r.view.Members.ListVoters())))
	g.publisher.report.Store(report)
}

// planFileChange returns nil, or what restart does to the files once the workers have stopped.
func (r *replica) planFileChange(restart *core.Restart) (change func() error) {
	s := r.group.store
	if restart.Genesis != nil {
		r.log.Info("bootstrapping the group", "member_count", len(restart.Genesis.GetMembers()))
		return func() error { return s.WriteGenesis(restart.Genesis) }
	}
	switch reason := restart.Restart; reason {
	case recovery.RejoinRemoved, recovery.RejoinRolledBack:
		r.log.Warn("rejoining as a learner under a new Raft ID", "reason", reason, "last_index", r.view.Last.Index)
		r.group.metrics.rejoins.WithLabelValues(string(reason)).Inc()
		return s.RenewRaftID
	case recovery.RejoinDiverged:
		r.log.Error("the group has gone on without commands that this replica has applied; other members were restored from backups")
		return func() error {
			if err := s.QuarantineReplica(); err != nil {
				return err
			}
			return s.Open()
		}
	case recovery.RejoinSuperseded:
		return func() error { return s.ReplaceSupersededFiles(restart.Leader) }
	case recovery.RestartWithSupersededFiles:
		return s.ReopenSupersededFiles
	case recovery.RestartInNewGeneration:
		r.log.Warn("the registry knows a newer generation of the group", "generation", r.view.Record.Generation.Number)
	}
	return nil
}

func (r *replica) startSnapshotTransfer(snapshot core.SnapshotTransfer) {
	ctx, cancel := context.WithCancel(r.ctx)
	r.cancelTransfers[snapshot.To] = cancel
	r.log.Info("sending snapshot", "peer", snapshot.To)
	sender := transfer.Sender{Mesh: r.group.config.Mesh, Follower: snapshot.To, ChunkSize: r.group.limits.snapshotChunkSize}
	r.startWorker(func() error {
		result := raft.SnapshotFinish
		err := r.group.View(func(state pebble.Reader) error { return sender.SendSnapshot(ctx, state, snapshot.Message) })
		if err != nil {
			result = raft.SnapshotFailure
			if ctx.Err() == nil {
				r.log.Warn("send snapshot", "peer", snapshot.To, "error", err)
			}
			wakeup.Sleep(ctx, maintenanceInterval) // Backs off before Raft tries again.
		}
		cancel()
		return r.runInLoop(context.Background(), func() {
			delete(r.cancelTransfers, snapshot.To)
			r.core.FinishSnapshotTransfer(snapshot, result)
		})
	})
}

func (r *replica) offerSnapshot(ctx context.Context, from network.Identity, message *raftpb.Message, staged *store.StagedSnapshot) (bool, error) {
	isAccepted := make(chan bool, 1)
	err := r.runInLoop(ctx, func() {
		defer close(isAccepted) // Raft reports a failed read of the log by a panic.
		isAccepted <- r.core.OfferSnapshot(from, message, staged)
	})
	return err == nil && <-isAccepted, err
}

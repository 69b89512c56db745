package core

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/election"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Bounds on memory.
const (
	maxQueuedAppends = 4096
	// MaxMessageBytes bounds an append, unless it has only one entry.
	MaxMessageBytes = 1 << 20
	maxApplyBytes   = 4 << 20
	// In flight to each follower: 200 MB/s at a round trip of 80 ms.
	maxInflightBytes    = 16 << 20
	maxInflightMessages = 4096
)

const (
	// The leader sends a heartbeat on every tick, and on every call of CheckHeartbeat.
	tickInterval = election.TickInterval
	// StatusInterval is the longest time between two statuses. Changes are sent at once, and a replica
	// that is not caught up sends its status on every tick.
	StatusInterval = 250 * time.Millisecond
	// checkQuorumTimeout without an answer from a majority makes a leader step down.
	checkQuorumTimeout = time.Second
	// DiskStallTimeout in one append does so too.
	DiskStallTimeout = 3 * time.Second
	// NoLeaderTimeout without a leader fails the requests.
	NoLeaderTimeout = 2 * time.Second
	// HandoverTimeout bounds a transfer of the leadership.
	HandoverTimeout = time.Second
)

// Config is constant for the life of a Core. Its functions must not block.
type Config struct {
	Self network.Identity
	// Incarnation is random.
	Incarnation uint64

	// Log, Metadata and Applied are the stored state, and Members includes the changes in Log.
	Log      recovery.EntryLog
	Metadata raftlog.Metadata
	Applied  *peerpb.ReplicationAppliedState
	Members  membership.Tracker
	// IsTrusted and SupersededBy are for recovery.NewMachine.
	IsTrusted    bool
	SupersededBy *recovery.SupersedingLeader

	// HasFastFailover promises calls of CheckHeartbeat.
	HasFastFailover bool

	Membership MembershipConfig
	// MinUncommittedBytes may enter the log however slow it is.
	MinUncommittedBytes int
	// IsReproducible selects the commands that a group accepts while it is rebuilding. It may be nil.
	IsReproducible                 func(command []byte) bool
	IsConnected, IsRaftLaneStalled func(peer network.Identity) bool

	Logger    *slog.Logger
	Campaigns prometheus.Counter
}

// Input holds what can change outside a Core between two events.
type Input struct {
	Now     time.Time
	Roster  membership.Roster
	Witness recovery.Witness
	Record  recovery.WitnessRecord
	// Confirmed is the last result of GetCheckpoint that the witness has recorded after Output.IsConfirmationDue.
	Confirmed recovery.Checkpoint
	// IsDiskBlocked is true while a write waits for space.
	IsDiskBlocked, IsLowOnSpace bool
	// FreeFileCount is how many small files fit on this replica's disk before it is low on space.
	FreeFileCount uint64
	// IsStateChecked is false while this replica delays the activation of a format.
	IsStateChecked bool
}

// Core is one incarnation of a replica. It is not safe for concurrent use.
type Core struct {
	log               *slog.Logger
	campaigns         prometheus.Counter
	isRaftLaneStalled func(network.Identity) bool

	input  Input
	output Output
	node   *raft.RawNode
	// view mirrors node as of its last Ready.
	view recovery.View

	recovery   *recovery.Machine
	leadership *leadership
	reconciler reconciler
	proposer   proposer
	storage    storageQueue
	monitor    monitor
	statuses   statusSchedule
	probes     probeFilter
	// snapshotIndexes holds, for each follower that is being sent a snapshot, at most the index of that state.
	snapshotIndexes map[network.Identity]uint64

	// replayIndex is the stored commit index at the start. The replica stays silent until it
	// has applied that much, so its membership is not older than its log allows.
	replayIndex uint64
	// leader is the node of the last known leader.
	leader network.Identity
	// handoverTerm is the last term whose election a working leader has asked for.
	handoverTerm uint64
	// offeredSnapshot is set while Raft considers a received snapshot.
	offeredSnapshot *store.StagedSnapshot
	tickCount       int
	// shutdownAt is when a graceful shutdown began.
	shutdownAt time.Time
}

// New returns a follower that knows no peer yet.
func New(config Config, input Input) (c *Core, err error) {
	metadata := config.Metadata
	metadata.Commit = max(metadata.Commit, config.Applied.GetIndex())
	c = &Core{
		log: config.Logger, campaigns: config.Campaigns, isRaftLaneStalled: config.IsRaftLaneStalled,
		view: recovery.View{
			Self: config.Self, RaftID: metadata.RaftID, MaxFormat: config.Membership.MaxFormat, StartedAt: input.Now,
			Term: metadata.Term, Horizon: max(metadata.Term, metadata.Horizon), CommitIndex: metadata.Commit,
			Log: config.Log, Applied: config.Applied, Members: config.Members, Record: input.Record,
			Peers: peertable.New(config.Incarnation, input.Now, config.IsConnected), ListRemovedMembers: config.Membership.ListRemovedMembers,
		},
		proposer: proposer{log: config.Log, isReproducible: config.IsReproducible, gate: appendGate{minBytes: config.MinUncommittedBytes}},
		storage:  storageQueue{metadata: metadata, durableTerm: metadata.Term},
		probes:   probeFilter{}, snapshotIndexes: map[network.Identity]uint64{}, replayIndex: metadata.Commit,
	}
	c.SetInput(input)
	_, c.view.Last = config.Log.GetBounds()
	c.recovery = recovery.NewMachine(&c.view, config.IsTrusted, config.SupersededBy)
	c.leadership = &leadership{Machine: election.NewMachine(metadata.RaftID, input.Now, config.HasFastFailover), view: &c.view, log: c.log, canCampaign: c.canCampaign}
	c.reconciler = reconciler{MembershipConfig: config.Membership, view: &c.view}
	c.monitor = monitor{view: &c.view, log: c.log}
	c.node, err = raft.NewRawNode(&raft.Config{
		ID:                        metadata.RaftID,
		ElectionTick:              int(checkQuorumTimeout / tickInterval),
		HeartbeatTick:             1,
		Storage:                   &raftStorage{EntryLog: config.Log, initial: metadata, view: &c.view},
		Applied:                   config.Applied.GetIndex(),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             MaxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(c.log.Handler(), slog.LevelDebug)}, c.log},
	})
	return c, err
}

// SetInput precedes each event. Input.Record takes effect with the next tick or status.
func (c *Core) SetInput(input Input) {
	c.input, c.view.Roster, c.view.Witness = input, input.Roster, input.Witness
	c.setTime(input.Now)
}

func (c *Core) setTime(now time.Time) {
	c.view.Now = now
	c.view.Peers.SetTime(now)
}

// GetView returns what the replica knows. The caller must not modify it.
func (c *Core) GetView() *recovery.View { return &c.view }

// IsReplaying reports whether the replica is still applying the entries that were committed before it started.
func (c *Core) IsReplaying() bool { return c.view.Applied.GetIndex() < c.replayIndex }

// TakeOutput follows each event. Round trips and writes are timed from now, so they exclude the event.
func (c *Core) TakeOutput(now time.Time) (output Output) {
	c.setTime(now)
	if c.output.Restart == nil {
		c.handleReady()
		// Any event may have been a commit, which releases held proposals.
		if c.proposer.mayReleaseProposals() {
			c.Propose(nil)
			c.handleReady()
		}
		c.output.Append, c.output.Apply = c.storage.takeJobs(now, c.view.Members.GetRequiredFormat())
		c.recovery.UpdateCaughtUp(&c.view)
		c.output.Access, c.output.Status = c.view.ComputeAccess(), c.getStatus()
		if !c.IsReplaying() {
			c.sendStatuses()
		}
	}
	output, c.output = c.output, Output{}
	output.Answers = c.proposer.takeAnswers()
	return output
}

// RecordWakeupDelay precedes Tick and CheckHeartbeat, with the time since that call was due.
// The ticks alone could keep their phase to the work of short rounds.
func (c *Core) RecordWakeupDelay(delay time.Duration) {
	c.leadership.wakeupSum += delay
	c.leadership.wakeupCount++
}

// Tick is due every election.TickInterval. This node has proposed proposedBytes since the last one.
func (c *Core) Tick(proposedBytes uint64) {
	v := &c.view
	report := &TickReport{FarthestRoundTrip: c.leadership.getFarthestRoundTrip()}
	c.leadership.recordTick(report.FarthestRoundTrip, c.storage.getDelays(v.Now))
	// Only a leader ticks Raft. Followers keep its lease until they forget it.
	if v.IsLeader() {
		c.tickLeader()
	} else if c.leadership.detectLeaderFailure() {
		c.forgetLeader()
	}
	c.handleReady()
	c.monitor.recordLogLag()
	report.RelaySources = c.monitor.listRelaySources()
	c.leadership.updatePlacement(proposedBytes)
	report.RetainedIndex = c.computeRetainedIndex()
	c.cancelStaleSnapshotTransfers()
	c.reviewPeers()
	c.reconcileMembership()
	report.Members, report.CommitPath = c.reconciler.listReports(), c.monitor.measureCommitPath(c.getProgress)
	// An entry may wait for the write before its own. The leader's disk stands for the followers'.
	c.proposer.gate.baseLatency = report.CommitPath.MajorityRoundTrip + 2*c.storage.usualAppendDuration
	c.monitor.updateGroupSpace(c.input.IsLowOnSpace)
	report.FreeFileCount = c.monitor.countMajorityFreeFiles(c.input.FreeFileCount)
	c.monitor.logWaiting(c.describeWaiting())
	if c.leadership.GetTimeWithoutLeader(v.Now) > NoLeaderTimeout {
		c.output.HasLeaderTimedOut = true
		c.proposer.abandonProposals()
	}
	if c.tickCount++; c.tickCount%int(StatusInterval/tickInterval) == 0 || !c.recovery.IsCaughtUp() {
		c.statuses.isBroadcastDue = true
	}
	c.output.Report = report
}

// CheckHeartbeat is due at every election.GetHeartbeatInterval between two ticks.
func (c *Core) CheckHeartbeat() {
	c.leadership.Tick(c.view.Now, c.leadership.getFarthestRoundTrip())
	if c.view.IsLeader() && c.leadership.NeedsFastHeartbeats() {
		c.sendHeartbeats()
	} else if !c.view.IsLeader() && c.leadership.detectLeaderFailure() {
		c.forgetLeader()
	}
	if c.handleReady(); !c.view.HasLeader() {
		c.reviewPeers()
	}
}

func (c *Core) sendHeartbeats() {
	c.stepMessage(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
}

// tickLeader sends the heartbeats, and deposes a leader that holds up the group.
func (c *Core) tickLeader() {
	// Under packet loss Raft's clock advances at half the rate, which doubles checkQuorumTimeout.
	if c.leadership.IsEveryMajorityLossy() && c.tickCount%2 == 0 {
		c.sendHeartbeats()
	} else {
		c.node.Tick()
	}
	switch {
	case c.isDiskStalled() && len(c.view.Members.ListVoters()) > 1:
		c.log.Error("stepping down: the Raft log write is stalled", "duration", c.storage.getDelays(c.view.Now).Append)
	case c.leadership.IsYielding(c.view.Now):
		c.log.Warn("stepping down: other voters are far faster", "mean_delays", fmt.Sprintf("%+v", c.leadership.GetMeanDelays()))
	default:
		return
	}
	c.leadership.placement.RecordStepDown(c.view.Now)
	c.AdvanceTerm(c.view.Term + 1)
	// The followers may commit them, but this replica applies only what it has stored.
	c.proposer.abandonProposals()
}

// reviewPeers acts on the witness's record and the peers' latest statuses.
func (c *Core) reviewPeers() {
	v := &c.view
	if c.IsReplaying() || c.output.Restart != nil {
		return
	}
	v.Record = c.input.Record
	if !c.applyDecision(c.recovery.FollowWitness(v)) || v.IsFenced() || !c.applyDecision(c.recovery.CheckFiles(v)) {
		return
	}
	if genesis := c.reconciler.findGenesis(c.input.IsStateChecked); genesis != nil {
		c.output.Restart = &Restart{Genesis: genesis}
		return
	}
	previousFenceTerm, wasVerified := c.recovery.GetReachedFenceTerm(), c.recovery.IsVerified()
	if !c.applyDecision(c.recovery.Step(v)) {
		return
	}
	if !wasVerified && c.recovery.IsVerified() {
		c.log.Info("log is verified against the peers", "last_index", v.Last.Index, "term", v.Term)
	}
	if c.recovery.GetReachedFenceTerm() != previousFenceTerm {
		c.output.IsFenceReached = true
	}
	if !v.HasLeader() && c.canCampaign() && c.leadership.decideOnCampaign() {
		c.Campaign()
	}
}

// applyDecision reports whether the replica may go on. The first restart wins.
func (c *Core) applyDecision(decision recovery.Decision) bool {
	c.AdvanceTerm(decision.Term)
	if decision.Restart != "" && c.output.Restart == nil {
		c.output.Restart = &Restart{Decision: decision}
	}
	return c.output.Restart == nil
}

// reconcileMembership makes the leader's next step towards the roster.
func (c *Core) reconcileMembership() {
	v := &c.view
	if !v.IsLeaderReady() || v.Members.GetPending() != nil || c.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	c.reconciler.updatePromotionIndex(c.tickCount)
	// A leader with a stale roster would undo the changes that followed a newer one.
	if v.Roster.Version < v.Members.GetCurrent().GetRosterVersion() {
		return
	}
	change, isLeaderObsolete := c.reconciler.newPlanner(c.getProgress()).PlanChange()
	switch {
	case change != nil && !c.reconciler.isConfirmed(change, c.input.Confirmed):
		c.output.IsConfirmationDue = true
		if !v.Witness.IsRequired && !v.Roster.HasVoter(v.Self) { // An optional witness refuses the writes of a removed node.
			c.transferLeadership(c.leadership.selectSuccessor(c.getProgress()))
		}
	case change != nil && c.node.ProposeConfChange(change) == nil:
	case isLeaderObsolete && c.transferLeadership(c.leadership.selectSuccessor(c.getProgress())):
	default:
		if update := c.reconciler.planUpdate(c.input.IsStateChecked); update != nil {
			_ = c.node.ProposeConfChange(update) // The next tick repeats a dropped proposal.
		}
	}
}

// isDiskStalled needs a timeout only for a slow disk. A full one says so itself.
func (c *Core) isDiskStalled() bool {
	return c.storage.getDelays(c.view.Now).Append > DiskStallTimeout || c.input.IsDiskBlocked
}

func (c *Core) canCampaign() bool {
	return c.recovery.MayCampaign(&c.view) && c.shutdownAt.IsZero() && !c.isDiskStalled() && !c.leadership.IsYielding(c.view.Now)
}

// RebalanceLeadership makes a leader hand over to a voter that is nearer to the proposals, if there is one.
func (c *Core) RebalanceLeadership() {
	if c.view.IsLeaderReady() && c.view.Members.GetPending() == nil && c.shutdownAt.IsZero() {
		c.transferLeadership(c.leadership.selectNearerVoter(c.getProgress()))
	}
}

// DeclareLost states that the data of an unreachable member is gone. With isExcluded, the caller refuses that node's messages.
func (c *Core) DeclareLost(identity network.Identity, isExcluded bool) error {
	v := &c.view
	if isExcluded {
		v.Peers.Forget(identity)
	}
	switch {
	case identity == v.Self || v.Peers.IsRunning(identity):
		return errors.New("the node is running")
	case !slices.Contains(v.ListPossibleMembers(), identity):
		return ErrNotMember
	}
	c.log.Warn("peer is declared lost", "peer", identity)
	v.Peers.DeclareLost(identity)
	c.statuses.isBroadcastDue = true
	return nil
}

// ErrNotMember is returned by DeclareLost for a node that no membership may list.
var ErrNotMember = errors.New("not a member")

// GetCheckpoint returns the last applied entry. Only a leader fills Synced.
func (c *Core) GetCheckpoint() recovery.Checkpoint {
	applied := c.view.Applied
	checkpoint := recovery.Checkpoint{
		Generation: membership.GetGeneration(applied.GetMembership()), MembershipVersion: applied.GetMembership().GetVersion(),
		Committed: raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()}, FenceTerm: c.recovery.GetReachedFenceTerm(),
	}
	if c.view.IsLeaderReady() {
		progress := c.getProgress()
		checkpoint.Synced = map[string]raftlog.Position{}
		for _, voter := range c.view.Members.ListVoters() {
			// A later leader may replace an entry that is not committed.
			index := min(progress[voter.GetRaftId()].Match, applied.GetIndex())
			checkpoint.Synced[membership.GetIdentity(voter).String()] = raftlog.Position{Term: getLeaderEntryTerm(&c.view, index), Index: index}
		}
	}
	return checkpoint
}

// BeginShutdown makes a leader hand over. It reports whether the caller should go on until IsShutdownComplete.
func (c *Core) BeginShutdown() bool {
	c.shutdownAt = c.view.Now
	return c.view.IsLeader() && c.transferLeadership(c.leadership.selectSuccessor(c.getProgress()))
}

// IsShutdownComplete reports whether a graceful shutdown has nothing left to
// wait for. A former leader stays to vote and to answer its proposals.
func (c *Core) IsShutdownComplete() bool {
	if c.shutdownAt.IsZero() {
		return false
	}
	v := &c.view
	hasCandidate := slices.ContainsFunc(v.Peers.ListLive(), func(p *peertable.Peer) bool { return p.Status.GetCanCampaign() })
	return v.HasLeader() && !v.IsLeader() && len(c.proposer.proposals) == 0 || !hasCandidate || v.Now.Sub(c.shutdownAt) > HandoverTimeout
}

// Close answers the remaining requests. isTrusted is the Config.IsTrusted of this process's next Core.
func (c *Core) Close() (answers []Answer, isTrusted bool) {
	c.proposer.resetLeader()
	c.proposer.abandonProposals()
	return c.proposer.takeAnswers(), c.recovery.IsVerified()
}

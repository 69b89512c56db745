package registry

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// planInterval applies only to the leader, and only while a DKG is due or running.
	planInterval = 20 * time.Millisecond
	retryDelay   = 100 * time.Millisecond
	// idleInterval is how often a task that waits for a signal checks the state anyway.
	idleInterval = time.Second
)

// runPlanner proposes what the planner decides while this node is the leader.
func (s *server) runPlanner(ctx context.Context, horizon *replicaadmin.Setting) error {
	planner := schedule.Planner{}
	roleChanges := s.group.Subscribe()
	<-s.current
	for wait := planInterval; wakeup.Wait(ctx, s.machine.wakePlanner, wait); {
		for !s.group.IsLeader() {
			planner = schedule.Planner{}
			if !wakeup.Wait(ctx, roleChanges, idleInterval) {
				return nil
			}
		}
		if err := s.restoreSchedule(ctx); err != nil {
			s.runtime.Log.Warn("the schedule is not restored yet", "error", err)
			wakeup.Sleep(ctx, idleInterval)
			continue
		}
		planner.EpochsAhead = horizon.GetRange().Lowest
		now, ok := s.clock.getAgreedTime()
		if !ok {
			continue
		}
		idle := readState(s.machine, func(state *schedule.State) time.Duration { return planner.GetIdleDuration(state, now) })
		wait = min(max(idle, planInterval), idleInterval)
		observation := schedule.Observation{Now: now, Uptime: s.clock.getUptime(), IsConnected: s.isKeyperConnected}
		commands := readState(s.machine, func(state *schedule.State) []*peerpb.RegistryCommand { return planner.Plan(state, observation) })
		sharingCommands, isIdle := s.planSharing(&planner, observation)
		if !isIdle {
			wait = planInterval
		}
		for _, command := range append(commands, sharingCommands...) {
			if err := s.propose(ctx, command); err != nil {
				s.runtime.Log.Debug("propose a planned command", "error", err)
				wakeup.Sleep(ctx, retryDelay)
			}
		}
	}
	return nil
}

func (s *server) runSigner(ctx context.Context) error {
	<-s.current
	for wakeup.Wait(ctx, s.machine.wakeSigner, idleInterval) {
		// An old log may end with a pending assignment, in whose place another was published.
		if s.needsRestore() {
			continue
		}
		if vote := readState(s.machine, func(state *schedule.State) *peerpb.RegistryCommand { return state.SignPending(s.runtime.Keys.Identity) }); vote != nil {
			// A follower applies its vote after Propose has returned; the barrier keeps it from voting twice.
			if err := s.proposeAndWait(ctx, vote); err != nil {
				s.runtime.Log.Debug("vote on an assignment", "error", err)
				wakeup.Sleep(ctx, retryDelay)
				wakeup.Signal(s.machine.wakeSigner)
			}
		}
	}
	return nil
}

func (s *server) proposeAndWait(ctx context.Context, command *peerpb.RegistryCommand) error {
	if err := s.propose(ctx, command); err != nil {
		return err
	}
	return s.waitReadIndex(ctx)
}

func (s *server) waitReadIndex(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	return s.group.WaitReadIndex(ctx)
}

// runPublisher retries a failed publishSchedule and announces the boards to keypers.
func (s *server) runPublisher(ctx context.Context) error {
	var announced *peerpb.BoardHead
	var announcedAt time.Time
	for wakeup.Wait(ctx, s.machine.wakePublisher, idleInterval) {
		s.publishSchedule()
		status := readState(s.machine, (*schedule.State).GetDKGStatus)
		if previous := s.follower.GetDKGStatus(); status.GetEpoch() != previous.GetEpoch() || (previous != nil && status.GetPhase() != previous.GetPhase()) {
			s.runtime.Log.Info("DKG phase changed", "epoch", status.GetEpoch(), "phase", status.GetPhase(), "dealing_count", status.GetDealingCount(),
				"complaint_count", status.GetComplaintCount(), "endorsement_count", status.GetEndorsementCount(),
				"failure_count", readState(s.machine, (*schedule.State).GetFailureCount))
		}
		s.follower.SetDKGStatus(status)
		head := readState(s.machine, (*schedule.State).GetBoardHead)
		head.AuctionIndex = s.auctions.GetIndex()
		isUnchanged := slices.EqualFunc(slices.Concat(head.GetBoards(), head.GetSharings()), slices.Concat(announced.GetBoards(), announced.GetSharings()),
			func(a, b *peerpb.BoardSummary) bool { return proto.Equal(a, b) })
		if !isUnchanged || time.Since(announcedAt) >= registrysync.AnnounceInterval {
			announced, announcedAt = head, time.Now()
			s.boardHead.Store(head)
			s.runtime.Broadcast(s.follower.ListPeers(network.RoleKeyper), transport.KindBoardHead, head)
		}
	}
	return nil
}

// publishSchedule feeds the node's own follower from the replicated state.
func (s *server) publishSchedule() {
	if err := s.importSchedule(); err != nil {
		s.runtime.Log.Debug("publish the schedule", "error", err)
	}
}

func (s *server) importSchedule() error {
	own, update := s.follower.GetHead(), &peerpb.ScheduleUpdate{}
	entryCount := readState(s.machine, func(state *schedule.State) uint64 {
		update.RosterChanges = convert.Map(state.GetChain().GetChangesAfter(own.GetRosterVersion()), convert.EncodeRosterChange)
		update.Erasure = state.GetErasure()
		return state.GetEntryCount()
	})
	if entryCount > own.GetEntryCount() {
		first := max(own.GetEntryCount(), entryCount-min(entryCount, registrysync.BatchEntryCount))
		newest, err := s.ReadEntries(first, registrysync.BatchEntryCount)
		if err == nil && first > 0 {
			// An empty follower needs entry 0. Any other compares its last entry, which a peer may have supplied.
			update.Entries, err = s.ReadEntries(max(own.GetEntryCount(), 1)-1, 1)
		}
		if err != nil {
			return err
		}
		update.Entries = append(update.Entries, newest...)
	}
	return s.follower.Import(update)
}

// ReadEntries implements registrysync.Source.
func (s *server) ReadEntries(first uint64, count int) (entries []*peerpb.ScheduleEntry, err error) {
	err = s.group.View(func(stored pebble.Reader) (err error) {
		entries, err = schedule.ReadEntries(pebbleReader{stored}, first, count)
		return err
	})
	return entries, err
}

package registry

import (
	"context"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Every node keeps a verified copy of what the registry has published. The log can lack some of that: after a
// recovery, or because every disk is an old copy. So a node plans nothing, signs no assignment and accepts no
// approval until it is current, which means that it has seen those copies since its start, nor while its state lacks anything that they hold.

func (s *server) surveyCopies(ctx context.Context) (silentNames []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, registrysync.SurveyTimeout)
	defer cancel()
	return s.follower.FetchFromAll(ctx)
}

func (s *server) runFirstSurvey(ctx context.Context) error {
	s.follower.WaitUntilCurrent(ctx)
	close(s.current)
	s.machine.wakeTasks()
	return nil
}

func (s *server) needsRestore() bool {
	head := s.follower.GetHead()
	return readState(s.machine, func(state *schedule.State) bool { return state.IsRestoring() || state.IsBehind(head) })
}

// restoreSchedule returns nil once the state holds everything that is known to be published.
func (s *server) restoreSchedule(ctx context.Context) error {
	for s.needsRestore() {
		// The head is read before the barrier, so what this node merely has not applied yet does not count.
		head := s.follower.GetHead()
		if err := s.waitReadIndex(ctx); err != nil {
			return err
		}
		var err error
		if readState(s.machine, func(state *schedule.State) bool { return state.IsBehind(head) }) {
			err = s.importPublished(ctx)
		} else if readState(s.machine, (*schedule.State).IsRestoring) {
			err = s.finishRestore(ctx, head)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func newRestoreCommand(restore *peerpb.RegistryRestore) *peerpb.RegistryCommand {
	return &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_Restore{Restore: restore}}
}

// importPublished commits the next roster that the state lacks or, after the last, the next entries.
func (s *server) importPublished(ctx context.Context) error {
	if s.group.GetActiveFormat() < 2 {
		return fmt.Errorf(
			"the log lacks published assignments or rosters, and format %d cannot restore them: upgrade every registry node",
			s.group.GetActiveFormat(),
		)
	}
	update, entryCount := &peerpb.ScheduleUpdate{}, readState(s.machine, (*schedule.State).GetEntryCount)
	rosterVersion := readState(s.machine, (*schedule.State).GetChain).GetLatestRoster().Version
	if changes := s.follower.GetChain().GetChangesAfter(rosterVersion); len(changes) > 0 {
		update.RosterChanges = convert.Map(changes[:1], convert.EncodeRosterChange)
	} else {
		erasure := s.follower.GetErasure()
		update.Entries, update.Erasure = s.follower.ReadEntries(entryCount), erasure.Encode()
		if len(update.GetEntries()) == 0 && entryCount < s.follower.GetEntryCount() {
			return fmt.Errorf("assignment %d has not been fetched yet", entryCount)
		}
		if err := s.follower.CompareWithKeypers(ctx, update.GetEntries()); err != nil {
			return err
		}
	}
	return s.propose(ctx, newRestoreCommand(&peerpb.RegistryRestore{Published: update}))
}

// finishRestore ends the restore unless a survey finds more than restored, which the state holds.
func (s *server) finishRestore(ctx context.Context, restored *peerpb.ScheduleHead) error {
	if _, err := s.surveyCopies(ctx); err != nil {
		return err
	}
	if head := s.follower.GetHead(); readState(s.machine, func(state *schedule.State) bool { return state.IsBehind(head) }) {
		return nil
	}
	if err := s.propose(ctx, newRestoreCommand(&peerpb.RegistryRestore{IsFinished: true})); err != nil {
		return err
	}
	s.runtime.Log.Warn("the schedule is restored from the other nodes' copies",
		"assignment_count", restored.GetEntryCount(), "roster_version", restored.GetRosterVersion())
	return nil
}

// PrepareRebuild implements replicaadmin.Rebuilder.
func (s *server) PrepareRebuild(
	ctx context.Context, request *tuvalov1.RecoverGroupRequest, _ replicaadmin.ClaimFunc,
) ([][]byte, error) {
	silentNames, err := s.surveyCopies(ctx)
	if err != nil {
		return nil, err
	}
	if len(silentNames) > 0 && !request.GetIgnoreUnreachable() {
		return nil, fmt.Errorf(
			"no answer from %s, which may hold the only copy of an assignment; start them, or pass --ignore-unreachable",
			strings.Join(silentNames, ", "),
		)
	}
	command, err := proto.Marshal(newRestoreCommand(&peerpb.RegistryRestore{}))
	return [][]byte{command}, err
}

// ReportRebuild implements replicaadmin.Rebuilder. Until this node has stored the boards, the keypers have their only copies.
func (s *server) ReportRebuild(ctx context.Context) *tuvalov1.RecoverGroupResponse {
	if s.needsRestore() || !s.isLogReplayed.Load() {
		return nil
	}
	// Only a current auction log names every long-term key that needs a board. Waiting for a lost committee would not make it current.
	if _, err := s.auctions.Survey(ctx, network.RoleKeyper); err != nil && !s.keypers.IsLifted() && !s.auctions.SurveyNeedsCommittee(s.isLostPredecessor) {
		return nil
	}
	if problem, _ := s.checkBoardCopies(); problem != nil {
		return nil
	}
	return readState(s.machine, func(state *schedule.State) *tuvalov1.RecoverGroupResponse {
		_, last := state.GetScheduleEnd()
		return &tuvalov1.RecoverGroupResponse{LastScheduledRound: uint64(last)}
	})
}

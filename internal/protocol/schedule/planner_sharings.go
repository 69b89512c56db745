package schedule

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// LongTermKeyAge is the age at which a long-term key is replaced for new auctions.
	LongTermKeyAge = 30 * 24 * time.Hour
	// MaxSharingBoardCount bounds the boards of long-term keys. Each change of the committee can add a live key for up to auction.MaxDuration.
	MaxSharingBoardCount = 1024
	// maxCoveredShareCount bounds dealers times covered members. At 4 KiB each, the board fits one file at every keyper.
	maxCoveredShareCount = 32 << 10
)

// sharingGoal is the sharing that the auction log needs next.
type sharingGoal struct {
	roster *network.Roster
	// previous is nil for a new key.
	previous *network.VerifiedEpoch
}

// findSharingGoal returns nil if the log needs no sharing. A handover comes first, because the log takes no other committee's key during it.
func findSharingGoal(s *State, log *auction.Sharings, now time.Time) *sharingGoal {
	latest := s.chain.GetLatestRoster()
	switch {
	case len(log.Unshared) > 0:
		return &sharingGoal{log.Successor, log.Unshared[0].Sharing}
	case log.Successor == nil && !s.header.GetIsSharingRequested():
		return nil
	case log.Newest.Sharing == nil, !auction.HasSameKeypers(log.Successor, latest),
		now.Sub(s.chain.Genesis.GetTriggerTime(log.Newest.CreatedRound)) >= LongTermKeyAge:
		return &sharingGoal{roster: latest}
	}
	return nil
}

func (g *sharingGoal) matchesSession(session *dkg.Session) bool {
	if previous := session.GetPrevious(); (previous == nil) != (g.previous == nil) || previous != nil && previous.Hash != g.previous.Hash {
		return false
	}
	return auction.HasSameKeypers(session.GetRoster(), g.roster)
}

// PlanSharing returns the next command for the boards of the long-term keys, or nil. log is the leader's copy
// of the auction log. isIdle means that nothing is due before the state or the log changes, or the newest key expires.
func (p *Planner) PlanSharing(s *State, log *auction.Sharings, observation Observation) (command *peerpb.RegistryCommand, isIdle bool) {
	if command := planSharingPrune(s, log); command != nil {
		return command, false
	}
	last := s.getLastSharing()
	if command := p.longTerm.planPhase(&s.sharings, last, observation); command != nil || s.getRunningSharing() != nil {
		return command, false
	}
	goal := findSharingGoal(s, log, observation.Now)
	switch {
	case goal == nil || !p.hasRoomForSharing(s, goal):
		return nil, true
	case last != nil && last.GetSession().GetEpoch() > log.LastEpoch && goal.matchesSession(last.GetSession()):
		return nil, false // The log is about to record it.
	}
	return p.planSharingStart(s, log, goal, observation), false
}

// hasRoomForSharing keeps the last board for a resharing, because only that lets the boards of live keys be pruned.
func (p *Planner) hasRoomForSharing(s *State, goal *sharingGoal) bool {
	limit := MaxBoardCount
	if p.HasUpgradedKeypers {
		limit = MaxSharingBoardCount
	}
	if goal.previous == nil {
		limit--
	}
	return len(s.sharings.boards) < limit
}

func (p *Planner) planSharingStart(s *State, log *auction.Sharings, goal *sharingGoal, observation Observation) *peerpb.RegistryCommand {
	start, dealers := &peerpb.RegistrySharingStart{RosterVersion: goal.roster.Version}, goal.roster
	if goal.previous != nil {
		start.Previous, dealers = convert.EncodeEpoch(goal.previous.EndorsedEpoch), goal.previous.Roster
	}
	start.Coverage = p.longTerm.planCoverage(&s.sharings, goal.roster, observation)
	if start.GetCoverage() == nil || observation.countConnected(dealers) < dealers.Threshold ||
		len(dealers.Keypers)*len(start.GetCoverage().GetKeyperIndexes()) > maxCoveredShareCount {
		return nil
	}
	// A number is never used twice, also not by a registry that has lost its log: the second board would
	// replace the keypers' shares of the first, which the auction log could still record. So numbers follow the time.
	ageMillis := max(0, observation.Now.Sub(s.chain.Genesis.GetTriggerTime(1)).Milliseconds())
	start.Epoch = max(uint64(auction.FirstEpoch)+uint64(ageMillis), uint64(log.LastEpoch)+1, s.header.GetLastSharing()+1)
	return &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_StartSharing{StartSharing: start}}
}

// planSharingPrune removes a board that is obsolete, or that the log has overtaken because the state is an old copy.
func planSharingPrune(s *State, log *auction.Sharings) *peerpb.RegistryCommand {
	for _, open := range s.header.GetSharings() {
		epoch := network.Epoch(open.GetEpoch())
		switch board := s.sharings.boards[epoch]; {
		case board.GetPhase() < dkg.PhaseActive && epoch <= log.LastEpoch:
			return NewEntryCommand(board.GetSession().NewLeaderEntry(dkg.KindAbort).Bytes(), nil)
		case log.IsObsolete(epoch):
			return &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_PruneSharing{PruneSharing: open.GetEpoch()}}
		}
	}
	return nil
}

package schedule

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// GetIdleDuration returns the time until the next DKG is due. Until then, Plan
// returns nothing for an unchanged state. It is not positive while there is work.
func (p *Planner) GetIdleDuration(s *State, now time.Time) time.Duration {
	epoch, _ := s.GetScheduleEnd()
	if epoch == 0 || s.getUnscheduled() != nil {
		return 0
	}
	epochCount := p.EpochsAhead
	if s.header.GetRequestedEpoch() > uint64(epoch) {
		// A request brings the DKG forward by one epoch, so repeated requests do not lengthen the schedule.
		epochCount++
	}
	// The lead time exceeds an extension step, so extending does not postpone a retry.
	duration := getEpochDuration(s.chain.Genesis)
	return getSlack(s, now, epochCount) - max(min(duration/4*3, 5*time.Minute), duration/5)
}

func (p *Planner) isStartDue(s *State, observation Observation) bool {
	if len(s.boards) >= MaxBoardCount || p.GetIdleDuration(s, observation.Now) > 0 {
		return false
	}
	genesis := s.chain.Genesis
	period := genesis.GetPeriod()
	if epoch, _ := s.GetScheduleEnd(); epoch == 0 || period < minAlignedPeriod {
		return true
	}
	// A DKG must not compete with a release, so it starts just after one.
	untilTrigger := genesis.GetTriggerTime(genesis.GetDueRound(observation.Now) + 1).Sub(observation.Now)
	return period-untilTrigger >= GetReleaseDuration(period) && untilTrigger >= min(period/4*3, time.Second)
}

// planStart returns the command that starts the next DKG, or nil.
func (p *Planner) planStart(s *State, observation Observation) *peerpb.RegistryCommand {
	if !p.isStartDue(s, observation) {
		return nil
	}
	roster := s.chain.GetLatestRoster()
	coverage := p.hourly.planCoverage(&s.boardSet, roster, observation)
	if coverage == nil {
		return nil
	}
	start := &peerpb.RegistryCoveredStart{Epoch: uint64(s.GetNextEpoch()), RosterVersion: roster.Version, Coverage: coverage}
	return &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_CoveredStart{CoveredStart: start}}
}

package schedule

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// arrivalTimeout is how long a DKG waits for the next keyper while keypers are still connecting.
// Covering 21 of 64 would double the work of a DKG just when their machines are busy starting.
const arrivalTimeout = 500 * time.Millisecond

// MaxCoveredCount keeps a dealing with its coverage proof within the 1 MiB that a keyper may post.
// Beyond it no DKG starts, and the newest epoch is extended instead.
const MaxCoveredCount = 200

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
	if s.GetFailureCount() > 0 && observation.Uptime-p.startedAt < scaleByFailures(s, minRetryDelay) {
		return false
	}
	genesis := s.chain.Genesis
	period := genesis.GetPeriod()
	if epoch, _ := s.GetScheduleEnd(); epoch == 0 || period < MinQuietPeriod {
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
	roster, coverage := s.chain.GetLatestRoster(), &peerpb.BoardCoverage{}
	connectedCount := 0
	for index, member := range roster.Keypers {
		isConnected := observation.IsConnected(member.Identity)
		if isConnected {
			connectedCount++
		}
		if !isConnected || p.missedReview[member.Identity] {
			coverage.KeyperIndexes = append(coverage.KeyperIndexes, uint32(index))
		}
	}
	if connectedCount > p.peakConnectedCount {
		p.peakConnectedCount, p.peakReachedAt = connectedCount, observation.Uptime
	}
	if connectedCount < len(roster.Keypers) && observation.Uptime-p.peakReachedAt < arrivalTimeout {
		return nil
	}
	p.peakConnectedCount = connectedCount

	if connectedCount < roster.Threshold || len(coverage.GetKeyperIndexes()) > MaxCoveredCount {
		return nil
	}
	start := &peerpb.RegistryCoveredStart{Epoch: uint64(s.GetNextEpoch()), RosterVersion: roster.Version, Coverage: coverage}
	return &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_CoveredStart{CoveredStart: start}}
}

// abortForMissingReviews ends a DKG that a threshold has reviewed, but not every uncovered member.
// The retry covers those too, so liars that fall silent one by one cause one retry each at most.
func (p *Planner) abortForMissingReviews(board *dkg.Board) *dkg.Entry {
	session := board.GetSession()
	for _, member := range board.ListMissingReviews() {
		p.missedReview[session.GetRoster().Keypers[member].Identity] = true
	}
	return session.NewLeaderEntry(dkg.KindAbort)
}

package schedule

import (
	"errors"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// DefaultEpochsAhead is for Planner.EpochsAhead.
	DefaultEpochsAhead = 1
	// MaxEpochsAhead is two days of hourly keys. It leaves a quarter of MaxBoardCount for epochs that await their erasure.
	MaxEpochsAhead = 48

	// MinQuietPeriod is the shortest period at which DKG work avoids the releases. A shorter one leaves no room.
	MinQuietPeriod = 250 * time.Millisecond

	// firstRoundDelay lets every node learn the first assignment before its first round is due.
	// It exceeds anchor.Abstention, because a new registry node can neither countersign nor deny an earlier round.
	firstRoundDelay = 1500 * time.Millisecond
	// extensionLeadTime lets an extension be committed, signed and fetched by busy nodes before it is needed.
	// It is limited to a quarter of the epoch duration, so that a DKG has time to make the extension unnecessary.
	extensionLeadTime = 500 * time.Millisecond
	// A dealing or endorsing phase that could close waits for silent members half as long as it has
	// taken so far, within these bounds. The lower bound grows with each failure.
	minStragglerTimeout = 100 * time.Millisecond
	maxStragglerTimeout = time.Second
	minRetryDelay       = 100 * time.Millisecond
	// maxDoublingCount bounds the growth of the timeouts with each failure.
	maxDoublingCount = 6
)

// GetReleaseDuration returns the time after each trigger that DKG work leaves to the release.
func GetReleaseDuration(period time.Duration) time.Duration {
	return min(period/10, 100*time.Millisecond)
}

// Observation is what the leader knows beside the replicated state.
type Observation struct {
	// Now is the registry's agreed time, so one wrong clock cannot distort the schedule.
	Now time.Time
	// Uptime is the leader's monotonic time, by which phases time out.
	Uptime      time.Duration
	IsConnected func(keyper network.Identity) bool
}

// Planner decides what the leader proposes. It holds only what it has seen of
// the current DKG and its retries, so a new leader starts with a new Planner. Every
// command names the state that it expects, so a stale one is refused.
type Planner struct {
	// EpochsAhead is the number of epoch durations that the schedule keeps ahead of the due round.
	EpochsAhead uint64

	// firstPlanAt is the lowest agreed time of any Plan.
	firstPlanAt time.Time

	epoch     network.Epoch
	phase     dkg.Phase
	startedAt time.Duration
	// closableAt is when a threshold had answered, if isClosable.
	closableAt time.Duration
	isClosable bool
	// missedReview holds the keypers whose missing reviews have aborted a DKG since the last successful one.
	missedReview map[network.Identity]bool
	// peakConnectedCount is the most keypers that were connected while the next DKG was due.
	peakConnectedCount int
	peakReachedAt      time.Duration
}

// Plan returns the commands to propose now.
func (p *Planner) Plan(s *State, observation Observation) (commands []*peerpb.RegistryCommand) {
	if p.firstPlanAt.IsZero() || observation.Now.Before(p.firstPlanAt) {
		p.firstPlanAt = observation.Now
	}
	if assign := p.planAssignment(s, observation); assign != nil {
		commands = append(commands, &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_Assign{Assign: assign}})
	}
	board, phase := s.getUnscheduled(), dkg.PhaseAborted
	if board != nil {
		phase = board.GetPhase()
	}
	if p.epoch != s.GetNextEpoch() || p.phase != phase {
		p.epoch, p.phase, p.startedAt, p.isClosable = s.GetNextEpoch(), phase, observation.Uptime, false
	}
	if p.missedReview == nil || phase == dkg.PhaseActive {
		p.missedReview = map[network.Identity]bool{}
	}
	if board == nil {
		if start := p.planStart(s, observation); start != nil {
			commands = append(commands, start)
		}
	}
	if phase < dkg.PhaseActive {
		if entry := p.planPhaseEnd(s, board, observation); entry != nil {
			commands = append(commands, NewEntryCommand(entry.Bytes(), nil))
		}
	}
	return commands
}

func getEpochDuration(genesis *network.Genesis) time.Duration {
	return time.Duration(genesis.EpochRounds) * genesis.GetPeriod()
}

func getExtensionLeadTime(genesis *network.Genesis) time.Duration {
	return min(getEpochDuration(genesis)/4, extensionLeadTime)
}

// getSlack returns the time until fewer than epochCount epochs' worth of rounds
// are scheduled beyond the due round. It is negative once that is the case.
func getSlack(s *State, now time.Time, epochCount uint64) time.Duration {
	genesis := s.chain.Genesis
	_, last := s.GetScheduleEnd()
	if horizon := network.Round(epochCount * genesis.EpochRounds); last >= horizon {
		return genesis.GetTriggerTime(last - horizon + 1).Sub(now)
	}
	return -1
}

// IsExtensionDue reports whether the horizon at now is about to fall below one epoch duration.
func (s *State) IsExtensionDue(now time.Time) bool {
	_, scheduled := s.GetScheduleEnd()
	return scheduled != 0 && scheduled != s.chain.Genesis.GetMaxRound() &&
		getSlack(s, now, 1) <= getExtensionLeadTime(s.chain.Genesis)
}

// planAssignment schedules an activated epoch, or else extends the newest one when that is due.
//
// The extensions that were due before this leader began precede any new epoch. A restored log may have lost them, and
// their rounds thus keep their epoch, also if they were served without the keypers: during an upgrade, or with the minimum lifted.
func (p *Planner) planAssignment(s *State, observation Observation) *peerpb.RegistryAssign {
	genesis, now := s.chain.Genesis, observation.Now
	epoch, scheduled := s.GetScheduleEnd()
	due, length := genesis.GetDueRound(now), network.Round(genesis.EpochRounds)
	first, board := scheduled+1, s.getUnscheduled()
	var last network.Round
	switch {
	case s.header.GetPending() != nil || scheduled == genesis.GetMaxRound():
		return nil
	case board != nil && board.GetPhase() == dkg.PhaseActive && !s.IsExtensionDue(p.firstPlanAt):
		if scheduled == 0 {
			first = genesis.GetDueRound(now.Add(firstRoundDelay)) + 1
		}
		epoch, last = board.GetSession().GetEpoch(), max(first-1, due)+length
	case s.IsExtensionDue(now):
		step := max(length/10, 1)
		if last = scheduled + step; scheduled < due+length/2 {
			// It ends where the steps would, so a registry that loses it gives none of its rounds to a new epoch.
			missingCount := genesis.GetDueRound(now.Add(getExtensionLeadTime(genesis))) + length - scheduled
			last = scheduled + (missingCount+step-1)/step*step
		}
	default:
		return nil
	}
	return &peerpb.RegistryAssign{
		Epoch:      uint64(epoch),
		FirstRound: uint64(first),
		LastRound:  uint64(min(last, genesis.GetMaxRound())),
	}
}

func scaleByFailures(s *State, duration time.Duration) time.Duration {
	return backoff.Policy{Min: duration, Max: duration << maxDoublingCount}.GetDelay(int(s.GetFailureCount()))
}

// planPhaseEnd returns the entry that ends the board's phase, or nil while the phase goes on.
func (p *Planner) planPhaseEnd(s *State, board *dkg.Board, observation Observation) *dkg.Entry {
	session := board.GetSession()
	roster, isReviewing := session.GetRoster(), board.GetPhase() == dkg.PhaseComplaints
	// A keyper's work grows with the square of the committee size.
	timeout := 5*time.Second + time.Duration(len(roster.Keypers)*len(roster.Keypers))*time.Millisecond
	hasTooFewDealers := errors.Is(board.Check(session.NewLeaderEntry(dkg.KindCloseComplaints)), dkg.ErrBelowThreshold)
	if hasTooFewDealers || board.GetAnswerCount() < roster.Threshold {
		if hasTooFewDealers || observation.Uptime-p.startedAt >= scaleByFailures(s, timeout) {
			return session.NewLeaderEntry(dkg.KindAbort)
		}
		return nil
	}
	if !p.isClosable {
		p.isClosable, p.closableAt = true, observation.Uptime
	}
	stragglerTimeout := max(scaleByFailures(s, minStragglerTimeout), min((p.closableAt-p.startedAt)/2, maxStragglerTimeout))
	for i, member := range roster.Keypers {
		// A missing answer normally costs nothing, so a paused member is not awaited for long.
		// But without the review of an uncovered member the whole DKG has to be repeated.
		index, memberTimeout := network.KeyperIndex(i), stragglerTimeout
		if isReviewing && !session.IsCovered(index) {
			memberTimeout = max(stragglerTimeout, timeout)
		}
		if !board.HasAnswered(index) && observation.Uptime-p.closableAt < memberTimeout &&
			observation.IsConnected(member.Identity) {
			return nil
		}
	}
	if len(board.ListMissingReviews()) > 0 {
		return p.abortForMissingReviews(board)
	}
	return board.GetClosingEntry()
}

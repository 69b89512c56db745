package schedule

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// DefaultEpochsAhead is for Planner.EpochsAhead.
	DefaultEpochsAhead = 1
	// MaxEpochsAhead is two days of hourly keys. It leaves a quarter of MaxBoardCount for epochs that await their erasure.
	MaxEpochsAhead = 48

	// minAlignedPeriod is the shortest period at which a DKG starts just after a release. In a shorter one
	// the leader would plan too rarely to meet that moment, and only the keypers' pauses protect the releases.
	minAlignedPeriod = 250 * time.Millisecond

	// firstRoundDelay lets every node learn the first assignment before its first round is due.
	// It exceeds anchor.Abstention, because a new registry node can neither countersign nor deny an earlier round.
	firstRoundDelay = 1500 * time.Millisecond
	// extensionLeadTime lets an extension be committed, signed and fetched by busy nodes before it is needed.
	// It is limited to a quarter of the epoch duration, so that a DKG has time to make the extension unnecessary.
	extensionLeadTime = 500 * time.Millisecond
	// minHorizonPerKeyper makes the schedule outlast a DKG, and an extension's confirmation by the slowest keypers, however short
	// the epochs. On busy cores a DKG takes up to 70 ms per keyper. See journal/bugs/refusals-beside-a-backlog.md.
	minHorizonPerKeyper = 100 * time.Millisecond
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

func (o *Observation) countConnected(roster *network.Roster) (count int) {
	for _, member := range roster.Keypers {
		if o.IsConnected(member.Identity) {
			count++
		}
	}
	return count
}

// Planner decides what the leader proposes. It holds only what it has seen of
// the current DKG and its retries, so a new leader starts with a new Planner. Every
// command names the state that it expects, so a stale one is refused.
type Planner struct {
	// EpochsAhead is the number of epoch durations that the schedule keeps ahead of the due round.
	EpochsAhead uint64
	// HasUpgradedKeypers allows more than MaxBoardCount boards of long-term keys. A keyper of wire level 5 ignores such a board head.
	HasUpgradedKeypers bool

	// firstPlanAt is the lowest agreed time of any Plan.
	firstPlanAt time.Time

	// hourly and longTerm drive the two sets of boards independently, so that no resharing delays a key for rounds.
	hourly, longTerm boardDriver
}

// Plan returns the commands to propose now.
func (p *Planner) Plan(s *State, observation Observation) (commands []*peerpb.RegistryCommand) {
	if p.firstPlanAt.IsZero() || observation.Now.Before(p.firstPlanAt) {
		p.firstPlanAt = observation.Now
	}
	if assign := p.planAssignment(s, observation); assign != nil {
		commands = append(commands, &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_Assign{Assign: assign}})
	}
	board := s.getUnscheduled()
	command := p.hourly.planPhase(&s.boardSet, board, observation)
	if board == nil {
		command = p.planStart(s, observation)
	}
	if command != nil {
		commands = append(commands, command)
	}
	return commands
}

func getEpochDuration(genesis *network.Genesis) time.Duration {
	return time.Duration(genesis.EpochRounds) * genesis.GetPeriod()
}

func getExtensionLeadTime(genesis *network.Genesis) time.Duration {
	return min(getEpochDuration(genesis)/4, extensionLeadTime)
}

// countHorizonRounds returns how far the schedule reaches beyond the due round at least: one epoch, unless that is very short.
// It depends only on the genesis, so that a restored registry repeats the extensions that it has lost.
func countHorizonRounds(genesis *network.Genesis) network.Round {
	minHorizon := time.Duration(len(genesis.Roster.Keypers)) * minHorizonPerKeyper
	return max(network.Round(genesis.EpochRounds), network.Round(minHorizon/genesis.GetPeriod()))
}

// GetHorizon returns the last round that the leader has scheduled, or is scheduling, at now.
func GetHorizon(genesis *network.Genesis, now time.Time) network.Round {
	return genesis.GetDueRound(now.Add(getExtensionLeadTime(genesis))) + countHorizonRounds(genesis)
}

// getSlack returns the time until fewer than countHorizonRounds and epochCount - 1 further epochs' worth of rounds
// are scheduled beyond the due round. It is negative once that is the case.
func getSlack(s *State, now time.Time, epochCount uint64) time.Duration {
	genesis := s.chain.Genesis
	_, last := s.GetScheduleEnd()
	if horizon := countHorizonRounds(genesis) + network.Round(epochCount*genesis.EpochRounds) - network.Round(genesis.EpochRounds); last >= horizon {
		return genesis.GetTriggerTime(last - horizon + 1).Sub(now)
	}
	return -1
}

// IsExtensionDue reports whether the horizon at now is about to fall below countHorizonRounds.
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
		// It takes every step that is due, because a busy registry needs longer for an extension than a short step lasts.
		// It ends where single steps would, so a registry that loses it gives none of its rounds to a new epoch.
		step := max(length/10, 1)
		missingCount := GetHorizon(genesis, now) - scheduled
		last = scheduled + (missingCount+step-1)/step*step
	default:
		return nil
	}
	return &peerpb.RegistryAssign{
		Epoch:      uint64(epoch),
		FirstRound: uint64(first),
		LastRound:  uint64(min(last, genesis.GetMaxRound())),
	}
}

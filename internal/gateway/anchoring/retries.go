package anchoring

import (
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// retryLevelCount makes the longest interval between two attempts 256 ticks.
const retryLevelCount = 9

// retrySchedule is an exponential backoff for sets of rounds. Its size and the cost of
// a tick depend on the number of gaps between the undecided rounds, not on their number.
type retrySchedule struct {
	// levels[i] holds the rounds that become due at the next multiple of 2^i ticks, and then move up one level.
	levels    [retryLevelCount]roundset.Set
	due       roundset.Set
	tickCount uint64
}

func (s *retrySchedule) listRounds() roundset.Set {
	rounds := s.due
	for _, level := range s.levels {
		rounds = rounds.Union(level)
	}
	return rounds
}

// addRounds makes those of rounds that the schedule lacks due at the next tick.
func (s *retrySchedule) addRounds(rounds roundset.Set) {
	s.levels[0] = s.levels[0].Union(rounds.Subtract(s.listRounds()))
}

func (s *retrySchedule) removeRounds(rounds roundset.Set) {
	s.due = s.due.Subtract(rounds)
	for index := range s.levels {
		s.levels[index] = s.levels[index].Subtract(rounds)
	}
}

// resetIntervals starts the backoff of every round again.
func (s *retrySchedule) resetIntervals() { s.levels = [retryLevelCount]roundset.Set{s.listRounds()} }

func (s *retrySchedule) advanceTick() {
	s.tickCount++
	for index := retryLevelCount - 1; index >= 0; index-- {
		if rounds, next := s.levels[index], min(index+1, retryLevelCount-1); s.tickCount%(1<<index) == 0 {
			s.levels[index] = nil
			s.due, s.levels[next] = s.due.Union(rounds), s.levels[next].Union(rounds)
		}
	}
}

// takeDue returns the highest due rounds, at most maxCount.
func (s *retrySchedule) takeDue(maxCount uint64) roundset.Set {
	taken := selectHighest(s.due, maxCount)
	s.due = s.due.Subtract(taken)
	return taken
}

func selectHighest(rounds roundset.Set, maxCount uint64) (selected roundset.Set) {
	for index := len(rounds) - 1; index >= 0 && maxCount > 0; index-- {
		count := min(rounds[index].Count(), maxCount)
		selected = selected.Union(roundset.New(rounds[index].Last+1-network.Round(count), rounds[index].Last))
		maxCount -= count
	}
	return selected
}

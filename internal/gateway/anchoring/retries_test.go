package anchoring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
)

func TestUndecidedRoundIsRetriedForGoodAtGrowingIntervals(t *testing.T) {
	var schedule retrySchedule
	var dueTicks []uint64
	for range 1024 {
		schedule.addRounds(roundset.New(7, 7))
		if schedule.advanceTick(); len(schedule.takeDue(1)) > 0 {
			dueTicks = append(dueTicks, schedule.tickCount)
		}
	}
	require.Equal(t, []uint64{1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 768, 1024}, dueTicks)

	schedule.resetIntervals()
	schedule.addRounds(roundset.New(9, 12))
	schedule.removeRounds(roundset.New(10, 10))
	schedule.advanceTick()
	require.Equal(t, roundset.Set{{First: 9, Last: 9}, {First: 11, Last: 12}}, schedule.takeDue(3))
	require.Equal(t, roundset.New(7, 7), schedule.takeDue(3))
}

package schedule_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// In practice each change of the committee adds a key. Here their age does, which needs no resharings.
func TestHandoverStartsWithAnyNumberOfLiveKeys(t *testing.T) {
	t.Parallel()
	h, planner := newHarness(t, networktest.Options{Keypers: 1}), &schedule.Planner{HasUpgradedKeypers: true}
	log := auctiontest.New(t, h.Network)
	h.finishSharing(&command{Kind: &peerpb.RegistryCommand_StartSharing{
		StartSharing: &peerpb.RegistrySharingStart{Epoch: uint64(auction.FirstEpoch), Coverage: &peerpb.BoardCoverage{}},
	}})
	age := schedule.LongTermKeyAge
	for keyCount := 1; keyCount < schedule.MaxBoardCount; keyCount++ {
		log.CommitCommands(2, log.NewCreate(fmt.Sprint("lot-", keyCount), 100, 100))
		if keyCount == schedule.MaxBoardCount-1 {
			change := h.ChangeRoster(1, []networktest.Node{h.NewNode(network.RoleKeyper, 10)}, h.Registries, h.Gateways)
			h.accept(&command{Kind: &peerpb.RegistryCommand_Restore{Restore: &peerpb.RegistryRestore{
				Published: &peerpb.ScheduleUpdate{RosterChanges: convert.Map([]network.RosterChange{change}, convert.EncodeRosterChange)},
			}}}, &command{Kind: &peerpb.RegistryCommand_Restore{Restore: &peerpb.RegistryRestore{IsFinished: true}}})
		}
		age += time.Hour
		log.CommitSharing(2, h.finishSharing(h.planSharing(planner, &log.State, age)))
	}
	require.Len(t, log.State.GetSharings(0).Unshared, schedule.MaxBoardCount-1)
	require.Nil(t, h.planSharing(&schedule.Planner{}, &log.State, age+time.Hour), "a keyper of wire level 5 would ignore the board head")
	h.accept(h.planSharing(planner, &log.State, age+time.Hour))
	require.Len(t, h.state.GetBoardHead().GetSharings(), schedule.MaxBoardCount+1)
}

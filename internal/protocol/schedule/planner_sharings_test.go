package schedule_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// planSharing returns the command of planner at age after the genesis, with every keyper connected.
func (h *harness) planSharing(planner *schedule.Planner, log *auction.State, age time.Duration) *command {
	observation := schedule.Observation{Now: h.Genesis.Time.Add(age), Uptime: age, IsConnected: func(network.Identity) bool { return true }}
	planned, _ := planner.PlanSharing(h.state, log.GetSharings(0), observation)
	return planned
}

// finishSharing applies a DKG's start and the entries that activate it.
func (h *harness) finishSharing(start *command) *networktest.Epoch {
	epoch := h.GetEpoch(network.Epoch(start.GetStartSharing().GetEpoch()))
	h.accept(start)
	h.accept(convert.Map(epoch.Board.GetEntries(), newBoardEntry)...)
	return epoch
}

func TestFirstLongTermKeyIsMadeOnceAndOnlyOnRequest(t *testing.T) {
	h, planner, log := newHarness(t, networktest.Options{}), &schedule.Planner{}, &auction.State{}
	require.Nil(t, h.planSharing(planner, log, time.Hour))
	h.accept(&command{Kind: &peerpb.RegistryCommand_RequestSharing{RequestSharing: true}})
	key := h.finishSharing(h.planSharing(planner, log, time.Hour))
	require.Equal(t, []network.EndorsedEpoch{key.Verified.EndorsedEpoch}, h.state.ListSharings())
	require.Nil(t, h.planSharing(planner, log, 2*time.Hour), "the log has yet to record the key")
	require.Empty(t, h.state.GetBoardHead().GetBoards())
	require.EqualValues(t, 1, h.state.GetNextEpoch())
}

func TestLongTermKeyIsReplacedAfter30DaysAndItsBoardIsPruned(t *testing.T) {
	h, planner := newHarness(t, networktest.Options{}), &schedule.Planner{}
	log := auctiontest.New(t, h.Network)
	h.finishSharing(&command{Kind: &peerpb.RegistryCommand_StartSharing{
		StartSharing: &peerpb.RegistrySharingStart{Epoch: uint64(auction.FirstEpoch), Coverage: &peerpb.BoardCoverage{}},
	}})
	log.CommitCommands(2, log.NewCreate("tender", 100, 100))
	require.Nil(t, h.planSharing(planner, &log.State, schedule.LongTermKeyAge-time.Minute))
	age := schedule.LongTermKeyAge + time.Minute
	log.CommitSharing(3, h.finishSharing(h.planSharing(planner, &log.State, age)))
	require.Nil(t, h.planSharing(planner, &log.State, time.Hour), "the first key has a pending auction")

	log.CommitCommands(4, log.NewChange("tender", auction.ActionCancel, 0, 0))
	prune := h.planSharing(planner, &log.State, time.Hour)
	require.EqualValues(t, auction.FirstEpoch, prune.GetPruneSharing())
	h.accept(prune)
	require.Len(t, h.state.ListSharings(), 1)
}

func TestStalledResharingIsRetriedUnderANewNumberBesideTheHourlyDKG(t *testing.T) {
	h, planner := newHarness(t, networktest.Options{}), &schedule.Planner{}
	log := auctiontest.New(t, h.Network)
	log.CommitCommands(2, log.NewCreate("tender", 100, 100))
	change := h.ChangeRoster(3, append(h.Keypers[1:], h.NewNode(network.RoleKeyper, 10)), h.Registries, h.Gateways)
	h.accept(&command{Kind: &peerpb.RegistryCommand_Restore{Restore: &peerpb.RegistryRestore{
		Published: &peerpb.ScheduleUpdate{RosterChanges: convert.Map([]network.RosterChange{change}, convert.EncodeRosterChange)},
	}}}, &command{Kind: &peerpb.RegistryCommand_Restore{Restore: &peerpb.RegistryRestore{IsFinished: true}}})
	log.CommitSharing(3, h.finishSharing(h.planSharing(planner, &log.State, time.Hour)))

	first := h.planSharing(planner, &log.State, 2*time.Hour)
	require.EqualValues(t, auction.FirstEpoch, first.GetStartSharing().GetPrevious().GetEpoch())
	h.accept(first)
	require.Nil(t, h.planSharing(planner, &log.State, 2*time.Hour))
	observation := schedule.Observation{Now: h.Genesis.Time.Add(2 * time.Hour), IsConnected: func(network.Identity) bool { return true }}
	h.accept(planner.Plan(h.state, observation)...)
	require.Equal(t, dkg.PhaseDealing.String(), h.state.GetDKGStatus().GetPhase())

	h.accept(h.planSharing(planner, &log.State, 3*time.Hour))
	require.EqualValues(t, 1, h.state.GetSharingFailureCount())
	require.Zero(t, h.state.GetFailureCount())
	require.Nil(t, h.planSharing(planner, &log.State, 3*time.Hour), "a retry is delayed")
	retry := h.planSharing(planner, &log.State, 4*time.Hour)
	require.Greater(t, retry.GetStartSharing().GetEpoch(), first.GetStartSharing().GetEpoch())
	h.accept(retry)
}

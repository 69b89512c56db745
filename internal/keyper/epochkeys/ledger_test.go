package epochkeys_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/keyper/epochkeys"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func newLedger(t *testing.T) (*networktest.Network, *epochkeys.Ledger) {
	n := networktest.New(t, networktest.Options{})
	return n, epochkeys.NewLedger(n.Chain.ID, n.Keypers[0].Key)
}

func TestShareIsHandedOutOnlyForTheScheduledRecord(t *testing.T) {
	n, ledger := newLedger(t)
	epoch := n.GetEpoch(1)
	requireShare := func(expected bool) {
		t.Helper()
		if _, found := ledger.GetSecretShare(1); found != expected {
			t.Fatalf("found is %t, expected %t", found, expected)
		}
	}
	ledger.AddShare(1, network.Hash{1}, n.GetEpoch(2).SecretShares[0])
	requireShare(false)
	ledger.AddEntry(n.GetEntry(1))
	requireShare(false)
	if !ledger.NeedsShare(1, epoch.Verified.Hash) || !slices.Equal(ledger.ListMissing(), []network.Epoch{1}) {
		t.Fatal("the share of another record counts as the scheduled one")
	}
	ledger.AddShare(1, epoch.Verified.Hash, epoch.SecretShares[0])
	requireShare(true)
	if ledger.NeedsShare(1, network.Hash{1}) {
		t.Fatal("the share of the scheduled record can be replaced")
	}
	if erased := ledger.EraseThrough(1); !slices.Equal(erased, []network.Epoch{1}) || ledger.AddEntry(n.GetEntry(1)) {
		t.Fatalf("erased %v, expected epoch 1 for good", erased)
	}
	requireShare(false)
}

func TestErasureVoteNeedsTheFinalLastRoundAndDurableReleases(t *testing.T) {
	n, ledger := newLedger(t)
	requireErasable := func(durableThrough network.Round, expected network.Epoch) {
		t.Helper()
		if epoch := network.Epoch(ledger.SignErasure(durableThrough).GetEpoch()); epoch != expected {
			t.Fatalf("durable through round %d: erasable epoch %d, expected %d", durableThrough, epoch, expected)
		}
	}
	ledger.AddEntry(n.Assign(0, 1, 10, 1))
	requireErasable(100, 0)
	// The successor arrives before the extension that precedes it.
	ledger.AddEntry(n.Assign(2, 13, 22, 2))
	requireErasable(100, 0)
	ledger.AddEntry(n.Assign(1, 11, 12, 1))
	requireErasable(11, 0)
	requireErasable(12, 1)
	ledger.RecordErasureVote(1)
	requireErasable(100, 0)
}

func TestTasksStartWithTheCurrentEpochAndSkipFinishedBoards(t *testing.T) {
	n, ledger := newLedger(t)
	head := &peerpb.BoardHead{}
	for epoch := range uint64(6) {
		head.Boards = append(head.Boards, &peerpb.BoardSummary{Epoch: epoch + 1, Phase: uint32(dkg.PhaseActive)})
	}
	head.Boards[3].HasLateComplaint, head.Boards[4].Phase, head.Boards[5].RosterVersion = true, uint32(dkg.PhaseEndorsing), 1
	for epoch := network.Epoch(3); epoch <= 5; epoch++ {
		ledger.AddShare(epoch, network.Hash{1}, n.GetEpoch(1).SecretShares[0])
	}
	tasks := ledger.ListTasks(head, n.Chain, 2)
	if epochs := convert.Map(tasks, func(task epochkeys.Task) network.Epoch { return task.Epoch }); !slices.Equal(epochs, []network.Epoch{2, 1, 4, 5}) || !tasks[1].IsUrgent || tasks[2].IsUrgent {
		t.Fatalf("tasks %+v, expected the urgent epochs 2 and 1, then 4 and 5", tasks)
	}
}

func TestBoardWithAnotherRecordThanTheScheduleYieldsNoShare(t *testing.T) {
	n, _ := newLedger(t)
	epoch := n.GetEpoch(1)
	task := epochkeys.Task{Epoch: 1, Roster: n.Chain.GetLatestRoster(), Scheduled: n.GetEpoch(2).Verified}
	board, err := epochkeys.NewBoardCopy(n.Chain.ID, task, n.Keypers[0].Key, n.Keypers[0].DecryptionSeed, n.NewRandom("dealing"))
	if err != nil {
		t.Fatal(err)
	}
	board.AddEntries(&peerpb.BoardResponse{Entries: convert.Map(epoch.Board.GetEntries(), (*dkg.Entry).Bytes)})
	operation, err := board.PlanOperation(task, func() {})
	require.ErrorIs(t, err, epochkeys.ErrBoardDiverged)
	require.Nil(t, operation)

	task.Scheduled = epoch.Verified
	operation, err = board.PlanOperation(task, func() {})
	require.NoError(t, err)
	require.Equal(t, epochkeys.SaveShare{EpochHash: epoch.Verified.Hash, Share: epoch.SecretShares[0]}, operation)
}

func TestQuietDelayCoversTheTimeAroundATrigger(t *testing.T) {
	for sinceMillis, expectedMillis := range map[time.Duration]time.Duration{0: 100, 99: 1, 100: 0, 959: 0, 960: 140, 1099: 1, 1100: 0, 600_000: 0} {
		if delay := epochkeys.GetQuietDelay(time.Second, sinceMillis*time.Millisecond); delay != expectedMillis*time.Millisecond {
			t.Errorf("%d ms after a trigger the delay is %s, expected %d ms", sinceMillis, delay, expectedMillis)
		}
	}
}

func TestQuietDelayAtTenRoundsASecondLeavesMostOfThePeriod(t *testing.T) {
	for sinceMillis, expectedMillis := range map[time.Duration]time.Duration{0: 10, 10: 0, 79: 0, 80: 30, 109: 1, 110: 0} {
		delay := epochkeys.GetQuietDelay(100*time.Millisecond, sinceMillis*time.Millisecond)
		require.Equal(t, expectedMillis*time.Millisecond, delay, "%d ms after a trigger", sinceMillis)
	}
}

func TestLedgerIsBehindUntilItHasTheEntryOfEachMissedDKG(t *testing.T) {
	n, ledger := newLedger(t)
	head := &peerpb.BoardHead{Boards: []*peerpb.BoardSummary{
		{Epoch: 1, Phase: uint32(dkg.PhaseActive)}, {Epoch: 2, Phase: uint32(dkg.PhaseActive)}, {Epoch: 3, Phase: uint32(dkg.PhaseEndorsing)},
	}}
	ledger.AddShare(1, network.Hash{1}, n.GetEpoch(1).SecretShares[0])
	if !ledger.IsBehind(head) {
		t.Fatal("the ledger is not behind without the entry of epoch 2")
	}
	ledger.AddEntry(n.Assign(1, 11, 20, 2))
	if ledger.IsBehind(head) {
		t.Fatal("the ledger is behind with a share of epoch 1, the entry of epoch 2 and a running DKG")
	}
}

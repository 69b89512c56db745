package epochkeys_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/keyper/epochkeys"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// newSharingLedger returns the ledger of keyper 0 with its share of the first key, under which one auction opens at round 100.
func newSharingLedger(t *testing.T) (*auctiontest.Log, *epochkeys.Ledger) {
	log := auctiontest.New(t, networktest.New(t, networktest.Options{}))
	log.CommitCommands(2, log.NewCreate("tender", 100, 100))
	ledger := epochkeys.NewSharingLedger(log.Chain.ID, log.Keypers[0].Key)
	ledger.AddShare(auction.FirstEpoch, log.Key.Verified.Hash, log.Key.SecretShares[0])
	return log, ledger
}

func TestLongTermShareIsDealtOnlyToTheSuccessorInTheLog(t *testing.T) {
	log, ledger := newSharingLedger(t)
	replaceFirstKeyper := func(index int) {
		keypers := slices.Concat([]networktest.Node{log.NewNode(network.RoleKeyper, index)}, log.Keypers[1:])
		log.ChangeRoster(3, keypers, log.Registries, log.Gateways)
	}
	listTasks := func(rosterVersion uint64, previous network.Epoch) []epochkeys.Task {
		ledger.SetSharings(log.State.GetSharings(0))
		board := &peerpb.BoardSummary{Epoch: uint64(auction.FirstEpoch + 9), RosterVersion: rosterVersion, PreviousEpoch: uint64(previous)}
		return ledger.ListTasks(&peerpb.BoardHead{Sharings: []*peerpb.BoardSummary{board}}, log.Chain, 0)
	}
	replaceFirstKeyper(10)
	require.Empty(t, listTasks(1, auction.FirstEpoch), "the log has begun no handover")

	log.CommitSharing(3, log.GetEpoch(auction.FirstEpoch+1))
	replaceFirstKeyper(11)
	require.Empty(t, listTasks(2, auction.FirstEpoch), "roster version 2 is approved, but is not the log's successor")
	require.Empty(t, listTasks(1, auction.FirstEpoch+1), "the successor has this key already")
	tasks := listTasks(1, auction.FirstEpoch)
	require.Len(t, tasks, 1)
	index, hash := log.State.GetHead()
	require.Equal(t, &epochkeys.ResharingInput{Share: log.Key.SecretShares[0], LogHead: dkg.LogHead{Index: index, Hash: hash}}, tasks[0].Dealing)

	log.CommitCommands(4, log.NewChange("tender", auction.ActionCancel, 0, 0))
	require.Empty(t, listTasks(1, auction.FirstEpoch), "a key with only a cancelled auction must reach no further keyper")
}

func TestLongTermShareIsErasedOnlyAfterTheReleaseOfItsLastLock(t *testing.T) {
	log, ledger := newSharingLedger(t)
	erase := func(released auction.LockNumber) []network.Epoch {
		ledger.SetSharings(log.State.GetSharings(released))
		return ledger.EraseThrough(5)
	}
	_, found := ledger.GetSecretShare(auction.FirstEpoch)
	require.False(t, found, "the ledger has not seen the sharing in the log")
	abandoned, running := auction.FirstEpoch+1, auction.FirstEpoch+3
	ledger.AddShare(abandoned, network.Hash{1}, log.Key.SecretShares[0])
	ledger.AddShare(running, network.Hash{2}, log.Key.SecretShares[0])
	require.Empty(t, erase(0))

	log.CommitSharing(3, log.GetEpoch(auction.FirstEpoch+2))
	require.Equal(t, []network.Epoch{abandoned}, erase(0), "the first key has a pending auction")
	log.CommitLocks(100)
	require.Empty(t, erase(0))
	_, found = ledger.GetSecretShare(auction.FirstEpoch)
	require.True(t, found)
	require.Equal(t, []network.Epoch{auction.FirstEpoch}, erase(1))
}

// If the registry lies, the substitute votes may replace a cancellation that this keyper's committee has finished.
func TestLongTermShareIsNotDealtAfterSubstituteVotes(t *testing.T) {
	log, ledger := newSharingLedger(t)
	keypers := slices.Concat([]networktest.Node{log.NewNode(network.RoleKeyper, 10)}, log.Keypers[1:])
	log.ChangeRoster(3, keypers, log.Registries, log.Gateways)
	endorsed, _ := log.GetEpoch(auction.FirstEpoch + 1).Board.GetEndorsedEpoch()
	record := log.BuildRecord(3, func(draft *auction.Draft) error { return draft.AddSharing(endorsed) })
	hash, latest := record.ComputeHash(log.Chain.ID), log.Chain.GetLatestRoster()
	require.NoError(t, log.State.ApplyVerified(log.Chain, &auction.Certificate{
		Record: *record, RegistryVersion: latest.Version, CommitteeVotes: networktest.SignVotes(keypers, 3, hash),
		Substitute: &auction.Takeover{RosterVersion: latest.Version},
	}))
	sharings := log.State.GetSharings(0)
	require.Len(t, sharings.Unshared, 1)
	ledger.SetSharings(sharings)
	board := &peerpb.BoardSummary{Epoch: uint64(auction.FirstEpoch + 9), RosterVersion: latest.Version, PreviousEpoch: uint64(auction.FirstEpoch)}
	require.Empty(t, ledger.ListTasks(&peerpb.BoardHead{Sharings: []*peerpb.BoardSummary{board}}, log.Chain, 0))
}

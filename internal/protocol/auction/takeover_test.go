package auction_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// replaceAllKeypers gives the next roster four new keypers, from index firstIndex on.
func replaceAllKeypers(log *auctiontest.Log, firstIndex int) {
	var keypers []networktest.Node
	for offset := range 4 {
		keypers = append(keypers, log.NewNode(network.RoleKeyper, firstIndex+offset))
	}
	log.ChangeRoster(3, keypers, log.Registries, log.Gateways)
}

func signTakeover(log *auctiontest.Log, approvalCount int) *auction.Takeover {
	latest := log.Chain.GetLatestRoster()
	return &auction.Takeover{RosterVersion: latest.Version, Approvals: networktest.SignVotes(log.Keypers, approvalCount, auction.ComputeTakeoverDigest(log.Chain.ID, latest))}
}

func startNextDraft(t *testing.T, log *auctiontest.Log) *auction.Draft {
	draft, err := log.State.NewDraft(log.Chain, log.Chain.GetLatestRoster().Version, log.State.GetRound())
	require.NoError(t, err)
	return draft
}

func TestErasureNeedsAThresholdAndASharingThatNoLockCanName(t *testing.T) {
	log := auctiontest.New(t, networktest.New(t, networktest.Options{Keypers: 4}))
	signErasure := func(approvalCount int) *auction.Erasure {
		return &auction.Erasure{Epoch: auction.FirstEpoch, Approvals: networktest.SignVotes(log.Keypers, approvalCount, auction.ComputeErasureDigest(log.Chain.ID, log.Key.Verified))}
	}
	require.ErrorContains(t, startNextDraft(t, log).AddErasure(signErasure(3)), "a further lock can name it", "the key is the newest")
	log.CommitCommands(2, log.NewCreate("tender", 100, 100))
	log.CommitSharing(3, log.GetEpoch(auction.FirstEpoch+1))
	require.ErrorContains(t, startNextDraft(t, log).AddErasure(signErasure(3)), "a further lock can name it", "an auction is pending")
	require.Empty(t, log.State.ListErasable())

	log.CommitLocks(100)
	require.Len(t, log.State.ListErasable(), 1)
	require.False(t, log.State.GetSharings(0).IsObsolete(auction.FirstEpoch))
	require.Error(t, startNextDraft(t, log).AddErasure(signErasure(2)))
	final := log.Commit(100, func(draft *auction.Draft) error { return draft.AddErasure(signErasure(3)) })
	require.True(t, log.State.GetSharings(0).IsObsolete(auction.FirstEpoch))
	require.Empty(t, log.State.ListErasable())
	parsed, err := auction.ParseCertificate(final.Encode())
	require.NoError(t, err)
	require.Equal(t, final, parsed)
}

func TestTakeoverGivesUpOnlyTheKeysThatItsKeypersLack(t *testing.T) {
	log := auctiontest.New(t, networktest.New(t, networktest.Options{Keypers: 4}))
	log.CommitCommands(2, log.NewCreate("old", 100, 100))
	replaceAllKeypers(log, 10)
	log.CommitSharing(3, log.GetEpoch(auction.FirstEpoch+1))
	log.CommitCommands(4, log.NewCreate("new", 100, 100))
	require.Error(t, startNextDraft(t, log).AddTakeover(signTakeover(log, 2)))

	final := log.Commit(5, func(draft *auction.Draft) error { return draft.AddTakeover(signTakeover(log, 3)) })
	require.Empty(t, final.SuccessorVotes)
	require.EqualValues(t, 1, final.CommitteeVersion)
	require.True(t, log.State.IsKeyLost(log.FindAuction("old")))
	require.False(t, log.State.IsKeyLost(log.FindAuction("new")))
	require.False(t, log.State.NeedsOtherKeypers(log.Chain.GetLatestRoster()))
	log.CommitLocks(100)
	require.True(t, log.State.IsErased(log.FindAuction("old").Lock.Epoch))
	require.False(t, log.State.IsErased(log.FindAuction("new").Lock.Epoch))
}

func TestTakeoverByReplacedKeypersIsRefused(t *testing.T) {
	log := auctiontest.New(t, networktest.New(t, networktest.Options{Keypers: 4}))
	replaceAllKeypers(log, 10)
	takeover := signTakeover(log, 3)
	log.ChangeRoster(3, log.Keypers, log.Registries, append(log.Gateways, log.NewNode(network.RoleGateway, 10)))
	require.NoError(t, startNextDraft(t, log).AddTakeover(takeover))
	replaceAllKeypers(log, 20)
	require.ErrorContains(t, startNextDraft(t, log).AddTakeover(takeover), "with the keypers of version 3")
}

// The lost committee may have finished a cancellation with the same index, if the registry lies.
func TestLockWithSubstituteVotesIsNeverReleasedByTheLostCommittee(t *testing.T) {
	log := auctiontest.New(t, networktest.New(t, networktest.Options{Keypers: 4}))
	log.CommitCommands(2, log.NewCreate("old", 100, 100))
	replaceAllKeypers(log, 10)
	final := log.Finalize(log.BuildRecord(100, (*auction.Draft).AddLock))
	final.CommitteeVotes = networktest.SignVotes(log.Keypers, 3, final.ComputeHash(log.Chain.ID))
	require.Error(t, final.VerifyFinal(log.Chain))
	final.Substitute = signTakeover(log, 2)
	require.Error(t, final.VerifyFinal(log.Chain))

	final.Substitute = signTakeover(log, 3)
	parsed, err := auction.ParseCertificate(final.Encode())
	require.NoError(t, err)
	require.NoError(t, log.State.Apply(log.Chain, parsed))
	require.True(t, log.State.IsErased(log.FindAuction("old").Lock.Epoch))
	_, err = auction.VerifyHistory(log.Chain, "old", []*auction.Certificate{log.Records[1], parsed.MakeExcerpt(1)})
	require.NoError(t, err)
}

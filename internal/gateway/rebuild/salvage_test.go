package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
)

func TestRecoveryRefusesEachKindOfLossByDefault(t *testing.T) {
	require.NoError(t, new(repairedHistory).checkNoLoss())
	rounds := roundset.New(4, 5)
	for _, repaired := range []repairedHistory{{lost: segment.Rounds{Bids: rounds}}, {lost: segment.Rounds{Archive: rounds}}, {unverifiedProofs: rounds}} {
		require.Regexp(t, "2 rounds between 4 and 5.*--discard-lost-rounds", repaired.checkNoLoss())
	}
}

func TestLostProofsOfAuctionsAreNotDescribedAsRounds(t *testing.T) {
	proofs := roundset.New(bidlog.LockKeyOffset+1, bidlog.LockKeyOffset+segment.ArchiveRoundCount)
	for _, repaired := range []repairedHistory{{lost: segment.Rounds{Archive: proofs}}, {unverifiedProofs: proofs}} {
		require.ErrorContains(t, repaired.checkNoLoss(), "auctions with lock numbers between 1 and 1024")
		require.NotRegexp(t, `\d rounds|give up their bids`, repaired.checkNoLoss())
	}
	require.Equal(t, "2 rounds between 4 and 5 and the proofs of the auctions with lock numbers between 1 and 1024", describeSets(proofs.Union(roundset.New(4, 5))))
}

package bid

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

// newAuctionFixture has the round, the epoch number and the public key of newFixture, so that only the format and the identity differ.
func newAuctionFixture(t testing.TB) *fixture {
	t.Helper()
	n := networktest.New(t, networktest.Options{})
	epoch, identity := n.GetEpoch(1), sha256.Sum256([]byte("auction identity"))
	key := epoch.Sign(threshold.HashAll(threshold.NewAuctionPreimage(identity))[0])
	return newTargetFixture(t, n, NewAuctionTarget(n.Chain.ID, 1, identity, epoch.Verified.Record.PublicKey, 7), key.Bytes())
}

func TestAuctionKeyOpensEveryClosingRound(t *testing.T) {
	first := newAuctionFixture(t)
	postponed := first.target
	postponed.Round = 900
	for _, f := range []*fixture{first, newTargetFixture(t, first.network, postponed, first.key)} {
		sealed := sealBid(t, f.sealer.Encapsulate(f.trader), []byte("price"))
		require.True(t, sealed.IsAuction())
		require.NoError(t, f.opener.VerifyRoundKey())
		require.Equal(t, []Result{{Payload: []byte("price")}}, f.openBids(t, sealed))
	}
}

func TestAuctionBidDoesNotPassForThatOfARound(t *testing.T) {
	auction, round := newAuctionFixture(t), newFixture(t)
	sealed := sealBid(t, auction.sealer.Encapsulate(auction.trader), []byte("price"))
	require.NoError(t, sealed.VerifySignature(auction.target.EpochHash))
	require.Error(t, sealed.VerifySignature(round.target.NetworkID))
	require.EqualError(t, round.target.CheckBid(sealed),
		"bid "+sealed.ID.String()+" is for closing round 7 of auction 1, expected round 7 in epoch 1")
	require.Error(t, auction.target.CheckBid(sealBid(t, round.sealer.Encapsulate(round.trader), nil)))

	opener, err := NewOpener(auction.target, round.key)
	require.NoError(t, err)
	_, err = opener.OpenOne(sealed)
	require.ErrorContains(t, err, "is not the key of closing round 7 of auction 1")
}

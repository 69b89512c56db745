package bidlog_test

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

type auctionCluster struct {
	*bidlogtest.Cluster
	t      *testing.T
	trader ed25519.PrivateKey
}

func newAuctionCluster(t *testing.T) auctionCluster {
	cluster := bidlogtest.NewCluster(t)
	return auctionCluster{cluster, t, cluster.EnrollTrader("trader", 0)}
}

// sealBid seals to a round if number is 0.
func (c auctionCluster) sealBid(number auction.Number, round network.Round, id byte) *bidlog.Submission {
	if number == 0 {
		return c.Seal(c.NewSealer(round).Encapsulate(c.trader), bid.ID{id}, nil)
	}
	return c.Seal(c.NewAuctionSealer(number, round).Encapsulate(c.trader), bid.ID{id}, nil)
}

func (c auctionCluster) requireSet(replica *bidlogtest.Replica, key network.Round, expected ...*bidlog.Submission) {
	c.t.Helper()
	hashes, err := replica.ReadBidHashes(key, 0)
	require.NoError(c.t, err)
	require.Len(c.t, hashes, len(expected), setkey.Describe(key))
	for index, submission := range expected {
		require.Equal(c.t, submission.Hash, hashes[index])
	}
}

// expireRounds opens, settles and expires the rounds up to last.
func (c auctionCluster) expireRounds(last network.Round) {
	c.CloseRounds(last, last)
	_, err := bidtree.NewCache(c.Leader.Log).SettleNext(c.t.Context())
	require.NoError(c.t, err)
	require.NoError(c.t, c.Leader.ExpireRounds(c.t.Context(), last, network.Hash{}))
	require.Equal(c.t, last, c.Leader.GetProgress().ExpiredThrough)
}

func (c auctionCluster) listRetained() []bidlog.RetainedAuction {
	retained, err := c.Leader.ListRetainedAuctions()
	require.NoError(c.t, err)
	return retained
}

func TestAuctionsAndRoundsHaveSeparateSetsAndIDs(t *testing.T) {
	c := newAuctionCluster(t)
	forRound, first, other, postponed := c.sealBid(0, 9, 1), c.sealBid(1, 9, 1), c.sealBid(2, 9, 1), c.sealBid(1, 5_000_000, 2)
	postponed.ArrivedAt = 77
	ids := []*bidlog.Submission{first, c.sealBid(1, 5_000_000, 1)}
	require.Equal(t, []bidlog.Verdict{
		bidlog.VerdictStored, bidlog.VerdictStored, bidlog.VerdictStored, bidlog.VerdictStored, bidlog.VerdictDuplicate, bidlog.VerdictIDConflict,
	}, c.Submit(append([]*bidlog.Submission{first, forRound, other, postponed}, ids...)...))

	original, repeated := c.sealBid(4, 9, 1), new(bidlog.Submission)
	*repeated, original.ArrivedAt = *original, 5
	repeated.ArrivedAt = 6
	require.Equal(t, []bidlog.Verdict{bidlog.VerdictStored, bidlog.VerdictDuplicate}, c.Submit(original, repeated))
	require.EqualValues(t, 5, repeated.ReceivedAt)

	c.CloseRounds(9, 0)
	require.Equal(t, []bidlog.Verdict{bidlog.VerdictTooLate, bidlog.VerdictDuplicate, bidlog.VerdictIDConflict}, c.Submit(c.sealBid(1, 9, 3), ids[0], ids[1]))
	atRisk, err := c.Leader.ListRoundsAtRisk()
	require.NoError(t, err)
	require.Equal(t, roundset.CollectRounds([]network.Round{postponed.GetSetKey()}), atRisk)

	follower := c.AddReplica()
	follower.CatchUp()
	follower.Restart()
	for _, replica := range []*bidlogtest.Replica{c.Leader, follower} {
		c.requireSet(replica, 9, forRound)
		c.requireSet(replica, setkey.Make(1, 9), first)
		c.requireSet(replica, setkey.Make(2, 9), other)
		c.requireSet(replica, setkey.Make(3, 9))
		c.requireSet(replica, setkey.Make(1, 5_000_000), postponed)
		require.True(t, replica.History.IsComplete())

		lookup, err := replica.LookupAuctionBid(t.Context(), 1, postponed.Sealed.Trader, bid.ID{2})
		require.NoError(t, err)
		require.Equal(t, bidlog.Lookup{Record: bidlog.Record{Round: 5_000_000, Epoch: 1, Hash: postponed.Hash, ReceivedAt: 77}, Found: true, ClosedThrough: 9}, lookup)
		lookup, err = replica.LookupBid(t.Context(), postponed.Sealed.Trader, bid.ID{2})
		require.NoError(t, err)
		require.False(t, lookup.Found)
	}
}

func TestAuctionExpiresOnlyOneRetentionAfterItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := newAuctionCluster(t), t.Context()
		closed, open, pending := c.sealBid(1, 9, 1), c.sealBid(1, 900, 2), c.sealBid(2, 9, 1)
		c.Submit(closed, open, pending, c.sealBid(0, 9, 1))
		expire := func() { require.NoError(t, c.Leader.ExpireAuction(ctx, c.listRetained()[0])) }

		c.expireRounds(20)
		expire()
		c.CloseRounds(30, 20)
		require.NoError(t, c.Leader.EndAuctions(ctx, []auction.Number{1}))
		c.expireRounds(29)
		expire()
		c.requireSet(c.Leader, closed.GetSetKey(), closed)

		c.expireRounds(30)
		outdated := c.listRetained()[0]
		require.Equal(t, bidlog.RetainedAuction{Number: 1, SetKeys: []network.Round{closed.GetSetKey(), open.GetSetKey()}, HasEnded: true, IsDue: true}, outdated)
		delayed := c.sealBid(1, 901, 3)
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictStored}, c.Submit(delayed))
		require.NoError(t, c.Leader.ExpireAuction(ctx, outdated))
		c.requireSet(c.Leader, delayed.GetSetKey(), delayed)

		require.NoError(t, c.Leader.History.Sync())
		expire()
		for range 2 {
			require.Equal(t, []bidlog.RetainedAuction{{Number: 2, SetKeys: []network.Round{pending.GetSetKey()}}}, c.listRetained())
			c.requireSet(c.Leader, pending.GetSetKey(), pending)
			_, err := c.Leader.ReadBidCount(closed.GetSetKey())
			require.ErrorIs(t, err, bidlog.ErrExpired)
			set, err := bidtree.NewCache(c.Leader.Log).WaitBidSet(ctx, closed.GetSetKey())
			require.NoError(t, err)
			require.Equal(t, proof.ComputeBidSet(closed.GetSetKey(), []network.Hash{closed.Hash}), set)
			require.Equal(t, []bidlog.Verdict{bidlog.VerdictExpired, bidlog.VerdictExpired}, c.Submit(closed, c.sealBid(1, 900, 4)))
			lookup, err := c.Leader.LookupAuctionBid(ctx, 1, closed.Sealed.Trader, closed.Sealed.ID)
			require.NoError(t, err)
			require.Equal(t, bidlog.Lookup{ClosedThrough: 30, ExpiredThrough: setkey.MaxRound}, lookup)
			c.Leader.Restart()
		}

		require.NoError(t, c.Leader.History.Sync())
		listFiles := func() []string {
			require.NoError(t, c.Leader.History.RemoveExpired(ctx))
			names, err := c.Leader.Directory.ListFiles("history/bids")
			require.NoError(t, err)
			return names
		}
		require.Len(t, listFiles(), 4, "the stored state may still name the expired files")
		time.Sleep(time.Minute)
		require.Equal(t, []string{"000000000009-auction-2"}, listFiles())
	})
}

func TestDiscardedSetOfAnAuctionIsMarkedAndGivesNoReceipt(t *testing.T) {
	c := newAuctionCluster(t)
	lost, kept := c.sealBid(1, 9, 1), c.sealBid(1, 90, 2)
	c.Submit(lost, kept)
	c.CloseRounds(9, 0)
	lostSets := roundset.CollectRounds([]network.Round{lost.GetSetKey()})
	require.NoError(t, c.Leader.DiscardRounds(t.Context(), segment.Rounds{Bids: lostSets}))

	require.Equal(t, lostSets, c.Leader.GetIncompleteRounds())
	c.requireSet(c.Leader, lost.GetSetKey())
	require.Equal(t, []bidlog.Verdict{bidlog.VerdictTooLate, bidlog.VerdictDuplicate}, c.Submit(lost, kept))
}

func TestEachSetOfAnAuctionKeepsItsFirstDecision(t *testing.T) {
	c, first := newAuctionCluster(t), setkey.Make(1, 9)
	newAnchor := func(index uint16) proof.Anchor {
		return proof.Anchor{BidSet: proof.ComputeBidSet(first, nil), Signatures: []network.Vote{{Index: index}}}
	}
	require.NoError(t, c.Leader.StoreAnchors(t.Context(), []proof.Anchor{newAnchor(1), newAnchor(2)}))
	require.NoError(t, c.Leader.StoreDenials(t.Context(), map[network.Round]proof.Denials{first + 1: {{Index: 3}}}))

	decisions, err := c.Leader.ReadDecisions(t.Context(), first, 3)
	require.NoError(t, err)
	require.Equal(t, new(newAnchor(1)), decisions[0].Anchor)
	require.Equal(t, proof.Denials{{Index: 3}}, decisions[1].Denials)
	require.False(t, decisions[2].IsFinal())
	decisions, err = c.Leader.ReadDecisions(t.Context(), 9, 1)
	require.NoError(t, err)
	require.False(t, decisions[0].IsFinal())
}

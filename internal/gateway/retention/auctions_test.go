package retention_test

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/auctions"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/retention"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestRetentionOfAnAuctionStartsWithItsKeyOrItsCancellation(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	records, trader := auctiontest.New(t, cluster.Network), cluster.EnrollTrader("trader", 0)
	records.CommitCommands(2, records.NewCreate("opened", 500, 500), records.NewCreate("cancelled", 500, 500), records.NewCreate("pending", 500, 5000))
	records.CommitCommands(3, records.NewChange("cancelled", auction.ActionCancel, 0, 0))
	records.CommitLocks(600)
	for number := auction.Number(1); number <= 3; number++ {
		cluster.Submit(cluster.SealMany(cluster.NewAuctionSealer(number, 500).Encapsulate(trader), 1)...)
	}
	cluster.CloseRounds(700, 700)
	copied, err := auctionlog.Open(datadirtest.Open(t, vfs.NewMem()), func() *network.Chain { return cluster.Chain })
	require.NoError(t, err)
	require.NoError(t, copied.Append(t.Context(), records.Records...))

	var releasedLock auction.LockNumber
	expirer := retention.AuctionExpirer{
		GetLostLocks: func() roundset.Set { return nil },
		Log:          cluster.Leader.Log, Auctions: auctions.NewCatalog(copied, cluster.Chain.MarketID, nil), GetReleasedLock: func() auction.LockNumber { return releasedLock },
	}
	runPass := func() []bool {
		require.NoError(t, expirer.RunPass(t.Context()))
		retained, err := cluster.Leader.ListRetainedAuctions()
		require.NoError(t, err)
		return convert.Map(retained, func(stored bidlog.RetainedAuction) bool { return stored.HasEnded })
	}
	require.Equal(t, []bool{false, true, false}, runPass(), "the opening round has passed, but nobody can open the bids yet")
	releasedLock = 1
	require.Equal(t, []bool{true, true, false}, runPass())
}

// A restarted leader can have an auction's key or cancellation long before it can close the rounds of its outage.
func TestAuctionDoesNotExpireBeforeTheRoundOfItsOpeningOrCancellation(t *testing.T) {
	for name, isEndStored := range map[string]bool{"leader ends the auctions": false, "an early end is already stored": true} {
		t.Run(name, func(t *testing.T) {
			cluster, ctx := bidlogtest.NewCluster(t), t.Context()
			records, trader := auctiontest.New(t, cluster.Network), cluster.EnrollTrader("trader", 0)
			records.CommitCommands(2, records.NewCreate("opened", 500, 500), records.NewCreate("cancelled", 500, 500))
			records.CommitCommands(300, records.NewChange("cancelled", auction.ActionCancel, 0, 0))
			records.CommitLocks(600)
			for number := auction.Number(1); number <= 2; number++ {
				cluster.Submit(cluster.SealMany(cluster.NewAuctionSealer(number, 500).Encapsulate(trader), 1)...)
			}
			copied, err := auctionlog.Open(datadirtest.Open(t, vfs.NewMem()), func() *network.Chain { return cluster.Chain })
			require.NoError(t, err)
			require.NoError(t, copied.Append(ctx, records.Records...))
			expirer := retention.AuctionExpirer{
				GetLostLocks: func() roundset.Set { return nil },
				Log:          cluster.Leader.Log, Auctions: auctions.NewCatalog(copied, cluster.Chain.MarketID, nil), GetReleasedLock: func() auction.LockNumber { return 1 },
			}
			expireThrough := func(round network.Round) []auction.Number {
				cluster.CloseRounds(round, round)
				require.NoError(t, expirer.RunPass(ctx))
				require.NoError(t, cluster.Leader.ExpireRounds(ctx, round, network.Hash{}))
				require.NoError(t, expirer.RunPass(ctx))
				retained, err := cluster.Leader.ListRetainedAuctions()
				require.NoError(t, err)
				return convert.Map(retained, func(stored bidlog.RetainedAuction) auction.Number { return stored.Number })
			}
			if isEndStored {
				require.NoError(t, cluster.Leader.EndAuctions(ctx, []auction.Number{1, 2}))
			}
			require.Equal(t, []auction.Number{1, 2}, expireThrough(299))
			require.Equal(t, []auction.Number{1}, expireThrough(300))
			require.Equal(t, []auction.Number{1}, expireThrough(499))
			require.Empty(t, expireThrough(500))
		})
	}
}

// newLostAuction returns an opened auction with one stored bid, whose file is deleted, and a function that lets its retention pass.
func newLostAuction(t *testing.T) (cluster *bidlogtest.Cluster, set proof.BidSet, passRetention func() error) {
	cluster = bidlogtest.NewCluster(t)
	records := auctiontest.New(t, cluster.Network)
	records.CommitCommands(2, records.NewCreate("opened", 500, 500))
	records.CommitLocks(600)
	submission := cluster.SealMany(cluster.NewAuctionSealer(1, 500).Encapsulate(cluster.EnrollTrader("trader", 0)), 1)[0]
	cluster.Submit(submission)
	cluster.CloseRounds(700, 700)
	require.NoError(t, cluster.Leader.History.Sync())
	require.NoError(t, cluster.Leader.Directory.RemoveFile(segment.GetBidsID(submission.GetSetKey()).String()))
	cluster.Leader.Restart()
	copied, err := auctionlog.Open(datadirtest.Open(t, vfs.NewMem()), func() *network.Chain { return cluster.Chain })
	require.NoError(t, err)
	require.NoError(t, copied.Append(t.Context(), records.Records...))
	expirer := retention.AuctionExpirer{
		GetLostLocks: func() roundset.Set { return nil },
		Log:          cluster.Leader.Log, Auctions: auctions.NewCatalog(copied, cluster.Chain.MarketID, nil), GetReleasedLock: func() auction.LockNumber { return 1 },
		DiscardLostSet: func(ctx context.Context, key network.Round) (bool, error) {
			return true, cluster.Leader.DiscardRounds(ctx, segment.Rounds{Bids: roundset.New(key, key)})
		},
	}
	return cluster, proof.ComputeBidSet(submission.GetSetKey(), []network.Hash{submission.Hash}), func() error {
		require.NoError(t, expirer.RunPass(t.Context()))
		require.NoError(t, cluster.Leader.ExpireRounds(t.Context(), 700, network.Hash{}))
		return expirer.RunPass(t.Context())
	}
}

func TestAuctionWhoseOnlySetWasDiscardedExpires(t *testing.T) {
	cluster, set, passRetention := newLostAuction(t)
	require.NoError(t, cluster.Leader.DiscardRounds(t.Context(), segment.Rounds{Bids: roundset.New(set.Round, set.Round)}))
	require.NoError(t, passRetention())
	require.True(t, cluster.Leader.History.IsAuctionExpired(set.Round))
	expired, err := cluster.Leader.ReadBidSet(t.Context(), set.Round)
	require.NoError(t, err)
	require.Equal(t, proof.ComputeBidSet(set.Round, nil), expired)
	retained, err := cluster.Leader.ListRetainedAuctions(set.Round)
	require.NoError(t, err)
	require.Empty(t, retained)
}

func TestLostSetOfAnAuctionExpiresWithTheRootOfItsAnchor(t *testing.T) {
	cluster, set, passRetention := newLostAuction(t)
	require.NoError(t, cluster.Leader.StoreAnchors(t.Context(), []proof.Anchor{{BidSet: set, Signatures: []network.Vote{{}}}}))
	require.NoError(t, passRetention())
	expired, err := cluster.Leader.ReadBidSet(t.Context(), set.Round)
	require.NoError(t, err)
	require.Equal(t, set, expired)
}

func TestLostSetOfAnAuctionExpiresWithoutAnAnchor(t *testing.T) {
	cluster, set, passRetention := newLostAuction(t)
	require.NoError(t, passRetention())
	require.True(t, cluster.Leader.History.IsAuctionExpired(set.Round))
	require.True(t, cluster.Leader.GetIncompleteRounds().Contains(set.Round), "its empty root must not pass for the whole set")
}

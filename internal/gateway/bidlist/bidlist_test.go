package bidlist

import (
	"math"
	"slices"
	"testing"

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

func storeBids(cluster *bidlogtest.Cluster, trader string, round network.Round, bidCount, payloadSize int) []proof.Receipt {
	return storeSealedBids(cluster, trader, cluster.NewSealer(round), bidCount, payloadSize)
}

func storeSealedBids(cluster *bidlogtest.Cluster, trader string, sealer *bid.Sealer, bidCount, payloadSize int) (receipts []proof.Receipt) {
	encapsulation := sealer.Encapsulate(cluster.EnrollTrader(trader, 0))
	var bids []*bidlog.Submission
	for index := range bidCount {
		bids = append(bids, cluster.Seal(encapsulation, bid.NewID(), make([]byte, payloadSize)))
		receipts = append(receipts, proof.NewReceipt(bids[index].Sealed))
	}
	cluster.Submit(bids...)
	return receipts
}

func listAll(t *testing.T, lister *Lister, trader network.Identity, first network.Round, includesOpen bool) (receipts []proof.Receipt, pageCount int) {
	for page := (Page{Next: Cursor{Round: first}}); !page.IsLast; pageCount++ {
		var err error
		page, err = lister.ReadPage(t.Context(), trader, page.Next, Selection{IncludesOpen: includesOpen, IncludesAuctions: true})
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Receipts), MaxPageBids)
		receipts = append(receipts, page.Receipts...)
	}
	return receipts, pageCount
}

func TestPagesHaveEachOwnBidOnceAndInOrder(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	lister := New(cluster.AddReplica().Log)
	expected := storeBids(cluster, "own", 3, 2, 0)
	storeBids(cluster, "other", 5, pageBudget/bid.MaxPayloadSize, bid.MaxPayloadSize)
	expected = append(expected, storeBids(cluster, "own", 5, MaxPageBids+1, 0)...)
	trader, closedCount := expected[0].Trader, len(expected)
	cluster.CloseRounds(10, 0)
	for range 2 { // The second pass reads the cached prefixes, and extends those of the open round.
		expected = append(expected, storeBids(cluster, "own", 90, 1, 0)...)
		receipts, _ := listAll(t, lister, trader, 1, true)
		require.Equal(t, expected, receipts)
	}
	receipts, pageCount := listAll(t, New(lister.log), trader, 4, false)
	require.Equal(t, expected[2:closedCount], receipts)
	require.Equal(t, 3, pageCount, "pageBudget ends the first page, and MaxPageBids the second")

	trader[len(trader)-1]++
	receipts, _ = listAll(t, lister, trader, 1, true)
	require.Empty(t, receipts, "an identity with the same prefix")
}

func expireRounds(t *testing.T, cluster *bidlogtest.Cluster) {
	trees := bidtree.NewCache(cluster.Leader.Log)
	for hasMore := true; hasMore; {
		_, err := trees.SettleNext(t.Context())
		require.NoError(t, err)
		hasMore, err = trees.ExpireNext(t.Context(), 10, math.MaxUint64)
		require.NoError(t, err)
	}
}

func TestPageNamesExpiredAndIncompleteRounds(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	log := cluster.Leader.Log
	storeBids(cluster, "own", 2, 1, 0)
	expected := storeBids(cluster, "own", 29, 1, 0)
	cluster.CloseRounds(2, 2)
	cluster.CloseRounds(30, 30)
	expireRounds(t, cluster)
	require.NoError(t, log.MarkRounds(t.Context(), roundset.New(29, 40)))
	page, err := New(log).ReadPage(t.Context(), expected[0].Trader, Cursor{Round: 1}, Selection{IncludesOpen: true})
	require.NoError(t, err)
	require.GreaterOrEqual(t, page.ExpiredThrough, network.Round(2))
	require.Equal(t, Page{expected, Cursor{Round: 41}, true, page.ExpiredThrough, roundset.New(29, 40), []network.Round{29}, nil}, page)
}

func TestRoundsThatExpireDuringAPageAreNamed(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	storeBids(cluster, "own", 2, 1, 0)
	expected := storeBids(cluster, "own", 29, 1, 0)
	cluster.CloseRounds(2, 2)
	cluster.CloseRounds(30, 30)
	replica, viewCount := cluster.AddReplica(), 0
	replica.AfterView = func() {
		// The first view lists the open rounds, and the second reads round 1.
		if viewCount++; viewCount == 2 {
			expireRounds(t, cluster)
			require.NoError(t, replica.WaitCurrent(t.Context()))
		}
	}
	page, err := New(replica.Log).ReadPage(t.Context(), expected[0].Trader, Cursor{Round: 1}, Selection{IncludesOpen: true})
	require.NoError(t, err)
	require.GreaterOrEqual(t, page.ExpiredThrough, network.Round(2))
	require.Equal(t, expected, page.Receipts)
}

func TestPagesHaveTheBidsOfAuctionsUntilTheseExpire(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	log := cluster.Leader.Log
	storeAuctionBids := func(number auction.Number, round network.Round, bidCount int) []proof.Receipt {
		return storeSealedBids(cluster, "own", cluster.NewAuctionSealer(number, round), bidCount, 0)
	}
	ofRound, cancelled := storeBids(cluster, "own", 2, MaxPageBids, 0), storeAuctionBids(3, 900, 1)
	closed := slices.Concat(storeAuctionBids(1, 2, MaxPageBids+1), storeAuctionBids(2, 2, 1))
	trader := ofRound[0].Trader
	cluster.CloseRounds(2, 2)
	require.NoError(t, log.EndAuctions(t.Context(), []auction.Number{3}))
	receipts, _ := listAll(t, New(log), trader, 1, true)
	require.Equal(t, slices.Concat(ofRound, closed, cancelled), receipts)
	receipts, _ = listAll(t, New(log), trader, 1, false)
	require.Equal(t, slices.Concat(ofRound, closed), receipts)

	cluster.CloseRounds(30, 30)
	expireRounds(t, cluster)
	require.NoError(t, log.ExpireAuction(t.Context(), bidlog.RetainedAuction{Number: 3, SetKeys: []network.Round{setkey.Make(3, 900)}}))
	selection := Selection{IncludesOpen: true, IncludesAuctions: true}
	first, err := New(log).ReadPage(t.Context(), trader, Cursor{Round: 1}, selection)
	require.NoError(t, err)
	last, err := New(log).ReadPage(t.Context(), trader, first.Next, selection)
	require.NoError(t, err)
	require.Equal(t, closed, slices.Concat(first.Receipts, last.Receipts), "an auction outlasts the bids of its closing round")
	require.Equal(t, []network.Round{1, log.GetProgress().ExpiredThrough}, []network.Round{first.ExpiredThrough, last.ExpiredThrough})
	require.Equal(t, []network.Round{setkey.Make(3, 900)}, slices.Concat(first.ExpiredSets, last.ExpiredSets))
}

func TestPageHasTheBidsThatFollowADiscard(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	lister, discarded := New(cluster.Leader.Log), storeBids(cluster, "first", 9, 3, 0)
	receipts, _ := listAll(t, lister, discarded[0].Trader, 1, true)
	require.Equal(t, discarded, receipts)
	require.NoError(t, cluster.Leader.DiscardRounds(t.Context(), segment.Rounds{Bids: roundset.New(9, 9)}))
	expected := storeBids(cluster, "second", 9, 3, 0)
	receipts, _ = listAll(t, lister, expected[0].Trader, 1, true)
	require.Equal(t, expected, receipts)
}

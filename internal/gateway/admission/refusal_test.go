package admission

import (
	"context"
	"fmt"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestTraderBelowItsRateIsNotLimitedByAStall(t *testing.T) {
	const bidsPerSecond = 10
	for name, isQueued := range map[string]bool{"in flight": false, "in the queue": true} {
		t.Run(name, func(t *testing.T) {
			l, start, sealed := newLimiter(), time.Now(), newUnsignedBid(t, 1, 9, 256)
			for index := range 40 {
				outcomes, now := newOutcomes(sealed, 1), start.Add(time.Duration(index)*time.Second/(bidsPerSecond-2))
				outcomes[0].Hash[0], outcomes[0].bidsPerSecond, outcomes[0].request.arrivedAt = byte(index), bidsPerSecond, now
				if isQueued {
					now = start.Add(time.Minute)
				}
				_, limited, _ := l.reserveBudgets(outcomes, 0, now)
				require.Empty(t, limited, "bid %d", index)
			}
		})
	}
}

func TestOnlyAStoredBidKeepsItsReservation(t *testing.T) {
	l, now, sealed := newLimiter(), time.Now(), newUnsignedBid(t, 1, 9, 256)
	reserveCopies := func() []*Outcome {
		reserved, _, _ := l.reserveBudgets(newOutcomes(sealed, 2), 0, now)
		return reserved
	}
	for range 1000 {
		reserved := reserveCopies()
		require.Len(t, reserved, 2)
		l.settleBudgets(reserved, nil, 0, now)
	}
	for range 200 {
		reserved := reserveCopies()
		require.Len(t, reserved, 2)
		l.settleBudgets(reserved[:1], reserved[:1], 0, now)
		l.settleBudgets(reserved[1:], nil, 0, now)
	}
	require.Empty(t, reserveCopies())
}

func TestLaggingGatewayDoesNotRefuseWithARateThatWasRaised(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	bids := getBytes(cluster.SealMany(cluster.NewSealer(50).Encapsulate(cluster.EnrollTrader("trader", 1)), 3)...)
	admitter, replica, _ := newAdmitter(t, cluster)
	replica.CatchUp()
	cluster.EnrollTrader("trader", 1000)
	_, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, bids)
	require.ErrorIs(t, err, errLagging)
	requireVerdicts(t, admitter, bids, stored, stored, stored)
}

func TestLaggingGatewayNamesAnIDConflictInAClosedRound(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	admitter, replica, _ := newAdmitter(t, cluster)
	cluster.CloseRounds(4, 3)
	replica.CatchUp()
	cluster.Submit(cluster.Seal(cluster.NewSealer(9).Encapsulate(trader), bid.ID{1}, nil))
	requireVerdicts(t, admitter, getBytes(cluster.Seal(cluster.NewSealer(4).Encapsulate(trader), bid.ID{1}, nil)), bidlog.VerdictIDConflict)
}

// The enrolment is applied at a later moment of each request.
func TestEnrolmentDuringARequestKeepsItsOrder(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	admitter, replica, _ := newAdmitter(t, cluster)
	const bidCount = 64
	for attempt := range 24 {
		label, round := fmt.Sprint("trader ", attempt), network.Round(5+attempt)
		submissions := cluster.SealMany(cluster.NewSealer(round).Encapsulate(cluster.DeriveKey(label)), bidCount)
		// Bids that cannot be parsed lengthen the request at no cost.
		var bids [][]byte
		var expected []network.Hash
		for _, submission := range submissions {
			bids, expected = append(append(bids, submission.Sealed.Bytes()), make([][]byte, 100)...), append(expected, submission.Hash)
		}
		cluster.EnrollTrader(label, 0)
		var applier errgroup.Group
		applier.Go(func() error {
			for start := time.Now(); time.Since(start) < time.Duration(attempt)*100*time.Microsecond; {
				runtime.Gosched()
			}
			return replica.WaitReadIndex(context.Background())
		})
		_, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, bids)
		require.NoError(t, applier.Wait())
		require.NoError(t, err)
		actual, err := cluster.Leader.ReadBidHashes(round, 0)
		require.NoError(t, err)
		require.True(t, len(actual) == 0 || assert.ObjectsAreEqual(expected, actual), "attempt %d", attempt)
	}
}

func TestUnreadableRecordHoldsUpNoOtherBid(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	bids := cluster.SealMany(cluster.NewSealer(50).Encapsulate(cluster.EnrollTrader("trader", 0)), 3)
	cluster.Submit(bids[0])
	admitter, replica, _ := newAdmitter(t, cluster)
	replica.CatchUp()
	require.NoError(t, replica.History.Sync())
	require.NoError(t, faultfs.FlipBit(replica.Directory.FS, replica.Directory.Join(segment.GetBidsID(50).String()), 100))

	resent, other := newOutcomes(bids[0].Sealed, 1), newOutcomes(bids[1].Sealed, 1)
	admitter.queue.addGroups(map[flowKey][]*Outcome{{}: resent, {trader: network.Identity{1}}: other}, time.Now())
	<-other[0].request.done
	require.Equal(t, stored, other[0].Verdict)

	_, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(bids[0], bids[2]))
	require.ErrorIs(t, err, segment.ErrIncomplete)
	require.NotErrorIs(t, err, ErrNothingStored)
	requireVerdicts(t, admitter, getBytes(bids[2]), stored)
	_, err = replica.LookupBid(t.Context(), bids[0].Sealed.Trader, bids[0].Sealed.ID)
	require.ErrorIs(t, err, segment.ErrIncomplete)
}

func TestBidsAreAdmittedBesideARoundThatNoGatewayHolds(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	lost := cluster.SealMany(cluster.NewSealer(9).Encapsulate(trader), 1)[0]
	cluster.Submit(lost)
	admitter, replica, _ := newAdmitter(t, cluster)
	replica.InstallSnapshot(cluster.Leader)
	added := getBytes(cluster.SealMany(cluster.NewSealer(50).Encapsulate(trader), 1)...)
	_, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, added)
	require.ErrorIs(t, err, segment.ErrIncomplete, "another gateway may have the round")

	require.NoError(t, replica.History.GetIndex().IndexLostRounds(t.Context(), replica.History.GetMissing().Bids, nil))
	requireVerdicts(t, admitter, added, stored)
	_, err = admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(lost))
	require.ErrorIs(t, err, segment.ErrIncomplete)
	require.NotErrorIs(t, err, ErrNothingStored)
	_, err = replica.LookupBid(t.Context(), lost.Sealed.Trader, lost.Sealed.ID)
	require.ErrorIs(t, err, segment.ErrIncomplete)
}

func TestBothBidsOfAnIDKeepTheirReceiptsAfterALostRoundIsRestored(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader, id := cluster.EnrollTrader("trader", 0), bid.NewID()
	sealBid := func(round network.Round) *bidlog.Submission {
		return cluster.Seal(cluster.NewSealer(round).Encapsulate(trader), id, []byte(bid.NewID().String()))
	}
	lost, added := sealBid(9), sealBid(50)
	cluster.Submit(lost)
	admitter, replica, _ := newAdmitter(t, cluster)
	replica.InstallSnapshot(cluster.Leader)
	require.NoError(t, replica.History.GetIndex().IndexLostRounds(t.Context(), replica.History.GetMissing().Bids, nil))
	requireVerdicts(t, admitter, getBytes(added), stored)

	replica.CatchUp()
	replica.Backfill(cluster.Leader)
	for _, acknowledged := range []*bidlog.Submission{lost, added} {
		requireVerdicts(t, admitter, getBytes(acknowledged), stored)
	}
	for _, round := range []network.Round{9, 50, 51} {
		requireVerdicts(t, admitter, getBytes(sealBid(round)), bidlog.VerdictIDConflict)
	}
	lookup, err := replica.LookupBid(t.Context(), lost.Sealed.Trader, id)
	require.NoError(t, err)
	require.Len(t, lookup.LaterRecords, 1)
	require.Equal(t, []network.Hash{lost.Hash, added.Hash}, []network.Hash{lookup.Record.Hash, lookup.LaterRecords[0].Hash})
}

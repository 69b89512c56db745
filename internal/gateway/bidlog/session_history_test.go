package bidlog_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestSessionKeepsItsHighestNumberUntilItsRoundsExpire(t *testing.T) {
	const sessionID, nextBucket = 1<<63 + 5, 1 << 16
	c := newAuctionCluster(t)
	submitBid := func(round network.Round, sessionID, number uint64) {
		submission := c.sealBid(0, round, byte(number))
		submission.Position = bidlog.Position{SessionID: sessionID, Number: number}
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictStored}, c.Submit(submission))
	}
	requireLookup := func(sessionID, expectedNumber uint64, expectsRelated bool) {
		t.Helper()
		number, hasRelated, err := c.Leader.LookupSession(t.Context(), network.GetIdentity(c.trader), sessionID, nil)
		require.NoError(t, err)
		require.Equal(t, []any{expectedNumber, expectsRelated}, []any{number, hasRelated})
	}
	c.ActiveFormat = bidlog.SessionHistoryFormat - 1
	submitBid(1, sessionID, 1)
	requireLookup(sessionID, 0, false)

	c.ActiveFormat++
	submitBid(nextBucket, sessionID, 2)
	submitBid(2, sessionID, 4)
	submitBid(3, sessionID, 3)
	submitBid(3, 7, 5)
	c.expireRounds(nextBucket - 2)
	requireLookup(sessionID, 4, false)
	requireLookup(sessionID+1, 0, true)
	requireLookup(sessionID+1<<32, 0, false)
	requireLookup(7, 0, false)
	c.expireRounds(nextBucket - 1)
	requireLookup(sessionID, 2, false)
}

func TestRecordedSessionIsWrittenOnceAndLowersNoNumber(t *testing.T) {
	const storedID, recordedID = 1<<63 + 5, 1<<62 + 5
	c := newAuctionCluster(t)
	trader, writeCount := network.GetIdentity(c.trader), 0
	requireNumber := func(session bidlog.SessionKey, expectedNumber uint64, expectedWriteCount int) {
		t.Helper()
		require.NoError(t, c.Leader.RecordSession(t.Context(), session, func() error {
			writeCount++
			return nil
		}))
		number, _, err := c.Leader.LookupSession(t.Context(), session.Trader, session.SessionID, nil)
		require.NoError(t, err)
		require.Equal(t, []any{expectedNumber, expectedWriteCount}, []any{number, writeCount})
	}
	recorded := bidlog.SessionKey{Round: 3, Trader: trader, SessionID: recordedID}
	c.ActiveFormat = bidlog.SessionHistoryFormat - 1
	requireNumber(recorded, 0, 0)
	c.ActiveFormat++
	requireNumber(bidlog.SessionKey{Round: 3, Trader: network.Identity{1}, SessionID: recordedID}, 0, 0)
	requireNumber(recorded, 1, 1)
	requireNumber(recorded, 1, 1)

	submission := c.sealBid(0, 3, 0)
	submission.Position = bidlog.Position{SessionID: storedID, Number: 7}
	require.Equal(t, []bidlog.Verdict{bidlog.VerdictStored}, c.Submit(submission))
	requireNumber(bidlog.SessionKey{Round: 3, Trader: trader, SessionID: storedID}, 7, 1)
	c.expireRounds(1<<16 - 1)
	requireNumber(recorded, 0, 1)
}

func TestAuctionsSessionOutlastsItsClosingRoundAndExpiresWithTheAuction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storedID, recordedID, unknownID, nextBucket = 1<<63 + 5, 1<<62 + 5, 1<<61 + 5, 1 << 16
		c, ctx := newAuctionCluster(t), t.Context()
		c.ActiveFormat = bidlog.SessionHistoryFormat
		trader, submission := network.GetIdentity(c.trader), c.sealBid(1, 9, 1)
		submission.Position = bidlog.Position{SessionID: storedID, Number: 7}
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictStored}, c.Submit(submission))
		// Nothing would expire the key of an auction without bids.
		for sessionID, key := range map[uint64]network.Round{recordedID: submission.GetSetKey(), unknownID: setkey.Make(2, 9)} {
			require.NoError(t, c.Leader.RecordSession(ctx, bidlog.SessionKey{Round: key, Trader: trader, SessionID: sessionID}, func() error { return nil }))
		}
		requireNumbers := func(expected ...uint64) {
			t.Helper()
			for index, sessionID := range []uint64{storedID, recordedID, unknownID} {
				number, _, err := c.Leader.LookupSession(ctx, trader, sessionID, nil)
				require.NoError(t, err)
				require.Equal(t, expected[index], number)
			}
		}
		c.expireRounds(nextBucket)
		requireNumbers(7, 1, 0)

		require.NoError(t, c.Leader.EndAuctions(ctx, []auction.Number{1}))
		c.expireRounds(nextBucket + 1)
		require.NoError(t, c.Leader.ExpireAuction(ctx, c.listRetained()[0]))
		requireNumbers(0, 0, 0)
	})
}

func TestSessionLookupAsksForEachStepAfterTheFirst(t *testing.T) {
	const sessionID, stepCount = 1<<63 + 5, 3
	const bucketCount = stepCount*bidlog.SessionLookupStep - 1
	c := newAuctionCluster(t)
	c.ActiveFormat = bidlog.SessionHistoryFormat
	trader := network.GetIdentity(c.trader)
	recordSession := func(bucket network.Round, sessionID uint64) {
		session := bidlog.SessionKey{Round: bucket<<16 + 1, Trader: trader, SessionID: sessionID}
		require.NoError(t, c.Leader.RecordSession(t.Context(), session, func() error { return nil }))
	}
	for bucket := range network.Round(bucketCount) {
		recordSession(bucket, sessionID+1<<32)
	}
	requireLookup := func(sessionID, expectedNumber uint64, expectsRelated bool) {
		t.Helper()
		admittedCount := 0
		number, hasRelated, err := c.Leader.LookupSession(t.Context(), trader, sessionID, func() error {
			admittedCount++
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, []any{expectedNumber, expectsRelated, stepCount - 1}, []any{number, hasRelated, admittedCount})
	}
	requireLookup(sessionID, 0, false)
	recordSession(bucketCount-1, sessionID)
	requireLookup(sessionID, 1, false)
	recordSession(bucketCount-1, sessionID+1)
	requireLookup(sessionID, 1, true)
	requireLookup(sessionID+1, 1, true)
	requireLookup(sessionID+2, 0, true)

	_, _, err := c.Leader.LookupSession(t.Context(), trader, sessionID, func() error { return context.DeadlineExceeded })
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

// A session compares its journal only with this lookup. A journal that passes seals a repeated client ID as a new bid.
func TestLookupShowsALostJournalAfterItsBidsHaveExpired(t *testing.T) {
	const sessionID, nextBucket = 1<<63 + 5, 1 << 16
	c := newAuctionCluster(t)
	c.ActiveFormat = bidlog.SessionHistoryFormat
	submission := c.sealBid(0, 1, 1)
	submission.Position = bidlog.Position{SessionID: sessionID, Number: 1}
	require.Equal(t, []bidlog.Verdict{bidlog.VerdictStored}, c.Submit(submission))
	detectLosses := func() []bool {
		number, _, err := c.Leader.LookupSession(t.Context(), network.GetIdentity(c.trader), sessionID, nil)
		require.NoError(t, err)
		_, hasRelated, err := c.Leader.LookupSession(t.Context(), network.GetIdentity(c.trader), sessionID+1, nil)
		require.NoError(t, err)
		return []bool{number > 0, hasRelated}
	}
	require.Equal(t, []bool{true, true}, detectLosses())
	c.expireRounds(nextBucket - 1)
	detected := detectLosses()
	for index, loss := range []string{"restore", "deletion"} {
		knownbug.ExpectFailure(t, "the "+loss+" of a journal is not detected after its bids have expired", func(t require.TestingT) {
			require.True(t, detected[index])
		})
	}
}

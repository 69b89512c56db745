package bidlog_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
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
		number, hasRelated, err := c.Leader.LookupSession(t.Context(), network.GetIdentity(c.trader), sessionID)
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

// Every build with SessionHistoryFormat must apply a command alike. The first one writes these keys only for stored bids.
func TestRecordedAppendWithoutBidsWritesNoKey(t *testing.T) {
	c := newAuctionCluster(t)
	c.ActiveFormat = bidlog.SessionHistoryFormat
	session := bidlog.SessionKey{Round: 3, Trader: network.GetIdentity(c.trader), SessionID: 1<<63 + 5}
	command, err := binary.Append([]byte{81, 0xff, 0xff, 0xff, 0xff}, binary.BigEndian, session)
	require.NoError(t, err)
	_, err = c.Leader.Propose(t.Context(), command)
	require.NoError(t, err)
	number, _, err := c.Leader.LookupSession(t.Context(), session.Trader, session.SessionID)
	require.NoError(t, err)
	require.Zero(t, number)
}

package bidlog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
)

func TestDelayedDiscardKeepsTheBidsThatFollowAnotherDiscard(t *testing.T) {
	c, lost := newAuctionCluster(t), segment.Rounds{Bids: roundset.New(9, 9)}
	c.ActiveFormat = bidlog.DiscardCountFormat
	c.Submit(c.sealBid(0, 9, 1))
	lagging := c.AddReplica()
	lagging.CatchUp()
	require.NoError(t, c.Leader.DiscardRounds(t.Context(), lost))
	acknowledged := c.sealBid(0, 9, 2)
	require.Equal(t, []bidlog.Verdict{bidlog.VerdictStored}, c.Submit(acknowledged))
	c.Leader.Restart()

	err := lagging.DiscardRounds(t.Context(), lost)
	c.requireSet(c.Leader, 9, acknowledged)
	require.ErrorIs(t, err, bidlog.ErrDiscardOutdated)

	lagging.CatchUp()
	require.NoError(t, lagging.DiscardRounds(t.Context(), lost))
	c.requireSet(c.Leader, 9)
}

func TestCursorsFromBeforeADiscardAreNotStored(t *testing.T) {
	c := newAuctionCluster(t)
	c.ActiveFormat = bidlog.DiscardCountFormat
	outdated, keyper := c.Leader.GetHistoryVersion(), c.Genesis.Roster.Keypers[0].Identity
	require.NoError(t, c.Leader.DiscardRounds(t.Context(), segment.Rounds{Archive: roundset.New(1, segment.ArchiveRoundCount)}))
	require.NoError(t, c.Leader.AdvanceCursors(t.Context(), outdated, []bidlog.KeyperCursor{{Keyper: keyper, Through: 2000}}))
	require.NoError(t, c.Leader.AdvanceCursors(t.Context(), c.Leader.GetHistoryVersion(), []bidlog.KeyperCursor{{Keyper: keyper, Through: 7}}))
	cursor, err := c.Leader.ReadCursor(keyper)
	require.NoError(t, err)
	require.EqualValues(t, 7, cursor)
}

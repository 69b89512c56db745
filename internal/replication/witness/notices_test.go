package witness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const noticeDelay = 10 * time.Millisecond

var (
	noticeSender = network.Identity{1}
	awaitedEntry = replication.Checkpoint{
		Generation: replication.Generation{Number: 2, GroupID: 3}, Committed: raftlog.Position{Term: 5, Index: 100},
	}
)

// newNotice returns a complete notice of the term of awaitedEntry, with rounds 1 to 50 reserved.
func newNotice(index, closedRound uint64) *peerpb.ConfirmationNotice {
	return &peerpb.ConfirmationNotice{Number: 2, GroupId: 3, Term: 5, Index: index, ClosedRound: closedRound, IsComplete: true, ReservedRounds: []uint64{1, 50}}
}

func TestOnlyACoveringNoticeConfirmsAnAppendOrAClose(t *testing.T) {
	t.Parallel()
	type result struct {
		isCovered bool
		delay     time.Duration
	}
	covered, refused, timedOut := result{true, noticeDelay}, result{false, noticeDelay}, result{false, noticeTimeout}
	for name, test := range map[string]struct {
		change                        func(*peerpb.ConfirmationNotice)
		expectedAppend, expectedClose result
	}{
		"same entry":         {func(*peerpb.ConfirmationNotice) {}, covered, covered},
		"later entry":        {func(n *peerpb.ConfirmationNotice) { n.Index++ }, covered, covered},
		"earlier entry":      {func(n *peerpb.ConfirmationNotice) { n.Index, n.ClosedRound = 99, 39 }, result{false, noticeDelay + noticeTimeout}, timedOut},
		"keypers alone":      {func(n *peerpb.ConfirmationNotice) { n.IsComplete = false }, timedOut, covered},
		"round not reserved": {func(n *peerpb.ConfirmationNotice) { n.ReservedRounds = []uint64{1, 49} }, refused, covered},
		"later term":         {func(n *peerpb.ConfirmationNotice) { n.Term++ }, refused, refused},
		"earlier term":       {func(n *peerpb.ConfirmationNotice) { n.Term-- }, timedOut, timedOut},
		"later generation":   {func(n *peerpb.ConfirmationNotice) { n.Number++ }, refused, refused},
		"earlier generation": {func(n *peerpb.ConfirmationNotice) { n.Number-- }, timedOut, timedOut},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				table, next, start := &noticeTable{}, newNotice(100, 40), time.Now()
				table.addNotice(noticeSender, newNotice(90, 39))
				test.change(next)
				time.AfterFunc(noticeDelay, func() { table.addNotice(noticeSender, next) })
				closeResult := make(chan result)
				go func() { closeResult <- result{table.waitClosed(t.Context(), awaitedEntry, 40), time.Since(start)} }()
				appendResult := result{table.waitConfirmed(t.Context(), awaitedEntry, []network.Round{41, 50}), time.Since(start)}
				require.Equal(t, test.expectedClose, <-closeResult)
				require.Equal(t, test.expectedAppend, appendResult)
			})
		})
	}
}

func TestGatewayWaitsForNoticesOnlyWhileTheyArrive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		table := &noticeTable{}
		measureFailedWait := func() time.Duration {
			start := time.Now()
			require.False(t, table.waitConfirmed(t.Context(), awaitedEntry, []network.Round{41}))
			return time.Since(start)
		}
		require.Zero(t, measureFailedWait(), "a leader of wire level 4 sends no notice")
		table.addNotice(noticeSender, newNotice(90, 39))
		require.Equal(t, noticeTimeout, measureFailedWait())
		require.Zero(t, measureFailedWait())
		table.addNotice(noticeSender, newNotice(91, 39))
		table.handleDisconnect(network.Identity{2})
		time.AfterFunc(noticeDelay, func() { table.handleDisconnect(noticeSender) })
		require.Equal(t, noticeDelay, measureFailedWait())
	})
}

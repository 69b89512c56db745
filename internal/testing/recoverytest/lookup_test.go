package recoverytest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

func TestMarkOfADistantRoundLeavesLookupsOfEarlierRoundsConclusive(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1), "", 1)
	lost, err := r.submitBid(r.ctx, r.TraderKey, 9000)
	require.NoError(t, err)
	r.waitForReport()
	r.restartNodes(r.gateways, r.wipeDisk)
	r.recoverGroup(r.gateways, false)
	marked := r.checkInvariants().IncompleteRounds
	require.True(t, marked.Contains(lost.Round), "the marks are %v", marked)
	var lookup client.Lookup
	wait.UntilEvery(t, 500*time.Millisecond, func() error {
		if lookup, err = r.client.LookupBid(r.ctx, r.TraderKey, lost.BidID); err == nil && lookup.ClosedRound <= marked[0].Last {
			return fmt.Errorf("the last closed round is %d, expected more than %d", lookup.ClosedRound, marked[0].Last)
		}
		return err
	})
	require.Equal(t, marked[0].Last, lookup.ExpiredRound)
}

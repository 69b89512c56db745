package bidlog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestEveryReplicaHasTheTimeOfTheFirstStoredCopy(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	encapsulation := cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0))
	expected := []proof.ReceiptTime{0, 0, 1000, 1000, 2000, 0}
	var submissions []*bidlog.Submission
	for index, arrivedAt := range []proof.ReceiptTime{900, 0, 1000, 1000, 2000, 0} {
		submissions = append(submissions, cluster.Seal(encapsulation, bid.ID{byte(index)}, nil))
		submissions[index].ArrivedAt = arrivedAt
	}
	cluster.ActiveFormat = bidlog.ReceiptTimeFormat - 1
	cluster.Submit(submissions[0])
	cluster.ActiveFormat = bidlog.ReceiptTimeFormat
	cluster.Submit(submissions[1:]...)

	lagging := cluster.AddReplica()
	for index, submission := range submissions {
		require.Equal(t, expected[index], submission.ReceivedAt, "bid %d", index)
		duplicate := &bidlog.Submission{Sealed: submission.Sealed, Hash: submission.Hash, Point: submission.Point, ArrivedAt: 3000}
		verdicts, err := lagging.Submit(t.Context(), []*bidlog.Submission{duplicate})
		require.NoError(t, err)
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictDuplicate}, verdicts)
		lookup, err := lagging.LookupBid(t.Context(), submission.Sealed.Trader, submission.Sealed.ID)
		require.NoError(t, err)
		bodies, err := lagging.ReadBodies(5, []uint64{uint64(index)})
		require.NoError(t, err)
		for _, actual := range []proof.ReceiptTime{duplicate.ReceivedAt, lookup.Record.ReceivedAt, bodies[0].ReceivedAt} {
			require.Equal(t, expected[index], actual, "bid %d", index)
		}
		lagging = cluster.AddReplica()
	}
}

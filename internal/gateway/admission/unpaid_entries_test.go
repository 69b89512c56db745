package admission

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// countLoggedCopies returns how often submission is in the entries that follower has not applied.
func countLoggedCopies(follower *bidlogtest.Replica, submission *bidlog.Submission) int {
	return bytes.Count(slices.Concat(follower.ListUnappliedCommands()...), submission.Sealed.Bytes())
}

func TestBidsForAFullRoundDoNotEnterTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := bidlogtest.NewCluster(t)
		bids := sealSession(cluster, 2, 1)
		cluster.Submit(bids[0])
		_, err := cluster.Leader.Propose(t.Context(), bidlog.EncodeFullRounds([]network.Round{sessionRound}))
		require.NoError(t, err)
		admitter, replica, _ := newAdmitter(t, cluster)
		replica.CatchUp()
		follower := cluster.AddReplica()
		follower.CatchUp()
		for range 10 {
			require.Equal(t, []bidlog.Verdict{bidlog.VerdictDuplicate, bidlog.VerdictRoundFull}, submitOrdered(t, admitter, bids...))
		}
		require.Zero(t, countLoggedCopies(follower, bids[1]))
	})
}

func TestCopiesOfOneBidEnterTheLogABoundedNumberOfTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const copyCount = 60
		cluster := bidlogtest.NewCluster(t)
		submission := sealSession(cluster, 1, 1)[0]
		submission.Position = bidlog.Position{}
		admitter, _, _ := newAdmitter(t, cluster)
		follower := cluster.AddReplica()
		expected := append([]bidlog.Verdict{stored}, slices.Repeat([]bidlog.Verdict{bidlog.VerdictDuplicate}, copyCount-1)...)
		require.Equal(t, expected, submitOrdered(t, admitter, slices.Repeat([]*bidlog.Submission{submission}, copyCount)...))
		require.Contains(t, []int{1, 2, 3, 4}, countLoggedCopies(follower, submission))
	})
}

// Each request has two bids with one ID, of which the log refuses the second, and therefore its successors.
func TestSuccessorsOfAConflictingBidPayForTheirEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bidsPerSecond, successorCount, requestCount = 100, 50, 20
		cluster := bidlogtest.NewCluster(t)
		successors := sealSession(cluster, 2+successorCount, bidsPerSecond)[2:]
		encapsulation := cluster.NewSealer(sessionRound).Encapsulate(cluster.DeriveKey("trader"))
		admitter, _, _ := newAdmitter(t, cluster)
		follower := cluster.AddReplica()
		for index := range uint64(requestCount) {
			first := cluster.SealMany(encapsulation, 1)[0]
			bids := append([]*bidlog.Submission{first, cluster.Seal(encapsulation, first.Sealed.ID, []byte{1})}, successors...)
			for number, submission := range bids {
				submission.Position = bidlog.Position{SessionID: index, Number: uint64(number) + 1, Predecessor: uint64(number)}
			}
			verdicts := submitOrdered(t, admitter, bids...)
			if index <= 1 {
				// The second request stands for a repetition after an election, which must not pay again.
				require.Equal(t, slices.Repeat([]bidlog.Verdict{bidlog.VerdictPredecessorMissing}, successorCount), verdicts[2:])
			}
		}
		loggedCount := 0
		for _, submission := range successors {
			loggedCount += countLoggedCopies(follower, submission)
		}
		require.Less(t, loggedCount, 4*bidsPerSecond)
	})
}

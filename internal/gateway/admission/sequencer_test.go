package admission

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const sessionRound = 50

// sealSession returns bids of which each has the previous one as its predecessor.
func sealSession(cluster *bidlogtest.Cluster, bidCount int, bidsPerSecond uint32) []*bidlog.Submission {
	bids := cluster.SealMany(cluster.NewSealer(sessionRound).Encapsulate(cluster.EnrollTrader("trader", bidsPerSecond)), bidCount)
	for index, submission := range bids {
		submission.Position = bidlog.Position{SessionID: 7, Number: uint64(index) + 1, Predecessor: uint64(index)}
	}
	return bids
}

func submitOrdered(t *testing.T, admitter *Admitter, bids ...*bidlog.Submission) (verdicts []bidlog.Verdict) {
	var positions []bidlog.Position
	for _, submission := range bids {
		positions = append(positions, submission.Position)
	}
	outcomes, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(bids...), positions...)
	assert.NoError(t, err)
	for _, outcome := range outcomes {
		verdicts = append(verdicts, outcome.Verdict)
	}
	return verdicts
}

func requireRoundOrder(t *testing.T, cluster *bidlogtest.Cluster, expected ...*bidlog.Submission) {
	t.Helper()
	hashes, err := cluster.Leader.ReadBidHashes(sessionRound, 0)
	require.NoError(t, err)
	var expectedHashes []network.Hash
	for _, submission := range expected {
		expectedHashes = append(expectedHashes, submission.Hash)
	}
	require.Equal(t, expectedHashes, hashes)
}

func TestLogStoresOnlyAscendingNumbersAndForgetsThemAtTheClose(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	bids := sealSession(cluster, 6, 0)
	bids[3].Position.Predecessor, bids[4].Position, bids[5].Position = 2, bidlog.Position{}, bidlog.Position{SessionID: 8, Number: 1}
	require.Equal(t, []bidlog.Verdict{bidlog.VerdictPredecessorMissing, stored}, cluster.Submit(bids[1], bids[0]))
	require.Equal(t, []bidlog.Verdict{stored, stored, stored}, cluster.Submit(bids[1], bids[4], bids[3]))
	replica := cluster.AddReplica()
	replica.CatchUp()
	replica.Restart()
	verdicts, err := replica.Submit(t.Context(), []*bidlog.Submission{bids[2], bids[5]})
	require.NoError(t, err)
	require.Equal(t, []bidlog.Verdict{bidlog.VerdictOvertaken, stored}, verdicts)
	require.Equal(t, []bidlog.Verdict{bidlog.VerdictDuplicate}, cluster.Submit(bids[0]))

	for _, expected := range []uint64{4, 0} {
		numbers, err := cluster.Leader.ReadLastNumbers([]bidlog.SessionKey{bids[0].GetSessionKey()})
		require.NoError(t, err)
		require.Equal(t, []uint64{expected}, numbers)
		cluster.CloseRounds(sessionRound, 0)
	}
	requireRoundOrder(t, cluster, bids[0], bids[1], bids[4], bids[3], bids[5])
}

func TestShuffledRequestsAtTwoGatewaysAreStoredInOrderWithoutARepetition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := bidlogtest.NewCluster(t)
		bids := sealSession(cluster, 60, 0)
		first, firstReplica, _ := newAdmitter(t, cluster)
		second, secondReplica, _ := newAdmitter(t, cluster)
		catchUp := func() {
			firstReplica.CatchUp()
			secondReplica.CatchUp()
			time.Sleep(batchSpacing)
		}
		var requests sync.WaitGroup
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(len(bids) / 3) {
			catchUp()
			requests.Go(func() {
				admitter := []*Admitter{first, first, second}[index%3]
				assert.Equal(t, slices.Repeat([]bidlog.Verdict{stored}, 3), submitOrdered(t, admitter, bids[3*index:3*index+3]...))
			})
		}
		for range holdTimeout / batchSpacing {
			catchUp()
		}
		requests.Wait()
		require.NoError(t, cluster.Leader.WaitCurrent(t.Context()))
		requireRoundOrder(t, cluster, bids...)
	})
}

func TestSuccessorOfARefusedBidIsStoredAtOnceAndMakesTheRefusalFinal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := bidlogtest.NewCluster(t)
		bids := sealSession(cluster, 4, 1)
		admitter, _, _ := newAdmitter(t, cluster)
		require.Equal(t, []bidlog.Verdict{stored, bidlog.VerdictRateLimited, bidlog.VerdictRateLimited}, submitOrdered(t, admitter, bids[:3]...))
		time.Sleep(time.Second)
		startedAt := time.Now()
		require.Equal(t, []bidlog.Verdict{stored}, submitOrdered(t, admitter, bids[3]))
		require.Less(t, time.Since(startedAt), holdCheckInterval)
		time.Sleep(time.Second)
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictOvertaken}, submitOrdered(t, admitter, bids[1]))
	})
}

func TestHeldBidGetsAVerdictAtItsTimeoutOrItsCutoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := bidlogtest.NewCluster(t)
		bids := sealSession(cluster, 4, 2)
		admitter, replica, _ := newAdmitter(t, cluster)
		admitter.GetTiming = func() Timing {
			return Timing{UntilCutoff: time.Second, CutoffRound: replica.GetProgress().ClosedThrough}
		}
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictPredecessorMissing}, submitOrdered(t, admitter, bids[1]))
		require.Equal(t, []bidlog.Verdict{stored, stored}, submitOrdered(t, admitter, bids[1], bids[0]))
		time.Sleep(time.Second)
		time.AfterFunc(holdTimeout/2, func() {
			cluster.CloseRounds(sessionRound, 0)
			replica.CatchUp()
		})
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictTooLate}, submitOrdered(t, admitter, bids[3]))
		requireRoundOrder(t, cluster, bids[:2]...)

		time.Sleep(3 * sessionIdleTimeout)
		synctest.Wait()
		require.Empty(t, admitter.sequencer.sessions)
		require.Empty(t, admitter.limiter.inFlight)
	})
}

func TestBidsOfOneRequestKeepTheirOrderAcrossSessions(t *testing.T) {
	for name, positions := range map[string][]bidlog.Position{
		"unordered bids": {{SessionID: 1, Number: 1}, {}, {SessionID: 1, Number: 2, Predecessor: 1}, {}},
		"two sessions":   {{SessionID: 1, Number: 1}, {SessionID: 2, Number: 1}, {SessionID: 1, Number: 2, Predecessor: 1}, {SessionID: 2, Number: 2, Predecessor: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := bidlogtest.NewCluster(t)
				bids := sealSession(cluster, len(positions), 0)
				for index, position := range positions {
					bids[index].Position = position
				}
				admitter, _, _ := newAdmitter(t, cluster)
				require.Equal(t, slices.Repeat([]bidlog.Verdict{stored}, len(bids)), submitOrdered(t, admitter, bids...))
				requireRoundOrder(t, cluster, bids...)
			})
		})
	}
}

func TestSessionIsStoredAgainInOrderAfterADiscard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := bidlogtest.NewCluster(t)
		cluster.ActiveFormat = bidlog.SessionHistoryFormat
		bids := sealSession(cluster, 2, 0)
		admitter, replica, _ := newAdmitter(t, cluster)
		require.Equal(t, []bidlog.Verdict{stored, stored}, submitOrdered(t, admitter, bids...))
		require.NoError(t, cluster.Leader.DiscardRounds(t.Context(), segment.Rounds{Bids: roundset.New(sessionRound, sessionRound)}))
		replica.CatchUp()

		var requests sync.WaitGroup
		for _, submission := range slices.Backward(bids) {
			requests.Go(func() { assert.Equal(t, []bidlog.Verdict{stored}, submitOrdered(t, admitter, submission)) })
			time.Sleep(2 * batchSpacing)
		}
		requests.Wait()
		requireRoundOrder(t, cluster, bids...)
	})
}

package admission

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
)

func TestRefusalsOfStrangersLeaveNoState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := bidlogtest.NewCluster(t)
		stranger := cluster.SealMany(cluster.NewSealer(sessionRound).Encapsulate(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))), 2)
		stranger[0].Position = bidlog.Position{SessionID: 1, Number: 2, Predecessor: 1}
		enrolled := sealSession(cluster, 1, 0)[0]
		admitter, _, _ := newAdmitter(t, cluster)
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictNotEnrolled}, submitOrdered(t, admitter, stranger[0]))

		// Anyone can name an enrolled trader in a bid for round 0, whose signature is never checked.
		unsigned := slices.Clone(getBytes(enrolled)[0])
		clear(unsigned[1:9])
		outcomes, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, [][]byte{unsigned}, enrolled.Position)
		require.NoError(t, err)
		require.Equal(t, bidlog.VerdictUnscheduled, outcomes[0].Verdict)
		require.Empty(t, admitter.sequencer.sessions)
	})
}

func newRefusedOutcome(submission *bidlog.Submission, number uint64, isVerified bool) *Outcome {
	outcome := &Outcome{Submission: *submission, isEnrolled: true, isVerified: isVerified}
	outcome.Position.Number, outcome.Position.Predecessor = number, number-1
	return outcome
}

func TestDescendingRefusalsLeaveNoLongChain(t *testing.T) {
	const chainLength = 1 << 12
	first, s := sealSession(bidlogtest.NewCluster(t), 1, 0)[0], newSequencer()
	for number := uint64(chainLength); number > 1; number-- {
		s.recordVerdict(newRefusedOutcome(first, number, true), bidlog.VerdictRateLimited)
	}
	state := s.sessions[first.GetSessionKey()]
	require.EqualValues(t, 1, state.resolvePredecessor(chainLength))
	require.Len(t, state.refused, chainLength-1)
	for number, refused := range state.refused {
		require.EqualValues(t, 1, refused.predecessor, "the predecessor of bid %d", number)
	}
}

func TestFloodOfRefusalsHoldsNoOtherTradersBid(t *testing.T) {
	for name, isVerified := range map[string]bool{"another trader": true, "shed bids that name the trader": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := bidlogtest.NewCluster(t)
				bids := sealSession(cluster, 3, 1)
				flood := *bids[0]
				if isVerified {
					flood = *cluster.SealMany(cluster.NewSealer(sessionRound).Encapsulate(cluster.EnrollTrader("other", 0)), 1)[0]
				}
				flood.Position.SessionID = 99
				admitter, _, _ := newAdmitter(t, cluster)
				for number := range uint64(maxRefusalCount + 100) {
					admitter.sequencer.recordVerdict(newRefusedOutcome(&flood, number+1, isVerified), bidlog.VerdictOverloaded)
				}
				admitter.sequencer.pruneSessions()
				require.Len(t, admitter.sequencer.sessions[flood.GetSessionKey()].refused, maxRefusalCount)

				require.Equal(t, []bidlog.Verdict{stored, bidlog.VerdictRateLimited}, submitOrdered(t, admitter, bids[:2]...))
				time.Sleep(time.Second)
				require.Equal(t, []bidlog.Verdict{stored}, submitOrdered(t, admitter, bids[2]))
			})
		})
	}
}

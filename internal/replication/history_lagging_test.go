package replication_test

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The voter has logged one bid without learning of its commit, and has missed another one, an election and the log's compaction.
func TestLaggingVoterTakesASnapshotWithoutFetchingAndKeepsTheBidsOfItsLog(t *testing.T) {
	runHistoryTest(t, 0, func(h *historyTest) {
		const openRound = 1000
		h.maxFormat = bidlog.SessionHistoryFormat
		h.runSteps(1, func() {})
		leader, trader := h.WaitHealthy(), h.sealing.DeriveKey("trader")
		wait.Until(h, wait.NewCheck("the activation of the format", func() bool { return h.gateways[leader].group.GetActiveFormat() == h.maxFormat }))
		lagging := (leader + 1) % len(h.ListDesired())
		submissions := h.sealing.SealMany(h.sealing.NewSealer(openRound).Encapsulate(trader), 2)
		logged, missed := submissions[0].Sealed, submissions[1].Sealed
		submitBid := func(index int, submission *bidlog.Submission) {
			verdicts, err := h.gateways[index].log.Submit(h.Context(), []*bidlog.Submission{submission})
			require.NoError(h, err)
			require.Equal(h, []bidlog.Verdict{bidlog.VerdictStored}, verdicts)
		}
		var isSent atomic.Bool
		h.HoldMessages(func(_, to int, _ transport.Kind, payload []byte) bool {
			return to == lagging && (isSent.Load() || isSent.Swap(bytes.Contains(payload, logged.Bytes())))
		})
		submitBid(leader, submissions[0])
		wait.Until(h, wait.NewCheck("the entry at the lagging voter", func() bool { return h.isInRaftLog(lagging, logged) }))
		h.killGateways(lagging, leader)
		require.False(h, hasBid(h.GetDisk(lagging), logged))
		h.HoldMessages(func(_, _ int, kind transport.Kind, _ []byte) bool { return kind == transport.KindFetchHistory })
		wait.Until(h, wait.NewCheck("a new leader", func() bool { return h.findLeader() != nil }))
		h.Start(leader)
		submitBid(slices.Index(h.gateways, h.findLeader()), submissions[1])
		for range 40 {
			h.runRound(h.findLeader(), func(round network.Round) *bid.Encapsulation { return h.sealing.NewSealer(round).Encapsulate(trader) })
		}

		h.Start(lagging)
		h.WaitHealthy()
		image := h.GetDisk(lagging).LosePowerKeeping(0)
		require.True(h, h.mayLackHistory[lagging], "the voter has received a snapshot")
		require.True(h, hasBid(image, logged))
		require.False(h, hasBid(image, missed))
		h.checkRecovery()
		require.True(h, hasBid(h.GetDisk(lagging), missed))
	})
}

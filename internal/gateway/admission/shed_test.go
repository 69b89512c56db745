package admission

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// submitSeparately sends each of bids in a request of its own, all at once.
func submitSeparately(t *testing.T, admitter *Admitter, bids [][]byte) []Outcome {
	results := make([]Outcome, len(bids))
	var requests sync.WaitGroup
	for i := range bids {
		requests.Go(func() {
			if outcomes, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, bids[i:i+1]); assert.NoError(t, err) {
				results[i] = outcomes[0]
			}
		})
	}
	requests.Wait()
	return results
}

func TestDelayedInputShedsOnlyTheBidsThatMissTheirCutoff(t *testing.T) {
	const probeDuration = 2 * time.Millisecond // Below batchSpacing, so the requests share a batch.
	for name, step := range map[string]struct {
		inputDelay, nextCutoffIn time.Duration
		// lastShedRound is the highest round whose bids are refused without a check.
		lastShedRound network.Round
	}{
		"no delay":       {0, probeDuration / 2, 0},
		"distant cutoff": {2 * maxInputDelay, 2 * probeDuration, 4},
		"near cutoff":    {2 * maxInputDelay, probeDuration / 2, 5},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := bidlogtest.NewCluster(t)
				trader := cluster.EnrollTrader("trader", 0)
				cluster.CloseRounds(4, 3)
				admitter, replica, schedule := newAdmitter(t, cluster)
				replica.CatchUp()
				schedule.probe = func(context.Context) (network.Round, error) { time.Sleep(probeDuration); return 4, nil }
				admitter.GetTiming = func() Timing {
					return Timing{CutoffRound: 4, UntilCutoff: time.Second, NextCutoffIn: step.nextCutoffIn}
				}
				admitter.GetInputDelay = func() time.Duration { return step.inputDelay }
				var bids [][]byte
				for _, round := range []network.Round{4, 5, 6} {
					bids = append(bids, getBytes(cluster.SealMany(cluster.NewSealer(round).Encapsulate(trader), minOverloadRequests)...)...)
				}
				requireVerdicts(t, admitter, bids[len(bids)-1:], stored)

				for _, outcome := range submitSeparately(t, admitter, bids[:len(bids)-1]) {
					round, expected := outcome.Sealed.Round, stored
					if round == 4 {
						expected = bidlog.VerdictTooLate
					} else if round <= step.lastShedRound {
						expected = bidlog.VerdictOverloaded
					}
					require.Equal(t, expected, outcome.Verdict, "round %d", round)
					require.Equal(t, round > step.lastShedRound, outcome.isVerified, "round %d", round)
				}
			})
		})
	}
}

func TestShedRequestsThatShareAReadGetTheirOwnVerdicts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bidsPerVerdict = 20
		cluster := bidlogtest.NewCluster(t)
		trader := cluster.EnrollTrader("trader", 0)
		closed, open := cluster.SealMany(cluster.NewSealer(4).Encapsulate(trader), 2*bidsPerVerdict), cluster.SealMany(cluster.NewSealer(9).Encapsulate(trader), bidsPerVerdict)
		cluster.Submit(closed[:bidsPerVerdict]...)
		cluster.CloseRounds(4, 3)
		admitter, _, _ := newAdmitter(t, cluster) // Its replica has applied nothing.
		cluster.Transmit = func(int) { time.Sleep(time.Millisecond) }
		admitter.queue.weight = 2 * sharedQueueWeight
		expected := []bidlog.Verdict{bidlog.VerdictDuplicate, bidlog.VerdictTooLate, bidlog.VerdictOverloaded}
		for i, outcome := range submitSeparately(t, admitter, getBytes(slices.Concat(closed, open)...)) {
			require.Equal(t, expected[i/bidsPerVerdict], outcome.Verdict, "bid %d", i)
		}
	})
}

// This models the refusals of scenarios/quorum-outage-extensions.toml: busy cores have delayed a request past its round's close.
func TestBidsThatBusyCoresDelayPastTheirCloseAreTooLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := bidlogtest.NewCluster(t)
		trader := cluster.EnrollTrader("trader", 0)
		cluster.CloseRounds(4, 3)
		admitter, replica, _ := newAdmitter(t, cluster)
		replica.CatchUp()
		admitter.GetTiming = func() Timing { return Timing{CutoffRound: 4, UntilCutoff: time.Second} }
		admitter.GetInputDelay = func() time.Duration { return 2 * maxInputDelay }
		bids := getBytes(cluster.SealMany(cluster.NewSealer(4).Encapsulate(trader), fullBatchBids)...)
		requireVerdicts(t, admitter, bids, slices.Repeat([]bidlog.Verdict{bidlog.VerdictTooLate}, len(bids))...)
	})
}

// The forged bids have the ID of a stored bid or an unused one. No verdict of their request may differ between the two.
func TestShedRequestDoesNotShowWhetherAForgedIDIsInUse(t *testing.T) {
	const forgedCount = 2 * maxTraderConflicts
	for name, isInUse := range map[string]bool{"used ID": true, "unused ID": false} {
		t.Run(name, func(t *testing.T) {
			admitter, cluster, bids := newRegionalAdmitter(t, nil, 3)
			cluster.Transmit = nil
			forger := cluster.NewSealer(50).Encapsulate(cluster.EnrollTrader("forger", 0))
			cluster.Submit(bids[0], cluster.Seal(forger, bid.ID{1}, nil))
			cluster.CloseRounds(50, 0)
			id := bids[1].Sealed.ID
			if isInUse {
				id = bids[0].Sealed.ID
			}
			forged := slices.Clone(cluster.Seal(cluster.NewSealer(50).Encapsulate(cluster.DeriveKey("trader")), id, nil).Sealed.Bytes())
			forged[len(forged)-1] ^= 1
			request := append(slices.Repeat([][]byte{forged}, forgedCount), getBytes(bids[2], cluster.Seal(forger, bid.ID{1}, []byte("other content")))...)
			admitter.queue.weight = 2 * sharedQueueWeight
			requireVerdicts(t, admitter, request, append(slices.Repeat([]bidlog.Verdict{bidlog.VerdictTooLate}, forgedCount+1), bidlog.VerdictIDConflict)...)
		})
	}
}

package admission

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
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

// The durations in this file are in synctest's fake time.

const testRoundTrip = 80 * time.Millisecond

// testLink commits bytes in order at a fixed rate.
type testLink struct {
	bytesPerSecond atomic.Int64
	mutex          sync.Mutex
	idleAt         time.Time
}

func newTestLink(bytesPerSecond int64) *testLink {
	link := &testLink{}
	link.bytesPerSecond.Store(bytesPerSecond)
	return link
}

// queueBytes returns the time until the bytes are committed.
func (l *testLink) queueBytes(byteCount int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := max(time.Until(l.idleAt), 0) + time.Duration(byteCount)*time.Second/time.Duration(l.bytesPerSecond.Load())
	l.idleAt = time.Now().Add(delay)
	return delay + testRoundTrip
}

// commitBytes returns the latency after it has passed.
func (l *testLink) commitBytes(byteCount int) time.Duration {
	latency := l.queueBytes(byteCount)
	time.Sleep(latency)
	return latency
}

// getTimeToCutoff puts a cutoff on every full second.
func getTimeToCutoff() time.Duration {
	return time.Until(time.Now().Truncate(time.Second).Add(time.Second))
}

func getRegionalTiming() Timing {
	timing := Timing{UntilCutoff: getTimeToCutoff(), Margin: 200 * time.Millisecond, MajorityRoundTrip: testRoundTrip}
	if isClosing := timing.UntilCutoff > time.Second-testRoundTrip; isClosing {
		timing.UntilCutoff = 0
	}
	return timing
}

// saturateWindow proposes as fast as a new window allows until the test ends, and returns the count of committed bytes.
func saturateWindow(t *testing.T, link *testLink) *atomic.Int64 {
	const proposalBytes = 8 << 10
	var proposals sync.WaitGroup
	t.Cleanup(proposals.Wait)
	w, committedBytes := newWindow(getRegionalTiming), &atomic.Int64{}
	proposals.Go(func() {
		for t.Context().Err() == nil {
			if acquired, err := w.acquireBytes(t.Context(), proposalBytes); err == nil {
				latency := link.queueBytes(proposalBytes)
				proposals.Go(func() {
					time.Sleep(latency)
					committedBytes.Add(proposalBytes)
					w.releaseCharge(acquired, true)
				})
			}
		}
	})
	return committedBytes
}

func TestWindowFillsALinkAndDrainsItForEachClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount = 5
		link := newTestLink(4e6)
		committedBytes := saturateWindow(t, link)
		for _, rate := range []int64{4e6, 4e5, 8e6} {
			link.bytesPerSecond.Store(rate)
			time.Sleep(6*time.Second + getTimeToCutoff())
			committedBytes.Store(0)
			for range roundCount {
				require.Less(t, link.commitBytes(0), 160*time.Millisecond, "a close at %d bytes/s", rate)
				time.Sleep(getTimeToCutoff())
			}
			require.Greater(t, committedBytes.Load(), rate*roundCount*9/10)
		}
	})
}

func TestLateGatewayGetsItsShareOfALink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newTestLink(1e6)
		first := saturateWindow(t, link)
		time.Sleep(5 * time.Second)
		second := saturateWindow(t, link)
		time.Sleep(30 * time.Second)
		first.Store(0)
		second.Store(0)
		time.Sleep(10 * time.Second)
		require.InEpsilon(t, first.Load(), second.Load(), 0.25)
	})
}

// newRegionalAdmitter returns a gateway behind link, and bidCount bids of one trader.
func newRegionalAdmitter(t *testing.T, link *testLink, bidCount int) (*Admitter, *bidlogtest.Cluster, []*bidlog.Submission) {
	cluster := bidlogtest.NewCluster(t)
	bids := cluster.SealMany(cluster.NewSealer(50).Encapsulate(cluster.EnrollTrader("trader", 100_000)), bidCount)
	admitter, replica, _ := newAdmitter(t, cluster)
	replica.CatchUp()
	cluster.Transmit = func(byteCount int) {
		if byteCount == 0 {
			time.Sleep(testRoundTrip) // A read barrier uses the live lane.
		} else {
			link.commitBytes(byteCount)
		}
	}
	return admitter, cluster, bids
}

func TestSlowLinkCostsPromptRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, seconds, bidsPerSecond = 100_000, 6, 500
		admitter, _, bids := newRegionalAdmitter(t, newTestLink(bytesPerSecond), seconds*bidsPerSecond)
		var requests sync.WaitGroup
		var storedBytes atomic.Int64
		for index, submission := range bids {
			time.Sleep(time.Second / bidsPerSecond)
			requests.Go(func() {
				start := time.Now()
				outcomes, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(submission))
				if !assert.NoError(t, err) {
					return
				}
				if outcomes[0].Verdict == stored {
					storedBytes.Add(int64(len(submission.Sealed.Bytes())))
				} else {
					assert.Contains(t, outcomes[0].Explanation, "too slow for the load")
				}
				if isAfterBurst := index > 2*bidsPerSecond; isAfterBurst {
					assert.Less(t, time.Since(start), time.Second)
				}
			})
		}
		requests.Wait()
		require.InEpsilon(t, seconds*bytesPerSecond, storedBytes.Load(), 0.2)
		require.True(t, admitter.GetIntake().IsLimited)
		time.Sleep(limitedDuration)
		require.False(t, admitter.GetIntake().IsLimited)
	})
}

func TestOverloadShortensTheWaitForTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitter, _, bids := newRegionalAdmitter(t, nil, 1)
		_, err := admitter.window.acquireBytes(t.Context(), minWindowBytes)
		require.NoError(t, err)
		start := time.Now()
		admitter.limitedAt.Store(&start)
		requireVerdicts(t, admitter, getBytes(bids...), bidlog.VerdictOverloaded)
		require.Less(t, time.Since(start), 600*time.Millisecond)
	})
}

func TestLargeRequestEntersASlowLinkInPartsAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newTestLink(100_000)
		admitter, cluster, bids := newRegionalAdmitter(t, link, 1000)
		cluster.Transmit = func(byteCount int) { assert.Less(t, link.commitBytes(byteCount), 400*time.Millisecond) }
		outcomes, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(bids...))
		require.NoError(t, err)
		storedCount := 0
		for outcomes[storedCount].Verdict == stored {
			storedCount++
		}
		require.Greater(t, storedCount, 100)
		for _, outcome := range outcomes[storedCount:] {
			require.Equal(t, bidlog.VerdictOverloaded, outcome.Verdict)
		}
	})
}

func TestSheddingGatewayThatCannotCatchUpRefusesNoStoredBid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitter, cluster, bids := newRegionalAdmitter(t, nil, 1)
		cluster.Transmit = nil
		cluster.Submit(bids...)
		cluster.Transmit = func(int) { <-t.Context().Done() }
		admitter.queue.weight = 2 * sharedQueueWeight
		start := time.Now()
		_, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(bids...))
		require.ErrorIs(t, err, ErrNothingStored)
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestBytesStayChargedWhileTheLogIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitter, cluster, bids := newRegionalAdmitter(t, nil, 300)
		var queuedBytes atomic.Int64
		cluster.Transmit = func(byteCount int) {
			queuedBytes.Add(int64(byteCount))
			<-t.Context().Done()
		}
		var err error
		for ; len(bids) > 0; bids = bids[10:] {
			ctx, cancel := context.WithTimeout(t.Context(), batchTimeout)
			_, err = admitter.SubmitBids(ctx, netip.Prefix{}, getBytes(bids[:10]...))
			cancel()
		}
		require.ErrorIs(t, err, ErrNothingStored, "the client must try another gateway")
		require.Less(t, queuedBytes.Load(), int64(minWindowBytes*5/4))
	})
}

func TestBidPastItsCutoffIsNotProposed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitter, _, bids := newRegionalAdmitter(t, newTestLink(1e6), 1)
		admitter.GetTiming = func() Timing { return Timing{CutoffRound: 50} }
		_, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(bids...))
		require.ErrorIs(t, err, ErrNothingStored)
		require.ErrorContains(t, err, "wait for the close of round 50")
	})
}

func TestLaggingGatewaySendsClientsElsewhere(t *testing.T) {
	admitter, _, bids := newRegionalAdmitter(t, nil, 1)
	admitter.GetTiming = func() Timing { return Timing{IsLagging: true} }
	_, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(bids...))
	require.ErrorIs(t, err, ErrNothingStored)
}

func TestOverdueProposalClosesALargeWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow(nil)
		w.size = maxWindowBytes
		for _, expected := range []bool{true, true, false} {
			_, hasRoom := w.tryCharge(1, Timing{})
			require.Equal(t, expected, hasRoom)
			time.Sleep(minOverdueAge)
		}
	})
}

func TestShedBidOfAClosedRoundGetsAFinalVerdict(t *testing.T) {
	admitter, cluster, bids := newRegionalAdmitter(t, nil, 2)
	cluster.Transmit = nil
	cluster.Submit(bids[0])
	cluster.CloseRounds(50, 0)
	conflicting := cluster.Seal(cluster.NewSealer(50).Encapsulate(cluster.DeriveKey("trader")), bids[0].Sealed.ID, nil)
	forged := slices.Clone(conflicting.Sealed.Bytes())
	forged[len(forged)-1] ^= 1
	admitter.queue.weight = 2 * sharedQueueWeight
	requireVerdicts(t, admitter, append(getBytes(bids[0], bids[1], conflicting), forged),
		stored, bidlog.VerdictTooLate, bidlog.VerdictIDConflict, bidlog.VerdictTooLate)
}

func TestShedConflictIsNeverTooLate(t *testing.T) {
	admitter, cluster, bids := newRegionalAdmitter(t, nil, maxTraderConflicts+1)
	cluster.Transmit = nil
	cluster.Submit(bids...)
	cluster.CloseRounds(50, 0)
	encapsulation := cluster.NewSealer(50).Encapsulate(cluster.DeriveKey("trader"))
	for index, original := range bids {
		bids[index] = cluster.Seal(encapsulation, original.Sealed.ID, []byte("other content"))
	}
	admitter.queue.weight = 2 * sharedQueueWeight
	expected := append(slices.Repeat([]bidlog.Verdict{bidlog.VerdictIDConflict}, maxTraderConflicts), bidlog.VerdictOverloaded)
	requireVerdicts(t, admitter, getBytes(bids...), expected...)
}

func TestFailedReservationIsNotReportedAsAProbe(t *testing.T) {
	admitter, _, bids := newRegionalAdmitter(t, nil, 1)
	admitter.ReserveRounds = func(context.Context, []network.Round) error { return context.DeadlineExceeded }
	_, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(bids...))
	require.ErrorContains(t, err, "reserve the bids' rounds")
	require.NotContains(t, err.Error(), "probe")
}

func TestWindowGrowsForOneRequestOfLargeBids(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bidCount, commitLatency = 51, 100 * time.Millisecond
		admitter, cluster, _ := newRegionalAdmitter(t, nil, 0)
		admitter.GetTiming = func() Timing { return Timing{UntilCutoff: time.Second} }
		cluster.Transmit = func(int) { time.Sleep(commitLatency) }
		encapsulation, bids := cluster.NewSealer(50).Encapsulate(cluster.DeriveKey("trader")), make([]*bidlog.Submission, bidCount)
		for index := range bids {
			bids[index] = cluster.Seal(encapsulation, bid.NewID(), make([]byte, bid.MaxPayloadSize))
		}
		requireVerdicts(t, admitter, getBytes(bids...), slices.Repeat([]bidlog.Verdict{stored}, bidCount)...)
	})
}

// A burst in one site proves a window of far more than the load needs.
func TestSuddenDropWithinASiteLeavesNoLongBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const loadBytesPerSecond, requestInterval, bidsPerRequest = 720_000, 25 * time.Millisecond, 5
		admitter, cluster, _ := newRegionalAdmitter(t, nil, 0)
		admitter.GetTiming = func() Timing { return Timing{UntilCutoff: time.Second} }
		admitter.window.size = 2 << 20
		link, dropAt := newTestLink(loadBytesPerSecond/4), time.Now().Add(5*requestInterval)
		cluster.Transmit = func(byteCount int) {
			if time.Now().Before(dropAt) || byteCount == 0 {
				time.Sleep(10 * time.Millisecond)
			} else {
				assert.Less(t, link.commitBytes(byteCount), time.Second, "a command of %d bytes", byteCount)
			}
		}
		encapsulation := cluster.NewSealer(50).Encapsulate(cluster.DeriveKey("trader"))
		var requests sync.WaitGroup
		for range 60 {
			bids := make([]*bidlog.Submission, bidsPerRequest)
			for index := range bids {
				bids[index] = cluster.Seal(encapsulation, bid.NewID(), make([]byte, 3<<10))
			}
			requests.Go(func() { _, _ = admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(bids...)) }) // Most are shed.
			time.Sleep(requestInterval)
		}
		requests.Wait()
	})
}

func TestPartThatHasWaitedFitsTheShrunkWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitter, cluster, bids := newRegionalAdmitter(t, nil, 1000)
		admitter.window.size = 1 << 20
		earlier, err := admitter.window.acquireBytes(t.Context(), 1<<10)
		require.NoError(t, err)
		time.Sleep(time.Second)
		time.AfterFunc(500*time.Millisecond, func() { admitter.window.releaseCharge(earlier, true) })
		var firstCommand sync.Once
		cluster.Transmit = func(byteCount int) {
			if byteCount > 0 {
				firstCommand.Do(func() { assert.Less(t, byteCount, minWindowBytes) })
			}
		}
		requireVerdicts(t, admitter, getBytes(bids...), slices.Repeat([]bidlog.Verdict{stored}, len(bids))...)
	})
}

func TestOverloadShortensAWaitThatHasBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitter, _, bids := newRegionalAdmitter(t, nil, 1)
		_, err := admitter.window.acquireBytes(t.Context(), minWindowBytes/3)
		require.NoError(t, err)
		empty, err := admitter.window.acquireBytes(t.Context(), 0)
		require.NoError(t, err)
		time.Sleep(time.Second) // The first charge is overdue from here on.
		start := time.Now()
		time.AfterFunc(burstTolerance, func() {
			// A commit shows that the log has not stopped.
			admitter.window.releaseCharge(empty, false)
			admitter.limitedAt.Store(new(time.Now()))
		})
		requireVerdicts(t, admitter, getBytes(bids...), bidlog.VerdictOverloaded)
		require.Less(t, time.Since(start), 1500*time.Millisecond)
	})
}

func TestOverdueCommitLeavesTheWindowThatTheLoadNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerCommit, commitInterval = 10_000, 10 * time.Millisecond
		w := newWindow(func() Timing { return Timing{UntilCutoff: time.Second} })
		for _, latency := range append(slices.Repeat([]time.Duration{commitInterval}, 500), 100*time.Millisecond) {
			acquired, err := w.acquireBytes(t.Context(), bytesPerCommit)
			require.NoError(t, err)
			time.Sleep(latency)
			w.releaseCharge(acquired, true)
		}
		require.InEpsilon(t, int(bytesPerCommit*maxQueueDelay/commitInterval), w.getSize(), 0.2)
	})
}

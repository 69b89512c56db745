package admission

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
)

const testBidsPerSecond = 8

// reserveDistinctBids offers count bids with new hashes and the size of sealed, and returns those that l allows.
func reserveDistinctBids(l *limiter, sealed *bid.Sealed, count int, arrivedAt time.Time) []*Outcome {
	outcomes := newOutcomes(sealed, count)
	for _, outcome := range outcomes {
		id := bid.NewID()
		copy(outcome.Hash[:], id[:])
		outcome.bidsPerSecond, outcome.request.arrivedAt = testBidsPerSecond, arrivedAt
	}
	reserved, _, _ := l.reserveBudgets(outcomes, 0, arrivedAt)
	return reserved
}

func TestRefundAfterAStallGivesNoSecondBurst(t *testing.T) {
	l, sealed, start := newLimiter(), newUnsignedBid(t, 1, 9, 256), time.Now()
	stalled := reserveDistinctBids(l, sealed, testBidsPerSecond, start)
	now := start.Add(5 * time.Second)
	burst := reserveDistinctBids(l, sealed, testBidsPerSecond, now)
	require.Len(t, burst, testBidsPerSecond)
	l.settleBudgets(burst, burst, 0, now)
	l.settleBudgets(stalled, nil, 0, now)
	require.Empty(t, reserveDistinctBids(l, sealed, testBidsPerSecond, now))
}

func TestLimiterDecidesAsIfRefundedBidsHadNeverArrived(t *testing.T) {
	type arrival struct {
		outcome *Outcome
		at      time.Time
	}
	sizes := []*bid.Sealed{newUnsignedBid(t, 1, 9, 256), newUnsignedBid(t, 1, 9, bid.MaxPayloadSize)}
	for seed := range uint64(40) {
		l, now, random := newLimiter(), time.Now(), rand.New(rand.NewPCG(seed, 0))
		var charged []arrival
		var inFlight []*Outcome
		for step := range 300 {
			// Multiples of 1/64 s keep the arithmetic exact.
			now = now.Add(time.Duration(random.IntN(8)*random.IntN(2)*random.IntN(8)) * time.Second / 64)
			bids, bytes := rate.NewLimiter(testBidsPerSecond, testBidsPerSecond), rate.NewLimiter(testBidsPerSecond*sustainedBytesPerBid, testBidsPerSecond*bid.MaxSealedSize)
			for _, earlier := range charged {
				bids.ReserveN(earlier.at, 1)
				bytes.ReserveN(earlier.at, len(earlier.outcome.Sealed.Bytes()))
			}
			sealed, count := sizes[random.IntN(2)*int(seed%2)], random.IntN(5)
			expectedCount := min(count, int(bids.TokensAt(now)), int(bytes.TokensAt(now))/len(sealed.Bytes()))
			reserved := reserveDistinctBids(l, sealed, count, now)
			require.Len(t, reserved, expectedCount, "seed %d, step %d", seed, step)
			for _, outcome := range reserved {
				charged, inFlight = append(charged, arrival{outcome, now}), append(inFlight, outcome)
			}
			var settled, stored []*Outcome
			inFlight = slices.DeleteFunc(inFlight, func(outcome *Outcome) bool {
				switch random.IntN(12) {
				case 0:
					stored = append(stored, outcome)
				case 1:
					charged = slices.DeleteFunc(charged, func(earlier arrival) bool { return earlier.outcome == outcome })
				default:
					return false
				}
				settled = append(settled, outcome)
				return true
			})
			l.settleBudgets(settled, stored, 0, now)
		}
		l.settleBudgets(inFlight, inFlight, 0, now)
		require.Empty(t, l.inFlight)
	}
}

func TestPruningGivesQueuedBidsNoSecondBurst(t *testing.T) {
	l, start := newLimiter(), time.Now()
	burst := reserveDistinctBids(l, newUnsignedBid(t, 1, 9, 256), testBidsPerSecond, start)
	l.settleBudgets(burst, burst, 9, start.Add(2*time.Second))
	require.Empty(t, reserveDistinctBids(l, newUnsignedBid(t, 1, 20, 256), testBidsPerSecond, start))

	l.settleBudgets(nil, nil, 20, start.Add(time.Minute))
	require.Empty(t, l.budgets)
}

func TestBidWithAnUnknownOutcomePaysOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := bidlogtest.NewCluster(t)
		bids := getBytes(cluster.SealMany(cluster.NewSealer(50).Encapsulate(cluster.EnrollTrader("trader", 2)), 3)...)
		admitter, replica, _ := newAdmitter(t, cluster)
		replica.CatchUp()
		replica.ProposalError = context.DeadlineExceeded
		_, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, bids[:2])
		require.ErrorIs(t, err, context.DeadlineExceeded)
		replica.ProposalError = nil
		requireVerdicts(t, admitter, bids[2:], bidlog.VerdictRateLimited)
		requireVerdicts(t, admitter, bids, stored, stored, bidlog.VerdictRateLimited)
	})
}

func TestRetryAfterAnUnknownOutcomeDoesNotPayAgain(t *testing.T) {
	l, sealed, now := newLimiter(), newUnsignedBid(t, 1, 9, 256), time.Now()
	burst := reserveDistinctBids(l, sealed, testBidsPerSecond, now)
	for range 3 {
		l.markOutcomesUnknown(burst, now)
		l.settleBudgets(burst, nil, 0, now)
		burst, _, _ = l.reserveBudgets(burst, 0, now)
		require.Len(t, burst, testBidsPerSecond)
	}
	l.settleBudgets(burst, nil, 0, now)
	require.Empty(t, reserveDistinctBids(l, sealed, 1, now))

	l.settleBudgets(nil, nil, 9, now.Add(time.Minute))
	require.Empty(t, l.inFlight)
	require.Empty(t, l.budgets)
}

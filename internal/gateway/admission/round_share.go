package admission

import (
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/bid"
)

const (
	// One round takes roundShareSeconds of a trader's sustained bytes, and at least minRoundShare. Rounds are open
	// for about an hour, in which a trader could otherwise fill one alone.
	roundShareSeconds = 60
	minRoundShare     = 12_000 * minBidWeight

	// A trader that has used up its share must still be able to cancel its orders. A gateway cannot tell a cancellation
	// from an order, so a fixed number of further bids would go to the flood that used up the share. This reserve refills.
	reserveBidsPerSecond = 1
	reserveBurstBids     = 16
	maxReserveWeight     = minRoundShare
)

// roundShare is what one trader has of one round at this gateway.
type roundShare struct {
	storedWeight, inFlightWeight int
	// reserve opens with the first refusal, so that a trader does not spend it unawares.
	reserve *rate.Limiter
}

// hasRoom reports whether outcome fits into a share of shareWeight, or into its reserve.
func (s *roundShare) hasRoom(outcome *Outcome, shareWeight int, now time.Time) bool {
	totalWeight := s.storedWeight + s.inFlightWeight + getWeight(outcome)
	switch {
	case totalWeight <= shareWeight:
		return true
	case s.reserve == nil || len(outcome.Sealed.Bytes()) > bid.MinSealedSize || totalWeight > shareWeight+maxReserveWeight:
		return false
	}
	unpaidWeight := totalWeight - max(s.storedWeight, shareWeight)
	return s.reserve.TokensAt(now) >= float64(unpaidWeight)/minBidWeight
}

func (s *roundShare) openReserve() {
	if s.reserve == nil {
		s.reserve = rate.NewLimiter(reserveBidsPerSecond, reserveBurstBids)
	}
}

func (s *roundShare) chargeBid(outcome *Outcome, shareWeight int, now time.Time) {
	if s.storedWeight += getWeight(outcome); s.storedWeight > shareWeight && s.reserve != nil {
		s.reserve.ReserveN(now, 1)
	}
}

func (s *roundShare) explainRefusal(outcome *Outcome, shareWeight int) string {
	explanation := fmt.Sprintf("trader %s has used up its %d bytes of %s, where a bid counts as at least %d",
		outcome.Sealed.Trader, shareWeight, outcome.DescribeSet(), minBidWeight)
	if s.storedWeight+minBidWeight > shareWeight+maxReserveWeight {
		return explanation + ", and its reserve for cancellations"
	}
	return fmt.Sprintf("%s; for cancellations, the round still takes %d bid a second with a payload of up to 256 bytes",
		explanation, reserveBidsPerSecond)
}

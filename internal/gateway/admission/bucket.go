package admission

import (
	"slices"
	"time"
)

// bucket is a token bucket. Unlike rate.Limiter, it can take back a fraction of a token.
type bucket struct {
	tokens, burst, tokensPerSecond float64
}

func (b bucket) getTokensAfter(elapsed time.Duration) float64 {
	return min(b.tokens+elapsed.Seconds()*b.tokensPerSecond, b.burst)
}

// debit is what one bid has taken from one bucket.
type debit struct {
	cost float64
	// missingTokens is how far the bucket was below its burst just before.
	missingTokens float64
}

func (b *bucket) takeTokens(cost float64) debit {
	taken := debit{cost, b.burst - b.tokens}
	b.tokens -= cost
	return taken
}

// carryRefund adds the refund of earlier bids to the bucket as it was before d, and returns the part that did not exceed the burst.
func (d *debit) carryRefund(refund float64) float64 {
	refund = min(refund, d.missingTokens)
	d.missingTokens -= refund
	return refund
}

// payment is what one bid has taken from its trader's buckets.
type payment struct {
	bids, bytes         debit
	isFinal, isRefunded bool
}

// rateBuckets limits one trader's bids and bytes per second.
type rateBuckets struct {
	bids, bytes bucket
	// payments is in the order of arrival, and starts with the oldest that can still be refunded.
	payments []*payment
	// hasRefund is set while payments has one with isRefunded.
	hasRefund bool
}

func (r *rateBuckets) refillBuckets(elapsed time.Duration) {
	r.bids.tokens, r.bytes.tokens = r.bids.getTokensAfter(elapsed), r.bytes.getTokensAfter(elapsed)
}

func (r *rateBuckets) isFullAfter(elapsed time.Duration) bool {
	return elapsed >= 0 && r.bids.getTokensAfter(elapsed) == r.bids.burst && r.bytes.getTokensAfter(elapsed) == r.bytes.burst
}

// addPayment takes the tokens of a bid of byteCount bytes. The caller must pass the result to endPayment.
func (r *rateBuckets) addPayment(byteCount int) *payment {
	added := &payment{bids: r.bids.takeTokens(1), bytes: r.bytes.takeTokens(float64(byteCount))}
	r.payments = append(r.payments, added)
	return added
}

// endPayment takes effect with the next applyRefunds, so that many refunds share one pass over the payments.
func (r *rateBuckets) endPayment(ended *payment, isRefunded bool) {
	ended.isFinal, ended.isRefunded, r.hasRefund = !isRefunded, isRefunded, r.hasRefund || isRefunded
}

// applyRefunds leaves the buckets as if the refunded bids had never arrived. Returning their whole cost
// would be too much if a bucket has refilled since, because it would then have exceeded its burst.
func (r *rateBuckets) applyRefunds() {
	if r.hasRefund {
		var bids, bytes float64
		for _, paid := range r.payments {
			if bids, bytes = paid.bids.carryRefund(bids), paid.bytes.carryRefund(bytes); paid.isRefunded {
				bids, bytes = bids+paid.bids.cost, bytes+paid.bytes.cost
			}
		}
		r.bids.tokens, r.bytes.tokens = min(r.bids.tokens+bids, r.bids.burst), min(r.bytes.tokens+bytes, r.bytes.burst)
		r.payments, r.hasRefund = slices.DeleteFunc(r.payments, func(paid *payment) bool { return paid.isRefunded }), false
	}
	for len(r.payments) > 0 && r.payments[0].isFinal {
		r.payments = r.payments[1:]
	}
}

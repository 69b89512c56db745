package scenario

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxHoldDuration is how long after its release the ordered stream may hold a round behind an earlier one, before it is opened by itself.
const maxHoldDuration = checker.OpeningDeadline / 2

// openHeldRound follows the release of round. Promise 8 gives a round its own deadline, which a stream behind a large round cannot show.
// It leaves a backlog of releases alone, whose rounds open in order.
func (r *recorder) openHeldRound(ctx context.Context, round network.Round) {
	if !sleepUntil(ctx, checker.Now().Add(maxHoldDuration)) {
		return
	}
	awaitedRound := max(network.Round(r.openedRound.Load())+1, r.history.FirstRound)
	if awaitedRound >= round || awaitedRound <= network.Round(r.lastOverdueRound.Load()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	sentAt := checker.Now()
	// After a failure, the checker judges the round by its time on the stream.
	if opened, err := r.exchange.OpenRound(ctx, round); err == nil {
		r.recordOpening(checker.Opening{Release: opened.Release, SentAt: sentAt, ReceivedAt: checker.Now(), IsSeparate: true}, opened)()
	}
}

package scenario

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	reopenInterval = 3 * time.Second
	// reopenedRoundCount rounds, evenly spaced, are opened again by each gateway at the end of a run.
	reopenedRoundCount = 8
)

// reopenRound records the whole round from one gateway's own replica of the bid log.
func (r *recorder) reopenRound(ctx context.Context, gateway network.Member, round network.Round) error {
	token, err := r.exchange.IssueToken(time.Hour)
	if err != nil {
		return err
	}
	request := newRoundRequest(r, &tuvalov1.OpenRoundRequest{Round: uint64(round)})
	request.Header().Set("Authorization", "Bearer "+token)
	stream, err := tuvalov1connect.NewExchangeServiceClient(r.http, gateway.URL).OpenRound(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	opening := checker.Opening{Node: gateway.Name}
	var messages []*tuvalov1.OpenedBid
	for stream.Receive() {
		messages = append(messages, stream.Msg().GetBids()...)
		if summary := stream.Msg().GetSummary(); summary != nil {
			opening.Release = new(convert.Reader).ReadRelease(summary.GetRelease())
			opening.Root = new(new(convert.Reader).ReadBidRoot(summary.GetRoot()))
		}
	}
	opening.ReceivedAt = checker.Now()
	if err := stream.Err(); connect.CodeOf(err) == connect.CodeFailedPrecondition && r.history.IsExpirable(round, opening.ReceivedAt) {
		return nil
	} else if err != nil {
		return fmt.Errorf("open round %d again at %s: %w", round, gateway.Name, err)
	}
	slices.SortFunc(messages, func(first, second *tuvalov1.OpenedBid) int { return cmp.Compare(first.GetIndex(), second.GetIndex()) })
	for _, message := range messages {
		opened := checker.OpenedBid{PayloadHash: sha256.Sum256(message.GetPayload()), Invalid: message.GetInvalid()}
		copy(opened.Trader[:], message.GetTrader())
		copy(opened.Hash[:], message.GetBidHash())
		copy(opened.ID[:], message.GetBidId())
		opening.Bids = append(opening.Bids, opened)
	}
	r.record(func(history *checker.History) { history.Openings = append(history.Openings, opening) })
	return nil
}

// findFirstRetainedRound returns the oldest round up to last whose bids must still exist.
func (r *recorder) findFirstRetainedRound(last network.Round) network.Round {
	round := r.history.FirstRound
	for now := checker.Now(); round < last && r.history.IsExpirable(round, now); {
		round++
	}
	return round
}

// reopenRandomRounds returns when ctx ends, or with the first error that is not retryable.
func (r *recorder) reopenRandomRounds(ctx context.Context) error {
	for sleepUntil(ctx, checker.Now().Add(reopenInterval)) {
		last := max(network.Round(r.seenRound.Load()), r.history.FirstRound)
		first := r.findFirstRetainedRound(last)
		callContext, cancel := context.WithTimeout(ctx, followUpTimeout)
		err := r.reopenRound(callContext, r.pickGateway(), first+rand.N(last-first+1))
		cancel()
		if err != nil && !isRetryable(err) && connect.CodeOf(err) != connect.CodeOutOfRange {
			return err
		}
	}
	return nil
}

// reopenRounds shows that faults after a round's opening did not change it at gateway.
func (r *recorder) reopenRounds(ctx context.Context, gateway network.Member) error {
	last := r.history.LastRound
	first := r.findFirstRetainedRound(last)
	step := (last-first)/reopenedRoundCount + 1
	if r.hasRecovery {
		step = 1 // It can have changed any round.
	}
	for round := first; round <= last; round += step {
		if err := r.reopenRound(ctx, gateway, round); err != nil {
			return err
		}
	}
	return nil
}

package client_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

func (m *mockNetwork) sealBid(t *testing.T) *bid.Sealed {
	sealed, err := m.client.Seal(devnettest.NewContext(t), m.trader, 9, []byte("1250"))
	if err != nil {
		t.Fatal(err)
	}
	return sealed
}

func TestSilentGatewaysGiveUnknownOutcome(t *testing.T) {
	m := startMockNetwork(t, withholdAnswer[*tuvalov1.SubmitBidsResponse], math.MaxInt32)
	sealed := m.sealBid(t)
	_, err := m.client.Submit(cancelAfterFaults(t, m, 3), sealed)
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); !ok || unknown.Bid != sealed {
		t.Fatalf("error is %v, expected an UnknownOutcomeError with the bid", err)
	}
}

func TestCancelledSubmitIsNotSent(t *testing.T) {
	m := startMockNetwork(t, nil, 0)
	sealed := m.sealBid(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := m.client.Submit(ctx, sealed); !errors.Is(err, client.ErrNotSent) {
		t.Fatalf("error is %v, expected ErrNotSent", err)
	}
	// The queue is first in, first out, so this receipt follows the cancelled bid's turn.
	if err := checkSubmit(devnettest.NewContext(t), m); err != nil {
		t.Fatal(err)
	}
}

// A refusal by one gateway says nothing about a copy that a silent one may still store, unless it is final.
func TestRefusalAfterUnansweredCopy(t *testing.T) {
	for reason, final := range map[tuvalov1.RefusalReason]bool{
		tuvalov1.RefusalReason_REFUSAL_REASON_TOO_LATE:     true,
		tuvalov1.RefusalReason_REFUSAL_REASON_RATE_LIMITED: false,
		tuvalov1.RefusalReason_REFUSAL_REASON_NOT_ENROLLED: false,
		tuvalov1.RefusalReason_REFUSAL_REASON_EXPIRED:      false,
	} {
		t.Run(reason.String(), func(t *testing.T) {
			m := startMockNetwork(t, func(ctx context.Context, m *mockNetwork, answer proto.Message) bool {
				if verdicts, ok := answer.(*tuvalov1.SubmitBidsResponse); ok {
					verdicts.Verdicts[0].Outcome = &tuvalov1.Verdict_Refusal{Refusal: &tuvalov1.Refusal{Reason: reason}}
				}
				return withholdAnswer[*tuvalov1.SubmitBidsResponse](ctx, m, answer)
			}, 1)
			_, err := m.client.Submit(devnettest.NewContext(t), m.sealBid(t))
			_, refused := errors.AsType[*client.RefusalError](err)
			_, unknown := errors.AsType[*client.UnknownOutcomeError](err)
			if refused != final || unknown == final {
				t.Fatalf("error is %v, expected a refusal: %t", err, final)
			}
		})
	}
}

func TestConcurrentSubmissionsShareRequests(t *testing.T) {
	const bidCount = 500
	var startedCount atomic.Int32
	// No request is answered until every Submit has been called.
	m := startMockNetwork(t, editAnswer(func(*mockNetwork, *tuvalov1.SubmitBidsResponse) {
		for startedCount.Load() < bidCount {
			time.Sleep(time.Millisecond)
		}
	}), math.MaxInt32)
	ctx := devnettest.NewContext(t)
	prepared, err := m.client.Prepare(ctx, m.trader, 9)
	if err != nil {
		t.Fatal(err)
	}
	var submitters errgroup.Group
	for index := range bidCount {
		submitters.Go(func() error {
			sealed, err := prepared.Seal(bid.NewID(), fmt.Append(nil, index))
			if startedCount.Add(1); err != nil {
				return err
			}
			receipt, err := m.client.Submit(ctx, sealed)
			if err != nil {
				return err
			}
			return receipt.VerifyBid(m.Chain, sealed)
		})
	}
	if err := submitters.Wait(); err != nil {
		t.Fatal(err)
	}
	if requestCount := len(m.getRequests()); requestCount >= bidCount {
		t.Fatalf("%d requests for %d bids", requestCount, bidCount)
	}
}

func TestCloseEndsCalls(t *testing.T) {
	m := startMockNetwork(t, withholdAnswer[*tuvalov1.SubmitBidsResponse], math.MaxInt32)
	sealed, ctx := m.sealBid(t), devnettest.NewContext(t)
	results := make(chan error, 3)
	go func() { _, err := m.client.Submit(ctx, sealed); results <- err }()
	go func() { _, err := m.client.GetRelease(ctx, mockLastRound+1); results <- err }()
	go func() { _, err := m.exchange.OpenRound(ctx, mockLastRound+1); results <- err }()
	<-cancelAfterFaults(t, m, 1).Done()
	m.client.Close()
	for range cap(results) {
		if err := <-results; !errors.Is(err, client.ErrClosed) {
			t.Errorf("error is %v, expected ErrClosed", err)
		}
	}
}

// An errgroup cancels its context with the first call's error as the cause.
func TestOutcomeOfAnotherBidDoesNotMatch(t *testing.T) {
	refusal := &client.RefusalError{Reason: client.ErrRateLimited}
	for _, cause := range []error{refusal, client.ErrRateLimited, client.ErrNotSent} {
		m := startMockNetwork(t, withholdAnswer[*tuvalov1.SubmitBidsResponse], math.MaxInt32)
		ctx, cancel := context.WithCancelCause(devnettest.NewContext(t))
		context.AfterFunc(cancelAfterFaults(t, m, 1), func() { cancel(cause) })
		_, err := m.client.Submit(ctx, m.sealBid(t))
		require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
		require.ErrorIs(t, err, context.Canceled)
		require.NotErrorIs(t, err, cause)

		ctx, cancel = context.WithCancelCause(t.Context())
		cancel(err)
		_, err = m.client.Submit(ctx, m.sealBid(t))
		require.ErrorIs(t, err, client.ErrNotSent)
		require.NotErrorAs(t, err, new(*client.UnknownOutcomeError))
	}
}

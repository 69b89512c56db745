package scenario

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxFollowUpDelay lets faults happen between a bid's outcome and the questions about it.
	maxFollowUpDelay = 30 * time.Second
	followUpTimeout  = 15 * time.Second
)

// followUpSampler selects the bids that single gateways are asked about again.
type followUpSampler struct {
	recorder *recorder
	// Each outcome has its own limiter, so that rare outcomes are sampled too.
	limiters map[checker.Outcome]*rate.Limiter
	tasks    *sync.WaitGroup
}

func newFollowUpSampler(recorder *recorder, perSecond float64, tasks *sync.WaitGroup) *followUpSampler {
	sampler := &followUpSampler{recorder: recorder, limiters: map[checker.Outcome]*rate.Limiter{}, tasks: tasks}
	if perSecond > 0 {
		for _, outcome := range []checker.Outcome{checker.OutcomeAcknowledged, checker.OutcomeTooLate, checker.OutcomeUnknown} {
			sampler.limiters[outcome] = rate.NewLimiter(rate.Limit(perSecond), 1)
		}
	}
	return sampler
}

// sampleBid asks each question about a sampled bid twice: at once, and after a random delay.
func (s *followUpSampler) sampleBid(ctx context.Context, trader ed25519.PrivateKey, sealed *bid.Sealed, record checker.Bid) {
	if limiter := s.limiters[record.Outcome]; limiter == nil || !limiter.Allow() {
		return
	}
	kinds := []checker.FollowUpKind{checker.FollowUpResubmission, checker.FollowUpLookup, checker.FollowUpInclusion}
	// After a recovery, a lost bid's ID is free, and the other content would be admitted.
	if record.Outcome == checker.OutcomeAcknowledged && !s.recorder.hasRecovery {
		kinds = append(kinds, checker.FollowUpConflict)
	}
	for _, kind := range kinds {
		for _, delay := range []time.Duration{0, rand.N(maxFollowUpDelay)} {
			s.tasks.Go(func() {
				if sleepUntil(ctx, record.AnsweredAt.Add(delay)) {
					s.recorder.sendFollowUp(ctx, trader, sealed, checker.FollowUp{Kind: kind, Bid: record, BidHash: sha256.Sum256(sealed.Bytes())})
				}
			})
		}
	}
}

func (r *recorder) pickGateway() network.Member {
	gateways := r.client.GetChain().GetGateways()
	return gateways[rand.N(len(gateways))]
}

// sendFollowUp records the answer of a random gateway, unless it is a retryable error.
func (r *recorder) sendFollowUp(ctx context.Context, trader ed25519.PrivateKey, sealed *bid.Sealed, followUp checker.FollowUp) {
	ctx, cancel := context.WithTimeout(ctx, followUpTimeout)
	defer cancel()
	gateway := r.pickGateway()
	followUp.Node, followUp.Gateway = gateway.Name, gateway.Identity
	service := tuvalov1connect.NewBidServiceClient(r.http, gateway.URL)
	var err error
	switch followUp.Kind {
	case checker.FollowUpResubmission:
		err = resubmitBid(ctx, service, sealed, &followUp)
	case checker.FollowUpConflict:
		err = r.submitConflict(ctx, service, trader, &followUp)
	case checker.FollowUpLookup:
		err = r.lookUpBid(ctx, service, trader, &followUp)
	case checker.FollowUpInclusion:
		var response *connect.Response[tuvalov1.GetInclusionResponse]
		request := &tuvalov1.GetInclusionRequest{Round: uint64(followUp.Bid.Round), BidHash: followUp.BidHash[:], IncludeAnchorStatus: true}
		if response, err = service.GetInclusion(ctx, newRoundRequest(r, request)); err == nil {
			followUp.Inclusion = new(new(convert.Reader).ReadInclusion(response.Msg))
		}
	}
	if err != nil {
		// A gateway answers out_of_range for a round beyond its own copy of the schedule.
		if isRetryable(err) || connect.CodeOf(err) == connect.CodeOutOfRange {
			return
		}
		followUp.Refusal, followUp.Expired = err.Error(), connect.CodeOf(err) == connect.CodeFailedPrecondition
	}
	followUp.AnsweredAt = checker.Now()
	r.record(func(history *checker.History) { history.FollowUps = append(history.FollowUps, followUp) })
}

func resubmitBid(ctx context.Context, service tuvalov1connect.BidServiceClient, sealed *bid.Sealed, followUp *checker.FollowUp) error {
	response, err := service.SubmitBids(ctx, connect.NewRequest(&tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}}))
	if err != nil {
		return err
	}
	isStored := followUp.Kind == checker.FollowUpResubmission && followUp.Bid.Outcome == checker.OutcomeAcknowledged
	for _, verdict := range response.Msg.GetVerdicts() {
		if receipt := verdict.GetReceipt(); receipt != nil {
			followUp.Receipt = new(new(convert.Reader).ReadReceipt(receipt))
		} else if verdict.GetRefusal().GetLimit() == tuvalov1.Limit_LIMIT_GATEWAY_LOAD && !isStored {
			// The gateway has only checked that these bytes are not stored, so this is no answer.
			return connect.NewError(connect.CodeResourceExhausted, nil)
		} else if verdict.GetRefusal().GetLimit() == tuvalov1.Limit_LIMIT_DISK_SPACE {
			followUp.Refusal = checker.RefusalDiskSpace
		} else {
			reason := verdict.GetRefusal().GetReason()
			followUp.Refusal, followUp.Expired = reason.String(), reason == tuvalov1.RefusalReason_REFUSAL_REASON_EXPIRED
		}
	}
	return nil
}

// submitConflict reuses the bid's ID for other content, in its own round or in a later one.
// For an earlier, closed round TOO_LATE would be true too, and a gateway that lags may answer so.
func (r *recorder) submitConflict(ctx context.Context, service tuvalov1connect.BidServiceClient, trader ed25519.PrivateKey, followUp *checker.FollowUp) error {
	round := followUp.Bid.Round
	if rand.N(2) == 0 {
		round = max(round, network.Round(r.seenRound.Load())) + 3
	}
	encapsulation, err := r.client.Prepare(ctx, trader, round)
	if err != nil {
		return fmt.Errorf("prepare a conflicting bid: %s", err.Error()) // Not an answer of this gateway, so it is not wrapped.
	}
	sealed, err := encapsulation.Seal(followUp.Bid.ID, []byte("other content"))
	if err != nil {
		return err
	}
	return resubmitBid(ctx, service, sealed, followUp)
}

func (r *recorder) lookUpBid(ctx context.Context, service tuvalov1connect.BidServiceClient, trader ed25519.PrivateKey, followUp *checker.FollowUp) error {
	record := &followUp.Bid
	signature := network.Sign(trader, bid.ComputeLookupDigest(r.client.GetChain().MarketID, record.Trader, record.ID))
	response, err := service.LookupBid(ctx, connect.NewRequest(&tuvalov1.LookupBidRequest{Trader: record.Trader[:], BidId: record.ID[:], Signature: signature[:]}))
	if err != nil {
		return err
	}
	followUp.ClosedRound = network.Round(response.Msg.GetClosedRound())
	if receipt := response.Msg.GetReceipt(); receipt != nil {
		followUp.Receipt = new(new(convert.Reader).ReadReceipt(receipt))
	} else {
		followUp.Expired = network.Round(response.Msg.GetExpiredRound()) >= record.Round
	}
	return nil
}

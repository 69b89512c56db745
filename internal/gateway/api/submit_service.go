package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/admission"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// Limits of one SubmitBids request.
const (
	maxRequestBids     = 1024
	maxRequestBidBytes = 4 << 20
)

// refusalForms gives each refusing verdict its metric label and its form in the API. Overload and low space are
// kinds of RATE_LIMITED, because that is the reason after which every client knows to try again later.
var refusalForms = map[bidlog.Verdict]struct {
	label  string
	reason tuvalov1.RefusalReason
	limit  tuvalov1.Limit
}{
	bidlog.VerdictMalformed:      {label: "malformed", reason: tuvalov1.RefusalReason_REFUSAL_REASON_MALFORMED},
	bidlog.VerdictOversized:      {label: "oversized", reason: tuvalov1.RefusalReason_REFUSAL_REASON_OVERSIZED},
	bidlog.VerdictBadSignature:   {label: "bad_signature", reason: tuvalov1.RefusalReason_REFUSAL_REASON_BAD_SIGNATURE},
	bidlog.VerdictNotEnrolled:    {label: "not_enrolled", reason: tuvalov1.RefusalReason_REFUSAL_REASON_NOT_ENROLLED},
	bidlog.VerdictUnscheduled:    {label: "unscheduled", reason: tuvalov1.RefusalReason_REFUSAL_REASON_UNSCHEDULED},
	bidlog.VerdictWrongEpoch:     {label: "wrong_epoch", reason: tuvalov1.RefusalReason_REFUSAL_REASON_WRONG_EPOCH},
	bidlog.VerdictTooLate:        {label: "too_late", reason: tuvalov1.RefusalReason_REFUSAL_REASON_TOO_LATE},
	bidlog.VerdictIDConflict:     {label: "id_conflict", reason: tuvalov1.RefusalReason_REFUSAL_REASON_ID_CONFLICT},
	bidlog.VerdictMarketRetiring: {label: "market_retiring", reason: tuvalov1.RefusalReason_REFUSAL_REASON_MARKET_RETIRING},
	bidlog.VerdictRoundShareUsed: {label: "round_share_used", reason: tuvalov1.RefusalReason_REFUSAL_REASON_ROUND_SHARE_USED},
	bidlog.VerdictRoundFull:      {label: "round_full", reason: tuvalov1.RefusalReason_REFUSAL_REASON_ROUND_FULL},
	bidlog.VerdictExpired:        {label: "expired", reason: tuvalov1.RefusalReason_REFUSAL_REASON_EXPIRED},
	bidlog.VerdictRateLimited:    {"rate_limited", tuvalov1.RefusalReason_REFUSAL_REASON_RATE_LIMITED, tuvalov1.Limit_LIMIT_TRADER},
	bidlog.VerdictOverloaded:     {"overloaded", tuvalov1.RefusalReason_REFUSAL_REASON_RATE_LIMITED, tuvalov1.Limit_LIMIT_GATEWAY_LOAD},
	bidlog.VerdictLowOnSpace:     {"low_on_space", tuvalov1.RefusalReason_REFUSAL_REASON_RATE_LIMITED, tuvalov1.Limit_LIMIT_DISK_SPACE},
	bidlog.VerdictSetLost:        {"set_lost", tuvalov1.RefusalReason_REFUSAL_REASON_RATE_LIMITED, tuvalov1.Limit_LIMIT_SET_LOST},

	bidlog.VerdictOvertaken:          {label: "overtaken", reason: tuvalov1.RefusalReason_REFUSAL_REASON_OVERTAKEN},
	bidlog.VerdictPredecessorMissing: {label: "predecessor_missing", reason: tuvalov1.RefusalReason_REFUSAL_REASON_PREDECESSOR_MISSING},

	bidlog.VerdictUnknownAuction:   {label: "unknown_auction", reason: tuvalov1.RefusalReason_REFUSAL_REASON_UNKNOWN_AUCTION},
	bidlog.VerdictAuctionHalted:    {label: "auction_halted", reason: tuvalov1.RefusalReason_REFUSAL_REASON_AUCTION_HALTED},
	bidlog.VerdictAuctionCancelled: {label: "auction_cancelled", reason: tuvalov1.RefusalReason_REFUSAL_REASON_AUCTION_CANCELLED},
}

// incompleteRoundReasons replaces each final reason that rests on a round's lack of the bid. A marked round may have lost the bid.
var incompleteRoundReasons = map[bidlog.Verdict]tuvalov1.RefusalReason{
	bidlog.VerdictTooLate:   tuvalov1.RefusalReason_REFUSAL_REASON_INCOMPLETE_ROUND_CLOSED,
	bidlog.VerdictRoundFull: tuvalov1.RefusalReason_REFUSAL_REASON_INCOMPLETE_ROUND_FULL,
	bidlog.VerdictOvertaken: tuvalov1.RefusalReason_REFUSAL_REASON_INCOMPLETE_ROUND_OVERTAKEN,
}

// submitService is the part of BidService that admits bids.
type submitService struct {
	admitter          *admission.Admitter
	barrier           *consistency.Barrier
	signer            *signer
	metrics           *metrics
	isDiskFull        func() bool
	getScheduledRange func() (first, last network.Round)
	replica           replicaReader
}

// replicaReader is the part of replication.Group that tells the group's format.
type replicaReader interface {
	GetStatus() replication.Status
	WaitReadIndex(context.Context) error
}

func (s *submitService) SubmitBids(
	ctx context.Context, request *connect.Request[tuvalov1.SubmitBidsRequest],
) (*connect.Response[tuvalov1.SubmitBidsResponse], error) {
	bids, size := request.Msg.GetBids(), 0
	for _, data := range bids {
		size += len(data)
	}
	if len(bids) > maxRequestBids || size > maxRequestBidBytes {
		return nil, newArgumentError("request has %d bids and %d bytes, expected at most %d and %d",
			len(bids), size, maxRequestBids, maxRequestBidBytes)
	}
	positions, err := readPositions(request.Msg)
	if err != nil {
		return nil, err
	}
	s.metrics.waitingBids.Add(float64(len(bids)))
	defer s.metrics.waitingBids.Sub(float64(len(bids)))
	response, err := callReplicated(ctx, func(ctx context.Context) (*tuvalov1.SubmitBidsResponse, error) {
		return s.submitBids(ctx, request.Msg, positions)
	})
	if failure, hasFailed := errors.AsType[*connect.Error](err); hasFailed {
		s.metrics.failedSubmissions.WithLabelValues(failure.Code().String()).Inc()
		if errors.Is(err, admission.ErrNothingStored) {
			failure.Meta().Set(convert.NothingStoredHeader, "true")
		}
	}
	return response, err
}

func readPositions(request *tuvalov1.SubmitBidsRequest) (positions []bidlog.Position, _ error) {
	if count := len(request.GetPositions()); count > 0 && count != len(request.GetBids()) {
		return nil, newArgumentError("request has %d positions, expected 0 or %d", count, len(request.GetBids()))
	}
	for index, message := range request.GetPositions() {
		position := bidlog.Position{SessionID: message.GetSessionId(), Number: message.GetNumber(), Predecessor: message.GetPredecessor()}
		position.PathIDs = [...]uint32{message.GetPathId(), message.GetResolvedPathId()}
		if position.Predecessor > 0 && position.Predecessor >= position.Number {
			return nil, newArgumentError("position %d has predecessor %d, expected less than its number %d", index, position.Predecessor, position.Number)
		}
		positions = append(positions, position)
	}
	return positions, nil
}

// checkPositionFormat fails if the group has not activated the format of positions, as after a stopped upgrade that has missed a gateway.
// A replica that starts, lags or is being rebuilt reports an earlier format, so only a current one may conclude that.
func checkPositionFormat(ctx context.Context, replica replicaReader, positions []bidlog.Position) error {
	if len(positions) == 0 || replica.GetStatus().ActiveFormat >= bidlog.SessionOrderFormat {
		return nil
	}
	if err := replica.WaitReadIndex(ctx); err != nil {
		return fmt.Errorf("catch up with the bid log's leader: %w", err)
	}
	switch status := replica.GetStatus(); {
	case status.ActiveFormat >= bidlog.SessionOrderFormat:
		return nil
	case !status.CaughtUp:
		return fmt.Errorf("this gateway has not caught up: %s", status.Waiting)
	}
	return fmt.Errorf("a session's order needs data format %d, which starts once every gateway of the market is upgraded", bidlog.SessionOrderFormat)
}

func (s *submitService) submitBids(
	ctx context.Context, request *tuvalov1.SubmitBidsRequest, positions []bidlog.Position,
) (*tuvalov1.SubmitBidsResponse, error) {
	start := time.Now()
	rosterVersion, err := s.signer.findRosterVersion()
	if s.isDiskFull() {
		err = replication.ErrDiskFull
	}
	if err = cmp.Or(err, s.barrier.CheckKeypers()); err == nil {
		err = checkPositionFormat(ctx, s.replica, positions)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", admission.ErrNothingStored, err)
	}
	outcomes, err := s.barrier.ConfirmAdmission(ctx, func() ([]admission.Outcome, error) {
		return s.admitter.SubmitBids(ctx, node.GetClient(ctx), request.GetBids(), positions...)
	})
	if err != nil {
		return nil, err
	}
	response := s.encodeResponse(request, outcomes, rosterVersion, start)
	response.IsOrdered = len(positions) > 0
	return response, nil
}

// encodeResponse signs the receipts. Its large frame is not on the stack while a request waits, which keeps that stack within 8 KiB.
func (s *submitService) encodeResponse(
	request *tuvalov1.SubmitBidsRequest, outcomes []admission.Outcome, rosterVersion uint64, start time.Time,
) *tuvalov1.SubmitBidsResponse {
	// One signature covers the receipts of the rounds, or those of one auction.
	receipts := map[network.Hash][]proof.Receipt{}
	for i := range outcomes {
		if sealed := outcomes[i].Sealed; outcomes[i].Verdict.IsStored() {
			receipt := proof.Receipt{Round: sealed.Round, Epoch: sealed.Epoch, Trader: sealed.Trader, BidID: sealed.ID, BidHash: outcomes[i].Hash}
			if request.GetIncludeReceivedAt() {
				receipt.ReceivedAt = outcomes[i].ReceivedAt
			}
			signingID := outcomes[i].GetSigningID(s.signer.marketID)
			if receipts[signingID] == nil && !sealed.IsAuction() {
				receipts[signingID] = make([]proof.Receipt, 0, len(outcomes))
			}
			receipts[signingID] = append(receipts[signingID], receipt)
		}
	}
	for signingID, group := range receipts {
		s.signer.signReceipts(group, signingID, rosterVersion, request.GetAcceptReceiptPaths())
	}
	verdicts, elapsed := make([]*tuvalov1.Verdict, len(outcomes)), time.Since(start).Seconds()
	for i := range outcomes {
		if !outcomes[i].Verdict.IsStored() {
			verdicts[i] = &tuvalov1.Verdict{Outcome: &tuvalov1.Verdict_Refusal{Refusal: s.encodeRefusal(&outcomes[i])}}
			continue
		}
		signingID := outcomes[i].GetSigningID(s.signer.marketID)
		verdicts[i] = &tuvalov1.Verdict{Outcome: &tuvalov1.Verdict_Receipt{Receipt: convert.EncodeReceipt(receipts[signingID][0])}}
		receipts[signingID] = receipts[signingID][1:]
		s.metrics.acknowledgeSeconds.Observe(elapsed)
	}
	response := &tuvalov1.SubmitBidsResponse{Verdicts: verdicts}
	response.IncompleteRounds, response.IncompleteAuctionVerdicts = listIncompleteRounds(outcomes)
	return response
}

func (s *submitService) encodeRefusal(outcome *admission.Outcome) *tuvalov1.Refusal {
	form := refusalForms[outcome.Verdict]
	s.metrics.refusals.WithLabelValues(form.label).Inc()
	refusal := &tuvalov1.Refusal{Reason: form.reason, Limit: form.limit, Message: outcome.Explanation}
	if reason, isReplaced := incompleteRoundReasons[outcome.Verdict]; isReplaced && outcome.IsRoundIncomplete {
		refusal.Reason, refusal.Message = reason, fmt.Sprintf("%s lacks this bid and no longer takes it, "+
			"but a recovery has marked it as incomplete, so an earlier copy may have been stored", outcome.DescribeSet())
	}
	if outcome.Verdict == bidlog.VerdictUnscheduled {
		_, last := s.getScheduledRange()
		refusal.LastScheduledRound = uint64(last)
	}
	return refusal
}

package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxResponseAuctions bounds a page of ListAuctions to about 200 kB.
const maxResponseAuctions = 256

// auctionRefusals has the causes for which a command is refused. Any other error leaves its outcome unknown.
var auctionRefusals = []struct {
	cause  error
	reason tuvalov1.AuctionRefusalReason
}{
	{auction.ErrMalformed, tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_MALFORMED},
	{auction.ErrUnauthorized, tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_UNAUTHORIZED},
	{auction.ErrUnknown, tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_UNKNOWN_AUCTION},
	{auction.ErrConflict, tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_CONFLICT},
	{auction.ErrTooLate, tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_TOO_LATE},
	{auction.ErrAgainstTerms, tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_AGAINST_TERMS},
	{auction.ErrLimit, tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_LIMIT},
}

var auctionStatuses = map[auction.Status]tuvalov1.AuctionStatus{
	auction.StatusScheduled: tuvalov1.AuctionStatus_AUCTION_STATUS_SCHEDULED,
	auction.StatusHalted:    tuvalov1.AuctionStatus_AUCTION_STATUS_HALTED,
	auction.StatusCancelled: tuvalov1.AuctionStatus_AUCTION_STATUS_CANCELLED,
	auction.StatusLocked:    tuvalov1.AuctionStatus_AUCTION_STATUS_LOCKED,
}

// auctionService serves the auction log. Only GetAuction and ListAuctions are served without requireToken.
type auctionService struct {
	log     *auctionlog.Log
	rounds  roundChecker
	barrier *consistency.Barrier
	// getActiveFormat returns the data format of this market's bid log.
	getActiveFormat func() uint32
	bidLog          *bidlog.Log
	getLostLocks    func() roundset.Set
}

// checkFormat precedes a creation, because the registry cannot see the version of a gateway that is down.
// Its error is retryable: a replica that starts reports an earlier format too.
func (s *auctionService) checkFormat() error {
	if format := s.getActiveFormat(); format < bidlog.AuctionFormat {
		return fmt.Errorf("this gateway's log has data format %d, but auctions need format %d, which starts once every gateway of the market is upgraded",
			format, bidlog.AuctionFormat)
	}
	return nil
}

func (s *auctionService) SubmitAuctionCommand(ctx context.Context, request *connect.Request[tuvalov1.SubmitAuctionCommandRequest],
) (*connect.Response[tuvalov1.SubmitAuctionCommandResponse], error) {
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.SubmitAuctionCommandResponse, error) {
		excerpts, err := s.submitCommand(ctx, request.Msg.GetCommand())
		for _, refusal := range auctionRefusals {
			if errors.Is(err, refusal.cause) {
				return &tuvalov1.SubmitAuctionCommandResponse{Refusal: &tuvalov1.AuctionRefusal{Reason: refusal.reason, Message: err.Error()}}, nil
			}
		}
		return &tuvalov1.SubmitAuctionCommandResponse{Excerpts: convert.Map(excerpts, (*auction.Certificate).Encode)}, err
	})
}

func (s *auctionService) submitCommand(ctx context.Context, encoded []byte) ([]*auction.Certificate, error) {
	command, err := auction.ParseCommand(encoded)
	if err != nil {
		return nil, err
	}
	if chain := s.rounds.follower.GetChain(); command.MarketID != chain.MarketID {
		return nil, fmt.Errorf("%w: the command is for market %s, but this gateway serves %s", auction.ErrUnauthorized, command.MarketID, chain.MarketID)
	}
	// callGuard has checked that the caller's credential is not revoked, which the keypers cannot know of the signer's.
	if source := getCaller(ctx); command.SignedGrant != source.SignedGrant {
		return nil, fmt.Errorf("%w: the command is not signed by credential %q, which has sent it", auction.ErrUnauthorized, source.Name)
	}
	if err := s.checkFormat(); err != nil && command.Action == auction.ActionCreate {
		return nil, err
	}
	return s.log.Submit(ctx, command)
}

func (s *auctionService) GetAuction(ctx context.Context, request *connect.Request[tuvalov1.GetAuctionRequest],
) (*connect.Response[tuvalov1.GetAuctionResponse], error) {
	isUndecided := s.isUndecided(ctx, request.Msg)
	current, err := s.rounds.fetchAuction(ctx, request.Msg.GetName())
	if isUndecided && connect.CodeOf(err) == connect.CodeNotFound {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf(
			"the market has no auction %.80q yet, but a creation may be undecided until a threshold of the keypers and a registry leader are up", request.Msg.GetName()))
	} else if err != nil {
		return nil, err
	}
	// A lock that is due is awaited, because an archive records the loss with it.
	if due, _ := s.rounds.follower.GetTrigger(); request.Msg.GetKnownVersion() >= current.Version && due.GetRound() < current.GetOpeningRound() {
		if err := s.rounds.auctions.CheckKey(current); err != nil {
			return nil, convertError(err)
		}
	}
	current, err = s.rounds.auctions.WaitUntil(ctx, current.Number, func(next *auction.Auction) bool {
		return !next.IsPending() || next.Version > request.Msg.GetKnownVersion()
	})
	if err != nil {
		return nil, convertError(err)
	}
	if err := s.waitHeld(ctx, slices.Max(current.RecordIndexes)); err != nil {
		return nil, err
	}
	if err := s.confirmMarks(ctx, current.IsPending()); err != nil {
		return nil, err
	}
	excerpts, err := s.log.ReadHistory(current.MarketID, current.Name)
	if err != nil {
		return nil, convertError(err)
	}
	// The history may have grown since the summary's state, and one record can hold several of its operations.
	encoded := convert.Map(excerpts[:len(slices.Compact(slices.Clone(current.RecordIndexes)))], (*auction.Certificate).Encode)
	return connect.NewResponse(&tuvalov1.GetAuctionResponse{
		Auction: s.encodeSummary(current), Excerpts: encoded, Undecided: isUndecided && current.IsPending(),
		CutoffMarginMs: uint32(s.bidLog.GetProgress().Cutoff.Margin.Milliseconds()),
	}), nil
}

// isUndecided must precede the reading of the auction's state.
func (s *auctionService) isUndecided(ctx context.Context, request *tuvalov1.GetAuctionRequest) bool {
	if known := s.rounds.auctions.FindByName(request.GetName()); known != nil && !known.IsPending() {
		return false
	}
	return !request.GetSkipUndecidedCheck() && request.GetKnownVersion() == 0 && !s.log.WaitDecided(ctx, s.rounds.follower.GetChain().MarketID, request.GetName())
}

// waitHeld returns once no gateway can answer a later call from a log without the record with index.
func (s *auctionService) waitHeld(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, consistency.ReplicationTimeout)
	defer cancel()
	if err := s.log.WaitHeld(ctx, index); err != nil {
		return convertError(err)
	}
	return nil
}

// confirmMarks precedes encodeSummary. The mark of a pending auction tells traders to bid again, and a discard sets it within
// a generation, so it needs the bid log's leader too. Any other auction is checked like a round, and opens without a leader.
func (s *auctionService) confirmMarks(ctx context.Context, isPending bool) error {
	err := s.barrier.RegistryState.WaitRecent(ctx)
	if err == nil && isPending {
		err = s.barrier.LogState.WaitRecent(ctx)
	}
	if err = cmp.Or(err, s.barrier.CheckNotFenced()); err != nil {
		return convertError(err)
	}
	return nil
}

func (s *auctionService) ListAuctions(ctx context.Context, request *connect.Request[tuvalov1.ListAuctionsRequest],
) (*connect.Response[tuvalov1.ListAuctionsResponse], error) {
	if err := s.rounds.waitForAuctionLog(ctx); err != nil {
		return nil, err
	}
	isUndecided := request.Msg.GetCheckUndecided() && !s.log.WaitMarketDecided(ctx, s.rounds.follower.GetChain().MarketID)
	page := s.rounds.auctions.ListAuctions(auction.Number(request.Msg.GetAfterNumber()), maxResponseAuctions, func(listed *auction.Auction) bool {
		return listed.IsPending() || !request.Msg.GetOnlyPending()
	})
	// An omission from the pending auctions shows a change too, so this covers the whole log.
	if err := s.waitHeld(ctx, s.log.GetIndex()); err != nil {
		return nil, err
	}
	// Without a leader, the page ends before its first pending auction, so that a caller can still find an opened one by its number.
	pendingIndex := slices.IndexFunc(page, (*auction.Auction).IsPending)
	err := s.confirmMarks(ctx, pendingIndex >= 0)
	if err != nil && pendingIndex > 0 {
		page, err = page[:pendingIndex], s.confirmMarks(ctx, false)
	}
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tuvalov1.ListAuctionsResponse{Auctions: convert.Map(page, s.encodeSummary), Undecided: isUndecided}), nil
}

func (s *auctionService) GetAuctionKey(ctx context.Context, _ *connect.Request[tuvalov1.GetAuctionKeyRequest],
) (*connect.Response[tuvalov1.GetAuctionKeyResponse], error) {
	if err := s.rounds.waitForAuctionLog(ctx); err != nil {
		return nil, err
	}
	// The timeout lets the caller learn why there is no key. It asks again during a longer DKG.
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.GetAuctionKeyResponse, error) {
		if err := s.checkFormat(); err != nil {
			return nil, err
		}
		sharing, err := s.log.WaitKey(ctx)
		if err != nil {
			return nil, err
		}
		return &tuvalov1.GetAuctionKeyResponse{PublicKey: sharing.Record.PublicKey[:]}, nil
	})
}

func (s *auctionService) encodeSummary(current *auction.Auction) *tuvalov1.AuctionSummary {
	encodeRound := func(round network.Round) uint64 { return uint64(round) }
	summary := &tuvalov1.AuctionSummary{
		Name: current.Name, Number: uint64(current.Number), Identity: current.Identity[:], PublicKey: current.PublicKey[:],
		Terms: &tuvalov1.AuctionTerms{
			EarliestRound: uint64(current.Terms.EarliestRound), LatestRound: uint64(current.Terms.LatestRound),
			BeforeClose: encodePermissions(current.Terms.BeforeClose), AfterClose: encodePermissions(current.Terms.AfterClose),
		},
		Version: current.Version, Status: auctionStatuses[current.Status], Halted: current.IsHalted,
		ClosingRounds: convert.Map(current.ClosingRounds, encodeRound), OpeningRound: uint64(current.GetOpeningRound()),
		IncompleteClosingRounds: convert.Map(setkey.SelectClosingRounds(current, s.barrier.GetIncompleteRounds()), encodeRound),
	}
	if summary.KeyLost = s.rounds.auctions.CheckKey(current) != nil; current.Lock != nil {
		summary.LockNumber, summary.KeyLost = uint64(current.Lock.Number), s.getLostLocks().Contains(network.Round(current.Lock.Number))
	}
	return summary
}

func encodePermissions(allowed auction.Permissions) *tuvalov1.AuctionPermissions {
	return &tuvalov1.AuctionPermissions{Postpone: allowed&auction.MayPostpone != 0, Halt: allowed&auction.MayHalt != 0, Cancel: allowed&auction.MayCancel != 0}
}

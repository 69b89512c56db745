package api

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A trader's journals each need up to three writes after a move or an upgrade, and otherwise none.
const sessionWritesPerSecond, sessionWriteBurst = 20, 200

// A lookup reads one bucket for each retained auction. The first bidlog.SessionLookupStep are free.
const sessionStepsPerSecond, sessionStepBurst = 1000, 1000

// getSessionStepLimiter returns one limiter for all keys that are not enrolled, because anyone can make up those.
func (s *bidService) getSessionStepLimiter(trader network.Identity) *rate.Limiter {
	if !s.log.IsEnrolled(trader) {
		trader = network.Identity{}
	}
	limiter, _ := s.sessionStepLimiters.LoadOrStore(trader, rate.NewLimiter(sessionStepsPerSecond, sessionStepBurst))
	return limiter.(*rate.Limiter)
}

func (s *bidService) LookupSession(ctx context.Context, request *connect.Request[tuvalov1.LookupSessionRequest],
) (*connect.Response[tuvalov1.LookupSessionResponse], error) {
	var reader convert.Reader
	trader, sessionID := convert.ReadFixed[network.Identity](&reader, "trader", request.Msg.GetTrader()), request.Msg.GetSessionId()
	signature := convert.ReadFixed[network.Signature](&reader, "signature", request.Msg.GetSignature())
	if reader.Err != nil {
		return nil, newArgumentError("%w", reader.Err)
	}
	if !trader.Verify(bid.ComputeSessionDigest(s.marketID, trader, sessionID), signature) {
		return nil, connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("signature is not that of trader %s on the lookup of its session", trader))
	}
	// No bid can be for a later round, and each distant one would slow down every lookup.
	latestRound := s.log.GetProgress().ClosedThrough + network.Round(2*auction.MaxDuration/s.rounds.follower.GetChain().Genesis.GetPeriod())
	session := bidlog.SessionKey{Round: min(network.Round(request.Msg.GetStoredRound()), latestRound), Trader: trader, SessionID: sessionID}
	if number := request.Msg.GetStoredAuction(); number > uint64(setkey.MaxNumber) {
		return nil, newArgumentError("stored_auction is %d, expected at most %d", number, setkey.MaxNumber)
	} else if number > 0 {
		session.Round = setkey.Make(auction.Number(number), min(session.Round, setkey.MaxRound))
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.LookupSessionResponse, error) {
		response := new(tuvalov1.LookupSessionResponse)
		return response, s.barrier.ConfirmDecision(ctx, func() (err error) {
			admitStep := func() error {
				if err := s.getSessionStepLimiter(trader).Wait(ctx); err != nil {
					return fmt.Errorf("too many session lookups of trader %s, or of keys that are not enrolled; repeat the call later: %w", trader, err)
				}
				return nil
			}
			if response.LastNumber, response.HasRelatedSession, err = s.log.LookupSession(ctx, trader, sessionID, admitStep); err != nil {
				return err
			}
			return s.log.RecordSession(ctx, session, func() error {
				limiter, _ := s.sessionWriteLimiters.LoadOrStore(trader, rate.NewLimiter(sessionWritesPerSecond, sessionWriteBurst))
				return limiter.(*rate.Limiter).Wait(ctx)
			})
		})
	})
}

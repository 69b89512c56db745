package api

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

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
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.LookupSessionResponse, error) {
		response := new(tuvalov1.LookupSessionResponse)
		return response, s.barrier.ConfirmDecision(ctx, func() (err error) {
			response.LastNumber, response.HasRelatedSession, err = s.log.LookupSession(ctx, trader, sessionID)
			return err
		})
	})
}

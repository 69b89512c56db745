package gateway

import (
	"context"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

type grantService struct{ *gateway }

func (s grantService) CheckGrant(_ context.Context, request *connect.Request[peerpb.CheckGrantRequest],
) (*connect.Response[peerpb.CheckGrantResponse], error) {
	now, err := s.cutoff.getTime()
	if err != nil {
		return nil, convertError(err)
	}
	chain := s.follower.GetChain()
	grant, err := credential.VerifyGrant(request.Msg.GetSignedGrant(), chain.GetExchange(), chain.MarketID, now)
	if err != nil {
		// The caller verifies the grant itself, and may know a later root key than this gateway.
		return nil, newArgumentError("%w", err)
	}
	if err := s.checkNotEnded(&caller{Bearer: credential.Bearer{Grant: grant, TokenExpiresAt: grant.ExpiresAt}}); err != nil {
		return nil, err
	}
	return connect.NewResponse(&peerpb.CheckGrantResponse{}), nil
}

func (s grantService) GetGeneration(ctx context.Context, _ *connect.Request[tuvalov1.GetGenerationRequest],
) (*connect.Response[tuvalov1.GetGenerationResponse], error) {
	generation, err := s.confirmGeneration(ctx)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tuvalov1.GetGenerationResponse{Generation: generation}), nil
}

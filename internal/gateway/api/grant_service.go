package api

import (
	"context"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// grantService tells openers whether a grant is in force, and the exchange which generation a new one must name.
type grantService struct{ *authorizer }

func (s grantService) CheckGrant(_ context.Context, request *connect.Request[peerpb.CheckGrantRequest],
) (*connect.Response[peerpb.CheckGrantResponse], error) {
	now, err := s.getRegistryTime()
	if err != nil {
		return nil, convertError(err)
	}
	chain := s.getChain()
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
	generation, err := s.barrier.ConfirmGeneration(ctx)
	if err != nil {
		return nil, convertError(err)
	}
	return connect.NewResponse(&tuvalov1.GetGenerationResponse{Generation: generation}), nil
}

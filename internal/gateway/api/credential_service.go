package api

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// credentialService is served only behind requireToken.
type credentialService struct {
	log     *bidlog.Log
	barrier *consistency.Barrier
}

// RevokeCredential relies on callGuard.checkAct for the caller's scope.
func (s *credentialService) RevokeCredential(
	ctx context.Context, request *connect.Request[tuvalov1.RevokeCredentialRequest],
) (*connect.Response[tuvalov1.RevokeCredentialResponse], error) {
	var reader convert.Reader
	id := credential.ID(convert.ReadFixed[network.Identity](&reader, "id", request.Msg.GetId()))
	switch root := getCaller(ctx).Issuer; {
	case reader.Err != nil:
		return nil, newArgumentError("%w", reader.Err)
	case id == credential.ID(root):
		return nil, newArgumentError(`%s is the root key, which cannot be revoked; replace it with "tuvalo credential rotate-root"`, root)
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.RevokeCredentialResponse, error) {
		// A revoked credential may repeat its own revocation, which must not grow the log.
		if !s.log.IsCredentialRevoked(id) {
			if err := s.log.RevokeCredentials(ctx, id); err != nil {
				return nil, err
			}
		}
		if err := s.barrier.CopyCredentialRevocation(ctx, id); err != nil {
			return nil, fmt.Errorf("the revocation is in force, but may not survive a recovery yet: %w", err)
		}
		return &tuvalov1.RevokeCredentialResponse{}, nil
	})
}

package gateway

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
)

func (g *gateway) listRevocations() (witness.Revocations, error) {
	traders, err := g.log.ListRevokedTraders()
	return witness.Revocations{Traders: traders, Credentials: g.log.ListRevokedCredentials()}, err
}

// copyCredentialRevocation sends nothing for a repeated revocation, which a revoked credential can request.
func (g *gateway) copyCredentialRevocation(ctx context.Context, id credential.ID) error {
	if _, isCopied := g.copiedCredentials.Load(id); isCopied {
		return nil
	}
	err := g.witness.CopyRevocations(ctx, func() (witness.Revocations, error) {
		return witness.Revocations{Credentials: []credential.ID{id}}, nil
	})
	if err == nil {
		g.copiedCredentials.Store(id, true)
	}
	return err
}

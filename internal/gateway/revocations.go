package gateway

import (
	"context"
	"maps"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (g *gateway) listRevocations() (witness.Revocations, error) {
	traders, err := g.log.ListRevokedTraders()
	return witness.Revocations{Traders: traders, Credentials: g.log.ListRevokedCredentials()}, err
}

// listNewRevocations returns the revocation of traders at revision, and any earlier one that the registry may lack.
func (g *gateway) listNewRevocations(ctx context.Context, traders []bidlog.Trader, revision uint64) (_ witness.Revocations, err error) {
	previous, revisions := g.witness.GetRevocationRevision(), map[network.Identity]uint64{}
	if revision > previous+1 {
		if err = g.log.WaitCurrent(ctx); err == nil {
			revisions, err = g.log.ListRevokedTraders()
		}
		if err != nil {
			return witness.Revocations{}, err
		}
		maps.DeleteFunc(revisions, func(_ network.Identity, revokedAt uint64) bool { return revokedAt <= previous })
	}
	for _, trader := range traders {
		revisions[trader.Identity] = max(revisions[trader.Identity], revision)
	}
	return witness.Revocations{Traders: revisions, PreviousRevision: previous}, nil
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

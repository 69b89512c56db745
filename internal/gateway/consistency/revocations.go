package consistency

import (
	"context"
	"maps"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ConfirmTraderChange calls commit, which commits change, and copies it to the witnesses.
// The next confirmation stores its revision, which a recovery then does not use again.
func (b *Barrier) ConfirmTraderChange(ctx context.Context, change bidlog.TraderChange, commit func() (bidlog.ChangeResult, error),
) (result bidlog.ChangeResult, err error) {
	err = b.witness.CopyRevocations(ctx, func() (_ witness.Revocations, err error) {
		result, err = commit()
		b.witness.RecordTraderRevision(result.Revision)
		if err != nil || result.IsConflict {
			return witness.Revocations{}, err
		}
		if !change.IsRevocation {
			enrolled := make(map[network.Identity]uint32, len(change.Traders))
			for _, trader := range change.Traders {
				enrolled[trader.Identity] = trader.BidsPerSecond
			}
			return witness.Revocations{ChangeRevision: result.Revision, Enrolled: enrolled}, nil
		}
		return b.listNewRevocations(ctx, change.Traders, result.Revision)
	})
	return result, err
}

// listNewRevocations returns the revocation of traders at revision, and any earlier one that the registry may lack.
func (b *Barrier) listNewRevocations(ctx context.Context, traders []bidlog.Trader, revision uint64) (_ witness.Revocations, err error) {
	previous, revisions := b.witness.GetRevocationRevision(), map[network.Identity]uint64{}
	if revision > previous+1 {
		if err = b.log.WaitCurrent(ctx); err == nil {
			revisions, err = b.log.ListRevokedTraders()
		}
		if err != nil {
			return witness.Revocations{}, err
		}
		maps.DeleteFunc(revisions, func(_ network.Identity, revokedAt uint64) bool { return revokedAt <= previous })
	}
	for _, trader := range traders {
		revisions[trader.Identity] = max(revisions[trader.Identity], revision)
	}
	return witness.Revocations{Traders: revisions, PreviousRevision: previous, ChangeRevision: revision}, nil
}

// CopyCredentialRevocation sends nothing for a repeated revocation, which a revoked credential can request.
func (b *Barrier) CopyCredentialRevocation(ctx context.Context, id credential.ID) error {
	if _, isCopied := b.copiedCredentials.Load(id); isCopied {
		return nil
	}
	err := b.witness.CopyRevocations(ctx, func() (witness.Revocations, error) {
		return witness.Revocations{Credentials: []credential.ID{id}}, nil
	})
	if err == nil {
		b.copiedCredentials.Store(id, true)
	}
	return err
}

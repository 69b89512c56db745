package gateway

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
)

// PrepareSalvage implements replicaadmin.Salvager.
func (g rebuilder) PrepareSalvage(ctx context.Context) (replication.StateSalvage, error) {
	scheduled, err := g.fetchScheduledRange(ctx)
	return bidlog.NewLegacySalvage(scheduled.Last), err
}

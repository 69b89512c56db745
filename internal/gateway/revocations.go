package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/revocations"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// recoveryPollInterval is how long credentials wait for the comparison after a recovery.
	recoveryPollInterval = 100 * time.Millisecond
	// revocationCopyInterval is how long a new or wiped registry node lacks its copy.
	revocationCopyInterval = 10 * time.Second
)

// revocationCopier keeps the log's revoked credentials equal to the registry nodes' copy of them.
type revocationCopier struct {
	log      *bidlog.Log
	mesh     *transport.Mesh
	getChain func() *network.Chain

	// comparedRecovery is the time, in Unix milliseconds, of the last recovery that a comparison has followed.
	comparedRecovery atomic.Int64
	// copiedCount is the number of revocations that the last comparison has stored.
	copiedCount atomic.Int64
}

// isCurrent reports whether the log has regained the revocations that the recovery at recoveredAt has lost.
func (c *revocationCopier) isCurrent(recoveredAt time.Time) bool {
	return recoveredAt.IsZero() || c.comparedRecovery.Load() == recoveredAt.UnixMilli()
}

func (c *revocationCopier) getRecoveryTime() time.Time {
	return c.log.GetRecoveryTime(c.getChain().GetExchange())
}

func (c *revocationCopier) run(ctx context.Context) error {
	var comparedAt time.Time
	for wakeup.Sleep(ctx, recoveryPollInterval) {
		isDue := !c.isCurrent(c.getRecoveryTime()) || time.Since(comparedAt) > revocationCopyInterval
		if isDue && c.compareWithRegistry(ctx) == nil {
			comparedAt = time.Now()
		}
	}
	return nil
}

// copyNewRevocations sends nothing for a repeated revocation, which a revoked credential can request.
func (c *revocationCopier) copyNewRevocations(ctx context.Context) error {
	if c.isCurrent(c.getRecoveryTime()) && c.copiedCount.Load() == int64(len(c.log.ListRevokedCredentials())) {
		return nil
	}
	return c.compareWithRegistry(ctx)
}

func (c *revocationCopier) compareWithRegistry(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	recoveredAt, known := c.getRecoveryTime(), c.log.ListRevokedCredentials()
	lost, err := revocations.ExchangeIDs(ctx, c.mesh, c.getChain().GetLatestRoster(), known)
	if err == nil && len(lost) > 0 {
		err = c.log.RevokeCredentials(ctx, lost...)
	}
	if err == nil {
		c.copiedCount.Store(int64(len(known)))
		c.comparedRecovery.Store(recoveredAt.UnixMilli())
	}
	return err
}

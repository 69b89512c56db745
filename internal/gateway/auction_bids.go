package gateway

import (
	"context"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/auctions"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/retention"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
)

// storableAuctions implements admission.Auctions.
type storableAuctions struct {
	*auctions.Catalog
	group *replication.Group
}

func (a storableAuctions) WaitCurrent(ctx context.Context) error {
	if format := a.group.GetActiveFormat(); format < bidlog.AuctionFormat {
		return fmt.Errorf("this gateway's log has format %d, and the bids of auctions need format %d", format, bidlog.AuctionFormat)
	}
	return a.Catalog.WaitCurrent(ctx)
}

func (g *gateway) startAuctionRetention() {
	expirer := retention.AuctionExpirer{
		Log: g.log, Auctions: g.catalog, GetReleasedLock: func() auction.LockNumber { return auction.LockNumber(g.lockReleaser.GetReleasedThrough()) },
		GetLostLocks: g.lockReleaser.GetLost, DiscardLostSet: g.newRebuilder().DiscardLostSet,
	}
	g.startLeaderTask("expiry of auctions", func(ctx context.Context) (bool, error) { return false, expirer.RunPass(ctx) })
}

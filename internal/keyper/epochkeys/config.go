package epochkeys

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Config holds a Manager's dependencies.
type Config struct {
	node.Host
	Data     *datadir.Directory
	Keys     *keystore.Keys
	Schedule Schedule
	Releases Releases
	Auctions *auctionlog.Log
	// LockReleases numbers its releases by lock.
	LockReleases LockReleases
	// CheckHandover fails while the keyper lacks the registers of an earlier committee. It is nil for a keyper without registers.
	CheckHandover func(predecessor *network.Roster) error
}

// Schedule is the part of registrysync.Follower that a Manager uses.
type Schedule interface {
	GetChain() *network.Chain
	GetTrigger() (latest trigger.Trigger, receivedAt time.Time)
	GetScheduledRange() (first, last network.Round)
	GetEntry(round network.Round) (*network.ScheduleEntry, error)
	GetErasure() schedule.Erasure
	GetOldestRosterVersion() uint64
	Subscribe() <-chan struct{}
}

// DurableReleases is the part of releasedriver.Releaser that permits erasures.
type DurableReleases interface {
	// GetDurableThrough returns a round up to which every release of the epochs that are not erased is synced.
	GetDurableThrough() network.Round
	CheckArchived(ctx context.Context, round network.Round) error
}

// LockReleases is the part of the locks' releasedriver.Releaser that a Manager uses.
type LockReleases interface {
	DurableReleases
	CheckDurable(round network.Round) error
}

// Releases is the part of the rounds' releasedriver.Releaser that a Manager uses.
type Releases interface {
	DurableReleases
	GetReleasedThrough() network.Round
	YieldToBacklog(ctx context.Context)
	WaitRelease(ctx context.Context, round network.Round) (network.Release, error)
}

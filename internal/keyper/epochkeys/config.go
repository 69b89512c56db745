package epochkeys

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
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
	Subscribe() <-chan struct{}
}

// Releases is the part of releasedriver.Releaser that a Manager uses.
type Releases interface {
	// GetDurableThrough returns a round up to which every release of the epochs that are not erased is synced.
	GetDurableThrough() network.Round
	GetReleasedThrough() network.Round
	CheckArchived(ctx context.Context, round network.Round) error
	YieldToBacklog(ctx context.Context)
	WaitRelease(ctx context.Context, round network.Round) (network.Release, error)
}

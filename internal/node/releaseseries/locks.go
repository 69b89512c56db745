package releaseseries

import (
	"context"
	"fmt"
	"sort"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// AuctionLog is the part of auctionlog.Log that Locks uses.
type AuctionLog interface {
	View(read func(*auction.State))
	Subscribe() <-chan struct{}
	FetchFrom(peer network.Identity)
}

// Triggers is the part of registrysync.Follower that Locks uses.
type Triggers interface {
	GetTrigger() (trigger.Trigger, time.Time)
	Subscribe() <-chan struct{}
}

// Locks is the Schedule of the final locks. It is safe for concurrent use.
type Locks struct {
	log         AuctionLog
	triggers    Triggers
	networkID   network.Hash
	subscribers wakeup.Subscribers
	changes     wakeup.Broadcast
	// erasedEpochCount belongs to run.
	erasedEpochCount int

	// mutex is never held together with that of log, which verifies signatures under it.
	mutex sync.RWMutex
	locks []*auction.Lock
	// entries holds one element for each run of locks that have the same sharing.
	entries []*network.ScheduleEntry
	erased  roundset.Set
	due     network.Round
	dueAt   time.Time
}

// StartLocks returns the schedule of the locks in log. It may be called only during setup.
func StartLocks(host node.Host, log AuctionLog, triggers Triggers) *Locks {
	l := &Locks{log: log, triggers: triggers, networkID: host.Chain.ID}
	records, ticks := log.Subscribe(), triggers.Subscribe()
	host.Go("auction locks", func(ctx context.Context) error {
		l.run(ctx, records, ticks)
		return nil
	})
	return l
}

func (l *Locks) run(ctx context.Context, records, ticks <-chan struct{}) {
	for ctx.Err() == nil {
		l.addLocks(l.readNewLocks())
		// A trigger wakes nothing unless a lock waits for one.
		awaitedTicks := ticks
		if !l.advanceDue() {
			awaitedTicks = nil
		}
		select {
		case <-records:
		case <-awaitedTicks:
		case <-ctx.Done():
		}
	}
}

func (l *Locks) readNewLocks() (locks []*auction.Lock, sharings []*network.VerifiedEpoch, erasedEpochs map[network.Epoch]bool) {
	_, last := l.GetScheduledRange()
	l.log.View(func(state *auction.State) {
		for lock := state.GetLock(auction.LockNumber(last + 1)); lock != nil; lock = state.GetLock(lock.Number + 1) {
			locks, sharings = append(locks, lock), append(sharings, state.FindSharing(lock.Epoch))
		}
		erasedEpochs = state.GetErasedEpochs()
	})
	return locks, sharings, erasedEpochs
}

// addLocks updates erased in the same step, so that no keyper sends a share of a lock that is erased from its start.
func (l *Locks) addLocks(locks []*auction.Lock, sharings []*network.VerifiedEpoch, erasedEpochs map[network.Epoch]bool) {
	if len(locks) == 0 && len(erasedEpochs) == l.erasedEpochCount {
		return
	}
	defer l.notifyChange()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.locks = append(l.locks, locks...)
	for index, lock := range locks {
		first := lock.Number
		if last := len(l.entries) - 1; last >= 0 && l.entries[last].Assignment.Epoch == lock.Epoch {
			first, l.entries = auction.LockNumber(l.entries[last].Assignment.FirstRound), l.entries[:last]
		}
		l.entries = append(l.entries, lock.NewEntry(first, sharings[index]))
	}
	l.erased, l.erasedEpochCount = nil, len(erasedEpochs)
	for _, entry := range l.entries {
		if erasedEpochs[entry.Assignment.Epoch] {
			l.erased = l.erased.Union(roundset.New(entry.Assignment.FirstRound, entry.Assignment.LastRound))
		}
	}
}

// advanceDue reports whether a lock is left that is not due.
func (l *Locks) advanceDue() bool {
	latest, _ := l.triggers.GetTrigger()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Opening rounds never decrease along the lock numbers.
	due := network.Round(sort.Search(len(l.locks), func(index int) bool { return l.locks[index].OpeningRound > latest.GetRound() }))
	if due > l.due {
		l.due, l.dueAt = due, time.Now()
		l.notifyChange()
	}
	return int(l.due) < len(l.locks)
}

func (l *Locks) notifyChange() {
	l.changes.Notify()
	l.subscribers.Notify()
}

// GetSeries returns the series that has l as its schedule.
func (l *Locks) GetSeries() *Series {
	return &Series{
		Schedule: l, Domain: l.newPreimage, AttestationID: auction.ComputeAttestationID(l.networkID), IsLocks: true,
		Kinds: Kinds{
			transport.KindLockRelease, transport.KindFetchLockReleases, transport.KindRelayLockReleases,
			transport.KindLockAttestations, transport.KindFetchLockAttestations, transport.KindCheckLocksArchived,
		},
	}
}

// newPreimage is called only for a number that an entry covers.
func (l *Locks) newPreimage(_ network.Epoch, number network.Round, key *network.G2) threshold.Preimage {
	return l.GetLock(number).NewPreimage(l.networkID, key)
}

// GetLock returns nil unless GetScheduledRange covers number.
func (l *Locks) GetLock(number network.Round) *auction.Lock {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if number == 0 || number > network.Round(len(l.locks)) {
		return nil
	}
	return l.locks[number-1]
}

// GetEntry implements Schedule.
func (l *Locks) GetEntry(number network.Round) (*network.ScheduleEntry, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if number == 0 || number > network.Round(len(l.locks)) {
		return nil, fmt.Errorf("auction lock %d is unknown: this node has %d", number, len(l.locks))
	}
	return l.entries[sort.Search(len(l.entries), func(index int) bool { return l.entries[index].Assignment.LastRound >= number })], nil
}

// FetchEntry implements Schedule.
func (l *Locks) FetchEntry(ctx context.Context, number network.Round) (*network.ScheduleEntry, error) {
	for {
		changed := l.changes.GetChannel()
		entry, err := l.GetEntry(number)
		if err == nil || number == 0 {
			return entry, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
}

// GetScheduledRange implements Schedule.
func (l *Locks) GetScheduledRange() (first, last network.Round) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return network.Round(min(len(l.locks), 1)), network.Round(len(l.locks))
}

// GetDue implements Schedule.
func (l *Locks) GetDue() (network.Round, time.Time) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.due, l.dueAt
}

// GetErased implements Schedule.
func (l *Locks) GetErased() roundset.Set {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.erased
}

// Subscribe implements Schedule.
func (l *Locks) Subscribe() <-chan struct{} { return l.subscribers.Subscribe() }

// ReportPeerRound fetches an unknown lock from the peer that has named it.
func (l *Locks) ReportPeerRound(peer network.Identity, number network.Round) {
	if _, last := l.GetScheduledRange(); number > last {
		l.log.FetchFrom(peer)
	}
}

// WrapHost returns the host of the components that serve locks. Their tasks start with the first lock, so they cost
// a network without auctions nothing. Their metrics are discarded, because the rounds' components have the same names.
func (l *Locks) WrapHost(host node.Host) node.Host {
	host.Services, host.Metrics, host.Log = deferredTasks{host.Services, l}, prometheus.NewRegistry(), host.Log.With("series", "auction locks")
	return host
}

type deferredTasks struct {
	node.Services
	locks *Locks
}

func (d deferredTasks) Go(name string, run func(context.Context) error) {
	d.Services.Go(name+" for auction locks", func(ctx context.Context) error {
		// The only error is the end of ctx.
		if entry, _ := d.locks.FetchEntry(ctx, 1); entry == nil {
			return nil
		}
		return run(ctx)
	})
}

package keyper

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxLockLead bounds the locks after the due one whose key shares are computed ahead. It
// also bounds the useless work of a starting keyper, which takes no lock for due before its first trigger.
const maxLockLead = 16 * auction.MaxCountPerRound

// lockShares computes a key share for each final lock, and for nothing else.
type lockShares struct {
	*shareStore
	host     node.Host
	locks    *releaseseries.Locks
	releases *releasedriver.Releaser
}

// openLockShares also starts the release of the locks. The caller must then call start.
func openLockShares(runtime *node.Runtime, follower *registrysync.Follower, auctions *auctionlog.Log) (*lockShares, error) {
	store, err := keystore.OpenLockShareStore(runtime.Data, runtime.Keys)
	if err != nil {
		return nil, err
	}
	locks := releaseseries.StartLocks(runtime.GetHost(), auctions, follower)
	config := releasedriver.NewLockConfig(runtime, follower, locks)
	s := &lockShares{shareStore: newShareStore(config.Host, store), host: config.Host, locks: locks}
	s.readShare = func(_ *network.ScheduleEntry, number network.Round) ([]byte, error) {
		// After a takeover, the lock may not have this committee's votes.
		if locks.GetErased().Contains(number) {
			return nil, keystore.ErrNotFound
		}
		due, _ := follower.GetTrigger()
		return store.ReadLock(due, locks.GetLock(number))
	}
	// A keyper that has sent a share must be able to serve its lock after a power loss, so that the others can send theirs.
	s.prepareSave = auctions.Sync
	config.Secrets, config.AttestationKey = s, runtime.Keys.Identity
	s.releases, err = releasedriver.New(config)
	return s, err
}

func (s *lockShares) start(secrets secretSource) {
	s.secretSource = secrets
	lockChanges, secretChanges := s.locks.Subscribe(), secrets.Subscribe()
	s.host.Go("key shares", func(ctx context.Context) error {
		for {
			if err := s.computeAhead(); err != nil {
				return err
			}
			select {
			case <-lockChanges:
			case <-secretChanges:
			case err := <-s.failures:
				return err
			case <-ctx.Done():
				return nil
			}
		}
	})
}

// computeAhead saves the shares of the locks that are not due. The release machine asks for those of the others.
func (s *lockShares) computeAhead() error {
	releasedThrough := s.releases.GetReleasedThrough()
	due, _ := s.locks.GetDue()
	_, last := s.locks.GetScheduledRange()
	first := max(due, releasedThrough) + 1
	for last = min(last, first+maxLockLead-1); first <= last; {
		entry, err := s.locks.GetEntry(first)
		if err != nil {
			return err
		}
		count := min(last, entry.Assignment.LastRound) - first + 1
		if err := s.computeShares(entry.Assignment.Epoch, first, int(count), s.hashIdentities, s.computedAhead); err != nil {
			return err
		}
		first += count
	}
	return s.store.Prune(releasedThrough + 1)
}

func (s *lockShares) hashIdentities(first network.Round, count int) []*threshold.Message {
	preimages := make([]threshold.Preimage, count)
	for index := range preimages {
		preimages[index] = threshold.NewAuctionPreimage(s.locks.GetLock(first + network.Round(index)).Identity)
	}
	return threshold.HashAll(preimages...)
}

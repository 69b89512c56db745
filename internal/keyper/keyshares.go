package keyper

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A batch is computed when a round within minLeadRounds lacks its key share.
	// It has between batchRounds and twice as many, at random, so that the
	// keypers do not all compute in the same period.
	minLeadRounds = 16
	batchRounds   = 16
	// One more batch per leadGrowthInterval extends the lead to maxLeadRounds, as far as the schedule allows.
	// A keyper that returns after ten minutes at a period of 100 ms then has its backlog's key shares on disk.
	maxLeadRounds = 8192
	// Beyond slowLeadRounds the keyper has finished its start, and a batch is growthFactor times as large.
	slowLeadRounds     = 640
	growthFactor       = 4
	leadGrowthInterval = time.Second
	// urgentBatchRounds applies if the very next round lacks its key share, as after a start.
	urgentBatchRounds = 4
	// probeTimeout bounds the check that the local trigger is current.
	probeTimeout = time.Second
)

// keyShares keeps the key shares of the coming rounds saved.
type keyShares struct {
	*shareStore
	follower *registrysync.Follower
	period   time.Duration
	// Every coming round up to savedThrough has its key share, so a trigger need not look at those. Only run uses it.
	savedThrough network.Round
}

func openKeyShares(runtime *node.Runtime, source *registrysync.Follower) (*keyShares, error) {
	store, err := keystore.OpenKeyShareStore(runtime.Data, runtime.Keys)
	if err != nil {
		return nil, err
	}
	k := &keyShares{shareStore: newShareStore(runtime.GetHost(), store), follower: source, period: runtime.Chain.Genesis.GetPeriod()}
	k.readShare = func(entry *network.ScheduleEntry, round network.Round) ([]byte, error) {
		due, _ := source.GetTrigger()
		return store.Read(due, entry, round)
	}
	return k, nil
}

// run keeps the key shares of the coming rounds saved, and prunes the released ones.
func (k *keyShares) run(ctx context.Context, scheduleChanges, secretChanges <-chan struct{}, releases *releasedriver.Releaser) error {
	var nextGrowthRound network.Round
	for {
		due, receivedAt := k.follower.GetTrigger()
		leadRounds := network.Round(minLeadRounds)
		if due.GetRound() >= nextGrowthRound {
			leadRounds = maxLeadRounds
		}
		if _, missing := k.findMissing(due.GetRound(), leadRounds); missing > 0 {
			nextGrowthRound = due.GetRound() + network.Round(max(leadGrowthInterval/k.period, 1))
			// Unless the very next round needs it, the work waits until the live round is over.
			if missing > due.GetRound()+1 {
				wakeup.Sleep(ctx, time.Until(receivedAt.Add(min(k.period/3, time.Second)+rand.N(min(k.period/3, time.Second)))))
			}
			if missing > due.GetRound()+minLeadRounds {
				releases.YieldToBacklog(ctx)
			}
			progressed, err := k.computeAhead(ctx, leadRounds)
			if err != nil {
				return err
			}
			if err := k.store.Prune(releases.GetReleasedThrough() + 1); err != nil {
				return err
			}
			if progressed {
				continue
			}
		}
		select {
		case <-scheduleChanges:
		case <-secretChanges:
		case err := <-k.failures:
			return err
		case <-ctx.Done():
			return nil
		}
	}
}

// findMissing returns the first round within leadRounds after due whose key
// share can be computed and is not saved, or 0.
func (k *keyShares) findMissing(due, leadRounds network.Round) (*network.ScheduleEntry, network.Round) {
	first, _ := k.follower.GetScheduledRange()
	first = max(first, due+1)
	k.savedThrough = max(k.savedThrough, first-1)
	for round, end := k.savedThrough+1, first+leadRounds; round < end; {
		entry, err := k.follower.GetEntry(round)
		if err != nil {
			break
		}
		_, hasSecret := k.GetSecretShare(entry.Assignment.Epoch)
		for ; round < end && entry.Assignment.Contains(round); round++ {
			if hasSecret && !k.store.Has(entry.Assignment.Epoch, round) {
				return entry, round
			} else if hasSecret && round == k.savedThrough+1 {
				k.savedThrough = round
			}
		}
	}
	return nil, 0
}

// computeAhead saves one batch and reports whether run should look for another.
func (k *keyShares) computeAhead(ctx context.Context, leadRounds network.Round) (progressed bool, err error) {
	// After a restart or a pause the local trigger may be old, and the rounds after it finished.
	probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	due, err := k.follower.Probe(probeCtx)
	if err != nil {
		return false, nil // The registry is unreachable. Its next trigger causes another try.
	}
	entry, first := k.findMissing(due, leadRounds)
	if entry == nil {
		return false, nil
	}
	count := batchRounds + rand.IntN(batchRounds)
	if first == due+1 {
		count = urgentBatchRounds
	} else if first > due+slowLeadRounds {
		count *= growthFactor
	}
	count = min(count, int(entry.Assignment.LastRound-first)+1)
	return true, k.computeShares(entry.Assignment.Epoch, first, count, threshold.HashRounds, k.computedAhead)
}
